package actuator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
)

const (
	// silentFor is how long the host may give no answer before that is trouble. A restart takes less.
	silentFor = 5 * time.Second
	// blindFor is how long the slots may be unreadable before that is trouble, beyond what slow lines add. Two readings can fail in that time.
	blindFor = 15 * time.Second
)

// sight is what shows that orders would reach this actuator. It needs a.mu.
type sight struct {
	// began is when Run did, and last is when the newest slots could last be read.
	began, last time.Time
	// unread is a slot that may hold an order in force, of which the host could say nothing in each reading from unreadSince to unreadAt.
	unread                uint64
	unreadSince, unreadAt time.Time
	// whole is set once a reading has left no such slot.
	whole bool
}

// Blind returns why orders may be passing by unseen, or nil: the host does not answer, or cannot learn what the voters save. Raise an alarm from it.
// On a voting or far host in a quiet authority that can take 45 s to show. It rests on the host's word. Run must be running.
func (a *Actuator) Blind() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.sight
	switch {
	case s.began.IsZero():
		return nil
	case a.hostSilent(silentFor):
		return errNoHost
	case a.network == nil && time.Since(s.began) > blindFor:
		return errors.New("the host has given no manifest that can be used")
	case a.network == nil:
		return nil
	}
	limit := blindFor + 2*a.readingLag()
	if a.unseenFor() > limit {
		return fmt.Errorf("the host cannot read the newest slots of %q: too few voters answer it", a.config.Authority)
	}
	if oldest, _ := a.schedule.InForce(a.clock.Own()); s.unreadAt.Sub(s.unreadSince) > limit && s.unread >= oldest && !a.knows(s.unread) {
		return fmt.Errorf("the host cannot read slot %d of %q, which may hold an order in force", s.unread, a.config.Authority)
	}
	return nil
}

// hostSilent needs a.mu.
func (a *Actuator) hostSilent(limit time.Duration) bool {
	return time.Since(a.sight.began) > limit && time.Since(a.greeted) > limit
}

// unseenFor returns by how much a sight of the newest slots is overdue. It needs a.mu.
func (a *Actuator) unseenFor() time.Duration {
	if _, present := a.schedule.InForce(a.clock.Own()); a.settled[present] { // No order can come before the next slot.
		a.sight.last = time.Now()
	}
	switch {
	case a.sight.last.IsZero():
		return time.Since(a.sight.began)
	case a.goesByStream():
		return time.Since(a.sight.last) - rereadAfter
	}
	return time.Since(a.sight.last)
}

// firstRecent returns the first of the slots that may have been running a moment ago. It needs a.mu.
func (a *Actuator) firstRecent(ago time.Duration) uint64 {
	_, slot := a.schedule.InForce(a.clock.Own().Add(-ago - a.schedule.Deadline() - 2*justNow - a.readingLag()))
	return slot
}

// listSlots is the host's listing, which also shows whether the host hears the voters.
func (a *Actuator) listSlots(ctx context.Context, from uint64, limit uint32) ([]*client.Result, error) {
	began := time.Now()
	results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, limit)
	a.mu.Lock()
	defer a.mu.Unlock()
	recent := a.firstRecent(time.Since(began))
	if slices.ContainsFunc(results, func(r *client.Result) bool {
		noRound := r.GetUnused() || (r.GetState() == client.Open && r.GetMotion() == nil)
		return r.GetSlot() >= recent && (noRound || holdsNoTally(r))
	}) {
		a.sight.last = time.Now()
	}
	return results, err
}

// noteUnread is given the slots of which a whole reading has learned nothing. It needs a.mu.
func (a *Actuator) noteUnread(slots []uint64) {
	s, now := &a.sight, time.Now()
	slots = slices.DeleteFunc(slots, func(slot uint64) bool { return slot < a.schedule.Forced() }) // Their voters may be gone for good.
	switch s.unreadAt = now; {
	case len(slots) == 0:
		s.unread, s.whole = 0, true
	case !slices.Contains(slots, s.unread):
		s.unread, s.unreadSince = slices.Max(slots), now
	}
}

// hasRead reports whether Config.CaughtUp has waited long enough for the orders from before the start.
func (a *Actuator) hasRead() bool {
	blind := a.Blind() != nil
	a.mu.Lock()
	defer a.mu.Unlock()
	if limit := a.config.CaughtUpWithin; limit > 0 && (!a.readAt.IsZero() || time.Since(a.sight.began) > limit) {
		return true
	}
	return a.sight.whole || blind || a.hostSilent(catchUpWait)
}
