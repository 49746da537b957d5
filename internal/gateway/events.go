package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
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

// lasts reports whether the newest event is of a question, and is still going on at a time.
// A gateway with no propose table cannot tell when the condition ends, so it goes by the order's expiry.
func (p *plan) lasts(q *question, at time.Time) bool {
	switch {
	case p.newest == nil || p.newest.Question != q.name || p.level.Opened.Sub(at) > tally.ClockAllowance:
		return false
	case q.propose == nil:
		return !at.After(p.newest.Expires)
	}
	return !p.newest.Cleared && at.Sub(p.level.Opened) < q.propose.RepeatAfter.Or(defaultRepeatAfter)
}

// watchedSince reports whether this process has seen that the condition has not ended since an order was opened.
// One that was down, paused or without a reading may have missed the calm between two events. It needs the ledger's lock.
func (q *question) watchedSince(o *order) bool { return q.unbrokenSince(o.watchedFrom) }

func (q *question) unbrokenSince(moment time.Time) bool {
	return q.propose == nil || (q.unbroken.Sub(moment) < q.clearFor() && !q.mayHaveCleared())
}

func (q *question) mayHaveCleared() bool {
	return max(time.Since(q.held), time.Since(q.held.Round(0))) >= q.clearFor()
}

func (q *question) clearFor() time.Duration { return q.propose.ClearFor.Or(defaultClearFor) }

// noteWatch takes a look at the condition, and reports whether the ledger should be saved. It needs the ledger's lock.
func (g *Gateway) noteWatch(q *question, holds bool) (changed bool) {
	if q.mayHaveCleared() {
		q.unbroken = time.Now()
	}
	if !holds {
		return false
	}
	q.held = time.Now()
	var watched []*order
	if p := g.planOf(q.subject); !q.restoring() && p.lasts(q, g.clock.Own()) {
		watched = append(watched, p.newest)
	}
	for _, row := range q.writes {
		if w := row.wanted; w != nil && w.Question == q.name && (w.row.readBack == nil || w.writeOnly || w.row.mayReset(w.Value)) {
			watched = append(watched, w.order)
		}
	}
	for _, o := range watched {
		if now := g.clock.Own(); q.watchedSince(o) && now.Sub(o.Watched).Abs() > q.clearFor()/4 {
			o.Watched, changed = now, true
		}
	}
	return changed
}

// resumeWatch counts the time for which the gateway was down as one without a reading.
func (g *Gateway) resumeWatch(q *question) {
	q.held, q.unbroken = time.Now(), time.Now()
	for _, o := range g.ledger.Orders {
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
	// waited, if set, is a restore that was held back. It is of no use to ask until its news has come.
	waited *wanted
}

// needOf says whether the condition asks for more than is in effect.
func (g *Gateway) needOf(q *question) need {
	option := q.asked()
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	p := g.planOf(q.subject)
	n, lasts := need{depth: 1 + q.depth(option), level: p.reach}, p.lasts(q, g.clock.Own())
	switch {
	case option == "", g.refusedInEvent(q, p.refused, option):
	case lasts && q.depth(option) > q.depth(p.reach.Winner):
		return n
	case q.restoring():
		// Only what a gateway's proposal has shed is restored unasked, and only once.
		if p.elsewhere || slices.Contains(p.restorable, q) {
			return n
		}
		if n.waited = g.encoreFor(q); n.waited != nil {
			n.level = n.waited.order
			return n
		}
	case !lasts, g.left(p.newest) <= 0 && !q.watchedSince(p.newest) && !q.seenInEffect(option): // It may have missed the calm between two events.
		return n
	default:
		for _, row := range q.writes {
			w := row.wanted
			// No proposal within the event sends a pulse or a close again.
			if w == nil || q.writeTo(row.output, option) != row || (row.mayReset(w.Value) && w.mayHavePulsed()) || w.mayHaveClosed(w.progress) {
				continue
			}
			if kind := g.alarmOf(w).kind; kind == mismatched || (kind == missed && g.left(w.order) <= 0) {
				return n
			}
		}
	}
	return need{}
}

// refusedInEvent reports whether an option has been ordered in this event, though not for this gateway. Others need it again in the next.
func (g *Gateway) refusedInEvent(q *question, refused *order, option string) bool {
	if refused == nil || refused.Question != q.name || refused.Winner != option || refused.Cleared {
		return false
	}
	return g.left(refused) > 0 || (q.watchedSince(refused) && g.clock.Own().Sub(refused.Opened) < q.propose.RepeatAfter.Or(defaultRepeatAfter))
}

// seenInEffect reports whether the gateway has outputs for an option, and they all read as it wants them. It needs the ledger's lock.
func (q *question) seenInEffect(option string) (seen bool) {
	for _, row := range q.writes {
		if w := row.wanted; q.writeTo(row.output, option) == row {
			if seen = w != nil && w.Stage == taken && w.Trouble == ""; !seen {
				return false
			}
		}
	}
	return seen
}

// watch follows a question's condition, and keeps one call of ask going while that asks for more than is in effect.
func (g *Gateway) watch(ctx context.Context, q *question, ask func(context.Context, *question) error) {
	var asking, noting sync.WaitGroup
	var saving sync.Mutex
	defer noting.Wait()
	stop := context.CancelFunc(nil)
	withdraw := func() {
		if stop != nil {
			stop()
			asking.Wait()
			stop = nil
		}
	}
	defer withdraw()
	needsSince, failsSince, readAt := time.Now(), time.Now(), time.Now()
	// The pause between attempts outlasts a withdrawal, so a value that hovers at a threshold floods nothing.
	// Only a deeper need than the last that was put, or a new level, ends it.
	var notBefore time.Time
	var put need
	var newest *order
	for field.Sleep(ctx, lookEvery) {
		now := time.Now() // A pause in the midst of a look must not count as calm.
		value, err := q.point.read()
		holds := err == nil && q.propose.holds(value)
		g.ledger.mu.Lock()
		order := g.planOf(q.subject).last()
		changed := g.noteWatch(q, holds)
		g.ledger.mu.Unlock()
		if changed && saving.TryLock() { // A slow disk holds no proposal up.
			noting.Go(func() {
				defer saving.Unlock()
				g.complain(ctx, "the watch of the event cannot be recorded", g.ledger.save())
			})
		}
		// A gap in the readings breaks the calm only if it is long enough to hide a need.
		if holds || order != newest || now.Sub(readAt) > max(q.propose.For.Or(defaultFor), 2*lookEvery) {
			failsSince, newest = now, order
		}
		if err == nil {
			readAt = now
		}
		if err == nil && now.Sub(failsSince) >= q.clearFor() {
			g.endEvent(ctx, q, newest)
		}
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
					if n.waited == nil || g.hasNewsFor(needed, n.waited) {
						g.complain(needed, "the proposal has no tally", ask(needed, q))
					}
					notBefore = time.Now().Add(q.propose.Retry.Or(defaultRetry))
				}
			})
		}
	}
}

// endEvent notes that the calm has lasted since an order. It says nothing of a newer one, which may have come during the look.
func (g *Gateway) endEvent(ctx context.Context, q *question, last *order) {
	g.ledger.mu.Lock()
	p, ends := g.planOf(q.subject), false
	for _, o := range []*order{p.newest, p.refused} {
		if o != nil && last == p.last() && o.Question == q.name && !o.Cleared {
			o.Cleared, ends = true, true
		}
	}
	g.ledger.mu.Unlock()
	if ends {
		g.complain(ctx, "the end of the event cannot be recorded", g.ledger.save())
		g.log.Info("the event is over", "question", q.name)
	}
}

// proposer is what it takes of a *client.Agent to have a motion decided.
type proposer interface {
	Describe(ctx context.Context) (*client.Identity, error)
	Propose(ctx context.Context, p *client.Proposal) (*client.Opening, error)
	Result(ctx context.Context, authority string, slot uint64) (*client.Result, error)
}

// ask has one motion decided. Its result is the host's word, so it is left to the actuator.
func (g *Gateway) ask(ctx context.Context, host proposer, q *question) error {
	who, err := host.Describe(ctx)
	if err != nil || !slices.Contains(who.GetProposesTo(), g.mesh.Authority) {
		return err
	}
	for saved := false; !saved && ctx.Err() == nil; {
		id := g.idFor(q)
		g.log.Info("proposing", "id", id)
		opening, err := host.Propose(ctx, &client.Proposal{
			Authority: g.mesh.Authority, Id: id, Body: []byte(q.name), Options: q.options, Ordered: q.ordered,
			ValidForMs: uint32(q.validFor.Milliseconds()), Urgent: q.propose.Urgent,
		})
		if err == nil {
			saved = g.awaitRound(ctx, host, opening, id)
		} else if !errors.Is(err, client.ErrUncertain) || !field.Sleep(ctx, refusedPause) {
			return err
		}
	}
	return nil
}

// idFor tells the gateways whose meters are frozen if the last event is over.
func (g *Gateway) idFor(q *question) string {
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	if last := g.planOf(q.subject).newest; last != nil && last.Question == q.name && last.Cleared {
		return afterCalm(q.newID(), last.Opened)
	}
	return q.newID()
}

// awaitRound reports whether a round is saved. It gives up one that is overdue, which it may stay for good: a second order within an event moves nothing twice.
func (g *Gateway) awaitRound(ctx context.Context, host proposer, opening *client.Opening, id string) bool {
	brief, cancel := context.WithTimeout(ctx, min(max(time.Until(opening.GetDeadline().AsTime()), 0), time.Minute)+defaultRetry)
	defer cancel()
	for field.Sleep(brief, 2*lookEvery) {
		if r, err := host.Result(brief, g.mesh.Authority, opening.GetSlot()); err == nil && r.GetState() != client.Open && r.GetState() != client.Overdue {
			return r.GetState() == client.Saved && r.GetMotion().GetId() == id
		}
	}
	return false
}
