package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// lookEvery is how often a condition is looked at.
	lookEvery = 50 * time.Millisecond

	defaultFor         = 500 * time.Millisecond
	defaultRetry       = 5 * time.Second
	defaultClearFor    = 10 * time.Second
	defaultRepeatAfter = time.Hour
)

// event is the orders that answered the last spell of a condition. It serves only to decide what to propose.
type event struct {
	// first began it, and newest is its last. level is the first that asked for the most, unless one for less came after it had expired.
	first, level, newest *order
	// shed is the subject's newest order that restores nothing, and restored holds the questions that have been ordered since.
	shed     *order
	restored []string
}

// eventOf needs the gateway's lock.
func (g *Gateway) eventOf(subject string) (e event) {
	for _, o := range g.state.Orders {
		q := g.questions[o.Question]
		if q == nil || q.subject != subject || o.Void || (o.Stranger && q.takesBack(o.Winner)) {
			continue
		}
		switch {
		case !q.restoring():
			e.shed, e.restored = o, nil
		case o.ByHand:
			e.shed = nil
		default:
			e.restored = append(e.restored, q.name)
		}
		if o.Bound && !q.lowerBound { // Other gateways may have shed on it.
			continue
		}
		followUp := e.newest != nil && e.newest.Question == q.name && o.Follows(&e.newest.Order)
		if !followUp {
			e.first = o
		}
		if !followUp || q.depth(o.Winner) > q.depth(e.level.Winner) || (o.Winner != e.level.Winner && o.Opened.After(e.newest.Expires)) {
			e.level = o
		}
		e.newest = o
	}
	return e
}

// lasts reports whether the event is of a question, and is still going on at a date.
func (e event) lasts(q *question, at time.Time) bool {
	if e.newest == nil || e.newest.Question != q.name || e.level.Opened.Sub(at) > tally.ClockAllowance {
		return false
	}
	return !e.newest.Cleared && at.Sub(e.level.Opened) < q.propose.RepeatAfter.Or(defaultRepeatAfter)
}

// watchedSince reports whether this process has seen that the condition has not ended since an order was opened.
// One that was down, paused or without a reading may have missed the calm between two events. It needs the gateway's lock.
func (q *question) watchedSince(o *order) bool {
	return q.unbroken.Sub(o.watchedFrom) < q.clearFor() && !q.mayHaveCleared()
}

func (q *question) mayHaveCleared() bool {
	return max(time.Since(q.held), time.Since(q.held.Round(0))) >= q.clearFor()
}

// inEvent reports whether the gateway's reading has asked for something of late. It needs the gateway's lock.
func (q *question) inEvent() bool {
	return q.propose != nil && !q.restoring() && q.seenToHold && !q.mayHaveCleared()
}

func (q *question) clearFor() time.Duration { return q.propose.ClearFor.Or(defaultClearFor) }

// noteWatch takes a look at the condition. It needs the gateway's lock.
func (g *Gateway) noteWatch(q *question, e event, holds bool) {
	if q.mayHaveCleared() {
		q.unbroken = time.Now()
	}
	if !holds {
		q.holdsSince = time.Time{}
		return
	}
	if q.held, q.seenToHold = time.Now(), true; q.holdsSince.IsZero() {
		q.holdsSince = q.held
	}
	now := g.clock.Own()
	if !q.restoring() && e.lasts(q, now) && q.watchedSince(e.newest) && now.Sub(e.newest.Watched).Abs() > q.clearFor()/4 {
		e.newest.Watched = now
		g.disk.ask()
	}
}

// resumeWatch counts the time for which the gateway was down as one without a reading.
func (g *Gateway) resumeWatch(q *question) {
	q.held, q.unbroken = time.Now(), time.Now()
	for _, o := range g.state.Orders {
		if gap := g.clock.Own().Sub(o.Watched); o.Question == q.name && q.propose != nil && gap >= 0 && gap < q.clearFor() {
			o.watchedFrom = time.Now().Add(-gap)
			q.held = o.watchedFrom
		}
	}
}

// asked returns the gateway's own vote while the condition of propose holds, and otherwise nothing.
func (q *question) asked() string {
	if q.propose == nil {
		return ""
	}
	value, err := q.point.read()
	if err != nil || !q.propose.holds(value) {
		return ""
	}
	option, _ := q.vote(value) // No vote asks for nothing.
	if option == q.otherwise {
		return ""
	}
	return option
}

// need is why a gateway proposes. The zero value is no reason.
type need struct {
	// depth is how much its reading asks for, counted from 1. level is the order that falls short of that, or has not taken.
	depth int
	level *order
	// news, unless it is zero, is the date since which all orders must be known first: a restore has expired for want of them.
	news time.Time
}

// needOf says whether the condition asks for more than is in effect.
func (g *Gateway) needOf(q *question) need {
	option := q.asked()
	g.mu.Lock()
	defer g.mu.Unlock()
	e, now := g.eventOf(q.subject), g.clocks()
	n, lasts := need{depth: 1 + q.depth(option), level: e.level}, e.lasts(q, now.Own)
	switch {
	case option == "":
		return need{}
	case lasts && q.depth(option) > q.depth(e.level.Winner):
		return n
	case q.restoring():
		// Only what gateways have shed is restored unasked, and only once. Its order must outlast the shed's, for which closes wait.
		if e.shed != nil && !e.shed.ByHand && !slices.Contains(e.restored, q.name) && now.Left(&e.shed.Order) <= q.validFor-min(defaultConfirmWithin, q.validFor/2) {
			return n
		}
	case !lasts, now.Left(&e.newest.Order) == 0 && !q.watchedSince(e.newest) && !g.inEffect(q, option): // It may have missed the calm between two events.
		return n
	}
	for _, row := range q.switches {
		if o := row.output; q.rowFor(o, option) == row && (o.WantsAgain(q.name, g.view(o)) != nil) {
			if q.restoring() && o.Permit != nil {
				n.news = o.Permit.Shed
			}
			return n
		}
	}
	return need{}
}

// inEffect reports whether the gateway has outputs for an option, and they all show it. It needs the gateway's lock.
func (g *Gateway) inEffect(q *question, option string) (seen bool) {
	for _, row := range q.switches {
		if level, is := row.levels[option]; is {
			if seen = row.output.InEffect(level, g.view(row.output)); !seen {
				return false
			}
		}
	}
	return seen
}

// calmFor returns the date up to which orders are of earlier events than a proposal that is made now.
func (g *Gateway) calmFor(q *question) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	e, now := g.eventOf(q.subject), g.clocks()
	switch {
	case e.newest == nil:
		return now.Own.Add(-q.validFor)
	case e.lasts(q, now.Own) && (now.Left(&e.newest.Order) > 0 || q.watchedSince(e.newest)):
		return e.first.Opened.Add(-time.Millisecond)
	}
	return slices.MinFunc([]time.Time{e.newest.Opened, now.Own}, time.Time.Compare)
}

// watch follows a question's condition, and keeps one call of ask going while that asks for more than is in effect.
func (g *Gateway) watch(ctx context.Context, q *question, ask func(context.Context, *question) error) {
	var asking sync.WaitGroup
	stop := context.CancelFunc(nil)
	withdraw := func() {
		if stop != nil {
			stop()
			asking.Wait()
			stop = nil
		}
	}
	defer withdraw()
	calm, needsSince := calm{since: time.Now(), readAt: time.Now()}, time.Now()
	// The pause between attempts outlasts a withdrawal, so a value that hovers at a threshold floods nothing.
	// Only a deeper need than the last that was put, or a new level, ends it.
	var notBefore time.Time
	var put need
	for field.Sleep(ctx, lookEvery) {
		g.lookAtCondition(q, &calm)
		n := g.needOf(q)
		if n.depth == 0 {
			needsSince = time.Now()
		}
		if n.depth == 0 || time.Since(needsSince) < q.propose.For.Or(defaultFor) || g.unread.Load() > 0 {
			withdraw()
			continue
		}
		if n.depth > put.depth || n.level != put.level {
			withdraw()
			put, notBefore = n, time.Time{}
		}
		if stop == nil {
			needed, cancel := context.WithCancel(ctx)
			stop = cancel
			asking.Go(func() {
				for field.Sleep(needed, time.Until(notBefore)) {
					if n.news.IsZero() || g.askForNewer(needed, n.news, closeWait) == nil {
						g.complain(needed, "the proposal has no tally", ask(needed, q))
					}
					notBefore = time.Now().Add(q.propose.Retry.Or(defaultRetry))
				}
			})
		}
	}
}

// calm is a run of readings in which a condition has been false.
type calm struct {
	since, readAt time.Time
	// after is the subject's newest order during it.
	after *order
}

// lookAtCondition ends the event once the calm has lasted.
func (g *Gateway) lookAtCondition(q *question, c *calm) {
	now := time.Now() // A pause in the midst of a look must not count as calm.
	value, err := q.point.read()
	holds := err == nil && q.propose.holds(value)
	g.mu.Lock()
	defer g.mu.Unlock()
	e := g.eventOf(q.subject)
	g.noteWatch(q, e, holds)
	// A gap in the readings breaks the calm only if it is long enough to hide a need.
	if holds || e.newest != c.after || now.Sub(c.readAt) > max(q.propose.For.Or(defaultFor), 2*lookEvery) {
		c.since, c.after = now, e.newest
	}
	if err != nil {
		return
	}
	if c.readAt = now; now.Sub(c.since) >= q.clearFor() && e.newest != nil && e.newest.Question == q.name && !e.newest.Cleared {
		e.newest.Cleared = true
		g.log.Info("the event is over", "question", q.name)
	}
}
