package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/verify"
)

// keptOrders is how many of each question's newest orders the ledger keeps, whatever they are.
const keptOrders = 16

// source is one authority's actuator.
type source interface {
	Current(ctx context.Context, since time.Time) error
	ReadPast(ctx context.Context, since, before time.Time) error
	Trouble() (unjudged []*client.Result, refusal error)
	Expires(*verify.Outcome) time.Time
	Proposers(*verify.Outcome) []verify.Proposer
	KnowsEarlier() bool
	PrunedBefore() time.Time
	HostTime() time.Time
	HandoverWaits() time.Duration
}

func (g *Gateway) sourceOf(authority string) source {
	return g.sources[slices.Index(g.authorities, authority)]
}

// orderIn returns the order that a tally holds, if any. One for the option that asks for nothing must not supersede a
// real order, unless somebody has asked for it on purpose and it has something to write.
func (g *Gateway) orderIn(o *verify.Outcome) (order orderRef, ok bool) {
	q := g.questions[string(o.Body)]
	if q == nil || !q.asks(o.Options, o.Ordered) {
		return order, false
	}
	order = orderRef{Authority: o.Authority, Slot: o.Slot, Previous: o.Previous, Term: o.Manifest, ID: o.ID, Question: q.name, Winner: o.Winner, Opened: o.Opened, Expires: o.Expires}
	if o.Winner == "" && o.Amount != nil && !q.restoring() && q.purpose(o.Amount.AtLeast) == "+" {
		order.Winner, order.Bound = o.Amount.AtLeast, true
	}
	if q.ordered && !order.Bound && order.Winner != "" && order.Winner != q.otherwise && q.purpose(order.Winner) == "-" {
		order.Winner = q.fallen(o)
	}
	writes := slices.ContainsFunc(q.writes, func(w *write) bool { return q.writeTo(w.output, order.Winner) != nil })
	return order, order.Winner != "" && q.mayOrder(o.ID, order.Winner) && (order.Winner != q.otherwise || writes)
}

// fallen returns the amount that a tally orders below the one that asks for nothing, if any. A tally counts each vote for all
// lower steps too, so votes for nothing would back any fall. It is the lowest step that most of all agents asked for or went below.
func (q *question) fallen(o *verify.Outcome) string {
	backers := 0
	for at, step := range q.options[:slices.Index(q.options, q.otherwise)] {
		if backers += o.Votes[at]; 2*backers > o.Agents && at >= slices.Index(q.options, o.Winner) {
			return step
		}
	}
	return ""
}

func (g *Gateway) steps(body []byte) []string {
	if q := g.questions[string(body)]; q != nil && q.ordered {
		return q.options
	}
	return nil
}

func (g *Gateway) subject(o *verify.Outcome) (string, bool) {
	order, ok := g.orderIn(o)
	if !ok {
		return "", false
	}
	return g.questions[order.Question].subject, true
}

// obey is the actuator's action. The order has been seen, so it only makes sure of the record: each output's writer does the rest.
func (g *Gateway) obey(_ context.Context, given actuator.Order) error {
	g.enter([]*verify.Outcome{given.Outcome})
	return g.ledger.save()
}

// record is given each order that is verified. One that has expired does not come to obey, and may never come again, so it is saved here.
func (g *Gateway) record(outcomes []*verify.Outcome) {
	g.enter(outcomes)
	if slices.ContainsFunc(outcomes, func(o *verify.Outcome) bool { return o.Expires.Before(g.clock.Latest()) }) {
		g.complain(context.Background(), "the orders cannot be recorded", g.ledger.save())
	}
}

// recordEarlier is given the orders from before the state folder. One that was given by hand may still bar a restore.
// A proposal matters only while the order that it has undone would raise an alarm.
func (g *Gateway) recordEarlier(outcomes []*verify.Outcome) {
	g.record(slices.DeleteFunc(outcomes, func(o *verify.Outcome) bool { return automatic(o.ID) && g.clock.Own().Sub(o.Opened) > 2*watchFor }))
}

// knowsEarlier reports whether all of those are in the ledger.
func (g *Gateway) knowsEarlier() bool {
	return !slices.ContainsFunc(g.sources, func(s source) bool { return !s.KnowsEarlier() })
}

// enter puts orders in the ledger. It does not matter in which order they come, or how often.
func (g *Gateway) enter(outcomes []*verify.Outcome) {
	l := &g.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	var entered []*order
	for _, outcome := range outcomes {
		if ref, ok := g.orderIn(outcome); ok {
			ref.Opener, ref.Proposer, ref.Stranger = outcome.Opener, g.proposerOf(outcome), !g.fromOperator(outcome)
			o, isNew := l.add(ref)
			if o.Opener == "" && ref.Opener != "" { // An earlier release did not keep it.
				o.Opener, o.Proposer = ref.Opener, ref.Proposer
				clear(l.plans)
			}
			if o.Term = ref.Term; isNew {
				o.seen, o.watchedFrom, o.end = time.Now(), time.Now().Add(min(0, o.Opened.Sub(g.clock.Own()))), g.clock.End(o.Opened, o.Expires)
				entered = append(entered, o)
			}
		}
	}
	if len(entered) == 0 {
		return
	}
	clear(l.plans)
	g.prune()
	if !slices.ContainsFunc(entered, func(o *order) bool { return slices.Contains(l.Orders, o) }) {
		return
	}
	for _, o := range entered {
		if p := g.planOf(g.questions[o.Question].subject); p.newest != o && g.left(o) > 0 {
			g.log.Info("order is not the newest that stands", "authority", o.Authority, "slot", o.Slot, "id", o.ID)
		}
	}
	for _, o := range g.outputs {
		c, w := g.chosen(o), o.wanted
		if w == nil || (c != nil && ((c.order == w.order && c.bar == w.bar && c.overtaken == w.overtaken) || c.repeats(w.claim))) {
			continue
		}
		if o.abort(); w.Stage == due && g.left(w.order) > 0 {
			g.logOutput(slog.LevelInfo, "order is followed no further, since another stands", w)
		}
	}
	g.wakeOutputs()
}

// prune bounds the ledger. It keeps the newest order of each kind, since that outranks the others, and those on which a plan or an output rests.
func (g *Gateway) prune() {
	l, needed := &g.ledger, map[*order]bool{}
	for _, q := range g.questions {
		p := g.planOf(q.subject)
		needed[p.standing], needed[p.first], needed[p.level], needed[p.reach] = true, true, true, true
		for _, s := range p.shed {
			needed[s.first] = true
		}
		for _, h := range p.holds {
			needed[h.order] = true
			for _, c := range h.closed {
				needed[c.order] = true
			}
		}
	}
	for _, o := range g.outputs {
		if o.wanted != nil {
			needed[o.wanted.order] = true
		}
		if c := g.chosen(o); c != nil {
			needed[c.order] = true
		}
	}
	kinds, counts := map[any]bool{}, map[string]int{}
	for _, o := range slices.Backward(l.Orders) {
		kind := [...]any{o.Authority, o.Question, o.Winner, o.Bound, automatic(o.ID), o.Manual, o.Cleared, o.Void, len(o.Outputs) > 0, o.Opener, o.Proposer, o.Stranger}
		needed[o] = needed[o] || !kinds[kind] || counts[o.Question] < keptOrders
		kinds[kind] = true
		counts[o.Question]++
	}
	l.Orders = slices.DeleteFunc(l.Orders, func(o *order) bool { return !needed[o] })
	clear(l.plans)
}

// askForNewer returns nil once all orders that any authority has saved since a time are in the ledger.
func (g *Gateway) askForNewer(ctx context.Context, since time.Time, limit time.Duration) error {
	return g.askAll(ctx, limit, func(brief context.Context, s source) error { return s.Current(brief, since) })
}

// askForEarlier returns nil once the ledger has the orders that the gateway has missed, if an operator's shed among them would bar a close.
func (g *Gateway) askForEarlier(ctx context.Context, w *wanted, limit time.Duration) error {
	var since time.Time
	var needed bool
	g.locked(func() {
		since, needed = g.closedByOperator(w.claim), !w.pastRead && w.fromNoOperator() && (w.mayUndoAShed() || w.lowers())
	})
	if !needed {
		return nil
	}
	err := g.askAll(ctx, limit, func(brief context.Context, s source) error { return s.ReadPast(brief, since, w.Opened) })
	g.locked(func() { w.pastRead = err == nil })
	return err
}

func (g *Gateway) askAll(ctx context.Context, limit time.Duration, ask func(context.Context, source) error) error {
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var all errgroup.Group
	for _, s := range g.sources {
		all.Go(func() error { return ask(brief, s) })
	}
	return all.Wait()
}

// shorten brings an order's expiry forward if a later manifest has. It needs the ledger's lock.
func (g *Gateway) shorten(o *order) {
	for i, s := range g.sources {
		if g.authorities[i] != o.Authority {
			continue
		}
		if ends := s.Expires(&verify.Outcome{Authority: o.Authority, Slot: o.Slot, Manifest: o.Term, Opened: o.Opened, Expires: o.Expires}); ends.Before(o.Expires) {
			o.Expires, o.end = ends, o.end.Add(ends.Sub(o.Expires))
			clear(g.ledger.plans)
		}
	}
}

// noteTrouble tells each output of a saved order for it that cannot be verified, and returns why the host's manifests are refused, if they are.
func (g *Gateway) noteTrouble() (refusal error) {
	var results []*client.Result
	for _, s := range g.sources {
		unjudged, err := s.Trouble()
		results, refusal = append(results, unjudged...), cmp.Or(refusal, err)
	}
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	for _, o := range g.outputs {
		o.unjudged = nil
		for _, r := range results {
			m, newest := r.GetMotion(), g.planOf(o.subject).newest
			q, winner := g.questions[string(m.GetBody())], cmp.Or(r.GetWinner(), r.GetAmount().GetAtLeast())
			if q == nil || q.writeTo(o, winner) == nil || !q.mayOrder(m.GetId(), winner) {
				continue
			}
			// It is dealt with once a later order that can be verified has come for the output, or has superseded it.
			later := func(c *claim) bool { return c.Opened.After(m.GetOpened().AsTime()) }
			superseded := newest != nil && newest.Opened.After(m.GetOpened().AsTime()) && !newest.onlyAdds()
			if !superseded && !slices.ContainsFunc(g.planOf(o.subject).claims[o], later) {
				o.unjudged = r
			}
		}
	}
	return refusal
}

func (g *Gateway) wakeOutputs() {
	for _, o := range g.outputs {
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
}
