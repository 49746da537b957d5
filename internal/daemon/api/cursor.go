package api

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	cursorVersion = 1
	// A cursor keeps to fewSpans runs of delivered slots for one authority, unless the gaps between them may still get outcomes.
	// At maxSpans it takes no outcome that needs another, until a gap has been filled or closed.
	fewSpans, maxSpans = 32, 1024
)

// cursor is all that is known of a follower. It names slots, and nothing on this host's disk, so
// it means the same after a restart or a lost disk.
type cursor struct {
	places []place
	// Hosts learn of alarms in any order, so their count holds for one incarnation only.
	incarnation uint64
	alarms      uint64
}

// place is a follower's progress with one authority. Outcomes can come out of order, as when an
// overdue round is closed after the next has been saved, so one number would not do.
type place struct {
	authority manifest.AuthorityID
	// Nothing below first is ever delivered, and nothing below replayFrom is searched for.
	first, replayFrom uint64
	// The slots after the latest delivered motion, overdue notice, and failure that has no certificate yet.
	nextMotion, nextOverdue, nextGivenUp uint64
	// The slots whose outcomes were delivered, in rising order, with gaps between the spans.
	done []span
	// heldBack is set once there was no room for an outcome. It is not stored.
	heldBack bool
}

// span is the slots from start up to, and not including, end.
type span struct{ start, end uint64 }

func (p *place) marks() [5]*uint64 {
	return [...]*uint64{&p.first, &p.replayFrom, &p.nextMotion, &p.nextOverdue, &p.nextGivenUp}
}

func placeAt(authority manifest.AuthorityID, slot uint64) place {
	return place{authority: authority, first: slot, replayFrom: slot}
}

// delivered reports whether a slot's outcome is behind the cursor, and if so the next slot that is not.
func (p *place) delivered(slot uint64) (next uint64, done bool) {
	if slot < p.first {
		return p.first, true
	}
	for _, s := range p.done {
		if s.start <= slot && slot < s.end {
			return s.end, true
		}
	}
	return slot, false
}

// barren reports whether no slot of a gap has an outcome to deliver, now or later: surely, or by all that a quorum knows.
type barren func(gap span, surely bool) bool

// takeOutcome records an outcome as delivered, and returns false if it had been already, or must wait.
func (p *place) takeOutcome(slot uint64, empty barren) bool {
	if _, done := p.delivered(slot); done {
		return false
	}
	at := 0
	for at < len(p.done) && p.done[at].start < slot {
		at++
	}
	p.done = slices.Insert(p.done, at, span{slot, slot + 1})
	p.join(at + 1)
	p.join(at)
	p.closeGaps(fewSpans, empty, true)
	p.closeGaps(maxSpans, empty, false) // Or one dead voter could keep all later outcomes from the follower.
	if len(p.done) > maxSpans {
		p.done, p.heldBack = slices.Delete(p.done, at, at+1), true
		return false
	}
	return true
}

// join merges a span with the one before it, if they touch.
func (p *place) join(at int) {
	if at > 0 && at < len(p.done) && p.done[at-1].end == p.done[at].start {
		p.merge(at)
	}
}

func (p *place) merge(at int) {
	p.done[at-1].end = p.done[at].end
	p.done = slices.Delete(p.done, at, at+1)
}

// closeGaps closes the oldest of the barren gaps, until so many spans are left.
func (p *place) closeGaps(spans int, empty barren, surely bool) {
	for at := 1; at < len(p.done) && len(p.done) > spans; {
		if empty(span{p.done[at-1].end, p.done[at].start}, surely) {
			p.merge(at)
		} else {
			at++
		}
	}
}

// take records a result as delivered, and returns false if it had been already. News is what the
// host has only just learned, which cannot be a repeat of a notice.
func (p *place) take(r *round.Result, news bool, empty barren) bool {
	if r.Record != nil {
		return p.takeOutcome(r.Slot, empty)
	}
	next := &p.nextOverdue
	if r.State == round.Failed {
		next = &p.nextGivenUp
	}
	_, done := p.delivered(r.Slot)
	return !done && (advance(next, r.Slot) || news)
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
	for _, slot := range p.marks() {
		if *slot > horizon {
			*slot = now
		}
	}
}

// beginBy moves the follower's beginning back to where one that starts now would begin. It lies
// further on only if a clock was ahead when it was set. What has been delivered since stays so.
func (p *place) beginBy(slot uint64) {
	if p.first > slot {
		p.first, p.replayFrom = slot, slot
	}
}

func (c *cursor) place(authority manifest.AuthorityID) *place {
	at := slices.IndexFunc(c.places, func(p place) bool { return p.authority == authority })
	if at < 0 {
		return nil
	}
	return &c.places[at]
}

func (c *cursor) String() string {
	w := make(wire.Writer, 0, 64)
	w.Byte(cursorVersion)
	w.Uint(c.incarnation)
	w.Uint(c.alarms)
	wire.PutList(&w, c.places, func(w *wire.Writer, p place) {
		wire.PutID(w, p.authority)
		for _, slot := range p.marks() {
			w.Uint(*slot)
		}
		end := p.first
		wire.PutList(w, p.done, func(w *wire.Writer, s span) {
			w.Uint(s.start - end)
			w.Uint(s.end - s.start)
			w.Uint(0) // Earlier releases used this number.
			end = s.end
		})
	})
	return base64.RawURLEncoding.EncodeToString(w)
}

func parseCursor(text string) (c cursor, err error) {
	if text == "" {
		return c, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		r := wire.NewReader(data)
		if version := r.Byte(); version != cursorVersion {
			r.Fail("unknown version %d", version)
		}
		c = cursor{incarnation: r.Uint(), alarms: r.Uint(), places: wire.List(r, manifest.MaxAuthorities, readPlace)}
		err = r.Finish()
	}
	if err != nil {
		return cursor{}, fmt.Errorf("the cursor did not come from a host: %w", err)
	}
	return c, nil
}

func readPlace(r *wire.Reader) place {
	p := place{authority: wire.ID[manifest.AuthorityID](r)}
	for _, slot := range p.marks() {
		*slot = r.Uint()
	}
	end := p.first
	p.done = wire.List(r, maxSpans, func(r *wire.Reader) (s span) {
		s.start = end + r.Uint()
		s.end = s.start + r.Uint()
		r.Uint()
		if s.start < end || s.end <= s.start {
			r.Fail("slots out of order")
		}
		end = s.end
		return s
	})
	return p
}
