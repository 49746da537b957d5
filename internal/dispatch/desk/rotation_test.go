package desk_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

func TestFeederThatClosedLateGoesToTheEndOfTheLine(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, time.Minute)
	w.breakers[0].LockedOut = true
	w.run(4*time.Minute + 30*time.Second)
	w.breakers[0].LockedOut = false
	w.byHand(0, report.Closed)
	w.run(time.Minute)
	w.wantMoves(0, 1)
}

func TestRotationTripsNoFeederThatRelievesNobody(t *testing.T) {
	w := newWorld(t, 100, 10, 3, 3, 3)
	w.order(0, 10, time.Minute)
	w.run(3*time.Minute, w.within(10, 10))
}

func TestOrderThatItsLimitKeepsShortRelievesItsLargestFeeder(t *testing.T) {
	w := newWorld(t, 12, 7.25, 6.5, 6.5, 6.5)
	w.order(0, 12, time.Minute)
	w.run(90*time.Second, w.within(0, 12))
	w.wantOff("f1")
}

func TestPlanSaysThatALargeFeederClosesBeforeAllItsReliefHasOpened(t *testing.T) {
	w := newWorld(t, 30, 18, 6, 6, 6, 6)
	if notes := strings.Join(w.order(0, 18, time.Minute).GetWarnings(), "\n"); !strings.Contains(notes, "leaves little room") {
		t.Errorf("the plan notes %q", notes)
	}
}

func TestFeederThatAPersonHasClosedStaysClosedThoughNoOtherIsLeft(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 20, time.Minute)
	w.run(3 * time.Minute)
	w.byHand(0, report.Closed)
	w.run(5*time.Minute, w.within(10, 10))
}

func TestOrderOpensNoMoreOncePeopleHaveSwitchedWhileItStoodStill(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 20, 0)
	w.stopped = true
	w.run(time.Minute)
	w.byHand(0, report.Closed)
	w.run(time.Minute)
	w.stopped = false
	w.run(2*time.Minute, w.within(10, 10))
	w.wantConcern(0, "somebody has closed a shed feeder while the order stood still")
	w.order(0, 20, 0)
	w.wantOff("f1 f2")
}

func TestDeskOnANewDiskGivesWayToACloseInAStallThoughItNeverSawTheFeederOff(t *testing.T) {
	for _, inTheStall := range []bool{true, false} {
		w := newWorld(t, 100, tens(6)...)
		w.order(0, 20, 0)
		w.run(time.Minute)
		closeByHand := func() {
			w.byHand(0, report.Closed)
			w.breakers[0].Mover = &report.Mover{By: report.ByOther, To: report.Closed, At: w.now}
		}
		w.desks[0], w.desks[1] = nil, nil
		if w.run(time.Minute); inTheStall {
			closeByHand()
		}
		w.run(5 * time.Second)
		w.propose(0, &step.Step{Order: w.ledger.Newest().Order, Since: w.ledger.Newest().Began().UnixMilli(), After: w.ledger.Newest().Slot, Keep: []int{0, 1}})
		if w.run(5 * time.Second); !inTheStall {
			closeByHand()
		}
		w.start(0, desk.Memory{})
		w.run(2 * time.Minute)
		w.wantOff(map[bool]string{true: "f1", false: "f1 f2"}[inTheStall])
	}
}

func TestStuckBreakerIsMadeUpForInASagThoughItFillsTheLimit(t *testing.T) {
	w := newWorld(t, 20, tens(4)...)
	w.sag, w.breakers[0].stuck = true, true
	w.order(0, 20, 0)
	w.run(5 * time.Second)
	w.wantOff("f1 f2")
}

func TestRotationThatFitsInNoMotionKeepsItsOrderAndNeedsAttention(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.mostNamed = 3
	w.order(0, 20, time.Minute)
	w.run(10*time.Minute, w.within(20, 20))
	w.wantView(0, 20, 20, "off for too long: f0, f1")
}

func TestRotationGoesOnBesideGatewaysOfVersion7AndAFeederThatCannotClose(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	for _, g := range w.gateways {
		g.lie = func(r *report.Report) { r.Explains = false }
	}
	w.breakers[0].unguarded = true
	w.report()
	if notes := strings.Join(w.order(0, 30, time.Minute).GetWarnings(), "\n"); !strings.Contains(notes, "version 7") {
		t.Errorf("the plan notes %q", notes)
	}
	w.run(10*time.Minute, w.within(20, 30))
	for _, b := range w.breakers[1:] {
		if len(b.moves) < 2 {
			t.Errorf("the mesh has switched %s at %v", b.Name, b.moves)
		}
	}
}
