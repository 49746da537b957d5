package actuator_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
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

// Each of the three lasts a minute.
func TestNoOrderExpiresInLineBehindASlowDisk(t *testing.T) {
	h := loadHistory(t)
	for slowness, recordedInTurn := range map[time.Duration]bool{time.Second: true, 22 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newScript(t, h.first, h.now), time.Now()
			config := s.config()
			config.Now = func() time.Time {
				return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began) - 2*time.Second)
			}
			first := run(t, config)
			time.Sleep(time.Second)
			first.stop()

			a := tooltest.Must(actuator.Open(config))
			a.SlowDown(slowness)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			time.AfterFunc(2*time.Second, func() { s.send(h.older, h.elsewhere, h.newer) })
			handed := 0
			_ = a.Run(ctx, func(_ context.Context, order actuator.Order) error { // It ends with ctx.
				file := string(tooltest.Must(os.ReadFile(s.state)))
				begun := strings.Contains(file, fmt.Sprintf(`"begun":{"authority":"main","slot":%d,`, order.Slot))
				if !begun || order.Interrupted || (recordedInTurn && strings.Count(file, `"closed":true`) != handed) {
					t.Errorf("slot %d is handed over, interrupted: %v, and the file holds %s", order.Slot, order.Interrupted, file)
				}
				handed++
				return nil
			})
			tooltest.Must(0, a.Close())
			if closed := strings.Count(string(tooltest.Must(os.ReadFile(s.state))), `"closed":true`); handed != 3 || closed != 3 {
				t.Errorf("with writes of %v, %d orders are handed over, and %d recorded as finished", slowness, handed, closed)
			}
		})
	}
}
