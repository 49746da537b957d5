// Package presence chooses a host's incarnation at each start, tells all hosts
// of it, and raises the alarm when two processes use one key.
package presence

import (
	"bytes"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Presence implements core.Presence.
type Presence struct {
	// Alarmed fires for each new twin alarm about a key in use, and Recalled for one about any other.
	Alarmed, Recalled core.Event[*Twin]

	env       *core.Env
	hosts     []*entry // By host. The manifest bounds it.
	twins     []*Twin
	votesFrom time.Time
	ephemeral keys.Signer // Holds the private half of this incarnation's Seal.
	leaving   bool        // This incarnation is about to restart or halt.
	doubting  bool        // A neighbour's clock was far behind this one's start.
	exchange  exchange

	// earlier is the newest start before this one that is known. earlierUnknown says that only peers knew it, so it may still be running.
	earlier        core.Incarnation
	earlierUnknown bool
}

// entry is what is known of one host under its present key.
//
// When all hosts start at once, checking every announcement everywhere would take
// the square of their number in signatures. So the first one heard for a host is kept and
// passed on unchecked. It is checked when it matters: when it would shut a statement
// out, when another contradicts it, or when a core asks.
type entry struct {
	announcement []byte
	announced    core.Incarnation
	checked      bool // The announcement has been checked, and later ones will be at once.
	asked        bool // Its host has been asked for it.
	announcedAt  time.Duration
	// newest is the highest incarnation in any checked statement, or zero.
	newest core.Incarnation
	// orphan is the statement that showed newest, until an announcement does. awaiting is set while one may still come.
	orphan   []byte
	awaiting bool

	ballot     []byte // The latest ballot of its newest incarnation to vote.
	ballotBy   core.Incarnation
	ballotSlot time.Time

	shutOut  core.Incarnation // An older incarnation that has been heard on its link,
	heardAt  time.Duration    // when it last was,
	lingered time.Duration    // and for how long it has kept sending.

	// twin is the latest alarm, and first the earliest conclusive one under this key.
	twin, first *Twin
	nextAlarm   time.Duration
}

// New chooses env.Incarnation, and sets env.Presence.
func New(env *core.Env) *Presence {
	p := &Presence{env: env}
	env.Presence = p
	p.begin()
	p.loadAlarms()
	p.exchange.init(p)
	env.OnNewKey(func(host core.HostID) {
		twin := p.entry(host).twin
		p.hosts[host] = &entry{twin: twin}
		env.After(0, func() { env.HostRestarted.Fire(host) })
	})
	return p
}

// entry returns what is known of a host of the manifest.
func (p *Presence) entry(host core.HostID) *entry {
	if host >= manifest.MaxHosts {
		return &entry{}
	}
	if p.known(host) == nil {
		p.hosts = append(p.hosts, make([]*entry, max(0, int(host)+1-len(p.hosts)))...)
		p.hosts[host] = &entry{}
	}
	return p.hosts[host]
}

// known is entry for any number, and returns nil if nothing is known.
func (p *Presence) known(host core.HostID) *entry {
	if uint64(host) >= uint64(len(p.hosts)) {
		return nil
	}
	return p.hosts[host]
}

// current reports whether a statement claims its host's present key.
func (p *Presence) current(s *core.Statement) bool {
	key, active, _ := p.env.Chain.KeyAt(s.Manifest, s.Host) // Nobody is active in an unknown manifest.
	return active && p.env.Manifest().Trusts(s.Host, key)
}

// checkAnnouncement checks an announcement that was taken on trust, and forgets it if it is forged.
func (p *Presence) checkAnnouncement(host core.HostID, e *entry) {
	if e.checked {
		return
	}
	e.checked = true
	if e.announcement == nil {
		return
	}
	if a, err := incarnation.DecodeAnnouncement(e.announcement); err != nil || a.VerifyCurrent(p.env.Chain) != nil {
		e.announcement, e.announced = nil, core.Incarnation{}
		return
	}
	p.advance(host, e, e.announced, e.newest != core.Incarnation{})
}

// advance records a checked incarnation. If it is news, watchers hear of it after the present event.
func (p *Presence) advance(host core.HostID, e *entry, start core.Incarnation, news bool) {
	if start.Compare(e.newest) <= 0 || host == p.env.Self {
		return
	}
	e.newest = start
	if news {
		p.env.After(0, func() { p.env.HostRestarted.Fire(host) })
	}
}

// learn takes an announcement from a neighbour, and reports whether it is now the one held. afford is asked before each check.
func (p *Presence) learn(a *incarnation.Announcement, encoded []byte, afford func() bool) bool {
	e := p.entry(a.Host)
	if bytes.Equal(encoded, e.announcement) {
		return true
	}
	if a.Host == p.env.Self {
		p.noteEarlier(a, afford)
	}
	if e.announcement != nil || e.checked || e.newest != (core.Incarnation{}) && e.newest != a.Incarnation {
		p.checkAnnouncement(a.Host, e)
		if e.announcement != nil && a.Incarnation.Compare(e.announced) <= 0 || !afford() || a.VerifyCurrent(p.env.Chain) != nil {
			return false
		}
		if a.Host == p.env.Self {
			p.superseded(a)
			return true
		}
		p.advance(a.Host, e, a.Incarnation, true)
	}
	e.announcement, e.announced, e.announcedAt = bytes.Clone(encoded), a.Incarnation, p.env.Now()
	if e.announced == e.newest {
		e.orphan = nil
	}
	p.awaitAnnouncement(a.Host, e)
	p.exchange.spread(a.Host, itemAnnouncement)
	if e.checked {
		p.env.HostAnnounced.Fire(a.Host)
	}
	return true
}

// Newest implements core.Presence.
func (p *Presence) Newest(host core.HostID) (core.Incarnation, bool) {
	if !p.env.Manifest().Active(host) {
		return core.Incarnation{}, false
	}
	e := p.entry(host)
	if e.announcement == nil || e.announced != e.newest { // Or a checked statement has shown as much.
		p.checkAnnouncement(host, e)
	}
	if e.announcement == nil {
		p.exchange.ask(host, e)
	}
	return e.newest, e.newest != core.Incarnation{}
}

// Shared implements core.Presence.
func (p *Presence) Shared(host core.HostID) (keys.Hash, error) {
	a, held := p.Announcement(host)
	if !held || a.Incarnation != p.entry(host).newest {
		return keys.Hash{}, core.ErrUnannounced
	}
	return p.ephemeral.Shared(a.Seal)
}

// Announced implements core.Presence.
func (p *Presence) Announced(host core.HostID) core.Incarnation { return p.entry(host).announced }

// AnnouncedAt implements core.Presence.
func (p *Presence) AnnouncedAt(host core.HostID) time.Duration { return p.entry(host).announcedAt }

// Announcement returns the newest announcement held of a host of the manifest, once checked.
func (p *Presence) Announcement(host core.HostID) (incarnation.Announcement, bool) {
	e := p.entry(host)
	p.checkAnnouncement(host, e)
	a, err := incarnation.DecodeAnnouncement(e.announcement)
	return a, err == nil
}

// Observe implements core.Presence. A statement under a key that has been replaced tells nothing, and passes.
func (p *Presence) Observe(s *core.Statement) bool {
	if !p.current(s) {
		return true
	}
	e := p.entry(s.Host)
	if e.announced.Compare(s.Incarnation) > 0 {
		p.checkAnnouncement(s.Host, e)
	}
	if s.Incarnation.Compare(e.newest) > 0 && s.Incarnation != e.announced && s.Host != p.env.Self {
		e.orphan = s.Encode()
		p.awaitAnnouncement(s.Host, e)
	}
	p.advance(s.Host, e, s.Incarnation, e.checked || e.newest != core.Incarnation{})
	if slotStart, err := tally.VoteSlot(p.env.Chain, s); err == nil {
		p.observeBallot(e, s, slotStart)
	}
	return s.Incarnation.Compare(e.newest) >= 0
}

func (p *Presence) observeBallot(e *entry, s *core.Statement, slotStart time.Time) {
	if e.announced == s.Incarnation {
		if a, err := incarnation.DecodeAnnouncement(e.announcement); err == nil && slotStart.Before(a.VotesFrom) {
			p.checkAnnouncement(s.Host, e)
			if e.announcement != nil && !p.env.Standing.Quarantined(s.Host) {
				p.env.Standing.Report(incarnation.EarlyVote(&a.Statement, s))
			}
		}
	}
	order := s.Incarnation.Compare(e.ballotBy)
	if order != 0 && e.ballot != nil {
		held, _ := core.DecodeStatement(e.ballot, "") // Encoded below.
		p.Compare(&held, s)
	}
	if order > 0 || order == 0 && slotStart.After(e.ballotSlot) {
		e.ballot, e.ballotBy, e.ballotSlot = s.Encode(), s.Incarnation, slotStart
	}
}

// Heard implements core.Presence.
func (p *Presence) Heard(s *core.Statement) bool {
	if p.Observe(s) {
		return true
	}
	host, e, now := s.Host, p.entry(s.Host), p.env.Now()
	limit := mayLinger(s.Incarnation, e.newest)
	if e.shutOut != s.Incarnation {
		e.shutOut, e.heardAt, e.lingered = s.Incarnation, now, 0
		p.exchange.show(host, host)
		// One that is shut out has little to say, so it is asked. An honest one has ended before it reads the questions.
		for _, after := range []time.Duration{limit / 3, limit * 2 / 3, limit} {
			p.env.After(after, func() { p.exchange.gossip.Compare(host) })
		}
	}
	// One long gap shows nothing: either end may have been paused, with a frame on its way.
	before := e.lingered
	e.lingered, e.heardAt = e.lingered+min(now-e.heardAt, limit/2), now
	if before < limit/2 && e.lingered >= limit/2 { // A slow link may hold any number of an ended process's frames. Only one that runs can connect again.
		p.env.Links.Reset(host)
	}
	if e.lingered >= limit && e.announced == e.newest {
		if newer, ok := p.Announcement(s.Host); ok {
			p.raise(incarnation.TwinEvidence(incarnation.TwinHeard, s, &newer.Statement))
		}
	}
	return false
}
