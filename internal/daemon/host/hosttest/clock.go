package hosttest

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// boot is when the machine of every test on the fake clock starts. The test begins a day later.
var boot = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// onFakeClock holds the tests that Test is running.
var onFakeClock sync.Map

// Test runs body on a fake clock, which stands still while any goroutine can run, so that no verdict
// depends on the machine's speed. The meshes that body makes have their links and API sockets in memory.
// TLS, signatures and the store are real. A time.Sleep costs only the hosts' own work in that time.
//
// In body, call neither t.Run nor t.Parallel, and wait for no real socket or other process.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		onFakeClock.Store(t, true)
		t.Cleanup(func() {
			time.Sleep(WaitLimit) // The clock stops with the test, and what lingers must have ended by then.
			onFakeClock.Delete(t)
		})
		time.Sleep(time.Until(boot.AddDate(0, 0, 1)))
		body(t)
	})
}

// fakeClock is a machine that has only Go's own clock.
var fakeClock = loop.Machine{
	Uptime:     func() time.Duration { return time.Since(boot) },
	Processors: func() func() pace.ProcessorTimes { return func() pace.ProcessorTimes { return pace.ProcessorTimes{} } },
	NewAlarm:   func() (loop.Alarm, error) { return &alarm{time.NewTimer(0), make(chan struct{})}, nil },
}

type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func (a *alarm) Wait(left func() time.Duration) error {
	for d := left(); d > 0; d = left() {
		select {
		case <-time.After(d):
		case <-a.timer.C:
		case <-a.closed:
			return os.ErrClosed
		}
	}
	return nil
}

func (a *alarm) Ring(d time.Duration) { a.timer.Reset(d) }

func (a *alarm) Close() error {
	close(a.closed)
	return nil
}
