package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Expiry undoes nothing, so an order of any age may stand in a level that cannot be read, have closed a reserve in this sag, or wait for its restore.

func (q *question) needsPast() bool {
	return q.reserve || slices.ContainsFunc(q.restoredBy, func(restore *question) bool { return restore.propose != nil })
}

func (g *Gateway) needsPast() bool {
	for _, q := range g.questions {
		if q.needsPast() {
			return true
		}
	}
	return slices.ContainsFunc(g.outputs, func(o *output) bool { return o.Level })
}

// lacksPast reports whether the state is new, or knows nothing of a level.
func (g *Gateway) lacksPast() bool {
	return (g.needsPast() && g.stateIsNew) || slices.ContainsFunc(g.outputs, func(o *output) bool { return o.Level && o.Given == nil })
}

// recall takes orders that are older than the state.
func (g *Gateway) recall(outcomes []*verify.Outcome) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, outcome := range slices.Backward(outcomes) {
		g.recount(outcome)
		given, ok := g.orderIn(outcome)
		if g.enterDirective(outcome) || !ok || !g.needsPast() || !given.Opened.Before(g.clock.Began()) {
			continue
		}
		q := g.questionFor(given.Question)
		for _, row := range q.switches {
			row.output.Recall(q.taskFor(row.output, given))
		}
		g.noteProposer(given, outcome)
		outranked := slices.ContainsFunc(g.state.Orders, func(known *order) bool { return known.kind() == given.kind() && known.Opened.After(given.Opened) })
		if subject := g.questions[q.subject]; !outranked && (q.namesBreaker || subject.needsPast()) {
			g.add(given)
		}
	}
	g.enterSteps()
}

// recount has a step's trips count against the limit again, if the count was lost with the state, or is out of date. No word could end those of a step that is dated ahead.
func (g *Gateway) recount(o *verify.Outcome) {
	if m, is := o.Step(); is && (g.stateIsNew || g.feeders[o.Authority].Lacks) && o.Opened.Before(g.clock.Began()) {
		s := g.sourceOf(o.Authority)
		g.feeders[o.Authority].ledger.Recall(m, s.FeedersAt(o.Opened), s.Feeders())
	}
}

// readPast ends the outputs' wait for the orders from before the start. Rounds that were pruned unread may have ordered anything.
func (g *Gateway) readPast(ctx context.Context) {
	for _, s := range g.obeyedSources() {
		for s.ReadPast(ctx, time.Time{}, g.clock.Began()) != nil {
			if !field.Sleep(ctx, readEvery) {
				return
			}
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range g.outputs {
		for _, s := range g.obeyedSources() {
			pruned := s.PrunedBefore()
			o.Recall(&switchgear.Task{Order: &switchgear.Order{Opened: pruned, Expires: pruned}, To: o.Top})
		}
		if o.PastUnread = false; o.Level && o.Given == nil {
			o.Given = new(o.Rest)
		}
	}
}
