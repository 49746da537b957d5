package follow

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
)

// earlySlot is a slot from before a follower's beginning, whose round was then still without an outcome. The follower is owed that.
type earlySlot struct {
	slot  uint64
	given bool
}

func (p *place) findEarly(slot uint64) (at int, has bool) {
	return slices.BinarySearchFunc(p.early, slot, func(e earlySlot, slot uint64) int { return cmp.Compare(e.slot, slot) })
}

// await makes a slot's outcome owed to the follower, and reports whether that is news.
func (p *place) await(slot uint64) bool {
	at, has := p.findEarly(slot)
	if has || slot >= p.first || len(p.early) >= maxSpans {
		return false
	}
	p.early = slices.Insert(p.early, at, earlySlot{slot: slot})
	return true
}

// nextEarly returns the first early slot from a given one on that is still owed, or else the follower's beginning.
func (p *place) nextEarly(slot uint64) uint64 {
	at, _ := p.findEarly(slot)
	for _, e := range p.early[at:] {
		if !e.given {
			return e.slot
		}
	}
	return p.first
}

// searchFrom returns the first slot in which to look for outcomes.
func (p *place) searchFrom() uint64 {
	if early := p.nextEarly(0); early < p.first {
		return early
	}
	return p.replayFrom
}

// beginAt moves the follower's beginning back. The early slots from there on become ordinary ones.
func (p *place) beginAt(slot uint64) {
	p.first, p.replayFrom = slot, slot
	at, _ := p.findEarly(slot)
	for _, e := range p.early[at:] {
		if e.given {
			p.add(span{Span: interval.Span{From: e.slot, Below: e.slot + 1}})
		}
	}
	p.early = p.early[:at]
}
