package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// lateRepliesFor is how long after its deadline a call still passes replies on.
	lateRepliesFor = 2 * time.Second
	// untriedCost keeps a troubled caller's tree on links that have delivered.
	untriedCost = 100 * route.HopCost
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
	// tree holds the routes named at first; its Parent is nil if there are none.
	tree graph.Tree
	hops int
	// direct holds the routes of a direct first attempt.
	direct []core.Path
	reach  reach

	// asked holds the voters. Of those, heard have replied in any way, named by
	// their named route, resent by another and flooded by flood; blamed have had their route judged.
	asked, heard, named, resent, flooded, blamed wire.Bits
	// detours holds the relays of the routes in resent.
	detours wire.Bits
	// failed lists the blamed voters whose routes the evidence has yet to weigh.
	failed []core.HostID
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
		if atlas.Manifest.Active(host) && host != env.Self && !atlas.Removed(int(host)) {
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
	for v := range slices.Clone(s.circuit.silent).All() {
		if !atlas.Manifest.Active(core.HostID(v)) || atlas.Convicted(v) {
			s.circuit.silent.Remove(v)
		}
	}
	if len(c.message.Audience) == 0 || !atlas.Has(int(env.Self)) {
		return c
	}
	if request.Direct {
		c.sendDirect()
	} else {
		c.sendFlooded(atlas)
		c.sendByBypasses()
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

// signed returns the call as a packet to be routed, with no orders: replies go back the way it came.
func (c *Call) signed() []byte {
	plain := CallMessage{Incarnation: c.message.Incarnation, Number: c.message.Number, Audience: c.message.Audience, Payload: c.message.Payload}
	statement := c.g.env.Sign(PurposeDirectCall, plain.Encode())
	return append([]byte{KindDirectCall}, statement.Encode()...)
}

func (c *Call) sendDirect() {
	env, payload := c.g.env, c.signed()
	for host := range c.message.Audience.All() {
		if path, _ := env.Routes.Send(core.HostID(host), core.PortGather, core.ClassRound, payload); path != nil {
			c.direct = append(c.direct, path)
		}
	}
}

func (c *Call) sendFlooded(atlas *route.Atlas) {
	env, circuit, now := c.g.env, c.series.circuit, c.g.env.Now()
	if len(c.voters) > 0 {
		c.tree, c.series.inTree = c.nameRoutes(atlas, c.message.Audience)
		c.message.Flood = c.floodersAtOnce()
	}
	c.reach = c.series.leastReach(c.message.Audience)
	// Voters that a quorum can do without cause no timeout, but must not lose their vote for good.
	if silent := c.votersIn(circuit.silent); len(silent) > 0 && now >= circuit.probeAt {
		circuit.probeAt, c.reach = now+probeEvery, reachMesh
		for _, voter := range c.sample(silent, trialFloods) {
			c.message.Flood.Add(int(voter))
		}
	}
	env.Net.Flood(c.series.scope(atlas, c.reach, c.message.Audience), core.PortGather, core.ClassRound, c.message.Encode())
}

// nameRoutes puts a tree for the hosts' replies into the message, and returns
// it. A caller that has neither a share of the load plan nor anything to avoid
// names none, and replies follow the flood's trail.
func (c *Call) nameRoutes(atlas *route.Atlas, hosts wire.Bits) (tree graph.Tree, joining wire.Bits) {
	g, circuit, self := c.g, c.series.circuit, int(c.g.env.Self)
	troubled := circuit.troubled(g.env.Now())
	// A caller with no experience of its own goes by whether others have needed floods.
	wary := (troubled || circuit.wire == 0) && g.evidence.useOverheard(g.env.Now()) || troubled
	suspicion := g.evidence.weigh(atlas, g.env.Now())
	tolls, untried, needed := g.balance.tolls[circuit.authority], 0, quorumPercent
	if wary {
		// Voters that are cut off look near in the tree, so the quorum is among the farthest.
		untried, needed = untriedCost, 90
	} else if tolls == nil && !atlas.AnyConvicted() {
		return graph.Tree{}, nil
	}
	cost := suspicion.Price(tolled(atlas, tolls), untried)
	tree = atlas.Cheapest(self, func(from, to int) int {
		if from == self && g.evidence.down.Has(to) {
			return graph.Impassable
		}
		price := cost(from, to)
		if price != graph.Impassable && atlas.Convicted(to) {
			price += 15 * untried // Or a few untried hops would cost more than a convict.
		}
		if price != graph.Impassable && g.evidence.overheard.shortcut(from, to) {
			price += 10 * untried
		}
		return price
	})
	joining = hostsJoining(tree, hosts)
	code := encodeTree(atlas.Manifest, g.env.Self, tree, joining)
	if len(code) > maxTreeBytes {
		return graph.Tree{}, nil
	}
	c.message.Manifest, c.message.Tree, c.hops = atlas.Manifest.Number, code, hopsToReach(tree, c.voters, needed)
	if troubled {
		c.message.Twice, c.message.Avoid = slices.Clone(circuit.lost), nil
		for _, suspect := range suspicion.Suspects() {
			if suspect.Host == suspect.Peer && c.message.Avoid.Count() < maxAvoided {
				c.message.Avoid.Add(int(suspect.Host))
			}
		}
	}
	return tree, joining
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
		c.request.OnReply(c.g.env.Self, true, payload)
	}
}
