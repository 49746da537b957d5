package actuator

import (
	"context"
	"slices"

	"github.com/quarantine-mesh/qmesh/client"
)

// followed says that each outcome from a slot on has been taken, or is still owed to a cursor. The zero value says nothing.
type followed struct {
	from   uint64
	cursor string
}

// noteFollowed is for a batch of the stream that has been taken. A new stream, or a result without a verdict, begins it anew.
func (a *Actuator) noteFollowed(cursor string, anew bool) {
	next := a.slotAt(a.clock.Latest()) + 1
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.followed.cursor = cursor; anew {
		a.followed.from = next
	}
}

// settleWithout settles a slot that will never show a tally. If it was pruned before this state had read it, it may have held an order whose effect stands.
func (a *Actuator) settleWithout(ctx context.Context, r *client.Result) {
	slot := r.GetSlot()
	a.mu.Lock()
	_, noted := a.schedule.InForce(a.state.PrunedBefore)
	unknown := a.state.Marked.Has(slot) || (slot >= a.state.Backlog.Next && !a.knows(slot))
	unread := r.GetState() == client.Archived && a.config.Seen != nil && slot >= noted && unknown
	if oldest, _ := a.schedule.InForce(a.clock.Latest()); r.GetState() == client.Empty && slot >= oldest && !a.HostTime().IsZero() {
		a.beginBacklogAt(slot) // A quiet authority may have no round until this program is down.
	}
	a.mu.Unlock()
	if unread && !a.streamHadAll(ctx, slot) {
		a.notePruned(slot + 1)
	}
	a.settle(slot)
}

// streamHadAll reports whether the stream has given whatever a pruned slot held. The stream itself may be slow
// to name a gap, so the host is asked again from its cursor.
func (a *Actuator) streamHadAll(ctx context.Context, slot uint64) bool {
	a.mu.Lock()
	f := a.followed
	a.mu.Unlock()
	if f.cursor == "" || slot < f.from {
		return false
	}
	for events, err := range a.config.Host.Follow(ctx, a.interest(f.cursor)) {
		return err == nil && !slices.ContainsFunc(events.GetResults(), func(r *client.Result) bool { return r.GetSlot() <= slot && len(r.GetEvidence()) > 0 })
	}
	return false
}
