package actuator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// KnowsEarlier reports whether Config.Earlier has had all that the host can show from before the state file was made.
func (a *Actuator) KnowsEarlier() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return !a.state.LacksEarlier || a.earlierRead
}

// PrunedBefore returns the time before which Config.Earlier or Config.Seen may have missed orders because their slots were pruned, or the zero time.
func (a *Actuator) PrunedBefore() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.PrunedBefore
}

// readEarlier reads the history that a new state file lacks. The file goes on lacking it until the backlog has begun.
func (a *Actuator) readEarlier(ctx context.Context) {
	for read := uint64(0); a.config.Earlier != nil && ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		_, below := a.window()
		a.mu.Lock()
		lacks, last := a.state.LacksEarlier, a.state.Backlog.Next != 0
		a.mu.Unlock()
		if !lacks {
			return
		}
		if read != 0 && !last {
			continue
		}
		a.readBack(ctx, read, below)
		if read = max(below, 1); ctx.Err() == nil {
			a.mu.Lock()
			a.earlierRead, a.state.LacksEarlier, a.unsaved = true, !last, a.unsaved || last
			a.mu.Unlock()
		}
	}
}

// readBack goes from the newest slots to the oldest, and returns only when all are read or ctx ends.
func (a *Actuator) readBack(ctx context.Context, floor, below uint64) {
	a.mu.Lock()
	floor = max(floor, a.schedule.First())
	a.mu.Unlock()
	var asked time.Time
	var askAfter time.Duration
	for wait, told := time.Duration(0), false; ctx.Err() == nil; pause(ctx, wait, nil) {
		// The voters' word only shortens the reading. They give none while a handover waits, or just after they have started.
		if !told && time.Since(asked) > askAfter {
			oldest, err := a.config.Host.OldestSlot(ctx, a.config.Authority)
			if err == nil && oldest > floor {
				err = a.passOver(ctx, floor, min(oldest, below))
			}
			askAfter = min(2*askAfter+retryAfter, rereadAfter)
			if told, asked = err == nil, time.Now(); told {
				floor = max(floor, oldest)
			}
		}
		_, present := a.window()
		if below = min(below, present); below <= floor { // The clock may have been put right.
			return
		}
		from := below - min(slotsAtOnce, below-floor)
		err := a.readOld(ctx, from, below)
		if err == nil {
			below, wait = from, 0
			continue
		}
		longer := min(2*wait+retryAfter, longestRest)
		if longer == longestRest && wait < longer {
			a.complain(ctx, "the orders from before this start cannot be read yet", err)
		}
		wait = longer
	}
}

// passOver looks at the first of the slots that lie before the voters' history. They may be pruned, or have had no round.
func (a *Actuator) passOver(ctx context.Context, first, below uint64) error {
	results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, first, 1)
	for _, r := range results {
		if r.GetState() == client.Archived || (r.GetState() == client.CatchingUp && !r.GetUnused()) {
			a.notePruned(below)
		}
	}
	return err
}

// notePruned goes no further than the present, which the voters' word on an empty history can exceed.
func (a *Actuator) notePruned(below uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, present := a.schedule.InForce(a.clock.Own())
	if end := a.schedule.Start(min(below, present)); end.After(a.state.PrunedBefore) {
		a.state.PrunedBefore, a.unsaved = end, true
	}
}

// readOld passes over a slot that may never show more than it does now: one that is pruned, stranded or overdue, or whose term cannot be judged.
func (a *Actuator) readOld(ctx context.Context, from, below uint64) error {
	results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, uint32(below-from))
	if err != nil {
		return err
	}
	var orders []*verify.Outcome
	for at, r := range results {
		switch {
		case r.GetState() == client.Saved:
			o, err := a.judge(ctx, r.GetEvidence())
			if err != nil && !errors.Is(err, verify.ErrCannotJudge) {
				return err
			} else if err != nil {
				continue
			}
			if _, isOrder := a.subject(o); isOrder {
				orders = append(orders, o)
			}
		case r.GetState() == client.Archived:
			a.notePruned(r.GetSlot() + 1)
		case mayShowMore(r):
			return fmt.Errorf("the outcome of slot %d is not known", from+uint64(at))
		}
	}
	if len(orders) > 0 {
		a.config.Earlier(orders)
	}
	return nil
}
