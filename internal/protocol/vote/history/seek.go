package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Seek asks a near peer for the outcome of a slot that has just ended, and a few others in turn while none has answered.
// If the slot is known to be used, it goes on until one has the outcome. This host does not count as catching up meanwhile.
func (l *Log) Seek(slot uint64, used bool) {
	span, peers, tries := Span{From: slot, Below: slot + 1}, l.holders(slot, true), 0
	var next func()
	next = func() {
		if tries++; tries > peersPerPass || len(peers) == 0 || l.allDecided(span) {
			return
		}
		peer, answered := l.nearest(peers, tries == 1), false
		peers = slices.DeleteFunc(peers, func(host core.HostID) bool { return host == peer })
		l.copyPage(asking{to: peer}, span, pageStyle{}, func(p *page) { answered = p != nil })
		l.env.After(hedgeAfter+l.wayTo(peer).Trip, func() {
			if used || !answered {
				next()
			}
		})
	}
	next()
}
