package desk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Off is off until it is seen closed, and an order swaps only what can come back.

func (w *world) wantFeeder(at int, state qmeshv1.FeederView_State, says string) *qmeshv1.FeederView {
	w.Helper()
	for _, f := range w.desks[0].View(w.now, true).GetFeeders() {
		if int(f.GetNumber()) == at && f.GetState() == state && strings.Contains(f.GetWhy(), says) {
			return f
		}
	}
	w.Fatalf("f%d should be %v, and say %q: %v", at, state, says, w.view(0))
	return nil
}

func TestRotationPilesUpNoFeedersWhoseClosesNeverLeave(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	for _, b := range w.breakers {
		b.unguarded = true
	}
	w.order(0, 10, time.Minute)
	w.run(10*time.Minute, w.within(10, 20))
}

func TestNoReliefOpensWhileTheOrderRestsOnAFeederThatMayYetClose(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.breakers[0].unguarded = true
	w.order(0, 20, 0)
	w.run(2 * time.Minute)
	w.order(0, 10, 0)
	w.run(5 * time.Second)
	w.order(0, 20, time.Minute)
	w.run(20*time.Second, w.within(20, 20))
	w.run(time.Minute)
	if len(w.breakers[1].moves) < 2 {
		t.Error("the rotation does not go on")
	}
}

func TestRotationGoesOnBesideAFeederWhoseCloseNeverLeaves(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.breakers[0].unguarded = true
	w.order(0, 20, time.Minute)
	w.run(20*time.Minute, w.within(20, 40), func() {
		for _, b := range w.breakers[1:] {
			if n := len(b.moves); n%2 == 1 && w.now.Sub(b.moves[n-1]) > 3*time.Minute {
				t.Fatalf("%s has been off since %v", b.Name, b.moves[n-1])
			}
		}
	})
}

func TestFeederThatCouldNotComeBackIsALastResortAndNoRelief(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.breakers[0].CannotClose, w.breakers[0].unguarded = "the file names no lockout for it", true
	w.report()
	w.order(0, 10, time.Minute)
	w.run(5*time.Minute, w.within(10, 20))
	w.wantMoves(0, 0)
	if plan := w.order(0, 30, 0); !strings.Contains(fmt.Sprint(plan.GetWarnings()), "names no lockout for it): f0") {
		t.Errorf("the plan warns of %q", plan.GetWarnings())
	}
	w.run(5 * time.Second)
	w.wantOff("f0 f1 f2")
}

// bars holds the ways in which f0 cannot be closed once it is off.
var bars = map[string]func(*world){
	"no permit":           func(w *world) { w.breakers[0].Permit = false },
	"a lockout":           func(w *world) { w.breakers[0].LockedOut = true },
	"its gateway's cause": func(w *world) { w.breakers[0].CannotClose, w.breakers[0].unguarded = "it is miswired", true },
	"another authority's stand-down": func(w *world) {
		w.breakers[0].unguarded = true
		w.gateways[0].lie = func(r *report.Report) { r.Boards["south"] = report.Board{Resumed: w.now.Add(time.Second)} }
	},
}

func TestRotationOpensNoReliefForAFeederThatCannotClose(t *testing.T) {
	for name, bar := range bars {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(6)...)
			w.order(0, 10, time.Minute)
			bar(w)
			w.report()
			w.run(3*time.Minute, w.within(10, 10))
			w.wantConcern(0, "cannot be closed by the order")
		})
	}
}

func TestRotationOpensNoReliefForAFeederWhoseLockoutHasBeenSetInItsTurn(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 10, time.Minute)
	w.breakers[0].NeedsNewOrder = "its lockout may have been set"
	w.report()
	w.run(3*time.Minute, w.within(10, 10))
	if _, plan, _ := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(0.0)}, w.now); len(plan.GetRestore()) != 1 {
		t.Errorf("the plan of a restore is %v", plan)
	}
	w.breakers[0].NeedsNewOrder = ""
	w.order(0, 10, time.Minute)
	w.run(10 * time.Second)
	w.wantOff("f1")
}

func TestSparedFeederThatCannotCloseCountsAsOff(t *testing.T) {
	for name, bar := range bars {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(6)...)
			w.order(0, 20, 0)
			bar(w)
			w.report()
			plan := w.give(0, &qmeshv1.OrderRequest{Mw: new(20.0), Except: []string{"f0"}})
			if len(plan.GetKeep()) != 2 || !strings.Contains(fmt.Sprint(plan.GetWarnings()), "cannot be closed") {
				t.Errorf("the plan is %v", plan)
			}
			w.run(2*time.Minute, w.within(20, 20))
		})
	}
}

func TestSparedFeederThatAStandDownKeepsOffLeavesNoShortfall(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 20, time.Hour)
	w.direct(0, standDown)
	w.give(0, &qmeshv1.OrderRequest{Mw: new(20.0), Except: []string{"f0"}})
	w.direct(0, resume)
	w.run(20 * time.Second)
	w.wantView(0, 20, 20, "a stand-down has ended the order", "spared, and not back on yet")
}

func TestOrderCountsAFeederWhoseGatewayHasMissedItsRelease(t *testing.T) {
	tooltest.Slow(t)
	playDirectives(t, 840008657)
}

func TestMakeUpWaitsUntilACloseIsSeen(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.breakers[0].unguarded = true
	w.order(0, 0, 0)
	w.order(0, 10, 0)
	w.run(2*time.Minute, w.within(10, 10))
}

func TestStandDownOfAnyLengthFreesTheLimitOfFeedersThatOthersClose(t *testing.T) {
	for _, lasts := range []time.Duration{time.Second, 10 * time.Minute} {
		w := newWorld(t, 20, tens(4)...)
		w.order(0, 20, 0)
		w.direct(0, standDown)
		w.run(lasts)
		w.byHand(0, report.Closed)
		w.byHand(1, report.Closed)
		w.run(10*time.Second, w.within(0, 0))
		w.wantByName(openIt, 3, true, "")
		w.order(0, 10, 0)
		w.wantOff("f2 f3")
	}
}

func TestSilentFeederOfAnExpiredReleaseIsNotCalledClosingAfterARestart(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.gateways[0].cut = true
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.direct(0, standDown)
	w.start(0, w.desks[0].Memory)
	w.wantFeeder(0, qmeshv1.FeederView_STATE_SILENT, "may be off")
}

func TestOrderGivesWayToACloseThatMayHaveComeInAStall(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 100, tens(6)...)
		w.order(0, 20, 0)
		w.stopped, w.gateways[0].cut = true, true
		w.run(time.Minute)
		w.byHand(0, report.Closed)
		w.breakers[0].Moved, w.stopped = time.Time{}, false
		if w.run(30 * time.Second); restarts {
			w.start(0, w.desks[0].Memory)
		}
		w.gateways[0].cut = false
		w.run(time.Minute, w.within(10, 10))
		w.wantConcern(0, "somebody has closed a shed feeder while the order stood still")
	}
}

func TestStuckBreakerIsMadeUpForAtItsAlarmThoughAReportCaughtItsTripInLine(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].stuck = true
	w.gateways[0].lie = func(r *report.Report) {
		if b := &r.Breakers[0]; b.Order != nil && b.Order.Wants == report.Open {
			since := w.now.Sub(w.saved[0].Opened)
			if b.Order.Waits = since == 0; since < 3*time.Second {
				b.Alarm = ""
			}
		}
	}
	w.order(0, 10, 0)
	w.run(4*time.Second, w.report)
	w.wantOff("f1")
}
