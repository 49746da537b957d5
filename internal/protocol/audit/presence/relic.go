package presence

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A relic is a statement of an incarnation above the newest whose announcement is to be had. It comes of a
// start that its host has forgotten, and that only stored or replayed statements recall. It shuts the running
// incarnation out, so it is passed on until it reaches that host, which then starts again above it.

const (
	// relicWait is how long an incarnation's announcement may lag behind its other statements.
	relicWait = 2 * time.Second
	maxRelic  = core.MaxPayload - 1
)

// awaitAnnouncement spreads a host's relic unless its announcement comes in time.
func (p *Presence) awaitAnnouncement(host core.HostID, e *entry) {
	if e.awaiting || e.relic == nil || e.announcement == nil {
		return
	}
	e.awaiting = true
	p.env.After(relicWait, func() {
		if e.awaiting = false; p.relic(host) != nil {
			p.gossip.spreadRelic(host)
		}
	})
}

// relic returns a host's relic, or nil.
func (p *Presence) relic(host core.HostID) []byte {
	if e := p.entry(host); e.announced.Compare(e.newest) < 0 && len(e.relic) <= maxRelic {
		return e.relic
	}
	return nil
}

// takeRelic acts on a relic from a neighbour. afford is asked before it is checked.
func (p *Presence) takeRelic(encoded []byte, afford func() bool) {
	s, err := core.DecodeStatement(encoded, "")
	if err != nil || !p.current(&s) {
		return
	}
	e := p.entry(s.Host)
	if p.settle(s.Host, e); s.Incarnation.Compare(e.newest) <= 0 || !afford() || s.VerifyCurrent(p.env.Chain) != nil {
		return
	}
	if s.Host == p.env.Self {
		p.movePast(&s)
		return
	}
	e.relic = slices.Clone(encoded)
	p.advance(s.Host, e, s.Incarnation, true)
	p.gossip.spreadRelic(s.Host)
}
