package desk_test

import (
	"fmt"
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

// A desk goes by its gateways' word on who has moved a breaker.

func TestHostThatHasMissedAPersonsCloseLeavesThatFeederOutOfTheOrder(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.desks[0] = nil
	w.order(1, 10, time.Minute)
	w.run(5 * time.Second)
	w.breakers[0].Mover = &report.Mover{By: report.ByName, To: report.Closed, At: w.now}
	w.byHand(0, report.Closed)
	w.run(5 * time.Second)
	w.desks[1] = nil
	w.start(0, desk.Memory{})
	w.run(5 * time.Minute)
	w.wantMoves(0, 1)
	w.order(0, 20, 0)
	w.wantOff("f0 f1")
}

func TestOpeningThatNoGatewayCanAscribeIsMadeUpForAndNamed(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[0].cut = true
	w.order(0, 10, 0)
	b := w.breakers[0]
	b.Position, b.Untripped, b.Mover = report.Open, false, &report.Mover{To: report.Open, At: w.now}
	b.Order = &report.Order{Authority: "north", Slot: w.saved[0].Slot, ID: w.saved[0].ID, Wants: report.Open, Stage: report.Done, Before: report.Unknown}
	w.gateways[0].cut, w.gateways[0].step = false, w.saved[0].Slot
	w.report()
	w.run(time.Minute)
	w.wantOff("f0 f1")
	w.wantView(0, 10, 10, "open, perhaps by an order's trip")
}

func TestFeederThatAnotherShedHasOpenedIsNoPartOfTheOrderThoughItHasAPermit(t *testing.T) {
	for _, hand := range []report.Hand{report.BySag, report.ByOperator} {
		w := newWorld(t, 100, tens(4)...)
		w.gateways[0].cut = true
		w.order(0, 10, 0)
		b := w.breakers[0]
		b.Position, b.Permit, b.OtherShed, b.Mover = report.Open, true, true, &report.Mover{By: hand, To: report.Open, At: w.now}
		b.Order = &report.Order{Authority: "north", Slot: w.saved[0].Slot, ID: w.saved[0].ID, Wants: report.Open, Stage: report.Done, Before: report.Open}
		w.gateways[0].cut, w.gateways[0].step = false, w.saved[0].Slot
		w.report()
		w.run(time.Minute)
		w.wantOff("f0 f1")
	}
}

func TestBreakerThatNoShedHasOpenedIsNotCalledShed(t *testing.T) {
	for _, restores := range []bool{true, false} {
		w := newWorld(t, 100, tens(2)...)
		b := w.breakers[0]
		b.Position, b.OtherShed, b.Order = report.Open, true, &report.Order{Authority: "north", ID: "auto/1", Wants: report.Open, Stage: report.Done, PutsBack: restores}
		if !restores {
			b.Mover = &report.Mover{By: report.ByOther, To: report.Open}
		}
		w.report()
		w.wantView(0, 0, 0)
	}
}

func TestFeederThatIsOpenByNameShowsItsLoadAndItsTimeAlsoOnceItIsSilent(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.wantByName(openIt, 0, true, "")
	w.breakers[0].Order.MWBefore = new(5.3)
	w.report()
	for _, state := range []qmeshv1.FeederView_State{qmeshv1.FeederView_STATE_OPENED, qmeshv1.FeederView_STATE_SILENT} {
		f := w.wantFeeder(0, state, map[bool]string{true: "last seen off"}[w.gateways[0].cut])
		if f.GetMw() != 5.3 || f.GetOffSince() == nil || w.view(0).GetOpenedMw() != 5.3 {
			t.Errorf("it shows %v", w.view(0))
		}
		w.gateways[0].cut = true
		w.run(3 * time.Minute)
	}
}

func TestOutageOfAShedFeederThatIsOpenedByNameOutlastsTheRestore(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.wantByName(openIt, 0, true, "")
	w.wantFeeder(0, qmeshv1.FeederView_STATE_OFF, "open by name")
	w.order(0, 0, 0)
	w.run(10 * time.Minute)
	w.wantFeeder(0, qmeshv1.FeederView_STATE_OPENED, "")
	if w.wantView(0, 0, 0); len(w.desks[0].Ended) > 0 || w.view(0).GetOpenedMw() != 10 {
		t.Fatalf("it shows %v, and has ended %v", w.view(0), w.desks[0].Ended)
	}
	w.wantByName(closeIt, 0, true, "")
	if len(w.desks[0].Ended) != 1 || !w.desks[0].Ended[0].GetOn().AsTime().Equal(w.now) {
		t.Errorf("it has ended %v", w.desks[0].Ended)
	}
}

func TestTripByNameThatFailsIsRememberedUntilOneWorks(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	b := w.breakers[0]
	b.stuck, b.Alarm, b.Why = true, "missed", "it has not been seen to move"
	w.wantByName(openIt, 0, false, "not been seen to move")
	w.wantFeeder(0, qmeshv1.FeederView_STATE_FAILED_TO_OPEN, "not been seen to move")
	b.stuck, b.Alarm = false, ""
	if w.run(time.Minute); len(w.view(0).GetReminders()) != 1 {
		t.Fatalf("it shows %v", w.view(0))
	}
	w.wantByName(openIt, 0, true, "")
	if w.wantByName(closeIt, 0, true, ""); len(w.view(0).GetReminders()) > 0 {
		t.Errorf("it shows %v", w.view(0))
	}
}

func TestSwitchingByNameSaysWhatItsGatewayCannotVouchFor(t *testing.T) {
	for says, lie := range map[string]func(*report.Report){
		"file differs":    func(r *report.Report) { r.Differs = []string{"point.f0/position: at must be 3"} },
		"has never shown": func(r *report.Report) { r.Breakers[0].Order.Stage = report.Due },
	} {
		w := newWorld(t, 100, tens(2)...)
		w.gateways[0].lie = lie
		w.wantByName(closeIt, 0, false, says)
	}
}

func TestCloseOntoAFaultNeedsAttention(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.wantByName(openIt, 0, true, "")
	w.breakers[0].stuck = true
	w.gateways[0].lie = func(r *report.Report) { r.Breakers[0].Order.CameBack = true }
	w.wantByName(closeIt, 0, false, "reads open")
	w.wantView(0, 0, 0, "open again soon after its close")
	w.run(time.Second)
	if err := w.desks[0].Acknowledge([]string{"f0"}, w.now); err != nil {
		t.Fatal(err)
	}
	w.wantView(0, 0, 0)
	w.wantByName(closeIt, 0, false, "reads open")
	w.wantView(0, 0, 0, "open again soon after its close")
}

func TestMarksFollowARenamedFeederAndADeletedOneStaysInView(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.body.Feeders[0].Points = []manifest.Point{{Key: "position", Value: "3"}}
	w.wantByName(openIt, 0, true, "")
	w.wantByName(openIt, 1, true, "")
	renamed := w.body.Feeders[0]
	renamed.Name, w.breakers[0].Name, w.body.Feeders[0].Retired, w.body.Feeders[1].Retired = "f9", "f9", true, true
	w.body.Feeders = append(w.body.Feeders, renamed)
	w.publish()
	w.report()
	w.wantFeeder(2, qmeshv1.FeederView_STATE_OPENED, "")
	w.wantView(0, 0, 0, "f1 has left the table while it was open by name")
	tooltest.Must(0, w.desks[0].Acknowledge([]string{"f1"}, w.now))
	w.wantView(0, 0, 0)
}

func TestOrderNamesTheDeadCloserWhoseWordWouldFreeItsLimit(t *testing.T) {
	w := newWorld(t, 10, tens(4)...)
	w.body.Feeders[0].Gateways = append(w.body.Feeders[0].Gateways, w.body.Feeders[2].Gateways...)
	w.publish()
	w.gateways[1].lie = func(r *report.Report) {
		r.Breakers = append(r.Breakers, report.Breaker{Name: "f0", Position: w.breakers[0].Position, Standby: true})
	}
	w.order(0, 10, 0)
	w.gateways[0].cut = true
	w.run(time.Minute)
	w.byHand(0, report.Closed)
	w.run(time.Minute)
	if concerns := fmt.Sprint(w.view(0).GetConcerns()); !strings.Contains(concerns, "name another first in the table: g0") {
		t.Errorf("it says %s", concerns)
	}
}

func TestHostThatWasAwayForSomeTurnsHasTheSameLineAsOneThatWasNot(t *testing.T) {
	tooltest.Slow(t)
	for away := 70 * time.Second; away < 12*time.Minute; away += 25 * time.Second {
		w := newWorld(t, 100, tens(5)...)
		w.order(0, 10, time.Minute)
		w.run(150 * time.Second)
		memory := stored(w.desks[1].Memory)
		w.desks[1] = nil
		w.run(away)
		if w.start(1, memory); away%(10*time.Second) == 0 { // The reports come long before the steps.
			w.desks[1] = desk.New(w.table, []string{"d1"}, stored(memory), w.now.Add(-time.Minute))
			w.report()
			w.desks[1].Saved(w.now, w.saved...)
		}
		w.report()
		w.run(5 * time.Minute)
		for at := range w.breakers {
			if here, there := w.desks[0].Turns[at].Earlier, w.desks[1].Turns[at].Earlier; (here - there).Abs() > 5*time.Second {
				t.Errorf("after %v away it books %v for f%d, and not %v", away, there, at, here)
			}
		}
	}
}

func TestHostThatWasAwayEndsNoTurnByAReportThatComesAmongTheMissedSteps(t *testing.T) {
	tooltest.Slow(t)
	for away := 70 * time.Second; away < 12*time.Minute; away += 25 * time.Second {
		w := newWorld(t, 100, tens(5)...)
		w.order(0, 10, time.Minute)
		w.run(150 * time.Second)
		memory, known := stored(w.desks[1].Memory), len(w.saved)
		w.desks[1] = nil
		w.run(away)
		w.desks[1] = desk.New(w.table, []string{"d1"}, memory, w.now)
		w.desks[1].Saved(w.now, w.saved[len(w.saved)-1])
		w.report()
		w.desks[1].Saved(w.now, w.saved[known:]...)
		for _, o := range w.desks[1].Ended {
			if lasted := o.GetOn().AsTime().Sub(o.GetOff().AsTime()); lasted > 90*time.Second {
				t.Errorf("after %v away it records an outage of %v", away, lasted)
			}
		}
		w.run(5 * time.Minute)
		for at := range w.breakers {
			if here, there := w.desks[0].Turns[at].Earlier, w.desks[1].Turns[at].Earlier; (here - there).Abs() > 5*time.Second {
				t.Errorf("after %v away it books %v for f%d, and not %v", away, there, at, here)
			}
		}
	}
}

func TestHostWhoseClockIsSlewedTakesTheStepsThatItHadPassedOver(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.astray, w.desks[1] = w.desks[1], nil
	for ; w.skew > -70*time.Second; w.skew -= time.Second {
		w.run(2 * time.Second)
	}
	w.order(0, 0, 0)
	for w.run(time.Minute); w.skew < 0; w.skew += time.Second {
		w.run(10*time.Second, w.report)
		if v := w.astray.View(w.now.Add(w.skew), false); v.GetOrderedMw() != 0 && !v.GetUnsure() {
			t.Fatalf("it shows %v", v)
		}
	}
	w.desks[1], w.astray = w.astray, nil
	w.wantView(1, 0, 0)
}

func TestOlderReadingOfAStandbyOfTheSameAgentEndsNoTurn(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	lagging := &report.Report{Sent: w.now, Signs: true, Steps: map[string]uint64{"north": w.saved[0].Slot}, Boards: w.boardOf(w.gateways[0])}
	for _, b := range w.breakers[:perGateway] {
		lagging.Breakers = append(lagging.Breakers, report.Breaker{Name: b.Name, Position: report.Closed, Standby: true})
	}
	w.tell(func(d *desk.Desk, now time.Time) { d.Reported("g0", lagging, now) })
	w.run(time.Minute, w.within(10, 10))
	w.wantView(0, 10, 10)
	w.order(0, 0, 0)
	if w.wantOff(""); len(w.desks[0].Ended) != 1 {
		t.Errorf("the outages are %v", w.desks[0].Ended)
	}
}

func TestShedFeederThatHasLostItsPermitNeedsAttentionAtOnce(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.run(5 * time.Second)
	w.breakers[0].Permit = false
	w.report()
	w.wantView(0, 10, 10, "cannot be closed by the order")
}

func TestOrderPassesOverAReserveThatASagHasClosed(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.breakers[0].Mover = &report.Mover{By: report.BySag, To: report.Closed}
	w.report()
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.wantOff("f1")
}

func TestBlankDeskCountsAShedFeederThatHasSinceLeftTheTable(t *testing.T) {
	for _, lasts := range []time.Duration{time.Minute, 2 * time.Hour} { // The step that opened it is read, or is too old.
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 10, 0)
		before := w.body
		w.tableBefore, w.body.Feeders = step.NewTable(&before, "north"), slices.Clone(w.body.Feeders)
		w.body.Feeders[0].Retired, w.desks[1] = true, nil
		w.publish()
		w.run(lasts)
		w.start(0, desk.Memory{})
		w.report()
		w.order(0, 10, 0)
		w.run(time.Minute, w.within(10, 10))
		w.wantView(0, 10, 10, "f0 has left the table")
	}
}

func TestSparedFeederThatHasLeftTheTableIsNotMadeUpFor(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.spare(0, &qmeshv1.OrderRequest{Except: []string{"f0"}})
	w.body.Feeders[0].Retired = true
	w.publish()
	w.run(time.Minute, w.within(10, 10))
}

func TestBlankDeskCountsAFeederWhoseGatewayHadSeenItsTripShow(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	mover := &report.Mover{By: report.ByStep, To: report.Open, At: w.now}
	w.gateways[0].lie = func(r *report.Report) { r.Breakers[0].Position, r.Breakers[0].Mover = report.Unknown, mover }
	w.desks[1] = nil
	w.start(0, desk.Memory{})
	w.run(3*time.Minute, w.within(10, 10))
}

func TestTieWhoseCloseByNameIsBarredIsNotCalledShed(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	b := w.breakers[0]
	b.Position, b.LockedOut, b.Alarm = report.Open, true, "held_back"
	w.wantByName(closeIt, 0, false, "lockout")
	w.wantView(0, 0, 0)
}

func TestFeederThatIsMeantToStayOpenAfterItsCloseCanBeAcknowledged(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 10, 0)
	w.order(0, 0, 0)
	w.run(2 * time.Second)
	w.byHand(0, report.Open)
	w.run(time.Minute)
	w.wantView(0, 0, 0, "open again soon after its close")
	tooltest.Must(0, w.desks[0].Acknowledge([]string{"f0"}, w.now))
	w.wantView(0, 0, 0)
}

func TestCloseIsSeenThoughItsGatewayHasDroppedTheStepOfTheTrip(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 10, 0)
	w.run(2 * time.Second)
	w.gateways[0].step = 0
	if w.byHand(0, report.Closed); w.view(0).GetOffMw() != 0 {
		t.Errorf("it shows %v", w.view(0))
	}
}

func TestBreakerThatMayBeAReserveAtRestIsNotCalledShedOnTheWordOfVersion7(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.body.Feeders[1].UnderFrequency, w.body.Feeders[1].Points = true, []manifest.Point{{Key: "stage_kw", Value: "30000"}}
	w.gateways[0].lie = func(r *report.Report) { r.Explains = false }
	for _, b := range w.breakers {
		b.Position, b.OtherShed, b.Order = report.Open, true, &report.Order{Authority: "north", ID: "auto/1", Wants: report.Open, Stage: report.Done}
	}
	w.report()
	w.wantView(0, 0, 0, "off by an automatic shed or one by hand, which `qmesh restore` does not end: f1", "open, as a reserve at rest or by a shed")
}
