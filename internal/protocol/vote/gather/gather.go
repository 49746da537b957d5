// Package gather carries a host's calls down to a set of voters, and their
// replies up, within a deadline and past relays that drop, delay or mislead.
//
// A call is flooded, so it reaches every voter that an honest path reaches.
// Replies come up a tree that the call names. If too few come in time, the
// caller floods the list of the missing, and those whose reply was lost flood it.
// The next tree keeps to the links that delivered. If that fails too, its
// missing voters flood at once for the rest of the series.
package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Gatherer is one host's end of all calls, as caller and as voter.
type Gatherer struct {
	env     *core.Env
	atlases *route.Atlases
	stats   Stats

	// As caller.
	calls      map[uint64]*Call
	lastNumber uint64
	// circuits has at most one entry an authority.
	circuits map[manifest.AuthorityID]*circuit
	evidence evidence
	balance  balancer

	// As voter.
	handle func(*Incoming)
	// callers has at most one entry a host.
	callers map[core.HostID]*caller
	// directChecks has at most one entry a neighbour.
	directChecks map[core.HostID]pace.Allowance
	sweeper      core.Timer
	outbox       floodOutbox
	// lastAnswered is the last call of another host that this one replied to.
	lastAnswered *Incoming
}

// Stats counts what a host has done since it started.
type Stats struct {
	// Calls were made, and Retries are the lists of the missing flooded for them.
	Calls, Retries uint64
	// FloodedReplies went out in ReplyFloods packets.
	FloodedReplies, ReplyFloods uint64
	// FloodsRefused were ordered by a caller that had spent its budget.
	FloodsRefused uint64
}

// New makes a gatherer that receives on env's PortGather.
func New(env *core.Env) *Gatherer {
	g := &Gatherer{
		env: env, atlases: route.NewAtlases(env), handle: func(*Incoming) {},
		calls: map[uint64]*Call{}, circuits: map[manifest.AuthorityID]*circuit{}, callers: map[core.HostID]*caller{},
		directChecks: map[core.HostID]pace.Allowance{},
	}
	env.Ports[core.PortGather] = g.receive
	env.LinkUp.Watch(func(peer core.HostID) { g.evidence.down.Remove(int(peer)) })
	env.LinkDown.Watch(func(peer core.HostID) { g.evidence.down.Add(int(peer)) })
	for _, signal := range []*core.Signal{&env.Started, &env.ManifestChanged, &env.StandingChanged} {
		signal.Watch(g.rebalanceSoon)
	}
	return g
}

// Handle sets the function that is given each call to this host, its own included.
// It is called once a call, unless a host restarts.
func (g *Gatherer) Handle(handle func(*Incoming)) { g.handle = handle }

// Stats returns the counts so far.
func (g *Gatherer) Stats() Stats { return g.stats }

// Suspects lists the relays and links that replies to this host avoid when they can.
func (g *Gatherer) Suspects() []route.Suspect {
	return g.evidence.weigh(g.atlases.Current(), g.env.Now()).Suspects()
}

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
	// Direct sends the first attempt to each host by its route, which is cheaper than a flood for a few hosts.
	Direct bool
	// OnReply is given every reply, repeats and late ones too. The sender is a
	// hint: the payload must prove who it is from.
	// It is certain only if signed is set, as for a flooded copy.
	OnReply func(from core.HostID, signed bool, payload []byte)
	// Wanted says whether a voter's reply is still needed. If nil, any reply in the voter's name will do.
	Wanted func(voter core.HostID) bool
}

// Series is a run of calls under one deadline, such as the steps of a round.
// What one call learns of failing routes saves the next a timeout.
type Series struct {
	g        *Gatherer
	circuit  *circuit
	deadline time.Duration
	calls    int
	// setbacks counts the calls in which named routes failed.
	setbacks int
	// inTree holds the hosts of the last named tree.
	inTree wire.Bits
}

// NewSeries begins a series of calls about an authority. The deadline is on Loop.Now's clock.
func (g *Gatherer) NewSeries(authority manifest.AuthorityID, deadline time.Duration) *Series {
	if g.circuits[authority] == nil {
		g.circuits[authority] = &circuit{authority: authority}
	}
	g.hurryBalance()
	return &Series{g: g, circuit: g.circuits[authority], deadline: deadline}
}

func (g *Gatherer) receive(p core.Packet) {
	if len(p.Payload) == 0 {
		return
	}
	switch p.Payload[0] {
	case KindCall:
		if message, err := DecodeCall(p.Payload); err == nil && p.Flooded {
			g.hear(p, &message)
		}
	case KindDirectCall:
		g.hearDirect(p)
	case KindReplies:
		replies, err := DecodeReplies(p.Payload)
		if err != nil {
			return
		}
		if p.Flooded {
			g.outbox.crowd.Add(p.Origin, g.env.Now())
			g.evidence.overheard.add(p.Path, g.env.Now())
			g.followScout(p)
		}
		for _, reply := range replies {
			if c := g.calls[reply.Number]; c != nil && reply.Caller == g.env.Self && reply.Nonce == g.env.Incarnation.Nonce {
				c.take(p, reply)
			}
		}
	}
}
