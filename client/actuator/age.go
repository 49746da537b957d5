package actuator

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
)

// clockChecker is a Host that can ask the voters about its clock. Programs' own Hosts need not be.
type clockChecker interface {
	CheckClock(ctx context.Context) (*client.Identity, error)
}

var _ clockChecker = (*client.Agent)(nil)

// Ageless reports whether nobody knows the age of an order of some date. It is from before this start and before the boot of
// the host, and of each voter that has agreed with the host's clock. All their clocks may have stood still since, so it is not in force.
func (a *Actuator) Ageless(opened time.Time) bool {
	since := a.clockRuns.Load()
	return since != nil && opened.Before(a.clock.Began()) && opened.Before(a.clock.Latest().Add(-time.Since(*since)))
}

// describeHost has the clock checked while an order waits for that.
func (a *Actuator) describeHost(ctx context.Context) (*client.Identity, error) {
	describe := a.config.Host.Describe
	a.mu.Lock()
	for _, w := range a.waiting {
		if host, checks := a.config.Host.(clockChecker); checks && a.Ageless(w.Opened) {
			describe = host.CheckClock
		}
	}
	a.mu.Unlock()
	who, err := describe(ctx)
	if err == nil && who.ClockRunMs != nil {
		since := time.Now().Add(-time.Duration(min(who.GetClockRunMs(), 1<<40)) * time.Millisecond)
		if known := a.clockRuns.Load(); known == nil || since.Before(*known) {
			a.clockRuns.Store(&since)
		}
	}
	return who, err
}
