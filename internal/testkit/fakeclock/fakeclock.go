// Package fakeclock runs real event loops on the clock of testing/synctest.
package fakeclock

import (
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
	Used:       func() time.Duration { return 0 },
	NewPoller:  func() (loop.Poller, error) { return make(poller, 1), nil },
}
