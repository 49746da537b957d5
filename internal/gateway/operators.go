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

func (r orderRef) fromNoOperator() bool { return automatic(r.ID) || r.Stranger }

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
	// closed has the closes that were ordered with that right since, while nothing shows which of them is for its breaker.
	closed []*claim
}

// yieldsTo reports whether an order is an operator's, or of the agent that has shed. A motion that names none may be of any on its host,
// and an earlier release did not keep even the host.
func (h hold) yieldsTo(o *order) bool {
	if automatic(o.ID) {
		return h.claim != nil && h.claim.row.question.reserve
	}
	moved := h.Proposer == o.Proposer && o.Proposer != "" && o.Proposer != unlisted
	same := h.Opener+h.Proposer == "" || (h.Opener == o.Opener && (h.Proposer == o.Proposer || h.Proposer == "" || o.Proposer == ""))
	return same || moved || !o.Stranger
}

// touchedBy reports whether an order with these claims ends the shed, or may put its load back.
func (h hold) touchedBy(q *question, o *order, claims []*claim) bool {
	if h.claim == nil {
		return takesBack(q, o, claims)
	}
	undone, maybe := h.claim.undoneBy(q, o, claims)
	closed := slices.ContainsFunc(claims, func(c *claim) bool { return c.direction() == closesBreaker && h.mayBeClosedBy(c) })
	return undone || (maybe && takesBack(q, o, claims)) || (closed && !q.restoring())
}

// bars reports whether a command that closes may put the shed's load back, and has not been ordered with that right since.
func (h hold) bars(c *claim) bool {
	return h.claim != nil && h.mayBeClosedBy(c) && !h.frees(c)
}

func (h hold) frees(c *claim) bool {
	return slices.ContainsFunc(h.closed, func(its *claim) bool {
		return its.row.output == c.row.output && (its.value() == c.value() || c.row.scale != 0)
	})
}

// outlasts reports whether an order that touches the shed may have closed another breaker, while a close that is yet to be ordered is for this one.
func (h hold) outlasts(q *question, o *order, claims []*claim) bool {
	if h.claim == nil || len(claims) == 0 || (!q.restoring() && (q.ordered || o.Winner == q.otherwise)) {
		return false
	}
	shed := h.claim.row
	// An output that cannot be read may take commands for several breakers, or a 0 may only release its trip coil.
	if slices.ContainsFunc(claims, func(c *claim) bool {
		return c.row.sharesEquipment(shed) && (c.row.readBack != nil || q.restoring() || c.direction() != closesBreaker)
	}) {
		return false
	}
	for _, its := range append([]*question{shed.question}, shed.question.restoredBy...) {
		for _, row := range its.writes {
			for option := range row.values {
				if c := row.claimFor(option); option != its.otherwise && c.direction() == closesBreaker && h.bars(c) {
					return true
				}
			}
		}
	}
	return false
}

// claimFor returns what an order by hand for an option would ask of the row.
func (row *write) claimFor(option string) *claim {
	return &claim{order: &order{orderRef: orderRef{Question: row.question.name, Winner: option}}, row: row}
}

func takesBack(q *question, o *order, claims []*claim) bool {
	return q.restoring() || o.Winner == q.otherwise || slices.ContainsFunc(claims, func(c *claim) bool { return c.direction() == closesBreaker })
}

// meetsHold reports whether an order bears on a shed that it has no right to undo.
func (p *plan) meetsHold(q *question, o *order, claims []*claim) bool {
	return slices.ContainsFunc(p.holds, func(h hold) bool {
		freed := len(claims) > 0 && !slices.ContainsFunc(claims, func(c *claim) bool { return !h.frees(c) })
		return !h.yieldsTo(o) && !freed && (h.touchedBy(q, o, claims) || (q.restoring() && len(claims) == 0))
	})
}

// onlyTakesBack is takesBack for an order of which no part sheds.
func onlyTakesBack(q *question, o *order, claims []*claim) bool {
	sheds := !q.restoring() && o.Winner != q.otherwise && slices.ContainsFunc(claims, func(c *claim) bool { return c.direction() == shedsLoad })
	return takesBack(q, o, claims) && !sheds
}

// mayBeClosedBy reports whether a command that closes may put the shed's load back.
func (h hold) mayBeClosedBy(c *claim) bool {
	shed, q := h.claim.row, c.row.question
	restoresIt := func(row *write) bool { return row.output == c.row.output && slices.Contains(row.undoes, shed.output) }
	if c.row.sharesEquipment(shed) || slices.ContainsFunc(shed.question.restoredBy, func(r *question) bool { return slices.ContainsFunc(r.writes, restoresIt) }) {
		return true
	}
	// No order both sheds a load and puts it back. Otherwise nothing tells a close coil from other equipment.
	alike := func(other *claim, winner string) bool {
		row := q.writeTo(other.row.output, winner)
		return row != nil && row.values[winner] == other.value()
	}
	stage := q.ordered && q.purpose(c.Winner) == q.purpose(h.Winner)
	if q != shed.question || stage || alike(c, h.Winner) || alike(h.claim, c.Winner) {
		return false
	}
	return !h.claim.isClosedElsewhere(c)
}

// isClosedElsewhere reports whether the file shows what puts a shed's load back, and that another command has no part in it.
func (c *claim) isClosedElsewhere(other *claim) bool {
	shed := c.row
	for _, q := range append([]*question{shed.question}, shed.question.restoredBy...) {
		for _, row := range q.writes {
			for option, value := range row.values {
				if option == q.otherwise || !row.sharesEquipment(shed) {
					continue
				}
				// A 0 to the shed's own output may only release a trip coil, as it does beside a close coil, or if the output is a pulse.
				releases := row.confirm == noReadBack || (q == other.row.question && option == other.Winner)
				if row.output == shed.output && value != c.value() && !releases {
					return true
				}
				if row.output != shed.output && row.shown(value) != shed.shown(c.value()) {
					return true
				}
			}
		}
	}
	return false
}

// mayUndoAShed reports whether an operator's order could bar a command that closes, were it given.
func (c *claim) mayUndoAShed() bool {
	q := c.row.question
	if q.restoring() {
		return true
	}
	return !q.reserve && c.direction() == closesBreaker && slices.ContainsFunc(q.writes, func(row *write) bool {
		for option := range row.values {
			shed := row.claimFor(option)
			if option != c.Winner && shed.direction() != closesBreaker && (hold{order: shed.order, claim: shed}).mayBeClosedBy(c) {
				return true
			}
		}
		return false
	})
}

// barCloses holds back each command of an order that may undo a shed which it has no right to, and reports whether there is one.
func (p *plan) barCloses(o *order, claims []*claim) (barred bool) {
	for _, c := range claims {
		held := func(h hold) bool { return !h.yieldsTo(o) && h.bars(c) }
		if c.direction() == closesBreaker && slices.ContainsFunc(p.holds, held) {
			c.bar, barred = barFor(o), true
		}
	}
	return barred
}

func barFor(o *order) string {
	if automatic(o.ID) {
		return byOperator + ". If this is a reserve feeder, set reserve"
	}
	return byStranger
}

// setAside leaves all as it was, but for the alarm of each output that the order would have written.
func (p *plan) setAside(o *order, claims []*claim) {
	if automatic(o.ID) {
		p.refused = o
	}
	for _, c := range claims {
		c.event, c.bar = o, barFor(o)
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
	var stand []hold
	for _, h := range p.holds {
		left := q.restoring() && h.claim != nil && len(claims) > 0 && p.shed[h.claim.row.output].byHand
		if !h.yieldsTo(o) || !h.touchedBy(q, o, claims) {
			stand = append(stand, h)
			continue
		}
		for _, c := range claims {
			partial := left && !c.row.guessed
			if c.direction() == closesBreaker && c.bar == "" && !partial && !h.frees(c) {
				h.closed = append(h.closed, c)
			}
		}
		if left || h.outlasts(q, o, claims) {
			stand = append(stand, h)
		}
	}
	p.holds = stand
	for _, c := range claims {
		if c.direction() != closesBreaker {
			p.holds = append(p.holds, hold{order: o, claim: c})
		}
	}
	if len(q.writes) == 0 && q.restorers > 0 && o.Winner != q.otherwise {
		p.holds = append(p.holds, hold{order: o})
	}
}
