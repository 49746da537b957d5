package desk_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// ofVersion6 gives all gateways from one on that release.
func (w *world) ofVersion6(from int) *world {
	for i, g := range w.gateways {
		g.elder = i >= from
	}
	w.report()
	return w
}

func (w *world) eldersDecide() bool { return w.gateways[(len(w.gateways)-1)/2].elder }

// unreleasedAfter is version 6's count.
func (w *world) unreleasedAfter(m *step.Motion) []int {
	dropped := slices.DeleteFunc(w.ledger.Newest().Off(), func(at int) bool { return m.Action(at) != step.Release })
	others := slices.DeleteFunc(slices.Clone(w.unreleased), func(at int) bool { return slices.Contains(dropped, at) })
	if m.Withdraws {
		return append(others, dropped...)
	}
	return others
}

func (w *world) eldersAgree(m *step.Motion) bool {
	uncounted, limit := w.ledger, w.body.Grants[0].LimitKW
	if uncounted.Count = (step.Count{}); w.sag {
		limit *= 2
	}
	if len(m.Words) > 0 {
		w.Fatal("most voters cannot read the step")
	}
	off := slices.Compact(slices.Sorted(slices.Values(append(m.Off(), w.unreleasedAfter(m)...))))
	return w.table.Vote(m, &uncounted, w.sag) == nil && (len(m.Open) == 0 || w.table.UsualKW(off) <= limit)
}

func TestStuckBreakerThatFillsTheLimitIsMadeUpForByGatewaysOfVersion6(t *testing.T) {
	for _, sags := range []bool{false, true} {
		w := newWorld(t, 20, tens(4)...).ofVersion6(0)
		w.sag, w.breakers[0].stuck = sags, true
		w.order(0, 20, 0)
		w.run(5 * time.Second)
		w.wantOff("f1 f2")
	}
}

func TestRotationAtItsLimitGoesOnThroughAnUpgradeOfTheGateways(t *testing.T) {
	w := newWorld(t, 10, tens(10)...).ofVersion6(0)
	w.order(0, 10, time.Minute)
	w.run(10 * time.Second)
	for upgraded, want := range []string{"f1", "f2", "f3", "f4", "f5", "f6"} {
		w.ofVersion6(upgraded).run(63*time.Second, w.within(0, 10))
		w.wantOff(want)
		w.wantView(1, 10, 10)
	}
}

func TestFeederThatVersion6CountsAndACrewHasOpenedIsNoPartOfALaterOrder(t *testing.T) {
	w := withdrawnLongAgo(t).ofVersion6(0)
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
