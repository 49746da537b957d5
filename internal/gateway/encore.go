package gateway

import (
	"context"
	"slices"
)

// noteEncores gives each restore that stands the gateway's proposal which asks for it again. That has no claim of its own.
func (p *plan) noteEncores(q *question, o *order, claims []*claim) {
	for _, row := range q.writes {
		value, writes := row.values[o.Winner]
		earlier := p.claims[row.output]
		if !writes || len(earlier) == 0 || slices.ContainsFunc(claims, func(c *claim) bool { return c.row.output == row.output }) {
			continue
		}
		if first := earlier[len(earlier)-1]; first.row.question.restoring() && first.bar == "" && !first.overtaken && first.value() == value {
			first.encores = append(first.encores, &claim{order: o, row: row, event: first.event, news: first.news})
		}
	}
}

// performer returns which of the orders for one restore the output follows. It is the first, unless the output has dealt with another
// before that one came, or it was held back for all its life. So the breaker gets one close, in whatever order they arrive.
func (g *Gateway) performer(first *claim) *claim {
	choice := first
	for _, c := range first.encores {
		p := c.Outputs[c.row.key()]
		if (p != nil && p.Stage != due && !p.Overruled) || g.waitedInVain(choice) {
			c.overtaken, c.mayBeUndone = first.overtaken, first.mayBeUndone
			choice = c
		}
	}
	return choice
}

// waitedInVain reports whether a gateway's proposal to restore has expired while this process held it back for want of news, and has not been locked out since.
func (g *Gateway) waitedInVain(c *claim) bool {
	p := c.Outputs[c.row.key()]
	if p == nil || !c.row.question.restoring() || !automatic(c.ID) || c.overtaken || c.bar != "" {
		return false
	}
	w := &wanted{claim: c, progress: p}
	return p.Stage == due && p.waits && !p.blind && !p.Released && g.left(c.order) <= 0 && !g.lockedSince(w) && !g.doubted(w)
}

// encoreFor returns a restore that should be proposed again, or nil.
func (g *Gateway) encoreFor(q *question) *wanted {
	for _, row := range q.writes {
		if w := row.wanted; w != nil && w.row == row && g.waitedInVain(w.claim) {
			if _, err := row.lockout.readUndisputed(); err == nil {
				return w
			}
		}
	}
	return nil
}

// hasNewsFor reports whether all the orders are known that a restore has waited for.
func (g *Gateway) hasNewsFor(ctx context.Context, w *wanted) bool {
	return g.knowsEarlier() && g.askForNewer(ctx, w.news, defaultRetry) == nil && g.askForEarlier(ctx, w, defaultRetry) == nil
}
