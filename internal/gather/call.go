package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/route"
	"github.com/quarantine-mesh/qmesh/internal/topology"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

const (
	// lateRepliesFor is how long after its deadline a call still passes replies on.
	lateRepliesFor = 2 * time.Second
	// maxAvoided bounds the suspects that a call names.
	maxAvoided = 64
)

// Call is a request in progress.
type Call struct {
	g       *Gatherer
	series  *Series
	request Request
	step    int
	// voters leaves out this host, and any that is quarantined or not in the mesh.
	voters  []core.HostID
	message CallMessage
	// tree holds the named routes; its Parent is nil if there are none.
	tree topology.Tree
	// direct holds the routes of a direct first attempt.
	direct []core.Path
	wide   bool

	// asked holds the voters. Of those, heard have replied in any way, named by
	// their named route, flooded by flood, and blamed have had their route judged.
	asked, heard, named, flooded, blamed wire.Bits
	// attemptAt holds when each attempt left.
	attemptAt            []time.Duration
	wireTimes, workTimes []time.Duration
	settled, setBack     bool

	ladder
}

// Call sends a request, and retries it until no voter is wanted, Stop is called or the deadline passes.
func (s *Series) Call(request Request) *Call {
	g, env, atlas := s.g, s.g.env, s.g.atlases.Current()
	g.lastNumber++
	g.stats.Calls++
	c := &Call{g: g, series: s, request: request, step: min(s.calls, stepsTimed-1), attemptAt: []time.Duration{env.Now()}}
	s.calls++
	c.message = CallMessage{Incarnation: env.Incarnation, Number: g.lastNumber, Payload: request.Payload}
	for _, host := range slices.Concat(request.Voters, request.Listeners) {
		if atlas.Manifest.Active(host) && host != env.Self {
			c.message.Audience.Add(int(host))
		}
	}
	for _, voter := range request.Voters {
		if v := int(voter); c.message.Audience.Has(v) && !atlas.Convicted(v) && !c.asked.Has(v) {
			c.voters = append(c.voters, voter)
			c.asked.Add(v)
		}
	}
	if slices.Contains(request.Voters, env.Self) || slices.Contains(request.Listeners, env.Self) {
		env.After(0, func() {
			g.handle(&Incoming{Caller: env.Self, Incarnation: env.Incarnation, Payload: request.Payload, g: g, own: c})
		})
	}
	if len(c.message.Audience) == 0 {
		return c
	}
	if request.Direct {
		c.sendDirect()
	} else {
		c.sendFlooded(atlas)
	}
	if len(request.Voters) > 0 {
		g.calls[c.message.Number] = c
		c.startLadder()
		env.After(max(0, s.deadline-env.Now())+lateRepliesFor, func() {
			c.Stop()
			c.settle()
			delete(g.calls, c.message.Number)
		})
	}
	return c
}

func (c *Call) sendDirect() {
	env := c.g.env
	statement := env.Sign(PurposeDirectCall, c.message.Encode())
	payload := append([]byte{KindDirectCall}, statement.Encode()...)
	for host := range c.message.Audience.All() {
		if path, _ := env.Routes.Send(core.HostID(host), core.PortGather, core.ClassRound, payload); path != nil {
			c.direct = append(c.direct, path)
		}
	}
}

func (c *Call) sendFlooded(atlas *route.Atlas) {
	env, circuit, now := c.g.env, c.series.circuit, c.g.env.Now()
	c.wide = now < circuit.wideUntil
	if len(c.voters) > 0 {
		c.nameRoutes(atlas)
		c.message.Flood = c.floodersAtOnce()
		// Voters that a quorum can do without cause no timeout, but must not lose their vote for good.
		if len(circuit.silent) > 0 && now >= circuit.probeAt {
			circuit.probeAt, c.wide = now+probeEvery, true
			for _, voter := range c.sample(c.votersIn(circuit.silent), c.floodQuota()) {
				c.message.Flood.Add(int(voter))
			}
		}
	}
	var scope wire.Bits
	if c.wide {
		scope = atlas.Scope(with(c.message.Audience, env.Self), nil)
	} else {
		scope = circuit.narrowScope(atlas, env.Self, c.message.Audience)
	}
	env.Net.Flood(scope, core.PortGather, core.ClassRound, c.message.Encode())
}

// nameRoutes chooses the tree for replies. A caller that has neither a share of
// the load plan nor losses to avoid names none, and replies follow the flood's trail.
func (c *Call) nameRoutes(atlas *route.Atlas) {
	g, circuit, self := c.g, c.series.circuit, int(c.g.env.Self)
	troubled := circuit.troubled(g.env.Now())
	suspicion := g.evidence.weigh(atlas, g.env.Now())
	tolls := g.balance.tolls[circuit.authority]
	if tolls == nil && !troubled {
		return
	}
	cost := suspicion.Price(tolled(atlas, tolls), troubled)
	c.tree = atlas.Cheapest(self, func(from, to int) int {
		if from == self && g.evidence.down.Has(to) {
			return topology.Impassable
		}
		return cost(from, to)
	})
	code := encodeTree(atlas.Manifest, g.env.Self, c.tree, c.voters)
	if len(code) > maxTreeBytes {
		c.tree = topology.Tree{}
		return
	}
	c.message.Manifest, c.message.Tree = atlas.Manifest.Number, code
	if troubled {
		c.message.Twice = slices.Clone(circuit.lost)
		for _, suspect := range suspicion.Suspects() {
			if suspect.Host == suspect.Peer && c.message.Avoid.Count() < maxAvoided {
				c.message.Avoid.Add(int(suspect.Host))
			}
		}
	}
}

func (c *Call) votersIn(set wire.Bits) []core.HostID {
	return slices.DeleteFunc(slices.Clone(c.voters), func(voter core.HostID) bool { return !set.Has(int(voter)) })
}

// namedRoute returns the path from this host to a voter in the named tree, if any.
func (c *Call) namedRoute(voter core.HostID) core.Path {
	if c.tree.Parent == nil {
		return nil
	}
	return route.Hosts(c.tree.Path(int(voter)))
}

func (c *Call) takeOwn(payload []byte) {
	if c.request.OnReply != nil {
		c.request.OnReply(c.g.env.Self, payload)
	}
}

func (c *Call) take(p core.Packet, reply ReplyMessage) {
	if c.asked.Has(int(p.Origin)) && len(p.Path) > 1 {
		c.learn(p, reply)
	}
	if c.request.OnReply != nil {
		c.request.OnReply(p.Origin, reply.Payload)
	}
	if p.Flooded {
		c.escalate()
	}
}

// learn notes what one copy of a reply shows about routes and times.
func (c *Call) learn(p core.Packet, reply ReplyMessage) {
	v, now, circuit, e := int(p.Origin), c.g.env.Now(), c.series.circuit, &c.g.evidence
	first := !c.heard.Has(v)
	c.heard.Add(v)
	if first && (reply.Attempt > 0 || c.wide && circuit.silent.Has(v)) && !c.request.Direct {
		circuit.wideUntil = now + troubleLasts // The narrow flood may be what failed it.
	}
	circuit.silent.Remove(v)
	switch {
	case p.Flooded && !c.flooded.Has(v):
		c.flooded.Add(v)
		e.trails = append(e.trails, p.Path.Reversed())
		if first && c.message.Attempt > 0 {
			c.noteRescued(p.Origin)
		}
	case !p.Flooded && reply.Copy == 0 && !c.named.Has(v):
		c.named.Add(v)
		if !c.blamed.Has(v) {
			e.passed = append(e.passed, p.Path.Reversed())
		}
		if first && reply.Attempt < len(c.attemptAt) {
			took := now - c.attemptAt[reply.Attempt]
			c.arrivals = append(c.arrivals, now)
			c.wireTimes, c.workTimes = append(c.wireTimes, took-reply.Held), append(c.workTimes, min(took, reply.Held))
			c.noteTimes(p.Path, took)
		}
	case !p.Flooded && first:
		e.passed = append(e.passed, p.Path.Reversed())
		if c.message.Attempt > 0 {
			c.noteRescued(p.Origin)
		}
	}
}

func (c *Call) noteTimes(came core.Path, took time.Duration) {
	if c.request.Direct {
		c.g.env.Routes.Delivered(came.Reversed(), took)
	} else if len(c.wireTimes) == 2*len(c.voters)/3+1 {
		follow(&c.series.circuit.wire, c.wireTimes, len(c.voters))
		follow(&c.series.circuit.work[c.step], c.workTimes, len(c.voters))
	}
}

// noteRescued notes a voter whose resent reply overtook its first.
func (c *Call) noteRescued(voter core.HostID) {
	if !c.stalled() {
		return // Replies are slow rather than lost; settle will tell.
	}
	if !c.setBack {
		c.setBack = true
		c.series.setbacks++
	}
	c.blame(voter)
}

// blame holds a voter's lost reply against its named route.
func (c *Call) blame(voter core.HostID) {
	c.blamed.Add(int(voter))
	c.series.lost.Add(int(voter))
	c.series.circuit.noteLost(voter, c.g.env.Now())
	if path := c.namedRoute(voter); path != nil {
		c.g.evidence.lost = append(c.g.evidence.lost, path)
	}
}

// settle judges the routes of the replies that never came by them, once there has been ample time.
func (c *Call) settle() {
	if c.settled || c.request.Direct {
		return
	}
	c.settled = true
	for _, voter := range c.voters {
		switch v := int(voter); {
		case c.named.Has(v) || c.blamed.Has(v):
		case c.heard.Has(v):
			c.blame(voter)
		case !c.request.Slow:
			c.blamed.Add(v)
			c.series.circuit.silent.Add(v)
			if path := c.namedRoute(voter); path != nil {
				c.g.evidence.silent = append(c.g.evidence.silent, path)
			}
		}
	}
	c.g.evidence.weigh(c.g.atlases.Current(), c.g.env.Now())
}
