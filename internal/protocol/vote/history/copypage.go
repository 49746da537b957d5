package history

import (
	"slices"
	"time"
)

const (
	// A peer's pages have room for firstRoom bytes, and for up to maxDoublings times twice that while they come quickly.
	firstRoom, maxDoublings = 15 << 9, 3
	// A request lists what this host holds in up to maxWindows runs of pageSlots, and stops early at maxHeld spans.
	maxWindows, maxHeld = 32, 128
)

// lacking returns a request for what this host lacks at the top of a span.
func (l *Log) lacking(span Span) pageRequest {
	q, below := pageRequest{Span: span}, span.Below
	for windows := 0; ; windows++ {
		top := l.LastDecided(below)
		if top < max(span.From, 1) {
			return q
		}
		if windows == maxWindows || len(q.have) >= maxHeld {
			q.From = top + 1
			return q
		}
		window := Span{From: max(top-min(top, pageSlots-1), span.From), Below: top + 1}
		q.have, below = q.have.With(spansOf(l.decided(window, pageSlots))...), window.From
	}
}

// copyPage fetches what a peer holds and this host lacks at the top of a span. done is given nil unless this host now has all that the page showed.
func (l *Log) copyPage(a asking, span Span, style pageStyle, done func(*page)) {
	q := l.lacking(span)
	q.pageStyle, a.brief = style, style.brief
	if peer, began, ended := l.peer(a.to), l.env.Now(), a.ended; !style.brief {
		q.doublings = peer.pageDoublings
		a.ended = func() {
			peer.fitPages(l.env.Now()-began, l.env.ShortOfCPU())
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
				// A lock may be all that is left of a saved tally.
				slot := round.Slot.Number
				kept = kept && (round.Lock == nil || l.LastUsed(slot+1) == slot || l.Archived(slot) || slot > l.present())
			}
		}
		// A page must end at a slot that is in use, or a liar could turn pages for ever.
		shown := slices.ContainsFunc(p.open, func(o *OpenRound) bool { return o.Slot.Number == p.reached })
		if !kept || (p.reached != q.From && p.reached >= l.keepsFrom() && !shown && !p.unjudged && l.LastUsed(p.reached+1) != p.reached) {
			p = nil
		}
		done(p)
	})
}

// fitPages sizes a peer's next page by the time that the last one took.
func (p *peer) fitPages(took time.Duration, shortOfCPU bool) {
	if took > slowTrip || shortOfCPU {
		p.pageDoublings = max(p.pageDoublings-1, 0)
	} else if took < slowTrip/2 {
		p.pageDoublings = min(p.pageDoublings+1, maxDoublings)
	}
}
