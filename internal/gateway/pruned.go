package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const byUnknown = "an operator may have shed in rounds that were pruned before this gateway could read them, so only an operator restores this once"

// prunedBefore returns the time before which orders may be missing for good, or the zero time.
func (g *Gateway) prunedBefore() (latest time.Time) {
	for _, s := range g.sources {
		if before := s.PrunedBefore(); before.After(latest) {
			latest = before
		}
	}
	return latest
}

// mayUndoPruned reports whether an order that is no operator's would close a breaker that has not been known to be closed since those orders. It needs the ledger's lock.
func (g *Gateway) mayUndoPruned(w *wanted) bool {
	pruned := g.prunedBefore()
	return w.fromNoOperator() && pruned.After(w.row.memory.WasClosed) && w.mayUndoAShed() && g.closedByOperator(w.claim).Before(pruned)
}

// closedByOperator returns when an operator last ordered a command that closes to a claim's output, or the zero time. It needs the ledger's lock.
func (g *Gateway) closedByOperator(c *claim) time.Time {
	for _, o := range slices.Backward(g.ledger.Orders) {
		if q := g.questions[o.Question]; q != nil && !o.fromNoOperator() && !o.Void {
			if row := q.writeTo(c.row.output, o.Winner); row != nil && (&claim{order: o, row: row}).direction() == closesBreaker {
				return o.Opened
			}
		}
	}
	return time.Time{}
}

// lookForClosed reads an output back until it has shown its breaker as closed since those orders. It is for the output's writer.
func (g *Gateway) lookForClosed(ctx context.Context, o *output) {
	if !g.prunedBefore().After(o.memory.WasClosed) {
		return
	}
	for _, q := range g.questions {
		for _, row := range q.writes {
			if row.output != o || row.readBack == nil || len(row.readings(true)) == 0 {
				continue
			}
			if shows := row.readBack(ctx); shows.Err == nil && row.showsClosed(shows.Value) {
				g.locked(func() { o.memory.WasClosed = g.clock.Own() })
				g.complain(ctx, "the state of the outputs cannot be recorded", g.ledger.save())
				return
			}
		}
	}
}

// readings returns what a row reads back after those of its commands that close, or after the others.
func (row *write) readings(closing bool) (values []float64) {
	for option, value := range row.values {
		if row.readBack != nil && option != row.question.otherwise && (row.claimFor(option).direction() == closesBreaker) == closing {
			values = append(values, row.shown(value))
		}
	}
	return values
}

// showsClosed reports whether a reading is one that a row gives when it closes, and no shed of the same equipment.
// For a row that restores, all that it takes back counts as a shed, such as the closing of a reserve feeder.
// A close coil that is read back itself says nothing of its breaker, unless a shed changes it too.
func (row *write) showsClosed(value float64) bool {
	own := row.readings(true)
	var sheds []float64
	for _, shed := range cmp.Or(row.question.restored, row.question).writes {
		if !shed.sharesEquipment(row) {
			continue
		}
		sheds = append(sheds, shed.readings(false)...)
		if row.question.restoring() {
			sheds = append(sheds, slices.DeleteFunc(shed.readings(true), func(shown float64) bool { return slices.Contains(own, shown) })...)
		}
	}
	return (len(sheds) > 0 || !row.mayPulse) && slices.Contains(own, value) && !slices.Contains(sheds, value)
}
