package presence

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An orphan is a statement of an incarnation above the newest whose announcement is to be had. It comes of a
// start that its host has forgotten, and that only stored or replayed statements recall. It shuts the running
// incarnation out, so it is passed on until it reaches that host, which then starts again above it.

// orphanWait is how long an incarnation's announcement may lag behind its other statements.
const orphanWait = 2 * time.Second

// awaitAnnouncement spreads a host's orphan unless its announcement comes in time.
func (p *Presence) awaitAnnouncement(host core.HostID, e *entry) {
	if e.awaiting || e.orphan == nil || e.announcement == nil {
		return
	}
	e.awaiting = true
	p.env.After(orphanWait, func() {
		e.awaiting = false
		if p.exchange.held(host, itemOrphan) != nil {
			p.exchange.spread(host, itemOrphan)
		}
	})
}

// takeOrphan acts on an orphan from a neighbour. afford is asked before it is checked.
func (p *Presence) takeOrphan(encoded []byte, afford func() bool) {
	s, err := core.DecodeStatement(encoded, "")
	if err != nil || !p.current(&s) || s.Host != p.env.Self && p.env.Standing.Quarantined(s.Host) {
		return
	}
	e := p.entry(s.Host)
	p.checkAnnouncement(s.Host, e)
	if s.Incarnation.Compare(e.newest) <= 0 || !afford() || s.VerifyCurrent(p.env.Chain) != nil {
		return
	}
	if s.Host == p.env.Self {
		p.movePast(&s)
		return
	}
	e.orphan = slices.Clone(encoded)
	p.advance(s.Host, e, s.Incarnation, true)
	p.exchange.spread(s.Host, itemOrphan)
}
