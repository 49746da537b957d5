package actuator

import (
	"context"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
)

// ReadPast returns nil once Config.Seen or Config.Earlier has had each order from between two times that the host can show.
// Unlike Current it passes over a slot that is overdue, stranded or pruned, since that may never show more. PrunedBefore tells of the last kind.
// It needs both those functions, and Run must be running.
func (a *Actuator) ReadPast(ctx context.Context, since, before time.Time) error {
	return a.readPast(ctx, since, before, true)
}

// CatchUp is ReadPast for the orders since the state file was made. It costs nothing unless some have passed unread.
func (a *Actuator) CatchUp(ctx context.Context, before time.Time) error {
	return a.readPast(ctx, time.Time{}, before, false)
}

func (a *Actuator) readPast(ctx context.Context, since, before time.Time, withEarlier bool) error {
	unread := fmt.Errorf("older slots of %q are still being read", a.config.Authority)
	select {
	case <-a.trusting:
	case <-ctx.Done():
		return errNoHost
	}
	select {
	case a.readingPast <- struct{}{}: // A host gives a caller few listings at a time.
		defer func() { <-a.readingPast }()
	case <-ctx.Done():
		return unread
	}
	oldest, _ := a.window()
	from := a.slotAt(since)
	stuck := a.readBacklog(ctx, max(from, a.firstUnread())) != nil
	a.mu.Lock()
	b := a.state.Backlog
	// Until the backlog has begun, nothing says where the earlier orders end.
	earlier := a.state.LacksEarlier && (b.Next != 0 || !a.earlierRead)
	a.mu.Unlock()
	if stuck && (b.Below > a.firstUnread() || ctx.Err() != nil) {
		signal(a.stuck)
		return unread
	}
	if earlier && withEarlier {
		return unread
	}
	return a.readUnknown(ctx, max(from, b.Next, oldest, 1), a.slotAt(before))
}

// readUnknown lists those slots of a stretch that are not known yet. They may still hold orders in force.
func (a *Actuator) readUnknown(ctx context.Context, from, below uint64) error {
	for ; from < below; from += slotsAtOnce {
		for ; a.isKnown(from); from++ {
			if from+1 == below {
				return nil
			}
		}
		limit := min(slotsAtOnce, below-from)
		results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, uint32(limit))
		if err != nil {
			return err
		}
		a.take(ctx, results)
		read := from
		for _, r := range results {
			if holdsNoTally(r) {
				a.settleWithout(ctx, r)
			}
			if r.GetSlot() == read && (a.isKnown(read) || (r.GetState() != client.Saved && !mayShowMore(r))) {
				read++
			}
		}
		if read < from+limit {
			return fmt.Errorf("the outcome of slot %d of %q is not known", read, a.config.Authority)
		}
	}
	return nil
}

// mayShowMore reports whether the host has yet to learn what a slot holds.
func mayShowMore(r *client.Result) bool {
	return r.GetState() == client.CatchingUp && !r.GetUnused() && !r.GetStranded()
}

// firstUnread returns the slot before which the backlog has nothing more to show.
func (a *Actuator) firstUnread() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, pruned := a.schedule.InForce(a.state.PrunedBefore)
	return max(a.behind, pruned)
}

// readBehind gives Config.Earlier the orders of the backlog that lie behind a slot at which its reading has stopped.
func (a *Actuator) readBehind(ctx context.Context) {
	for a.config.Earlier != nil && ctx.Err() == nil {
		if !pause(ctx, rereadAfter, a.stuck) {
			continue
		}
		floor := a.firstUnread()
		a.mu.Lock()
		b := a.state.Backlog
		a.mu.Unlock()
		for unread := b.lastUnread(b.Below); max(floor, unread.From) < unread.Below; unread = b.lastUnread(unread.From) {
			a.readBack(ctx, max(floor, unread.From), unread.Below)
		}
		if ctx.Err() == nil {
			a.mu.Lock()
			a.behind = max(a.behind, b.Below)
			a.mu.Unlock()
		}
	}
}
