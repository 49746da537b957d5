package actuator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The order has expired an hour ago. Both machines have been off, and their clocks have stood still meanwhile.
func TestOrderThatExpiredWhileAllClocksStoodStillIsNotHandedOver(t *testing.T) {
	tooltest.ExpectFailure(t, "FG18", "bug: ")
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, h.first, h.now)
		run(t, s.config()).stop()
		time.Sleep(time.Hour)
		s.hostClock, s.listed = func() time.Time { return h.now }, []*client.Result{h.last}
		select {
		case order := <-run(t, s.config()).orders:
			t.Errorf("bug: order %s is handed over", order.ID)
		case <-time.After(time.Minute):
		}
	})
}
