package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// A place keeps to fewSpans runs of delivered slots, unless the gaps between them may still get outcomes.
// At maxSpans it takes no outcome that needs another, until a gap has been filled or closed.
const fewSpans, maxSpans = 32, 1024

// place is a follower's progress with one authority. Outcomes can come out of order, as when an
// overdue round is closed after the next has been saved, so one number would not do.
type place struct {
	authority manifest.AuthorityID
	// Nothing below first is ever delivered, and nothing below replayFrom is searched for, but for the early slots, which are in rising order.
	first, replayFrom uint64
	early             []earlySlot
	// The slots after the latest delivered overdue notice, and failure that has no certificate yet.
	nextOverdue, nextGivenUp uint64
	// shown holds the slots of the delivered motions that may still be open, in rising order. Motions too can come out of order.
	shown []uint64
	// The slots whose outcomes were delivered, in rising order, with gaps between the spans.
	done []span
	// The follower began after every slot below earliest, whatever the clock said. It began
	// when the cursor's incarnation had run for begun, which is 0 if it began under another.
	earliest uint64
	begun    time.Duration
	// dated is when it began in Unix milliseconds, for all other incarnations, or 0 once the voters have said what was overdue then.
	dated    int64
	failures failures

	// The rest is not stored. heldBack is set once there was no room for an outcome.
	heldBack bool
	use      use
	// lastTerm is the last in which an agent that has left took part, or 0.
	lastTerm uint64
}

// use is what a follow does with a place.
type use int

const (
	// A carried place is only handed back, for a later follow or another host.
	carried use = iota
	// The agent has left the authority, and is owed the outcomes of the terms in which it took part.
	left
	followed
)

// span is a run of slots in a place.
type span struct {
	interval.Span
	// awaits is a slot in the gap before the span that a delivered motion names as used, or 0.
	awaits uint64
}

func placeAt(authority manifest.AuthorityID, slot uint64) place {
	return place{authority: authority, first: slot, replayFrom: slot, earliest: slot}
}

func (p *place) marks() [4]*uint64 {
	return [...]*uint64{&p.first, &p.replayFrom, &p.nextOverdue, &p.nextGivenUp}
}

// find returns the position of the first span that ends after a slot.
func (p *place) find(slot uint64) int {
	at, _ := slices.BinarySearchFunc(p.done, slot, func(s span, slot uint64) int { return cmp.Compare(s.Below-1, slot) })
	return at
}

// delivered reports whether a slot's outcome is behind the cursor, and if so the next slot that is not.
func (p *place) delivered(slot uint64) (next uint64, done bool) {
	next = max(slot, p.nextEarly(slot))
	if at := p.find(next); at < len(p.done) && p.done[at].From <= next {
		next = p.done[at].Below
	}
	return next, next > slot
}

// gapStart returns where the gap before a span begins.
func (p *place) gapStart(at int) uint64 {
	if at == 0 {
		return p.first
	}
	return p.done[at-1].Below
}

// gap returns the slots before a span, and the one of them that is awaited.
func (p *place) gap(at int) span {
	return span{interval.Span{From: p.gapStart(at), Below: p.done[at].From}, p.done[at].awaits}
}

// barren reports whether no slot of a gap has an outcome to deliver, now or later.
type barren func(gap span) bool

// takeOutcome records an outcome as delivered, and returns false if it had been already, or must wait. Its motion names previous.
func (p *place) takeOutcome(slot, previous uint64, empty barren) bool {
	if _, done := p.delivered(slot); done {
		return false
	}
	if at, early := p.findEarly(slot); early {
		p.early[at].given = true
		return true
	}
	return p.pass(interval.Set{{From: slot, Below: slot + 1}}, previous, empty)
}

// pass records slots of one gap as done, and returns false if there is no room for that.
// If the round before them is still owed, the next host may know of it only from here.
func (p *place) pass(slots interval.Set, previous uint64, empty barren) bool {
	var before []span
	if len(p.done)+len(slots) > maxSpans {
		before = slices.Clone(p.done)
	}
	for _, s := range slots {
		p.add(span{s, previous})
	}
	p.closeGaps(fewSpans, empty)
	if len(p.done) > maxSpans {
		p.done, p.heldBack = before, true
		return false
	}
	return true
}

// add records slots as done. They must lie within one gap, or after the last span.
func (p *place) add(s span) {
	at := p.find(s.From)
	if at < len(p.done) && p.done[at].awaits < s.Below {
		if inherited := p.done[at].awaits; inherited < s.From && inherited != 0 {
			s.awaits = max(s.awaits, inherited)
		}
		p.done[at].awaits = 0
	}
	if s.awaits < p.gapStart(at) || s.awaits >= s.From {
		s.awaits = 0
	}
	p.done = slices.Insert(p.done, at, s)
	p.join(at + 1)
	p.join(at)
}

// join merges a span with the one before it, if they touch.
func (p *place) join(at int) {
	if at > 0 && at < len(p.done) && p.done[at-1].Below == p.done[at].From {
		p.merge(at)
	}
}

func (p *place) merge(at int) {
	p.done[at-1].Below = p.done[at].Below
	p.done = slices.Delete(p.done, at, at+1)
}

// closeGaps closes the oldest of the barren gaps, until so many spans are left.
func (p *place) closeGaps(spans int, empty barren) {
	for at := 1; at < len(p.done) && len(p.done) > spans; {
		if gap := p.gap(at); empty(gap) {
			p.failures.passed = p.failures.passed.Hull(gap.Span)
			p.merge(at)
		} else {
			at++
		}
	}
}

// closeBelow closes the barren gaps that end by a slot.
func (p *place) closeBelow(slot uint64, empty barren) {
	for at := 0; at < len(p.done) && p.done[at].From <= slot; at++ {
		gap := p.gap(at)
		if gap.From >= gap.Below || !empty(gap) {
			continue
		}
		if p.failures.passed = p.failures.passed.Hull(gap.Span); at == 0 {
			p.done[0].From, p.done[0].awaits = p.first, 0
		} else {
			p.merge(at)
			at--
		}
	}
}

// take records a result as delivered, and returns false if it had been already. News is what the
// host has only just learned, which cannot be a repeat of a notice.
func (p *place) take(r *round.Result, news bool, empty barren) bool {
	if r.Record != nil {
		return p.takeOutcome(r.Slot, r.Motion.Previous, empty)
	}
	next := &p.nextOverdue
	if r.State == round.Failed {
		next = &p.nextGivenUp
	}
	_, done := p.delivered(r.Slot)
	return !done && (advance(next, r.Slot) || news)
}

// takeMotion records a motion as delivered, and returns false if it had been already. It forgets those that are over.
func (p *place) takeMotion(slot uint64, over func(slot uint64) bool) bool {
	at, had := slices.BinarySearch(p.shown, slot)
	if !had {
		p.shown = slices.DeleteFunc(slices.Insert(p.shown, at, slot), func(old uint64) bool { return old != slot && over(old) })
		p.shown = p.shown[max(0, len(p.shown)-maxSpans):]
	}
	return !had
}

// advance moves next past slot, and returns false if it was past already.
func advance(next *uint64, slot uint64) bool {
	fresh := slot >= *next
	*next = max(*next, slot+1)
	return fresh
}

// rewind undoes progress past horizon, which only a clock that had jumped ahead can have made.
// The follower would otherwise hear nothing until true time got there.
func (p *place) rewind(horizon, now uint64) {
	if p.first > horizon {
		p.beginAt(now)
	}
	for _, slot := range p.marks() {
		if *slot > horizon {
			*slot = now
		}
	}
}

// beginBy moves the follower's beginning back to a slot. It lies further on only if
// a clock was ahead when it was set. What has been delivered since stays so.
func (p *place) beginBy(slot uint64) {
	if p.first > slot {
		p.beginAt(slot)
	}
}
