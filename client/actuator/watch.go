package actuator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// longestRest is the longest pause between two readings while a slot is owed.
	longestRest = 5 * time.Second
	// heldSince is how far back the host's own results are read ahead of all slots.
	heldSince = 30 * time.Second
	// recalled is how many orders a start recalls.
	recalled = 64
	// keptUnjudged is the least time for which a result without a verdict is trouble.
	keptUnjudged = time.Hour
)

// watch finds orders in two ways. It follows the host's results, which is quick. And it reads every slot that may
// hold an order in force, which is complete. It keeps no cursor on disk, since that would be the host's word.
func (a *Actuator) watch(ctx context.Context) error {
	firstStart := a.state.Manifest == 0
	for ; ; pause(ctx, retryAfter, nil) {
		a.greet(ctx)
		err := a.loadManifests(ctx)
		if err == nil {
			break
		} else if firstStart || ctx.Err() != nil {
			return err
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, task := range []func(context.Context){a.follow, a.lookAhead, a.fillGaps, a.keepUp, a.keepSurveying, a.judgeAgain, a.askForUnjudged, a.sweep, a.recall, a.keepBacklog, a.readEarlier, a.readBehind} {
		tasks.Go(func() { task(ctx) })
	}
	// The slots up to the one in which the stream was attached are owed to the reading, which goes on until all are settled.
	for owed, wait := uint64(0), retryAfter; ctx.Err() == nil; {
		if pause(ctx, wait, a.reread) {
			_, owed = a.window()
			a.walkBack(ctx)
		}
		began := time.Now()
		whole := a.read(ctx, owed)
		// A reading that waits for absent voters leaves turns for the questions that orders wait for.
		wait = min(max(time.Since(began), retryAfter), longestRest)
		a.mu.Lock()
		if wait = max(wait, 2*a.readingLag()); whole && a.goesByStream() && a.sight.unread == 0 {
			wait = rereadAfter
		}
		a.readAt = time.Now()
		a.mu.Unlock()
		signal(a.found)
	}
	return ctx.Err()
}

// walkBack takes the newest rounds that are not known yet, for a moment.
func (a *Actuator) walkBack(ctx context.Context) {
	oldest, _ := a.window()
	brief, cancel := context.WithTimeout(ctx, retryAfter)
	defer cancel()
	_ = a.readLatest(brief, oldest) // The listing will tell.
}

// fillGaps goes on with that beside the reading of the slots, which can outlast an order.
func (a *Actuator) fillGaps(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		if pause(ctx, rereadAfter, a.gap) {
			a.readHeld(ctx, 0)
			a.walkBack(ctx)
		}
	}
}

// lookAhead asks a voting host for rounds beyond the newest that is known. Its stream may stall behind an older one that it is still copying.
func (a *Actuator) lookAhead(ctx context.Context) {
	for pause(ctx, justNow, nil); ctx.Err() == nil; pause(ctx, justNow, nil) {
		if a.hostReports() {
			a.readHeld(ctx, a.newestKnown())
		}
	}
}

// newestKnown leaves out rounds that are dated ahead of the clock.
func (a *Actuator) newestKnown() (newest uint64) {
	_, present := a.window()
	a.mu.Lock()
	defer a.mu.Unlock()
	for slot := range a.known {
		if slot <= present {
			newest = max(newest, slot)
		}
	}
	return newest
}

// holder is a Host that can list its own results. Programs' own Hosts need not be.
type holder interface {
	HeldSlots(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error)
}

var _ holder = (*client.Agent)(nil)

// readHeld takes the recent rounds that the host holds. Both the walk and the listing wait at each overdue slot, until an order before it may have expired.
func (a *Actuator) readHeld(ctx context.Context, after uint64) {
	host, lists := a.config.Host.(holder)
	if !lists {
		return
	}
	oldest, _ := a.window()
	from := max(a.slotAt(a.clock.Own().Add(-heldSince)), oldest, after+1)
	for a.isKnown(from) {
		from++
	}
	brief, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	results, _ := host.HeldSlots(brief, a.config.Authority, from, slotsAtOnce) // The listing will tell.
	a.take(ctx, results)
}

// follow has the slots read whenever the host may have been away: only the first batch of a stream can be empty.
func (a *Actuator) follow(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		first := true
		for events, err := range a.config.Host.Follow(ctx, a.interest("")) {
			if err != nil {
				a.complain(ctx, "the host refuses to report results", err)
				break
			}
			taken := a.take(ctx, events.GetResults())
			a.noteFollowed(events.GetCursor(), first || !taken)
			if first || !taken || len(events.GetResults()) == 0 {
				signal(a.reread)
				signal(a.gap)
			}
			first = false
		}
	}
}

func (a *Actuator) interest(cursor string) *client.Interest {
	return &client.Interest{Results: true, Evidence: true, Authorities: []string{a.config.Authority}, Cursor: cursor}
}

// recall gives Config.Seen the last orders that were carried out before the slots that a start reads. They have expired, but what they did may stand.
func (a *Actuator) recall(ctx context.Context) {
	oldest, _ := a.window()
	var slots []uint64
	a.mu.Lock()
	for _, r := range slices.Backward(a.state.Orders) {
		if a.config.Seen != nil && r.CarriedOut && r.Slot < oldest && len(slots) < recalled {
			slots = append(slots, r.Slot)
		}
	}
	a.mu.Unlock()
	var outcomes []*verify.Outcome
	for _, slot := range slots {
		result, _ := a.config.Host.Result(ctx, a.config.Authority, slot) // No answer is no evidence.
		outcome, err := a.judge(ctx, result.GetEvidence())
		if err != nil {
			break // An older one must not pass for the last.
		}
		outcomes = append(outcomes, outcome)
	}
	a.queue(outcomes)
}

func (a *Actuator) complain(ctx context.Context, what string, err error) {
	if ctx.Err() == nil {
		a.config.Log.Warn(what, "error", err)
	}
}

func (a *Actuator) window() (oldest, present uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.schedule.InForce(a.clock.Own())
}

func (a *Actuator) slotAt(t time.Time) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, slot := a.schedule.InForce(t)
	return slot
}

// unsettled lists the slots that must still be read, newest first.
func (a *Actuator) unsettled() (slots []uint64) {
	oldest, present := a.window()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.passKnown(oldest) // Under a short cap on validity, it may not have got there yet.
	maps.DeleteFunc(a.settled, func(slot uint64, _ bool) bool { return slot < oldest })
	maps.DeleteFunc(a.known, func(slot, _ uint64) bool { return slot < oldest })
	maps.DeleteFunc(a.unjudged, func(slot uint64, u unjudged) bool { return slot < oldest && time.Since(u.since) > keptUnjudged })
	for slot := present; slot >= max(oldest, 1); slot-- {
		if !a.settled[slot] {
			slots = append(slots, slot)
		}
	}
	return slots
}

// read lists the unsettled slots, and reports whether all up to owed are settled now. It goes from the newest
// to the oldest, so that an order is known to be superseded before it is handed over.
func (a *Actuator) read(ctx context.Context, owed uint64) bool {
	var unread []uint64
	for slots := a.unsettled(); len(slots) > 0; {
		n := 1
		for n < len(slots) && slots[0]-slots[n] < slotsAtOnce {
			n++
		}
		wanted, from, last := slots[:n], slots[n-1], slots[0]
		slots = slots[n:]
		results, err := a.listSlots(ctx, from, uint32(last-from+1))
		if err != nil {
			a.complain(ctx, "the host refuses to list slots", err)
			return false
		}
		var check []*client.Result
		for _, r := range slices.Backward(results) {
			switch {
			case !slices.Contains(wanted, r.GetSlot()):
			case r.GetState() == client.Saved:
				check = append(check, r)
			case holdsNoTally(r):
				a.settleWithout(ctx, r)
			case mayShowMore(r):
				unread = append(unread, r.GetSlot())
				fallthrough
			default:
				a.noteUnused(r)
			}
		}
		a.take(ctx, check)
	}
	a.mu.Lock()
	a.noteUnread(unread)
	a.mu.Unlock()
	return !slices.ContainsFunc(a.unsettled(), func(slot uint64) bool { return slot <= owed })
}

// holdsNoTally reports whether the host says that a slot will never show one.
func holdsNoTally(r *client.Result) bool {
	return r.GetState() == client.Empty || r.GetState() == client.Archived || (r.GetState() == client.Failed && len(r.GetEvidence()) > 0)
}

func (a *Actuator) settle(slot uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settled[slot] = true
	a.unmark(slot)
}
