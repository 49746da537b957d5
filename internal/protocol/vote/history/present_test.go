package history_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

func TestStandbyIsToldAtOnceThatNobodyHasOpenedThePresentSlot(t *testing.T) {
	w := newWorld(t, layout(7, 7))
	w.save()
	w.Hosts[0].Crash()
	for _, h := range w.Hosts[2:] {
		h.Pause()
	}
	w.nextSlot()
	began := w.Now()
	if result := w.read(1, w.slot()); result.State != history.InProgress || result.Motion != nil || w.Now() > began+period/20 {
		t.Errorf("after %v it reads %v: %s", w.Now()-began, result.State, result.Reason)
	}
}
