package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The earlier release moved the authority and left its history behind.
func TestUpgradedVotersSaveNoIDThatOnlyTheFormerOnesHold(t *testing.T) {
	tooltest.ExpectFailure(t, "NH3", "bug: ")
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		h.Crash()
		disk.Delete("round-marks", []byte("custody"))
		disk.Delete("round-marks", rowKey(23))
		disk.Delete("outcomes", rowKey(slot))
		h.Disk = disk
	}
	for _, h := range w.Hosts[4:] {
		h.Start()
	}
	w.Run(5 * period)
	opened, err := w.try(4, question("motion 1"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("bug: the id is saved again")
	}
}

// Hosts 0 to 2 save a tally. Host 0 then hides it, host 1 is restored, and host 2 is down.
func TestNoSavedSlotIsMarkedUnusedBesideALiarAndARestoredVoter(t *testing.T) {
	tooltest.ExpectFailure(t, "PF1", "bug: ")
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(time.Minute)
	hiding, backup := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()
	w.Hosts[3].Crash()
	slot := w.save()
	w.Hosts[2].Crash()
	w.restart(0, hiding)
	w.restart(1, backup)
	w.Hosts[3].Start()
	w.Run(time.Minute)
	if w.read(3, slot).Unused {
		t.Error("bug: it is marked")
	}
}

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

func TestRestoredOnlyVoterSavesNoIDThatOnlyItsSilentStandbyHasHeardOf(t *testing.T) {
	tooltest.ExpectFailure(t, "QF5", "bug: ")
	w := withStandby(t)
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	w.Partition(2, 3, 4)
	slot := w.save()
	w.Run(period)
	w.Hosts[0].Crash()
	w.Heal()
	w.Partition(1)
	w.restart(0, backup)
	w.Run(time.Minute)
	if opened, err := w.try(0, question("motion 2")); err == nil && opened.Motion.Slot.Number != slot {
		t.Error("bug: it opens the id again")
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
