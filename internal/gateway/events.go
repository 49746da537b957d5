package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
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
	// sure holds its conclusive tallies. Some gateways may act on no other.
	sure []*order
	// sheds holds the gateways' orders that have shed more than any later one by hand, and restored how far each question has restored since.
	sheds    []*order
	restored map[string]int
}

// eventOf goes by the authority that the gateway proposes to, whose other gateways may obey no other. It needs the gateway's lock.
func (g *Gateway) eventOf(subject string) (e event) {
	e.restored = map[string]int{}
	for _, o := range g.state.Orders {
		q := g.questions[o.Question]
		if q == nil || q.subject != subject || o.Authority != g.mesh.Authority || o.Unconfirmed || (o.Stranger && q.takesBack(o.Winner)) {
			continue
		}
		followUp := e.newest != nil && e.newest.Question == q.name && o.Follows(&e.newest.Order)
		if held := followUp && e.first.ByHand && e.first.Opened.After(g.putBack) && q.depth(o.Winner) <= q.depth(e.first.Winner); !held || q.restoring() {
			e.noteShedLoad(q, o)
		}
		if !followUp {
			e.first, e.sure = o, nil
		}
		if !o.Bound {
			e.sure = append(e.sure, o)
		}
		if !followUp || q.depth(o.Winner) > q.depth(e.level.Winner) || (o.Winner != e.level.Winner && o.Opened.After(e.newest.Expires)) {
			e.level = o
		}
		e.newest = o
	}
	return e
}

// notePutBack takes an order that may close though no event has it: a close by name at any gateway, or another authority's restore.
// It needs the gateway's lock.
func (g *Gateway) notePutBack(q *question, given *order) {
	closes := (q.namesBreaker && given.ByHand) || (given.Authority != g.mesh.Authority && !given.Stranger && q.takesBack(given.Winner))
	if closes {
		g.noteClose(given)
	}
}

func (g *Gateway) noteClose(given *order) {
	if given.Opened.After(g.putBack) && !g.meshClocks().Early(&given.Order) {
		g.putBack = given.Opened
	}
}

// noteShedLoad takes the next order into account for what gateways have to restore.
func (e *event) noteShedLoad(q *question, o *order) {
	switch {
	case q.restoring():
		e.restored[q.name] = max(e.restored[q.name], q.depth(o.Winner))
	case o.ByHand: // It holds all that it sheds.
		e.sheds = slices.DeleteFunc(e.sheds, func(shed *order) bool {
			return shed.Winner == o.Winner || (q.ordered && q.depth(shed.Winner) < q.depth(o.Winner))
		})
	case len(e.restored) > 0:
		clear(e.restored)
		e.sheds = []*order{o}
	default:
		e.sheds = append(e.sheds, o)
	}
}

// awaitsRestore reports whether gateways have shed load that an option of a restore has not been ordered for.
// That order must outlast the shed's, for which closes wait.
func (e *event) awaitsRestore(q *question, option string, now switchgear.Clocks) bool {
	if len(e.sheds) == 0 || q.depth(option) <= e.restored[q.name] {
		return false
	}
	return now.Left(&e.sheds[len(e.sheds)-1].Order) <= q.validFor-min(defaultConfirmWithin, q.validFor/2)
}

// lasts reports whether the event is of a question, and is still going on at a date.
func (e *event) lasts(q *question, at time.Time) bool {
	if e.newest == nil || e.newest.Question != q.name || e.level.Opened.Sub(at) > tally.ClockAllowance {
		return false
	}
	return !e.newest.Cleared && at.Sub(e.level.Opened) < q.propose.RepeatAfter.Or(defaultRepeatAfter)
}

// watchedSince reports whether this process has seen that the condition has not ended since an order was opened.
// One that was down, paused or without a reading may have missed the calm between two events. It needs the gateway's lock.
func (q *question) watchedSince(o *order) bool {
	return q.unbroken.Sub(o.watchedFrom) < q.meter.ClearFor && !q.mayHaveCleared()
}

func (q *question) mayHaveCleared() bool {
	return max(time.Since(q.held), time.Since(q.held.Round(0))) >= q.meter.ClearFor
}

// noteWatch takes a look at the condition. It needs the gateway's lock.
func (g *Gateway) noteWatch(q *question, e event, holds bool) {
	if q.mayHaveCleared() {
		q.unbroken = time.Now()
	}
	if !holds {
		q.holdsSince = time.Time{}
		return
	}
	if q.held = time.Now(); q.holdsSince.IsZero() {
		q.holdsSince = q.held
	}
	now := g.clock.Own()
	if !q.restoring() && e.lasts(q, g.meshClocks().Own) && q.watchedSince(e.newest) && now.Sub(e.newest.Watched).Abs() > q.meter.ClearFor/4 {
		e.newest.Watched = now
		g.disk.ask()
	}
}

// resumeWatch counts the time for which the gateway was down as one without a reading.
func (g *Gateway) resumeWatch(q *question) {
	q.held, q.unbroken = time.Now(), time.Now()
	if newest := g.eventOf(q.name).newest; newest != nil {
		q.meter.Unsettled = !newest.Watched.IsZero() && !newest.Cleared
	}
	for _, o := range g.state.Orders {
		if gap := g.clock.Own().Sub(o.Watched); o.Question == q.name && q.propose != nil && gap >= 0 && gap < q.meter.ClearFor {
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

// overdueFor reports whether the gateway's reading has asked for an order for an output for longer than any proposal takes. It needs the gateway's lock.
func (q *question) overdueFor(o *output) bool {
	return !q.holdsSince.IsZero() && time.Since(q.holdsSince) > q.propose.For.Or(defaultFor)+switchgear.OverdueAfter && q.rowFor(o, q.asked()) != nil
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
	e, now := g.eventOf(q.subject), g.meshClocks()
	n, lasts := need{depth: 1 + q.depth(option), level: e.level}, e.lasts(q, now.Own)
	// While a sag lasts, a shed is always in force. So a gateway that returns, a slow line and a breaker that has been closed all get one.
	repeats := q.reserve || !q.takesBack(option)
	meets := func(o *order) bool {
		return q.depth(o.Winner) >= q.depth(option) && (!repeats || now.Left(&o.Order) > 0)
	}
	switch {
	case option == "", q.restoring() && g.feeders[g.mesh.Authority].StandsDown():
		return need{}
	case lasts && (q.depth(option) > q.depth(e.level.Winner) || !slices.ContainsFunc(e.sure, meets)):
		return n
	case q.restoring():
		if e.awaitsRestore(q, option, now) || g.dipOutlasted(q, e.newest, now) {
			return n
		}
	case !lasts, repeats && e.newest.Opened.Before(g.putBack):
		return n
	case now.Left(&e.newest.Order) == 0 && !q.watchedSince(e.newest): // It may have missed the calm between two events.
		return n
	}
	if o := g.unfinished(q, option); o != nil {
		if q.restoring() && o.Permit != nil {
			n.news = o.Permit.Shed
		}
		return n
	}
	return need{}
}

// unfinished returns an output at which another order for an option could do what the last has not. It needs the gateway's lock.
func (g *Gateway) unfinished(q *question, option string) *output {
	for _, row := range q.switches {
		if o := row.output; o.WantsAgain(q.name, g.view(o)) != nil && q.rowFor(o, option) == row {
			return o
		}
	}
	return nil
}

// dipOutlasted reports whether gateways' restore has expired while a dip, too brief for a shed, held closes back. It needs the gateway's lock.
func (g *Gateway) dipOutlasted(restore *question, o *order, now switchgear.Clocks) bool {
	return o != nil && o.Question == restore.name && !o.ByHand && now.Left(&o.Order) == 0 &&
		slices.ContainsFunc(g.sagQuestions(restore.subject), func(q *question) bool { return q.meter.Outlasted(&o.Order) })
}

// calmFor returns the date up to which orders are of earlier events than a proposal that is made now.
func (g *Gateway) calmFor(q *question) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	e, now := g.eventOf(q.subject), g.meshClocks()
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
	needsSince := time.Now()
	// The pause between attempts outlasts a withdrawal, so a value that hovers at a threshold floods nothing.
	// Only a deeper need than the last that was put, or a new level, ends it.
	var notBefore time.Time
	var put need
	for field.Sleep(ctx, lookEvery) {
		g.lookAtCondition(q)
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

// lookAtCondition ends the event once the calm has lasted.
func (g *Gateway) lookAtCondition(q *question) {
	g.mu.Lock()
	defer g.mu.Unlock()
	e := g.eventOf(q.subject)
	g.noteWatch(q, e, q.lookAtMeter())
	if last := e.newest; last != nil && last.Question == q.name && !last.Cleared && q.meter.CalmSince(last.Seen) {
		last.Cleared = true
		g.log.Info("the event is over", "question", q.name)
	}
}
