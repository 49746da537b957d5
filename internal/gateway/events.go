package gateway

import (
	"context"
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

// lasts reports whether an event is of a question, and is still going on at a time.
// A gateway with no propose table cannot tell when the condition ends, so it goes by the order's expiry.
func (e *event) lasts(q *question, at time.Time) bool {
	switch {
	case e.Question != q.name || e.From.Sub(at) > tally.ClockAllowance:
		return false
	case q.propose == nil:
		return !at.After(e.Expires)
	}
	return !e.Cleared && at.Sub(e.From) < q.propose.RepeatAfter.Or(defaultRepeatAfter)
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
	return option
}

// need is why a gateway proposes. The zero value is no reason.
type need struct {
	// depth is how much its reading asks for, counted from 1. level is the order that falls short of that, or has not taken.
	depth int
	level string
	from  time.Time
}

// needOf says whether the condition asks for more than is in effect.
func (g *Gateway) needOf(q *question) need {
	option := q.asked()
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	e := g.ledger.event(q.subject)
	n := need{1 + q.depth(option), e.Level, e.From}
	lasts := e.lasts(q, time.Now())
	switch {
	case option == "":
	case lasts && q.depth(option) > q.depth(e.Level):
		return n
	case q.restoring():
		// Only what a gateway's proposal has shed is restored unasked, and only once.
		if e.Question == q.subject && !e.ByHand {
			return n
		}
	case !lasts:
		return n
	default:
		for _, row := range q.writes {
			w, _ := g.wantedOf(row.output)
			if w == nil || q.writeTo(row.output, option) != row {
				continue
			}
			if kind := g.review(row.output).kind; kind == mismatched || (kind == missed && time.Now().After(w.Expires)) {
				return n
			}
		}
	}
	return need{}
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
	needsSince, failsSince := time.Now(), time.Now()
	// The pause between attempts outlasts a withdrawal, so a value that hovers at a threshold floods nothing.
	// Only a deeper need than the last that was put, or a new level, ends it.
	var notBefore time.Time
	var put need
	var newest orderRef
	for field.Sleep(ctx, lookEvery) {
		g.ledger.mu.Lock()
		order := g.ledger.event(q.subject).orderRef
		g.ledger.mu.Unlock()
		if value, err := q.point.read(); err != nil || q.propose.holds(value) || order != newest {
			failsSince, newest = time.Now(), order
		}
		if time.Since(failsSince) >= q.propose.ClearFor.Or(defaultClearFor) {
			g.endEvent(ctx, q)
		}
		n := g.needOf(q)
		if n.depth == 0 {
			needsSince = time.Now()
		}
		if n.depth == 0 || time.Since(needsSince) < q.propose.For.Or(defaultFor) || g.unread.Load() > 0 {
			withdraw()
			continue
		}
		if n.depth > put.depth || n.level != put.level || !n.from.Equal(put.from) {
			withdraw()
			put, notBefore = n, time.Time{}
		}
		if stop == nil {
			needed, cancel := context.WithCancel(ctx)
			stop = cancel
			asking.Go(func() {
				for field.Sleep(needed, time.Until(notBefore)) {
					g.complain(needed, "the proposal has no tally", ask(needed, q))
					notBefore = time.Now().Add(q.propose.Retry.Or(defaultRetry))
				}
			})
		}
	}
}

func (g *Gateway) endEvent(ctx context.Context, q *question) {
	g.ledger.mu.Lock()
	e := g.ledger.event(q.subject)
	ends := e.Question == q.name && !e.Cleared
	e.Cleared = e.Cleared || ends
	g.ledger.mu.Unlock()
	if ends {
		g.complain(ctx, "the end of the event cannot be recorded", g.ledger.save())
		g.log.Info("the event is over", "question", q.name)
	}
}

// ask has one motion decided. Its result is the host's word, so it is left to the actuator.
func (g *Gateway) ask(ctx context.Context, q *question) error {
	who, err := g.agent.Describe(ctx)
	if err != nil || !slices.Contains(who.GetProposesTo(), g.mesh.Authority) {
		return err
	}
	id := q.newID()
	g.log.Info("proposing", "id", id)
	_, err = g.agent.Decide(ctx, &client.Proposal{
		Authority: g.mesh.Authority, Id: id, Body: []byte(q.name), Options: q.options, Ordered: q.ordered,
		ValidForMs: uint32(q.validFor.Milliseconds()), Urgent: q.propose.Urgent,
	})
	return err
}
