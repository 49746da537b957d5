package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOnlyVoterSavesNoIDThatWasLostWithItsDisk(t *testing.T) {
	tooltest.ExpectFailure(t, "KW9", "bug: ")
	w := newWorld(t, loneVoter())
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	slot := w.save()
	w.Run(5 * period)
	w.replaceDisk(0, backup)
	w.Run(time.Minute)
	opened, err := w.try(0, question("motion 2"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("bug: the id is saved again")
	}
}

func TestRestoredOnlyVoterSavesNoIDWhoseOnlyTraceWentWithANeighboursDisk(t *testing.T) {
	tooltest.ExpectFailure(t, "QF5", "bug: ")
	w := withStandby(t)
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	w.Partition(3, 4)
	slot := w.save()
	w.Run(time.Minute)
	w.Hosts[0].Crash()
	w.Hosts[1].Crash()
	w.Heal()
	w.restart(2, sim.NewDisk())
	w.restart(0, backup)
	w.Run(time.Minute)
	opened, err := w.try(0, question("motion 2"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("bug: the id is saved again")
	}
}
