package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoTallyIsSavedInASlotThatWasMarkedUnusedUnderClocksThatWereAhead(t *testing.T) {
	tooltest.ExpectFailure(t, "PF1", "bug: ")
	w := newWorld(t, layout(4, 4))
	w.save()
	coming := w.slot() + 100
	w.setClocks(4 * time.Hour)
	w.Run(5 * period)
	marked := w.read(1, coming).Unused
	w.setClocks(0)
	for w.slot() < coming-1 {
		w.nextSlot()
	}
	if w.save() == coming && marked {
		t.Error("bug: it was marked")
	}
}

func TestSlotThatALeftTermSavedDoesNotReadEmpty(t *testing.T) {
	tooltest.ExpectFailure(t, "QC7", "bug: ")
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	slot := w.save()
	w.leave(common, winning(700))
	w.Run(time.Minute)
	if w.read(1, slot).State == history.Empty {
		t.Error("bug: it reads empty")
	}
}

func TestIDThatALeftTermSavedOutlastsTheDisksThatLeft(t *testing.T) {
	tooltest.ExpectFailure(t, "SC3", "bug: ")
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	w.save()
	w.leave(common, winning(700))
	for host := range w.Hosts {
		w.replaceDisk(host, sim.NewDisk())
	}
	opened, err := w.try(0, question("motion 1"))
	if w.Run(period); err == nil && w.saved[opened.Motion.Slot.Number] {
		t.Error("bug: the id is saved again")
	}
}
