package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
)

// ofVersion7 gives all gateways from one on the reports of that release.
func (w *world) ofVersion7(from int) *world {
	for i, g := range w.gateways {
		g.lie = func(r *report.Report) { r.Explains = i < from }
	}
	w.report()
	return w
}

func TestStuckBreakerThatFillsTheLimitIsMadeUpForByGatewaysOfVersion7(t *testing.T) {
	for _, sags := range []bool{false, true} {
		w := newWorld(t, 20, tens(4)...).ofVersion7(0)
		w.sag, w.breakers[0].stuck = sags, true
		w.order(0, 20, 0)
		w.run(5 * time.Second)
		w.wantOff("f1 f2")
	}
}

func TestRotationAtItsLimitGoesOnThroughAnUpgradeOfTheGateways(t *testing.T) {
	w := newWorld(t, 10, tens(10)...).ofVersion7(0)
	w.order(0, 10, time.Minute)
	w.run(10 * time.Second)
	for upgraded, want := range []string{"f1", "f2", "f3", "f4", "f5", "f6"} {
		w.ofVersion7(upgraded).run(63*time.Second, w.within(0, 10))
		w.wantOff(want)
		w.wantView(1, 10, 10)
	}
}

func TestFeederThatVersion7CountsAndACrewHasOpenedIsNoPartOfALaterOrder(t *testing.T) {
	w := withdrawnLongAgo(t).ofVersion7(0)
	w.start(0, desk.Memory{})
	w.run(2 * time.Minute)
	w.byHand(0, report.Open)
	w.order(0, 10, 0)
	w.run(time.Minute)
	w.start(0, w.desks[0].Memory)
	w.run(time.Minute)
	w.wantOff("f0 f1")
	w.wantView(0, 10, 10)
}
