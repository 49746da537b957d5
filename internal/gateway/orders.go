package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/verify"
)

// orderIn returns the order that a tally holds, if any. One for the option that asks for nothing must not supersede a
// real order, unless somebody has asked for it on purpose and it has something to write.
func (g *Gateway) orderIn(o *verify.Outcome) (order orderRef, ok bool) {
	q := g.questions[string(o.Body)]
	if q == nil || !q.asks(o.Options, o.Ordered) {
		return order, false
	}
	order = orderRef{Authority: o.Authority, Slot: o.Slot, ID: o.ID, Question: q.name, Winner: o.Winner, Opened: o.Opened, Expires: o.Expires}
	if o.Winner == "" && o.Amount != nil && q.lowerBound && q.purpose(o.Amount.AtLeast) == "+" {
		order.Winner, order.Bound = o.Amount.AtLeast, true
	}
	writes := slices.ContainsFunc(q.writes, func(w *write) bool { return q.writeTo(w.output, order.Winner) != nil })
	return order, order.Winner != "" && q.mayOrder(o.ID, order.Winner) && (order.Winner != q.otherwise || writes)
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

// obey is the actuator's action. It only records what is wanted: each output's writer does the rest.
func (g *Gateway) obey(_ context.Context, given actuator.Order) error {
	order, ok := g.orderIn(given.Outcome)
	if !ok { // It was begun under another configuration.
		return nil
	}
	if !g.enter(order, given.Superseded) && time.Now().Before(order.Expires) {
		g.log.Info("order passed over, since a newer one stands", "authority", order.Authority, "slot", order.Slot, "id", order.ID)
	}
	defer g.wakeOutputs()
	return g.ledger.save()
}

// enter puts an order in the ledger. A gateway that catches up must come to the state of one that saw each order in its time:
// 30 MW takes back nothing of an earlier 60. So superseded orders are entered too, but only in one step with the order that stands.
func (g *Gateway) enter(order orderRef, superseded bool) (stands bool) {
	l := &g.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	key := [2]string{order.Authority, g.questions[order.Question].subject}
	if superseded {
		if e := l.event(key[1]); e.Authority != order.Authority || e.Slot < order.Slot {
			l.passed[key] = append(l.passed[key], order)
		}
		return false
	}
	for _, earlier := range l.passed[key] {
		if earlier.Slot < order.Slot {
			g.take(earlier)
		}
	}
	delete(l.passed, key)
	return g.take(order)
}

// missed takes an order that has expired. Nothing is written for it, but its outputs are read, and raise an alarm if they differ.
func (g *Gateway) missed(order actuator.Order) {
	g.complain(context.Background(), "a missed order cannot be recorded", g.obey(context.Background(), order))
}

// take makes an order its subject's newest, unless another authority has a newer one. It needs the ledger's lock.
func (g *Gateway) take(order orderRef) (stands bool) {
	q := g.questions[order.Question]
	e := g.ledger.event(q.subject)
	last := e.orderRef
	if last.Authority == order.Authority && last.Slot == order.Slot {
		return true
	}
	stands = !last.outranks(order)
	followUp := automatic(order.ID) && e.lasts(q, order.Opened)
	for _, o := range g.outputs {
		if o.subject != q.subject {
			continue
		}
		row, before := q.writeTo(o, order.Winner), e.Outputs[o.key()]
		if e.bars(q, order) && before != nil && before.Question != q.name && before.Stage != taken && time.Now().Before(before.Expires) {
			continue // The order to shed is still being carried out.
		}
		conflict := row != nil && before != nil && before.Value != row.values[order.Winner] && before.contends(order)
		switch {
		case stands && row != nil:
			e.Outputs[o.key()] = row.want(e, order, before, followUp)
		case before == nil, before.Released, before.Stage == taken, time.Now().After(before.Expires):
		case stands && (!order.onlyAdds() || before.Question != q.name):
			g.logOutput(slog.LevelInfo, "order is followed no further, since a newer one stands", o, before)
			before.Released = true
			o.abort()
		}
		w := e.Outputs[o.key()]
		if w != before {
			o.abort()
		}
		if conflict {
			loser := order
			if w != before {
				loser = before.orderRef
			}
			w.Conflict = fmt.Sprintf("authority %q ordered %q in slot %d", loser.Authority, loser.Winner, loser.Slot)
			w.ConflictEnds = slices.MaxFunc([]time.Time{before.Expires, order.Expires}, time.Time.Compare)
		}
	}
	if stands {
		e.orderRef, e.Cleared = order, false
	}
	if stands && !automatic(order.ID) {
		e.Manual = !q.restoring() && order.Winner != q.otherwise
	}
	if stands && (!followUp || q.depth(order.Winner) > q.depth(e.Level)) {
		e.Level, e.From, e.ByHand = order.Winner, order.Opened, !automatic(order.ID)
	}
	return stands
}

// bars reports whether an order is a gateway's proposal to restore, after an operator has shed.
func (e *event) bars(q *question, order orderRef) bool {
	return e.Manual && q.restoring() && automatic(order.ID)
}

// onlyAdds reports whether an order may ask for more than earlier ones on its question, and never for less.
func (r orderRef) onlyAdds() bool { return r.Bound || automatic(r.ID) }

// outranks reports whether r is a newer order than one of another authority. Within one authority the actuator has judged that by slots.
// An order that is dated ahead of the clock outranks nothing, or it would do so until its date.
func (r orderRef) outranks(other orderRef) bool {
	newer := cmp.Or(r.Opened.Compare(other.Opened), cmp.Compare(r.Authority, other.Authority)) > 0
	return r.Authority != other.Authority && newer && time.Until(r.Opened) <= tally.ClockAllowance
}

// contends reports whether two orders are of different authorities, and were in force together.
func (r orderRef) contends(other orderRef) bool {
	return r.Authority != other.Authority && !r.Opened.After(other.Expires) && !other.Opened.After(r.Expires)
}

// want returns an output's state under a new order. A follow-up is a gateway's proposal in an event that has had an order already:
// it never takes back what that ordered, and it writes nothing again that has been done.
func (w *write) want(e *event, order orderRef, before *wanted, followUp bool) *wanted {
	q := w.question
	next := &wanted{orderRef: order, Value: w.values[order.Winner], Stage: due, RaiseOnly: order.onlyAdds() && w.scale != 0, ByHand: !automatic(order.ID), since: time.Now()}
	if e.bars(q, order) {
		next.Stage, next.Trouble = barred, "an operator has shed, so only an operator restores"
	}
	if before == nil {
		return next
	}
	next.Given = before.Given
	same := before.Value == next.Value
	next.ByHand = next.ByHand || (same && before.ByHand && !q.restoring())
	if same {
		next.Conflict, next.ConflictEnds = before.Conflict, before.ConflictEnds
	}
	switch {
	case next.Stage == barred, !order.onlyAdds() || before.Question != q.name || before.Released:
	case !same && q.depth(order.Winner) < q.depth(before.Winner) && (followUp || !order.Opened.After(before.Expires)):
		return before
	case !followUp || !same:
	case q.restoring() && before.Stage != due:
		return before
	case before.Stage == barred:
	case w.readBack != nil && before.Stage != due && !before.writeOnly:
		// It is read first, and written only if it differs.
		before.orderRef, before.Stage, before.Spent, before.Accepted, before.lapsed, before.since = order, sent, 0, 0, false, time.Now()
		return before
	case !order.Opened.After(before.Expires) && (before.Stage == due || w.alarm(before).kind != missed):
		before.orderRef = order
		return before
	}
	return next
}

func (g *Gateway) wakeOutputs() {
	for _, o := range g.outputs {
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
}
