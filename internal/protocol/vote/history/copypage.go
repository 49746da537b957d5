package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A peer's pages have room for firstRoom bytes, and for up to maxDoublings times twice that while they come quickly.
	firstRoom, maxDoublings = 15 << 9, 3
	// A request lists what this host holds in up to maxWindows runs of pageSlots, and stops early at maxHeld spans.
	maxWindows, maxHeld = 32, 128
)

// listHeld adds to a request what this host holds below a slot, a window at a time, and cuts it short where that gets too long.
func (l *Log) listHeld(q pageRequest, below uint64, windows int, done func(pageRequest)) {
	var rows []core.Stretch
	if l.RowsBehind(q.From, 1) != nil {
		rows = l.newestRowsIn(Span{From: q.From, Below: below}, pageSlots)
	}
	l.env.WhenWarm(rows, func() { l.listWindow(q, below, windows, done) })
}

func (l *Log) listWindow(q pageRequest, below uint64, windows int, done func(pageRequest)) {
	top := l.LastDecided(below)
	switch {
	case top < max(q.From, 1):
		done(q)
		return
	case windows == maxWindows || len(q.have) >= maxHeld:
		q.From = top + 1
		done(q)
		return
	}
	list := func() {
		window := Span{From: max(top-min(top, pageSlots-1), q.From), Below: top + 1}
		q.have = q.have.With(spansOf(l.decided(window, pageSlots))...)
		l.listHeld(q, window.From, windows+1, done)
	}
	if windows == 0 {
		list()
	} else {
		l.env.Later(list)
	}
}

// copyPage fetches what a peer holds and this host lacks at the top of a span. done is given nil unless this host now has all that the page showed.
func (l *Log) copyPage(a asking, span Span, style pageStyle, done func(*page)) {
	l.listHeld(pageRequest{Span: span}, span.Below, 0, func(q pageRequest) { l.copyRest(a, q, style, done) })
}

func (l *Log) copyRest(a asking, q pageRequest, style pageStyle, done func(*page)) {
	q.pageStyle, a.brief = style, style.brief
	if peer, began, ended := l.peer(a.to), l.env.Now(), a.ended; !style.brief {
		q.doublings = peer.pageDoublings
		a.ended = func() {
			peer.fitPages(l.env.Now()-began-l.wayTo(a.to).Trip, l.env.ShortOfCPU())
			if ended != nil {
				ended()
			}
		}
	}
	if a.wanted == nil {
		a.wanted = func() bool { return true }
	}
	l.fetch(a, q, func(p *page) {
		if p == nil {
			done(nil)
			return
		}
		kept := len(p.records) == 0 || l.env.Disk.Err() == nil
		for _, round := range p.open {
			if l.rounds != nil {
				l.rounds.Hear(a.to, round)
				kept = l.accountFor(round) && kept
			}
		}
		// A page must end at a slot that is in use, or a liar could turn pages for ever.
		shown := slices.ContainsFunc(p.open, func(o *OpenRound) bool { return o.Slot.Number == p.reached })
		// Stolen keys can make a void record for any slot, so one counts only at the end of a whole page, and in the past.
		shown = shown || (p.endsVoid && q.Below-p.reached >= pageSlots && p.reached <= l.present())
		if !kept || (p.reached != q.From && p.reached >= l.keepsFrom() && !shown && !p.unjudged && l.LastUsed(p.reached+1) != p.reached) {
			p = nil
		}
		done(p)
	})
}

// accountFor reports whether a page may count that shows an open round, which this host may have had no room for.
// A lock may be all that is left of a saved tally, and other voters may yet save the id of theirs, so it waits for those.
// No wait closes a slot whose voters are lost, so it then doubts all ids of that time.
func (l *Log) accountFor(round *OpenRound) bool {
	switch slot := round.Slot.Number; {
	case l.LastUsed(slot+1) == slot, l.Archived(slot), slot > l.present():
		return true
	case round.Slot.Term > round.Motion.Slot.Term: // A round that has passed to a later term can only fail.
		return true
	case round.Lock != nil:
		return false
	case slot < l.RememberedFrom(), !l.AmongOthers(round.Slot, tally.Slot{Term: l.spec().Term}):
		return true
	case round.Motion.Opened.After(l.env.Wall()): // Its opener's clock is ahead, and this host can take it up before the slot is over.
		return false
	case l.Stranded(slot), tally.Overridden(l.env.Chain, tally.Slot{Authority: l.id, Term: round.Slot.Term, Number: endOfTime}):
		l.doubtAllIDs(slot)
		return true
	}
	return false
}

// fitPages sizes a peer's next page by the time that the last one took.
func (p *peer) fitPages(took time.Duration, shortOfCPU bool) {
	if took > slowTrip || shortOfCPU {
		p.pageDoublings = max(p.pageDoublings-1, 0)
	} else if took < slowTrip/2 {
		p.pageDoublings = min(p.pageDoublings+1, maxDoublings)
	}
}
