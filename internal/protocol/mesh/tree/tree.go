// Package tree chooses the trees by which replies come to a host. It spreads the authorities'
// trees over the relays, and moves them away from the relays that best explain their losses.
package tree

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// After a quarantine the plan is made anew within replanSpread, so that a burst of proofs costs one plan and hosts do not all work at once.
const replanSpread = 2 * time.Second

// lostLinkCost is the price of a link that is reported as lost. A host with no other way stays in the tree, since it may be back.
const lostLinkCost = 500 * route.HopCost

// strayCost is more than most detours add, and less than a strong suspicion.
const strayCost = 40 * route.HopCost

// Tree is the routes of some hosts' replies to this one.
type Tree struct {
	graph.Tree
	// Code names it, in Manifest.
	Code     []byte
	Manifest *manifest.Manifest
	// Depth is the hops within which it holds a quorum of the hosts.
	Depth int
	hosts wire.Bits
	// lostAtFirst counts its links that were known to be down when it was chosen.
	lostAtFirst int
	excused     bool
}

// Planner makes one host's trees.
type Planner struct {
	// Cut fires when a link is newly said to be lost.
	Cut core.Signal

	env     *core.Env
	atlases *route.Atlases
	// doubts is kept apart from the router's, because a relay may drop replies and pass all else.
	doubts   route.Suspicion
	silences map[int]silence
	// down holds the neighbours to which a connection has ended and not come back.
	down wire.Bits
	cuts cuts
	// tolls holds each relay's extra price, for each authority that this host may open for.
	tolls map[manifest.AuthorityID][]int
	// busy is set while a plan is due or being made. ready tells a starting host that the first is done.
	busy  bool
	ready func()
}

// New returns a planner, which makes its first plan before the host says that it can vote.
func New(env *core.Env, atlases *route.Atlases) *Planner {
	p := &Planner{env: env, atlases: atlases, silences: map[int]silence{}, ready: env.CatchUp.Need("reply trees")}
	env.LinkUp.Watch(func(peer core.HostID) { p.down.Remove(int(peer)) })
	env.LinkDown.Watch(func(peer core.HostID) { p.down.Add(int(peer)) })
	p.watchCuts()
	env.Started.Watch(p.plan)
	env.ManifestChanged.Watch(p.plan)
	env.StandingChanged.Watch(p.planSoon)
	return p
}

func (p *Planner) planSoon() {
	if !p.busy && p.tolls != nil {
		p.busy = true
		p.env.After(time.Duration(p.env.Rand.Int64N(int64(replanSpread))), func() {
			p.busy = false
			p.plan()
		})
	}
}

func (p *Planner) plan() {
	self, atlas := p.env.Self, p.atlases.Current()
	if p.busy {
		return
	}
	if !slices.ContainsFunc(atlas.Manifest.Authorities, func(a manifest.Authority) bool { return !a.Retired && slices.Contains(a.Openers, self) }) {
		p.tolls = nil
		p.ready()
		return
	}
	p.busy = true
	var tolls map[manifest.AuthorityID][]int
	p.env.Work(core.Lengthy, func() { tolls = planTolls(atlas, self) }, func() {
		p.tolls, p.busy = tolls, false
		if p.atlases.Current() != atlas {
			p.planSoon()
		}
		p.ready()
	})
}

func (p *Planner) suspicion() *route.Suspicion {
	p.doubts.Refresh(p.atlases.Current().Graph, p.env.Now())
	return &p.doubts
}

// Suspects lists the relays and links that trees avoid when they can.
func (p *Planner) Suspects() []route.Suspect { return p.suspicion().Suspects() }

// Choose returns the tree for an authority's voters and for other hosts that are to hear its calls.
// It keeps to the links of a guide, if one is given, which is another opener's tree.
// An outgoing opener has no share of the plan, and pays no tolls.
func (p *Planner) Choose(authority manifest.AuthorityID, voters []core.HostID, audience wire.Bits, guide []manifest.Link) *Tree {
	return p.cheapest(p.suspicion().Price(guided(p.plainPrice(authority), guide, p.atlases.Current().Len())), voters, audience)
}

// Plain returns the tree that Choose would if it suspected nobody.
func (p *Planner) Plain(authority manifest.AuthorityID, voters []core.HostID, audience wire.Bits) *Tree {
	return p.cheapest(p.plainPrice(authority), voters, audience)
}

// Forget ends all suspicion.
func (p *Planner) Forget() { p.doubts = route.Suspicion{} }

func (p *Planner) plainPrice(authority manifest.AuthorityID) graph.Cost {
	return route.Slowed(tolled(p.atlases.Current(), p.tolls[authority]), &p.env.Outages)
}

func (p *Planner) cheapest(price graph.Cost, voters []core.HostID, audience wire.Bits) *Tree {
	atlas, self := p.atlases.Current(), int(p.env.Self)
	wanted := route.SetOf(voters)
	for host := range audience.All() {
		wanted.Add(host)
	}
	t := &Tree{Manifest: atlas.Manifest, Tree: until(atlas, self, func(from, to int) int {
		if from == self && p.down.Has(to) {
			return graph.Impassable
		}
		cost := price(from, to)
		if cost != graph.Impassable && p.lost(from, to) {
			cost += lostLinkCost
		}
		return cost
	}, wanted)}
	addPaths(&t.hosts, t.Tree, audience)
	t.lostAtFirst = p.lostLinks(t)
	t.Code, t.Depth = block.EncodeTree(atlas.Manifest, p.env.Self, t.Tree, t.hosts), waysTo(t.Tree, voters, func(_, _ int) int { return 1 }).within(quorumPercent)
	if len(t.Code) == 0 || len(t.Code) > block.MaxTree {
		return nil
	}
	return t
}

// addPaths adds to a set the hosts on a tree's paths to the ends.
func addPaths(set *wire.Bits, tree graph.Tree, ends wire.Bits) {
	var added wire.Bits
	for end := range ends.All() {
		for v := end; tree.Parent[v] != graph.Unreachable && !added.Has(v); v = tree.Parent[v] {
			added.Add(v)
			set.Add(v)
		}
	}
}

// guided adds strayCost to each link that a guide lacks.
func guided(base graph.Cost, guide []manifest.Link, hosts int) graph.Cost {
	if len(guide) == 0 {
		return base
	}
	parent := slices.Repeat([]int{graph.Unreachable}, hosts)
	for _, link := range guide {
		parent[link.B] = int(link.A)
	}
	return func(from, to int) int {
		cost := base(from, to)
		if cost != graph.Impassable && parent[to] != from && parent[from] != to {
			cost += strayCost
		}
		return cost
	}
}

// Weigh takes the fate of the replies that were to come up a tree.
func (p *Planner) Weigh(t *Tree, fate func(host int) route.Fate) {
	p.suspicion().Gathered(t.Tree, fate)
	p.tell(t, fate)
}

// Holds reports whether the tree reaches all these hosts.
func (t *Tree) Holds(hosts wire.Bits) bool {
	for host := range hosts.All() {
		if !t.hosts.Has(host) {
			return false
		}
	}
	return true
}

// RoundTrip is route.RoundTrip for the tree's path to a host, and zero for one that it does not reach.
func (t *Tree) RoundTrip(host core.HostID) time.Duration {
	return route.RoundTrip(t.Manifest, route.Hosts(t.Path(int(host))))
}

// Brought reports whether a packet came up the tree.
func (t *Tree) Brought(came core.Path) bool {
	for i, host := range came[:len(came)-1] {
		if !t.hosts.Has(int(host)) || t.Parent[host] != int(came[i+1]) {
			return false
		}
	}
	return true
}

// quorumPercent is the share of the voters that a call needs.
const quorumPercent = 67

// ways holds the lengths of some paths, in rising order, after a zero.
type ways []int

// waysTo measures a tree's paths to the voters that it reaches.
func waysTo(tree graph.Tree, voters []core.HostID, price graph.Cost) ways {
	length := make([]int, len(tree.Parent))
	for _, v := range tree.Order {
		if parent := tree.Parent[v]; parent != v {
			length[v] = length[parent] + price(parent, v)
		}
	}
	all := ways{0}
	for _, v := range voters {
		if length[v] > 0 {
			all = append(all, length[v])
		}
	}
	slices.Sort(all)
	return all
}

// within returns the length that is enough for a share of them, below 100.
func (w ways) within(percent int) int { return w[len(w)*percent/100] }
