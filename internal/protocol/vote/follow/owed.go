package follow

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// This is the one account of what a place is owed: the outcomes from its beginning to its end, less those that it has been given.
// Replays, reads through the mesh, recalls and errors all go by it.

const endless = math.MaxUint64

// end returns the slot from which a place is owed nothing. That of one which its agent has left is endless until this host knows better.
func (f *Feed) end(p *place) uint64 {
	switch {
	case p.use == followed:
		return endless
	case p.use == carried || p.lastTerm == 0:
		return 0
	}
	if slot, known := f.rounds.History.Log(p.authority).TermEnd(p.lastTerm); known {
		return slot
	}
	for _, r := range f.fetcher.from(p.authority, 0) { // The first release kept no evidence of a handover.
		if r.State == round.Saved && r.Motion.Slot.Term > p.lastTerm {
			return r.Slot
		}
	}
	return endless
}

// serves reports whether a follower gets results at a place, which may be nil.
func (who *Follower) serves(p *place) bool {
	return p != nil && who.Results && (p.use == followed || p.lastTerm != 0)
}

// owed reports whether a place should get a result, if it has not had it.
func (f *Feed) owed(p *place, r *round.Result) bool {
	if p.use == followed || (r.Motion != nil && r.Motion.Slot.Term <= p.lastTerm) {
		return true
	}
	end := f.end(p)
	return r.Slot < end && end != endless
}

// lacks returns the slots in which a place may still be owed an outcome.
func (f *Feed) lacks(p *place) (slots interval.Set) {
	for _, e := range p.early {
		if !e.given {
			slots = append(slots, interval.Span{From: e.slot, Below: e.slot + 1})
		}
	}
	for at := range p.done {
		slots = append(slots, p.gap(at).Span)
	}
	return slots.With(f.tail(p)).Within(interval.Span{From: max(p.searchFrom(), 1), Below: f.end(p)})
}

// tail returns the slots between the last that a place has been given and its end.
func (f *Feed) tail(p *place) interval.Span {
	return interval.Span{From: p.gapStart(len(p.done)), Below: f.end(p)}
}

// closeSettled closes the barren gaps of which a later host could no longer tell: those under a mark, those that one would make suspects of, and all of a place that has an end.
func (f *Feed) closeSettled(p *place) {
	log := f.rounds.History.Log(p.authority)
	below, empty := log.ArchivedBelow(), f.barren(p)
	if joined := log.Joined(); joined.Below > below {
		p.closeBelow(joined.Below, func(gap span) bool { return gap.From > joined.From && empty(gap) })
	}
	if tail := f.tail(p); tail.Below != endless {
		below = tail.Below
		if !tail.Empty() && empty(span{Span: tail}) && p.pass(interval.Set{tail}, 0, empty) {
			p.failures.passed = p.failures.passed.Hull(tail)
		}
	}
	p.closeBelow(below, empty)
}
