package budget

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// A debt is forgotten if the processors are idle, or if none of its slots has moved for debtDeadlines.
	// Nobody is working on them, or they cannot close. The first step of a large debt gets up to twice as long.
	debtDeadlines = 5
	// So is one under smallDebt, stallPeriods after a stall. Those slots close between the rounds.
	smallDebt, stallPeriods = 0.8, 2
)

// debt returns what the overdue slots cost to close, as a share of the demand.
func (b *Budget) debt() (cost float64) {
	for _, r := range b.owed {
		if !r.ended() {
			cost += r.cost() * closingCost[r.stage] / b.demand.unit()
		}
	}
	if cost < smallDebt && !b.limited() && b.env.Now() >= b.recoveredAt {
		return 0
	}
	return cost
}

// weighs reports whether a debt's closers would slow the rounds beside them.
func (b *Budget) weighs(debt float64) bool { return debt > b.capacity/4 }

// room returns the share of the demand that the debt leaves for new rounds.
func (b *Budget) room() float64 {
	debt := b.debt()
	if b.draining && b.weighs(debt) {
		return 0
	}
	return max(b.capacity-debt, 0)
}

// owesToo reports whether a round that was overdue when it came joins the debt. A rogue can make up any number of those.
func (b *Budget) owesToo(id manifest.AuthorityID) bool {
	return b.pressed && !slices.ContainsFunc(b.owed, func(r *Round) bool { return r.id == id && !r.ended() })
}

// wake makes a debt of the rounds that a stall has caught. They say nothing of the capacity.
func (b *Budget) wake(caught []*Round) {
	b.owed = append(b.owed, caught...)
	for _, r := range caught {
		b.recoveredAt = max(b.recoveredAt, b.env.Now()+stallPeriods*r.authority.Period-r.authority.Period/8)
	}
}

func (b *Budget) forgetDebt(use float64) {
	patience := min(max(b.debt()/b.capacity, debtDeadlines), 2*debtDeadlines)
	moving := slices.ContainsFunc(b.owed, func(r *Round) bool {
		return b.env.Now() < r.movedAt+time.Duration(patience)*r.authority.Deadline
	})
	b.owed = slices.DeleteFunc(b.owed, func(r *Round) bool { return r.ended() || !moving || use < idleUse })
	b.draining = b.draining && b.weighs(b.debt())
}
