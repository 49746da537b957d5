package history_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The hosts that are left hold only the motion, and cannot know that the others did not save it.
func TestPruningAStrandedSlotFreesNoID(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(7, 7))
	w.dated = true
	slot := w.strand()
	id, later := w.idOf(slot), w.save()
	w.Run(period)
	w.prune(later+1, 0, 1, 2, 3, 4)
	w.Run(period)
	w.wantHolders(later)
	w.wantNotSavedAgain(0, id, slot)
}
