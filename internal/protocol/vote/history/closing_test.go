package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The last host has no vote.
func TestTallyWhoseRecordDiedWithItsOpenerIsReadOnceTheVotersHaveClosedIt(t *testing.T) {
	tooltest.Slow(t)
	for reader := 2; reader < 10; reader++ {
		w := newWorld(t, layout(10, 9))
		slot := w.open()
		w.RunUntil(period, func() bool { return w.saved[slot] })
		w.Partition(0, 1)
		w.RunUntil(time.Minute, func() bool { return w.held(2, slot).State != history.InProgress })
		if state := w.held(2, slot).State; state != history.Overdue {
			t.Fatalf("the slot is %v, so the record has left its opener", state)
		}
		began := w.Now()
		if got := w.read(reader, slot); got.State != history.Saved || w.Now()-began > 5*time.Second {
			t.Errorf("host %d reads %v after %v", reader, got.State, w.Now()-began)
		}
	}
}
