package actuator_test

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestOrdersComeThoughAStateThatIsSavedInTheBackgroundCannotBe(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, h.first, h.now)
		tooltest.Must(0, os.Mkdir(s.state+".new", 0o700)) // Each write begins with this file.
		var failing, stray atomic.Bool
		config := s.config()
		config.Saved = func(err error) { failing.Store(err != nil) }
		config.Stray = func(o *verify.Outcome) { stray.Store(o.Slot == h.foreignAmount.GetSlot()) }
		s.listed = []*client.Result{h.foreignAmount, h.last}
		r := run(t, config)
		select {
		case <-r.orders:
			r.answer <- nil
		case <-time.After(time.Minute):
			t.Fatal("no order came")
		}
		if time.Sleep(time.Second); !failing.Load() || !stray.Load() {
			t.Errorf("told of the disk: %v, and of the amount with other steps: %v", failing.Load(), stray.Load())
		}
		tooltest.Must(0, os.Remove(s.state+".new"))
		if time.Sleep(2 * time.Second); failing.Load() {
			t.Error("the write is not tried again")
		}
		tooltest.Must(os.Stat(s.state))
	})
}
