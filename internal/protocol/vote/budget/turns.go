package budget

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// A proposal counts as urgent if its authority has wanted no slot for seldomSlots. It is no cause of the overload.
	seldomSlots = 16
	// So does one whose authority has saved no round for starvedSlots, while the others saved starvedTurns each.
	// Its host may be a hub, which is fuller than theirs. With fewer turns, all who had lost one round would go together.
	starvedSlots, starvedTurns = 4, 2
	// longestRest bounds, twice over, the slots for which an authority must keep to its turns.
	longestRest = 128
	// goldenSection is that of 2^64. Its multiples lie evenly, however many are taken.
	goldenSection = 0x9e3779b97f4a7c15
)

// precedence lets an authority's urgent proposals go out of turn. Each time in a row that such a round misses, it keeps to its
// turns for twice as long. Otherwise urgent proposals alone could overload a mesh for good.
type precedence struct {
	// wanted is the last slot that it asked for, and wantedBefore the one before that. taken, unless 0, is one that it took out of turn.
	wanted, wantedBefore, taken uint64
	rest, restsUntil            uint64
}

// Affords reports whether an authority may open a slot that has begun.
func (b *Budget) Affords(authorities []manifest.Authority, id manifest.AuthorityID, slot uint64, urgent bool) bool {
	p, last := b.precedence[id], b.demand.last(id)
	defer func() { b.precedence[id] = p }()
	if slot != p.wanted {
		p.wanted, p.wantedBefore = slot, p.wanted
	}
	if p.taken != 0 && slot > p.taken && last != nil && last.ripe() {
		p.taken, p.rest = 0, min(2*p.rest+1, longestRest)
		if last.needs() <= 1 {
			p.rest = 0
		}
		p.restsUntil = slot + p.rest/2
	}
	if share := b.Share(); share >= 1 || place(authorities, id, slot) < share {
		return true
	}
	seldom := slot > p.wantedBefore+seldomSlots && (last == nil || last.age() > seldomSlots*last.authority.Period)
	if slot < p.restsUntil || !urgent && !seldom && !b.starves(last) {
		return false
	}
	b.env.Log.Debug("slot is taken out of turn", "authority", id, "slot", slot, "urgent", urgent)
	p.taken = slot
	return true
}

func (b *Budget) starves(last *Round) bool {
	if last == nil || b.weighs(b.debt()) {
		return false
	}
	since := last.lastInTime()
	return b.env.Now()-since.at > starvedSlots*last.authority.Period && b.saved-since.saved > starvedTurns*b.demand.unit()
}

// place returns an authority's place in a slot, from 0 to 1. The authorities of one period stand in a ring, each as wide as its
// cost, so those below any share cost that share of the whole. The ring turns by the golden section, which spreads each one's turns evenly.
func place(authorities []manifest.Authority, id manifest.AuthorityID, slot uint64) float64 {
	own := &authorities[id]
	before, ring := cost(own)/2, cost(own)
	for other := range authorities {
		if a := &authorities[other]; a != own && a.Period == own.Period && !a.Retired {
			ring += cost(a)
			if uint64(other)*goldenSection < uint64(id)*goldenSection {
				before += cost(a)
			}
		}
	}
	_, part := math.Modf(before/ring + float64(slot*goldenSection)/(1<<64))
	return part
}
