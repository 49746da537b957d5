package history_test

import (
	"testing"
	"time"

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
