// Package fakeclock runs real event loops on the clock of testing/synctest.
package fakeclock

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// boot is when the machine of every test on the fake clock starts. The test begins a day later.
var boot = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Test is synctest.Test for loops that Machine makes.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The clock stops with the test, and what lingers must have ended by then.
		time.Sleep(time.Until(boot.AddDate(0, 0, 1)))
		body(t)
	})
}

// Machine has only Go's own clock.
var Machine = loop.Machine{
	Uptime:     func() time.Duration { return time.Since(boot) },
	Processors: func() func() pace.ProcessorTimes { return func() pace.ProcessorTimes { return pace.ProcessorTimes{} } },
	NewAlarm:   func() (loop.Alarm, error) { return &alarm{make(chan struct{}, 1), make(chan struct{})}, nil },
}

type alarm struct{ rung, closed chan struct{} }

func (a *alarm) Wait(left func() time.Duration) error {
	for d := left(); d > 0; d = left() {
		select {
		case <-time.After(d):
		case <-a.rung:
		case <-a.closed:
			return os.ErrClosed
		}
	}
	return nil
}

// Ring has Wait ask again at once, which costs nothing on this clock.
func (a *alarm) Ring(time.Duration) {
	select {
	case a.rung <- struct{}{}:
	default:
	}
}

func (a *alarm) Close() error {
	close(a.closed)
	return nil
}
