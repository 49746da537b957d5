package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// publish gives everybody the table of the body as it is now.
func (w *world) publish() {
	w.table = step.NewTable(&w.body, "north")
	for _, d := range w.running() {
		d.Table = w.table
	}
}

func TestFeederThatHasLeftTheTableIsNotReleasedAndHoldsUpNoShedInASag(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.body.Feeders[0].Retired, w.sag = true, true
	w.publish()
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.wantOff("f0 f1 f2")
	if w.wantView(0, 20, 30, "f0 has left the table while it was off"); w.ledger.Newest().Action(0) == step.Release {
		t.Error("a gateway that still has the old table would close f0")
	}
	w.byHand(0, report.Closed)
	w.wantView(0, 20, 20)
}

func TestFeederThatBecomesExemptWhileOffIsNamed(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 20, 0)
	w.body.Feeders[0].Ordered = false
	w.run(time.Minute)
	w.wantConcern(0, "off, though the table no longer lets orders shed it: f0")
}

func TestBlankDeskShowsWhatAStepHasOpenedThatTodaysTableForbids(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.order(0, 40, 0)
	w.body.Feeders[2].Ordered, w.body.Feeders[3].Ordered = false, false
	w.start(1, desk.Memory{})
	if w.report(); w.view(1).GetOffMw() != 40 || w.view(1).GetOrderedMw() != 40 {
		t.Error(w.view(1))
	}
	w.run(time.Minute)
	w.gateways[1].cut = true
	w.start(1, desk.Memory{})
	w.report()
	w.wantConcern(1, "not heard yet, since this host has just started: f2, f3")
	w.group("AABB")
	w.desks[0], w.body.Grants[1].Groups = nil, []string{"A"}
	w.run(time.Minute) // The voters would hold each step that left those out.
}

func TestBlankDeskCountsASilentFeederThatHasBecomeExemptAgainstTheLimit(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.body.Feeders[0].Ordered, w.gateways[0].cut, w.desks[1] = false, true, nil
	w.start(0, desk.Memory{})
	w.run(3*time.Minute, w.within(20, 20))
	w.wantConcern(0, "silent: f0, f1")
}
