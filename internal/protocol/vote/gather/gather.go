// Package gather carries a host's calls down to a set of voters, and their
// replies up, within a deadline and past relays that drop, delay or mislead.
//
// Replies come up a tree that the call names. After a timeout the caller lists
// the missing, who reply again by a better tree, and flood their replies unless
// that is likely to do. Once floods were needed, later calls order them at once.
// docs/replies.md has the rules and their costs.
package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// Gatherer is one host's end of all calls, as caller, voter and relay.
type Gatherer struct {
	// Reply sends each of this host's replies, and Deliver gives each reply to this host's
	// Request.OnReply. A test or a simulated intruder may wrap them.
	Reply   func(in *Incoming, payload []byte)
	Deliver func(c *Call, from core.HostID, payload []byte)

	env     *core.Env
	atlases *route.Atlases
	macs    macs
	stats   Stats

	// As caller.
	calls      map[Tag]*Call
	lastNumber uint64
	// electorates has at most one entry an authority.
	electorates map[manifest.AuthorityID]*electorate
	evidence    evidence
	balance     balancer

	// As voter and relay.
	handle func(*Incoming)
	// callers has at most one entry a host.
	callers map[core.HostID]*caller
	sweeper core.Timer
	outbox  outbox
	sides   sides
}

// Stats counts what a host has done since it started.
type Stats struct {
	// Calls were made, and Retries are the lists of the missing flooded for them.
	Calls, Retries uint64
	// FloodedReplies went out in ReplyFloods packets.
	FloodedReplies, ReplyFloods uint64
}

// New makes a gatherer that receives on env's PortGather.
func New(env *core.Env) *Gatherer {
	g := &Gatherer{
		Reply: (*Incoming).send, Deliver: (*Call).deliver,
		env: env, atlases: route.NewAtlases(env), macs: macs{env: env}, handle: func(*Incoming) {},
		calls: map[Tag]*Call{}, electorates: map[manifest.AuthorityID]*electorate{}, callers: map[core.HostID]*caller{},
	}
	g.balance.ready = env.CatchUp.Need("reply trees")
	env.Ports[core.PortGather], env.Steer = g.receive, g.steer
	env.LinkUp.Watch(func(peer core.HostID) { g.evidence.down.Remove(int(peer)) })
	env.LinkDown.Watch(func(peer core.HostID) { g.evidence.down.Add(int(peer)) })
	env.Started.Watch(g.prepare)
	env.ManifestChanged.Watch(g.prepare)
	env.StandingChanged.Watch(g.prepareSoon)
	return g
}

// Handle sets the function that is given each call to this host, its own included.
// It is called once a call, unless a host restarts.
func (g *Gatherer) Handle(handle func(*Incoming)) { g.handle = handle }

// Stats returns the counts so far.
func (g *Gatherer) Stats() Stats { return g.stats }

// Suspects lists the relays and links that replies to this host avoid when they can.
func (g *Gatherer) Suspects() []route.Suspect { return g.suspicion().Suspects() }

// Request is what a caller asks.
type Request struct {
	// Payload must not exceed MaxPayload.
	Payload []byte
	// Voters are to reply. With none, the call is sent once and forgotten.
	Voters []core.HostID
	// Listeners are given the call too, and are not waited for.
	Listeners []core.HostID
	// Slow says that voters may think for long, so that silence is not held against relays.
	Slow bool
	// Expect describes the usual reply, which then travels without what the caller knows already.
	Expect Template
	// OnReply is given each different reply of each voter, late ones too. It is certain
	// that the voter sent it, for this call.
	OnReply func(from core.HostID, payload []byte)
	// Wanted says whether a voter's reply is still needed. If nil, any reply will do.
	Wanted func(voter core.HostID) bool
}

// Series is a run of calls under one deadline, such as the steps of a round.
type Series struct {
	g               *Gatherer
	electorate      *electorate
	began, deadline time.Duration
	// first and last are the oldest and the newest call that asked for replies, and calls how many have.
	first, last *Call
	calls       int
	// lossy is set once the tree has failed it, flooding once it has needed floods, and ordered once it has asked for them to make up a quorum.
	lossy, flooding, ordered bool
}

// NewSeries begins a series of calls about an authority. The deadline is on Loop.Now's clock.
func (g *Gatherer) NewSeries(authority manifest.AuthorityID, deadline time.Duration) *Series {
	e := g.electorate(authority)
	s := &Series{g: g, electorate: e, began: g.env.Now(), deadline: deadline}
	// A standby or a closer has no recent rounds to go by. It builds on the floods that it has overheard, and a
	// standby, which cannot afford a timeout for that guess, begins in the mode of the last caller.
	if s.began >= e.ownUntil {
		e.flooding = s.opens() && e.othersFlood
		if e.flooding || g.env.Now() < g.evidence.trailsUntil {
			g.noteTrouble()
		}
	}
	s.lossy, s.flooding, e.ownUntil = e.lossy, e.flooding, deadline+s.span()/2
	return s
}

func (s *Series) opens() bool {
	_, opens := s.g.balance.tolls[s.electorate.authority]
	return opens
}

func (g *Gatherer) electorate(authority manifest.AuthorityID) *electorate {
	if g.electorates[authority] == nil {
		g.electorates[authority] = &electorate{authority: authority}
	}
	return g.electorates[authority]
}

func (s *Series) span() time.Duration { return s.deadline - s.began }

// longestTimeout is a fifth of a round, however long the series lasts.
func (s *Series) longestTimeout() time.Duration {
	span := s.span()
	if m, id := s.g.env.Manifest(), s.electorate.authority; int(id) < len(m.Authorities) {
		span = min(span, m.Authorities[id].Deadline)
	}
	return span / timeoutShare
}

func (s *Series) left() time.Duration { return s.deadline - s.g.env.Now() }

func (g *Gatherer) receive(p core.Packet) {
	if len(p.Payload) == 0 || len(p.Path) < 2 || !g.env.Manifest().Active(p.Origin) {
		return
	}
	switch kind := p.Payload[0]; {
	case kind == KindCall && p.Flooded:
		g.hear(p, p.Payload)
	case kind == KindCall:
		g.hearRouted(p)
	case kind == KindReplies && p.Flooded:
		g.takeFlooded(p)
	case kind == KindReplies:
		g.takeRouted(p)
	}
}
