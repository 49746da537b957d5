package gateway

import (
	"context"
	"maps"
	"slices"
)

const byUnknown = "an operator may have shed in rounds that were pruned before the state folder was made, so only an operator restores this once"

// lacksPruned reports whether orders from before the state folder may be missing for good.
func (g *Gateway) lacksPruned() bool { return slices.ContainsFunc(g.sources, source.LacksPruned) }

// mayUndoPruned reports whether a gateway's proposal would restore a breaker that has not been known to be closed since those orders. It needs the ledger's lock.
func (g *Gateway) mayUndoPruned(w *wanted) bool {
	if !w.row.question.restoring() || !automatic(w.ID) || w.row.memory.WasClosed || !g.lacksPruned() {
		return false
	}
	return !slices.ContainsFunc(g.ledger.Orders, func(o *order) bool {
		q := g.questions[o.Question]
		return q != nil && q.restoring() && !automatic(o.ID) && q.writeTo(w.row.output, o.Winner) != nil
	})
}

// lookForClosed reads an output back until it has once shown its breaker as restored. It is for the output's writer.
func (g *Gateway) lookForClosed(ctx context.Context, o *output) {
	if o.memory.WasClosed || !g.lacksPruned() {
		return
	}
	for _, q := range g.questions {
		for _, row := range q.writes {
			if row.output != o || !q.restoring() || row.guessed || row.readBack == nil {
				continue
			}
			if shows := row.readBack(ctx); shows.Err == nil && row.showsRestored(shows.Value) {
				g.locked(func() { o.memory.WasClosed = true })
				g.complain(ctx, "the state of the outputs cannot be recorded", g.ledger.save())
				return
			}
		}
	}
}

// showsRestored reports whether a reading is one that a restoring row gives, and no shed of the same equipment.
func (row *write) showsRestored(value float64) bool {
	gives := func(r *write) bool {
		return r.readBack != nil && slices.ContainsFunc(slices.Collect(maps.Keys(r.values)), func(option string) bool {
			return option != r.question.otherwise && r.shown(r.values[option]) == value
		})
	}
	return gives(row) && !slices.ContainsFunc(row.question.restored.writes, func(shed *write) bool { return shed.sharesEquipment(row) && gives(shed) })
}
