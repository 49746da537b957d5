package desk_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const turn = 5 * time.Minute

func TestOrderGoesByPriorityAndMeasuredLoadAndSparesWhatCouldNotClose(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 100, 0, 10, 10, 10, 10, 10, 10)
	w.body.Feeders[1].Priority, w.breakers[2].LockedOut, w.breakers[3].Position, w.breakers[4].mw = 1, true, report.Open, 16
	w.report()
	if plan := w.order(0, 25, 0); plan.GetExpectedMw() != 26 || len(plan.GetWarnings()) != 1 {
		t.Error(plan)
	}
	w.run(time.Hour)
	w.wantOff("f3 f4 f5")
	w.wantView(1, 25, 26)
}

func TestStuckAndSilentBreakersAreNamedAndMadeUpFor(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.breakers[0].stuck, w.gateways[1].cut = true, true
	w.order(0, 40, 0)
	w.wantView(0, 40, 10, "failed to open: f0")
	w.run(15 * time.Second)
	w.wantOff("f1 f4 f5 f6")
	w.wantView(1, 40, 40, "failed to open: f0", "silent: f2, f3")
	w.desks[0] = nil
	w.run(time.Minute, func() { w.wantView(1, 40, 40, "failed to open: f0", "silent: f2, f3") })
}

func TestSilentBreakersCountAgainstTheLimit(t *testing.T) {
	w := newWorld(t, 50, tens(8)...)
	w.gateways[1].lie = func(r *report.Report) { r.Steps = nil } // It obeys, and its answers are old.
	w.order(0, 40, 0)
	w.gateways[1].cut = true
	w.run(turn, w.within(40, 50))
	w.wantView(0, 40, 30, "10 MW of the order are not off", "silent: f2, f3")
}

func TestRotationOpensFirstAndSharesTheOutage(t *testing.T) {
	tooltest.Slow(t)
	for _, limit := range []uint64{40, 60} {
		w := newWorld(t, limit, tens(10)...)
		w.body.Feeders[0].Priority = 9
		w.order(0, 30, turn)
		seconds := make([]int, 10)
		w.run(30*turn, w.within(30, float64(limit)), func() {
			for i, b := range w.breakers {
				seconds[i] += len(b.moves) % 2
			}
		})
		if spread := slices.Max(seconds) - slices.Min(seconds); spread > int(turn.Seconds())+10 {
			t.Errorf("with a limit of %d MW the feeders were off for %v s", limit, seconds)
		}
	}
}

func TestOrderAtTheLimitStillRotates(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	if plan := w.order(0, 20, turn); !strings.Contains(strings.Join(plan.GetWarnings(), ""), "leaves little room") {
		t.Error(plan)
	}
	w.run(turn+10*time.Second, w.within(10, 20))
	w.wantOff("f2 f3")
}

func TestRestoreComesInStagesAndRecordsTheTimesOff(t *testing.T) {
	w := newWorld(t, 100, 4, 4, 4, 15)
	w.order(0, 27, 0)
	w.run(59 * time.Second)
	w.order(1, 0, 0)
	for _, left := range []string{"f2 f3", "f3", ""} {
		w.wantOff(left)
		w.run(29 * time.Second)
		w.wantOff(left)
		w.run(time.Second)
	}
	var seconds []float64
	for _, o := range w.desks[0].Ended {
		seconds = append(seconds, o.GetOn().AsTime().Sub(o.GetOff().AsTime()).Seconds())
	}
	steps := len(w.saved)
	if w.run(time.Hour); !slices.Equal(seconds, []float64{60, 60, 90, 120}) || len(w.saved) != steps {
		t.Errorf("off for %v s, and %d steps after the end", seconds, len(w.saved)-steps)
	}
	w.wantView(0, 0, 0)
}

func TestLongSagClosesNothingAndEndsNoOrder(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.order(0, 20, turn)
	w.sag = true
	w.run(2*turn - time.Second)
	w.wantOff("f0 f1 f2 f3")
	w.run(turn, w.within(40, 40))
	w.wantView(0, 20, 40, "off for too long: f0, f1")
	w.sag = false
	w.run(30 * time.Second)
	w.wantOff("f4 f5")
}

func TestAnyDeskGoesOnFromTheTalliesInMidRotation(t *testing.T) {
	tooltest.Slow(t)
	for name, replace := range map[string]func(*world){
		"the standby": func(w *world) { w.desks[0] = nil },
		"a restart":   func(w *world) { w.desks[1] = nil; w.start(0, w.desks[0].Memory) },
		"a new disk":  func(w *world) { w.desks[0] = nil; w.start(1, desk.Memory{}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(8)...)
			w.order(0, 20, turn)
			w.run(turn)
			w.wantOff("f0 f1 f2 f3")
			replace(w)
			w.run(desk.TakeOverAfter+2*time.Second, w.within(20, 40))
			w.wantOff("f2 f3")
			w.run(turn, w.within(20, 40))
			w.wantOff("f4 f5")
		})
	}
}

func TestOrderLapsesWithoutAQuorumAndABlankDeskStillRestoresItInStages(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 20, turn)
	w.stopped = true
	w.run(step.Lapse)
	w.stopped = false
	w.run(2 * time.Hour)
	w.wantOff("f0 f1")
	w.wantView(0, 20, 20, "the order has lapsed", "off for too long: f0, f1")
	w.start(1, desk.Memory{})
	w.run(time.Minute)
	w.wantView(1, 0, 20, "the order has lapsed")
	w.order(1, 0, 0)
	w.run(time.Second) // Its first step names the feeders, so that the second can release one.
	w.wantOff("f1")
	w.run(time.Minute)
	w.wantOff("")
}

func TestFeederThatDoesNotCloseIsNeverForgotten(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 100, tens(6)...)
	w.body.Feeders[0].LongestOff = time.Hour
	w.order(0, 20, 0)
	w.breakers[0].LockedOut = true
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.wantView(0, 0, 10, "failed to close: f0")
	w.run(2 * time.Hour)
	w.wantView(0, 0, 10, "failed to close: f0", "off for too long: f0")
	w.start(1, desk.Memory{})
	w.run(time.Minute)
	w.wantView(1, 0, 10, "failed to close: f0", "off for too long: f0")
	w.breakers[0].Position = report.Closed
	w.report()
	w.wantView(0, 0, 0)
}

func TestFeederThatACrewHasClosedIsReplacedAndNotTrippedAgain(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, 0)
	w.breakers[0].Position = report.Closed
	w.run(time.Hour)
	w.wantOff("f1 f2")
}

func TestLiarSpeaksOnlyForItsOwnFeedersAndTwiceTheirLoad(t *testing.T) {
	w := newWorld(t, 100, 5, 0, 10, 10, 10, 10)
	w.gateways[0].lie = func(r *report.Report) {
		if b := &r.Breakers[0]; b.Order != nil {
			b.Order.MWBefore = new(math.MaxFloat64)
		}
		r.Breakers[0].MW = new(500.0)
		r.Breakers = append(r.Breakers, report.Breaker{Name: "f2", Position: report.Open})
	}
	w.report()
	if plan := w.order(0, 40, 0); !strings.HasSuffix(strings.Join(plan.GetWarnings(), ""), "usual load or more: f0") {
		t.Error(plan)
	}
	w.run(turn)
	w.wantOff("f0 f2 f3 f4")
	w.wantView(0, 40, 40)
}

func TestGatewayThatOnlyWatchesCountsOnlyIfAllDo(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[0].watchOnly = true
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.wantOff("f2 f3")

	w = newWorld(t, 100, tens(4)...)
	w.gateways[0].watchOnly, w.gateways[1].watchOnly = true, true
	w.order(0, 20, 0)
	w.run(time.Minute)
	if w.wantView(0, 20, 20); !w.desks[0].View(w.now, false).GetWatchOnly() || !w.desks[0].Ongoing()[0].GetWatchOnly() {
		t.Error("a drill passes for a real shed")
	}
}

func TestDeskCarriesOutNoOrderThatTheTableForbids(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.desks[0].Saved(w.now, &step.Motion{Round: step.Round{Slot: 5, Opener: "d1", Proposer: "g0", Opened: w.now}, Step: step.Step{Order: step.Order{KW: 20_000}}})
	w.run(time.Minute)
	w.wantOff("")
	for words, r := range map[string]*qmeshv1.OrderRequest{
		"give mw": {}, "NaN MW": {Mw: new(math.NaN())}, "-1 MW": {Mw: new(-1.0)}, "1e-09 MW": {Mw: new(1e-9)}, "limit of 100 MW": {Mw: new(101.0)},
		"shortest rotation": {Mw: new(1.0), RotateS: 59}, `group "x"`: {Mw: new(1.0), Groups: []string{"x"}},
	} {
		if _, _, err := w.desks[0].Plan("d0", r, w.now); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}

func TestStepFromAFastClockOutranksNoTrueOrder(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.now, w.ledger = w.now.Add(-24*time.Hour), step.Ledger{}
	w.report()
	w.wantView(0, 10, 10, "the newest step is dated ahead")
	w.order(0, 0, 0)
	w.wantOff("")
	w.wantView(1, 0, 0)
}

func TestFeederThatACrewOpenedAfterItsTurnCountsForNoOrder(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, turn)
	backup := stored(w.desks[1].Memory)
	w.run(turn + time.Minute)
	w.breakers[0].Position = report.Open
	for _, memory := range []desk.Memory{backup, {}} {
		w.start(1, memory)
		w.run(time.Minute)
		w.wantView(1, 10, 10)
	}
}

func TestBreakerThatOpensAfterItWasGivenUpIsNotForgotten(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].stuck = true
	w.order(0, 10, 0)
	w.run(5 * time.Second)
	w.breakers[0].Position, w.breakers[0].Untripped = report.Open, false
	w.report()
	w.run(time.Hour)
	w.wantView(0, 10, 10, "failed to close: f0")
}

func TestLargeOrderWaitsForItsApprovalWhileTheLastGoesOn(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	for i := range w.body.Grants {
		w.body.Grants[i].AloneKW, w.body.Grants[i].Approvers = 20_000, []manifest.AgentID{manifest.AgentID(1 - i)}
	}
	approve := func(i int) error {
		w.now = w.now.Add(time.Second)
		first, _, err := w.desks[i].Plan(w.desks[i].Dispatchers[0], &qmeshv1.OrderRequest{Approve: true}, w.now)
		if err == nil {
			w.propose(i, first)
		}
		return err
	}
	w.order(0, 30, 0)
	if w.run(step.Lapse, w.within(0, 0)); approve(1) == nil {
		t.Error("an old ask was approved")
	}
	w.order(0, 10, 0)
	w.order(0, 30, turn)
	w.run(2*time.Minute, w.within(10, 10))
	if w.wantView(1, 10, 10, "d0 asks for 30 MW off"); approve(0) == nil || approve(1) != nil {
		t.Fatal("only the other dispatcher may approve")
	}
	w.desks[1] = nil
	w.run(turn+time.Minute, w.within(30, 60))
	w.wantOff("f3 f4 f5")
}

func TestLiarCannotFillTheRecordOfOutages(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	for i := range 1000 {
		w.breakers[0].Position = []report.Position{report.Closed, report.Open}[i%2]
		w.report()
	}
	if ended := len(w.desks[0].Ended); ended != 1 {
		t.Errorf("%d outages in one second", ended)
	}
}

func TestThiefWhoKeepsAnExemptFeederUsesUpNoLimit(t *testing.T) {
	w := newWorld(t, 20, 10, 10, 0)
	w.body.Feeders[2].UsualKW, w.breakers[2].Position = 20_000, report.Unknown
	w.propose(0, &step.Step{Keep: []int{2}})
	w.order(1, 20, 0)
	w.wantOff("f0 f1")
}

func TestRenewalThatCrossesANewOrderDoesNotUndoIt(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 30, 0)
	renewal, _ := w.desks[0].Next(w.now.Add(desk.RenewEvery))
	before, leader := w.ledger.Newest(), w.desks[0]
	w.desks[0] = nil
	w.order(1, 0, 0)
	restore := w.ledger.Newest()
	w.desks[0], w.ledger, w.now = leader, step.Ledger{}, w.now.Add(time.Second)
	w.ledger.Add(w.table, before) // The voters have not seen the restore's tally yet either.
	w.propose(0, renewal)
	leader.Saved(w.now, restore)
	w.run(2 * time.Minute)
	w.wantOff("")
	w.wantView(1, 0, 0)
}

func TestRotationThatCrossesARestoreLeavesNothingOffAndRaisesNoAlarm(t *testing.T) {
	for _, slow := range []bool{false, true} {
		w := newWorld(t, 100, tens(6)...)
		w.order(0, 20, turn)
		w.run(turn - time.Second)
		w.cross(0, 0, slow)
		w.run(time.Second)
		w.wantOff("f1")
		w.run(20*time.Second, func() { w.wantView(0, 0, 10) }, func() { w.wantView(1, 0, 10) })
		w.start(0, desk.Memory{})
		w.run(time.Minute)
		w.wantOff("")
		w.wantView(0, 0, 0)
	}
}

func TestAskThatCrossesAnOrderDoesNotEndIt(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.body.Grants[1].AloneKW, w.body.Grants[1].Approvers = 0, []manifest.AgentID{0}
	ask, _, err := w.desks[1].Plan("d1", &qmeshv1.OrderRequest{Mw: new(30.0)}, w.now.Add(2*time.Second))
	w.order(0, 20, 0)
	w.now = w.now.Add(time.Second)
	w.save(w.motion(1, tooltest.Must(ask, err)), false)
	w.run(time.Minute, w.within(20, 20))
	w.wantView(1, 20, 20)
}

func TestStepOfTheClockEndsNoOrderAndRevivesNone(t *testing.T) {
	tooltest.Slow(t)
	for _, jump := range []time.Duration{-90 * time.Second, -time.Hour, time.Hour} {
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 10, turn)
		if next, _ := w.desks[0].Next(w.now.Add(jump)); next != nil || w.desks[0].View(w.now.Add(jump), false).GetUnsure() != (jump < 0) {
			t.Errorf("with a clock that is off by %v, the desk proposes %v", jump, next)
		}
		w.desks[1] = nil
		w.run(turn + time.Minute)
		w.wantOff("f1")
		w.now = w.now.Add(-time.Hour)
		w.run(2 * time.Hour)
		w.wantOff("f1")
	}
}

func TestStepThatIsSavedLateRevivesNoLapsedOrder(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 20, turn)
	w.stopped = true
	w.run(2 * time.Minute)
	next, _ := w.desks[0].Next(w.now)
	overdue := &step.Motion{Round: step.Round{Slot: uint64(w.now.Unix()), Opener: "d0", Proposer: "d0", Opened: w.now, Expires: w.now.Add(step.ValidFor)}, Step: *next}
	w.run(3*time.Minute - step.ValidFor)
	if next, _ := w.desks[0].Next(w.now); next != nil {
		t.Error("a step is proposed that could still be waiting at the lapse")
	}
	w.run(step.ValidFor)
	w.stopped = false
	w.ledger.Add(w.table, overdue)
	for _, d := range w.desks {
		d.Saved(w.now, overdue)
	}
	w.run(turn)
	w.wantOff("f0 f1")
}
