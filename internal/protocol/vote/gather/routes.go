package gather

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// untriedCost keeps a troubled caller's tree on links that have delivered.
	untriedCost = 100 * route.HopCost
	// troubleLasts is how long after a lost reply a caller stays troubled.
	troubleLasts = 30 * time.Second
)

// evidence is what replies have shown about the mesh. It is kept apart from the
// router's, because a relay may drop replies and pass all else.
type evidence struct {
	suspicion route.Suspicion
	// trails holds, by origin, the way by which a flood of replies has come since the last tree was named. They are of use until trailsUntil.
	trailsUntil   time.Duration
	trails        map[core.HostID]core.Path
	troubledUntil time.Duration
	// down holds the neighbours to which a connection has ended and not come back.
	down wire.Bits
}

func (e *evidence) noteTrail(came core.Path, now time.Duration) {
	if now >= e.trailsUntil {
		e.trails = map[core.HostID]core.Path{}
	}
	e.trails[came[0]], e.trailsUntil = came, now+troubleLasts
}

func (g *Gatherer) suspicion() *route.Suspicion {
	g.evidence.suspicion.Refresh(g.atlases.Current().Graph, g.env.Now())
	return &g.evidence.suspicion
}

// noteTrouble forgets, at the start of an attack, how well relays did before it.
func (g *Gatherer) noteTrouble() {
	if !g.troubled() {
		g.suspicion().Distrust()
	}
	g.evidence.troubledUntil = g.env.Now() + troubleLasts
}

func (g *Gatherer) troubled() bool { return g.env.Now() < g.evidence.troubledUntil }

// weighTrails gives suspicion the ways that floods have taken, whoever they were for.
func (g *Gatherer) weighTrails() {
	s := g.suspicion()
	for _, origin := range slices.Sorted(maps.Keys(g.evidence.trails)) {
		s.Crossed(g.evidence.trails[origin].Reversed())
	}
	clear(g.evidence.trails)
}

// weigh gives suspicion the fate of the replies that were to come up the present tree.
func (c *Call) weigh(silenceCounts bool) {
	if c.tree.code == nil {
		return
	}
	c.g.suspicion().Gathered(c.tree.Tree, func(v int) route.Fate {
		_, asked := c.sent[core.HostID(v)]
		switch {
		case !asked || !c.message.Audience.Has(v):
			return route.Unknown
		case c.passed.Has(v):
			return route.Arrived
		case c.overtaken(core.HostID(v)):
			return route.Lost
		case silenceCounts:
			return route.Silent
		default:
			return route.Unknown
		}
	})
}

// namedTree is the routes of a call's replies. Without a code, they go back the way that the call came.
type namedTree struct {
	graph.Tree
	manifest uint64
	code     []byte
	// hosts holds those on the routes, and near those beside them too.
	hosts, near wire.Bits
	// bypasses lead through removed hosts to voters that nothing else has reached.
	bypasses []core.Path
}

// nameTree chooses the routes of replies. In a calm mesh a closer names none:
// it has no share of the load plan, and the way that its call took has just worked.
func (g *Gatherer) nameTree(atlas *route.Atlas, e *electorate, audience wire.Bits) *namedTree {
	self, t := int(g.env.Self), &namedTree{manifest: atlas.Manifest.Number}
	tolls, opens := g.balance.tolls[e.authority]
	g.weighTrails()
	untried := 0
	if g.troubled() {
		untried = untriedCost
	}
	price := g.suspicion().Price(tolled(atlas, tolls), untried)
	cost := func(from, to int) int {
		switch base := price(from, to); {
		case from == self && g.evidence.down.Has(to):
			return graph.Impassable
		case base != graph.Impassable && atlas.Convicted(to):
			return base + 15*untried // Or a few untried hops would cost more than a convict.
		default:
			return base
		}
	}
	t.Tree = atlas.Cheapest(self, cost)
	hosts := hostsJoining(t.Tree, audience)
	for v := range hosts.All() {
		for _, next := range atlas.Neighbours(v) {
			t.near.Add(next)
		}
	}
	if code := encodeTree(atlas.Manifest, g.env.Self, t.Tree, hosts); (opens || untried > 0) && len(code) <= maxTreeBytes {
		t.code, t.hosts = code, hosts
	}
	t.bypasses = g.findBypasses(atlas, e, t)
	return t
}

// route returns the path from the caller to a voter, or nil.
func (t *namedTree) route(voter int) core.Path {
	if !t.hosts.Has(voter) {
		return nil
	}
	return route.Hosts(t.Path(voter))
}

// names reports whether a reply came by its named route, if it has one.
func (t *namedTree) names(came core.Path) bool {
	if t.code == nil {
		return true
	}
	for i, host := range came[:len(came)-1] {
		if !t.hosts.Has(int(host)) || t.Parent[host] != int(came[i+1]) {
			return false
		}
	}
	return true
}

func (t *namedTree) holds(hosts wire.Bits) bool {
	return !slices.ContainsFunc(slices.Collect(hosts.All()), func(v int) bool { return !t.hosts.Has(v) })
}
