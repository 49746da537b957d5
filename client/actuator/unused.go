package actuator

import (
	"context"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/interval"
)

// marksLast is how long marks count after the last listing that Current had made of them. A long blackout takes many listings.
const marksLast = 5 * time.Second

// marks are the slots of a restart or a blackout in which the voters have just known of no round. To wait until they are empty would hold
// every restore for as long again. But the voters' clocks can come back to such a slot, so it is read anew for each answer of Current.
type marks struct {
	slots interval.Set
	// told is the date of the newest, and listed is when Current last had some listed, in elapsed time.
	told, listed time.Time
}

func (m *marks) has(slot uint64, now time.Time) bool { return m.slots.Has(slot) && !now.Before(m.told) }

func only(slot uint64) interval.Span { return interval.Span{From: slot, Below: slot + 1} }

// noteUnused keeps the host's word only for a slot whose time is up by this machine's clock too.
func (a *Actuator) noteUnused(r *client.Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, slot := a.clock.Own(), r.GetSlot()
	if now.Before(a.unused.told) {
		a.unused = marks{}
	}
	if _, running := a.schedule.InForce(now.Add(-a.schedule.Deadline())); !r.GetUnused() || slot >= running {
		a.unused.slots = a.unused.slots.Without(only(slot))
		return
	}
	a.unused.slots, a.unused.told = a.unused.slots.With(only(slot)).Newest(), now
	if a.config.Seen != nil {
		a.state.Marked = a.state.Marked.Overstated(only(slot))
	}
}

// dropOldMarks is the first step of Current.
func (a *Actuator) dropOldMarks() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if age(a.unused.listed) > marksLast {
		a.unused = marks{listed: time.Now()}
	}
}

// noteListed is for a listing that Current waits for.
func (a *Actuator) noteListed(results []*client.Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range results {
		if r.GetUnused() {
			a.unused.listed = time.Now()
		}
	}
}

// rereadMarked reads the slots from one on of which only an old mark is known. It leaves those that may be in force to the survey, if they stay unknown.
func (a *Actuator) rereadMarked(ctx context.Context, from uint64) error {
	return a.inTurns(ctx, func() (done bool, err error) {
		oldest, _ := a.window()
		stale := a.staleMarks(from)
		if len(stale) == 0 {
			return true, nil
		}
		batch, results, err := a.readMarked(ctx, stale[0])
		a.noteListed(results)
		if left := a.staleMarks(from); err == nil && len(left) > 0 && left[0].From < min(oldest, batch.Below) {
			err = fmt.Errorf("the outcome of slot %d of %q is not known", left[0].From, a.config.Authority)
		}
		from = batch.Below
		return false, err
	})
}

func (a *Actuator) staleMarks(from uint64) interval.Set {
	_, present := a.window()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.Marked.Within(interval.Span{From: from, Below: present}).Minus(a.unused.slots)
}

// retireMarked forgets the marks of the slots that have turned empty, which the oldest do first. They could not be read once they are pruned.
func (a *Actuator) retireMarked(ctx context.Context) error {
	return a.inTurns(ctx, func() (done bool, err error) {
		oldest, _ := a.window()
		a.mu.Lock()
		past := a.state.Marked.Within(interval.Span{Below: oldest})
		a.mu.Unlock()
		if len(past) == 0 {
			return true, nil
		}
		batch, _, err := a.readMarked(ctx, past[0])
		a.mu.Lock()
		defer a.mu.Unlock()
		return len(a.state.Marked.Within(batch)) > 0, err
	})
}

// readMarked lists the first of some marked slots.
func (a *Actuator) readMarked(ctx context.Context, slots interval.Span) (batch interval.Span, results []*client.Result, err error) {
	batch = interval.Span{From: slots.From, Below: min(slots.Below, slots.From+slotsAtOnce)}
	results, err = a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, batch.From, uint32(batch.Below-batch.From))
	judged := a.take(ctx, results)
	for _, r := range results {
		if r.GetState() == client.Archived {
			a.notePruned(r.GetSlot() + 1)
		}
		if holdsNoTally(r) || (r.GetState() == client.Saved && judged) {
			a.mu.Lock()
			a.unmark(r.GetSlot())
			a.mu.Unlock()
		}
	}
	return batch, results, err
}

// unmark is for a slot whose fate is known for good. It needs a.mu.
func (a *Actuator) unmark(slot uint64) {
	if a.state.Marked.Has(slot) {
		a.state.Marked, a.unsaved = a.state.Marked.Without(only(slot)), true
	}
}
