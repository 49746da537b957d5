package actuator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// clockChecker is a Host that can ask the voters about its clock. Programs' own Hosts need not be.
type clockChecker interface {
	CheckClock(ctx context.Context) (*client.Identity, error)
}

var _ clockChecker = (*client.Agent)(nil)

// Ageless reports whether nobody knows the age of an order of some date. It is from before this start and before the boot of
// the host, and of the voters that have agreed with the host's clock. All their clocks may have stood still since, so it is not in force.
func (a *Actuator) Ageless(opened time.Time) bool {
	since := a.clockRuns.Load()
	return since != nil && opened.Before(a.clock.Began()) && opened.Before(a.clock.Latest().Add(-time.Since(*since)))
}

// describeHost has the clock checked while an order waits for that.
func (a *Actuator) describeHost(ctx context.Context) (*client.Identity, error) {
	describe := a.config.Host.Describe
	if agent, plain := a.config.Host.(*client.Agent); plain {
		describe = agent.Glance
	}
	a.mu.Lock()
	if host, checks := a.config.Host.(clockChecker); checks && a.doubtsAnAge() {
		describe = host.CheckClock
	}
	a.mu.Unlock()
	who, err := describe(ctx)
	if err != nil {
		return nil, err
	}
	check := who.GetClockChecks()[a.config.Authority]
	a.hostAhead.Store(int64(fromMs(check.GetAheadMs())))
	a.unset.Store(&[2]time.Time{who.GetNow().AsTime().Add(-fromMs(check.GetUnsetMs())), who.GetNow().AsTime()})
	if who.ClockRunMs != nil {
		since := time.Now().Add(-fromMs(max(who.GetClockRunMs(), check.GetRunMs())))
		if known := a.clockRuns.Load(); known == nil || since.Before(*known) {
			a.clockRuns.Store(&since)
		}
	}
	return who, nil
}

// doubtsAnAge reports whether an order waits whose age nobody knows, or one that seemed over is in force by the clocks as they are now. It needs a.mu.
func (a *Actuator) doubtsAnAge() bool {
	for _, w := range a.waiting {
		if a.Ageless(w.Opened) {
			return true
		}
	}
	return slices.ContainsFunc(a.state.Orders, func(r *record) bool {
		w := r.unchecked
		return w != nil && a.clock.Latest().Before(w.Expires) && time.Since(w.found) < w.Expires.Sub(w.Opened)
	})
}

// BorneOut reports whether an order is in force by voters whose clocks have not been set since it was opened. So if it once
// seemed expired, the clocks here were ahead and have been put right. Clocks that are set back with the voters' revive nothing.
func (a *Actuator) BorneOut(opened, expires time.Time) bool {
	unset := a.unset.Load()
	return unset != nil && unset[0].Before(opened) && opened.Before(unset[1]) && unset[1].Before(expires)
}

func fromMs(ms uint64) time.Duration { return time.Duration(min(ms, 1<<40)) * time.Millisecond }

func (a *Actuator) secondClock() time.Time {
	if a.config.Vouched != nil && a.config.Vouched() {
		return a.config.Now().Round(0)
	}
	return a.HostTime()
}

// VotersTime returns the present time by the clocks of a quorum, who have signed it for this call. A host can put it forward by under 5 s, and never back.
func (a *Actuator) VotersTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, tally.ClockAllowance)
	defer cancel()
	select {
	case <-a.trusting:
	case <-ctx.Done():
		return time.Time{}, errNoHost
	}
	asked := time.Now()
	t, err := a.challenge(ctx, 0, 1)
	switch took := age(asked); {
	case err != nil:
		return time.Time{}, err
	case took >= tally.ClockAllowance:
		return time.Time{}, errNoAnswer
	case t.Time.IsZero():
		return time.Time{}, errors.New("no quorum of the voters agrees on the time")
	default:
		return t.Time.Add(took), nil
	}
}

// HostAhead returns how far the host's clock is ahead of the voters', if it has said so.
func (a *Actuator) HostAhead() time.Duration { return time.Duration(a.hostAhead.Load()) }

// checkEnds takes up the orders that only seemed to be over, once the voters have found the clocks to be ahead, or to have been. It is Run's own, and needs a.mu.
func (a *Actuator) checkEnds() {
	ahead := a.HostAhead()
	for _, r := range a.state.Orders {
		if w := r.unchecked; w != nil && (ahead > 0 || a.BorneOut(w.Opened, w.Expires)) {
			if r.end, r.unchecked = a.clock.LaterEnd(r.end, w.found, w.Opened, w.Expires, ahead), nil; time.Now().Before(r.end) {
				r.Over, r.told, a.waiting[w.Slot], a.unsaved = false, false, w, true
			}
		}
	}
}
