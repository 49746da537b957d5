package gateway

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/verify"
)

const byStranger = "it would undo what another agent has shed by hand, and its proposer is no operator. See mesh.operators"

// unlisted is no name that an agent can have.
const unlisted = "\t"

// fromOperator reports whether a motion may have come from an agent that can undo another's shed. It is the opener's signed word, and not the id, which any proposer can choose.
func (g *Gateway) fromOperator(o *verify.Outcome) bool {
	return slices.ContainsFunc(g.sourceOf(o.Authority).Proposers(o), func(p verify.Proposer) bool {
		return slices.Contains(g.mesh.Operators, p.Name) || (g.mesh.Operators == nil && !p.Votes)
	})
}

// proposerOf takes all names that the manifest does not have on a motion's host for one, so that a lying host cannot fill the ledger with them.
func (g *Gateway) proposerOf(o *verify.Outcome) string {
	if o.Proposer != "" && len(g.sourceOf(o.Authority).Proposers(o)) == 0 {
		return unlisted
	}
	return o.Proposer
}

// hold is a shed that was ordered by hand, and that nobody with the right has taken back. Its claim is nil if other gateways carry it out.
type hold struct {
	*order
	claim *claim
}

// yieldsTo reports whether an order is an operator's, or of the agent that has shed. A motion that names none may be of any on its host.
func (h hold) yieldsTo(o *order) bool {
	same := h.Opener == o.Opener && (h.Proposer == o.Proposer || h.Proposer == "" || o.Proposer == "")
	return !automatic(o.ID) && (same || !o.Stranger)
}

// touchedBy reports whether an order with these claims ends the shed, or may put its load back.
func (h hold) touchedBy(q *question, o *order, claims []*claim) bool {
	if h.claim == nil {
		return takesBack(q, o, claims)
	}
	undone, maybe := h.claim.undoneBy(q, o, claims)
	return undone || (maybe && takesBack(q, o, claims))
}

func takesBack(q *question, o *order, claims []*claim) bool {
	return q.restoring() || o.Winner == q.otherwise || slices.ContainsFunc(claims, func(c *claim) bool { return c.direction() == closesBreaker })
}

// meetsHold reports whether an order bears on a shed that it has no right to undo.
func (p *plan) meetsHold(q *question, o *order, claims []*claim) bool {
	return slices.ContainsFunc(p.holds, func(h hold) bool {
		return !h.yieldsTo(o) && (h.touchedBy(q, o, claims) || (q.restoring() && len(claims) == 0))
	})
}

// setAside leaves all as it was, but for the alarm of each output that the order would have written.
func (p *plan) setAside(o *order, claims []*claim) {
	why := byStranger
	if automatic(o.ID) {
		why, p.refused = byOperator, o.Winner
	}
	for _, c := range claims {
		c.event, c.bar = o, why
		p.claims[c.row.output] = append(p.claims[c.row.output], c)
	}
}

// restoresPart takes a restore, and reports whether it leaves some of a shed by hand in effect: it writes a value that sheds too,
// or nothing says which outputs it restores, more of them were shed, and other such rows have yet to be written.
func (p *plan) restoresPart(c *claim) bool {
	shed := c.row.question.restored
	byHand := slices.DeleteFunc(slices.Clone(c.row.undoes), func(o *output) bool { return !p.shed[o].byHand })
	if c.row.guessed {
		p.guessed[c.row.output] = true
		return len(p.guessed) < len(byHand) && slices.ContainsFunc(shed.restoredBy, func(q *question) bool {
			return slices.ContainsFunc(q.writes, func(row *write) bool { return row.guessed && !p.guessed[row.output] })
		})
	}
	return slices.Contains(byHand, c.row.output) && slices.ContainsFunc(shed.options, func(option string) bool {
		row := shed.writeTo(c.row.output, option)
		if row == nil || option == shed.otherwise || row.values[option] != c.value() {
			return false
		}
		// A pulse that toggles has one value for both, and only its read-back differs.
		return row.scale != 0 || row.shown == nil || c.row.shown == nil || row.shown(c.value()) == c.row.shown(c.value())
	})
}

// noteHolds applies an order that was given by hand.
func (p *plan) noteHolds(q *question, o *order, claims []*claim) {
	p.holds = slices.DeleteFunc(p.holds, func(h hold) bool {
		left := q.restoring() && h.claim != nil && len(claims) > 0 && p.shed[h.claim.row.output].byHand
		return h.yieldsTo(o) && h.touchedBy(q, o, claims) && !left
	})
	for _, c := range claims {
		if c.direction() != closesBreaker {
			p.holds = append(p.holds, hold{o, c})
		}
	}
	if len(q.writes) == 0 && q.restorers > 0 && o.Winner != q.otherwise {
		p.holds = append(p.holds, hold{order: o})
	}
}
