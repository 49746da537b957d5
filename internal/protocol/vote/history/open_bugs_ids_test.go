//go:build open_bugs

package history_test

import (
	"testing"
	"time"
)

func TestOnlyVoterSavesNoIDThatWasLostWithItsDisk(t *testing.T) {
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

// The archive of the left term names a slot in which the kept branch has a tally too. No disk is lost.
func TestIDOfALeftTermOutlastsThePruningOfTheKeptRoundInItsSlot(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	slot := w.save()
	w.amend(winning(600))
	w.leaveWith(map[uint64]string{slot: "left"}, common, winning(700))
	w.wantSavedOnce(0, "left", slot)
	w.Run(time.Minute)
	if w.prune(slot+1, 0, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Fatal("nothing is pruned")
	}
	opened, err := w.try(0, question("left"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("bug: the id is saved again")
	}
}
