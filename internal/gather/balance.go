package gather

import (
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/route"
	"github.com/quarantine-mesh/qmesh/internal/topology"
)

const (
	// balancePasses is how often each authority's tree is chosen anew, given all the others.
	balancePasses = 3
	// A relay at the aimed-for load costs peakToll hops extra, and one at half of it next to nothing.
	peakToll  = 2.0
	tollSlope = 12.0
	// aimShare is the aimed-for load, as a share of the busiest relay's under shortest paths.
	aimShare = 0.45
	// maxStretch bounds how much farther away balance may put a quorum. Each hop is paid three times a round.
	maxStretch = 1.3
	// The first plan is made soon. A later one waits for up to replanSpread more, so that a burst of
	// proofs costs one plan, and openers do not all work on it while the mesh is busiest.
	rebalanceDelay = 200 * time.Millisecond
	replanSpread   = 4 * time.Second
)

// balancer spreads the replies of all authorities over the relays. Every opener
// works out the same plan from the manifest and the proofs, and keeps its own part.
type balancer struct {
	// tolls holds each relay's extra price, for each authority that this host may open for.
	tolls map[manifest.AuthorityID][]int
	busy  bool
}

// opens reports whether a host may open rounds for any authority.
func opens(m *manifest.Manifest, host core.HostID) bool {
	return slices.ContainsFunc(m.Authorities, func(a manifest.Authority) bool { return !a.Retired && slices.Contains(a.Openers, host) })
}

func (g *Gatherer) rebalanceSoon() {
	self, b := g.env.Self, &g.balance
	if b.busy || !opens(g.env.Manifest(), self) {
		return
	}
	b.busy = true
	delay := rebalanceDelay
	if b.tolls != nil {
		delay += replanSpread/4 + time.Duration(g.env.Rand.Int64N(int64(replanSpread*3/4)))
	}
	g.env.After(delay, func() {
		atlas := g.atlases.Current()
		var tolls map[manifest.AuthorityID][]int
		g.env.Work(core.Lengthy, func() { tolls = planTolls(atlas, self) }, func() {
			if b.tolls, b.busy = tolls, false; g.atlases.Current() != atlas {
				g.rebalanceSoon()
			}
		})
	})
}

// tolled adds tolls to the atlas's prices. They may be from an older manifest, or nil.
func tolled(atlas *route.Atlas, tolls []int) topology.Cost {
	return func(from, to int) int {
		price := atlas.Cost(from, to)
		if price != topology.Impassable && from < len(tolls) {
			price += tolls[from]
		}
		return price
	}
}

// demand is one authority's replies.
type demand struct {
	id     manifest.AuthorityID
	root   int
	voters []core.HostID
	// maxHops is how far from the root a quorum may be.
	maxHops int
	// rate is its rounds a second, and load the replies a second that it puts through each relay.
	rate float64
	load []float64
}

func demandsOf(atlas *route.Atlas) (demands []*demand) {
	m := atlas.Manifest
	for id, a := range m.Authorities {
		acting := slices.IndexFunc(a.Openers, func(host core.HostID) bool { return !atlas.Convicted(int(host)) })
		if a.Retired || acting < 0 {
			continue
		}
		d := &demand{id: manifest.AuthorityID(id), root: int(a.Openers[acting]), rate: 1 / a.Period.Seconds(), load: make([]float64, atlas.Len())}
		for _, agent := range a.Voters {
			if host := m.Agents[agent].Host; !atlas.Convicted(int(host)) {
				d.voters = append(d.voters, host)
			}
		}
		slices.Sort(d.voters)
		d.voters = slices.Compact(d.voters)
		demands = append(demands, d)
	}
	return demands
}

// tree returns the cheapest tree under the tolls, which it halves until the quorum is near enough.
func (d *demand) tree(atlas *route.Atlas, tolls []int) topology.Tree {
	for {
		tree := atlas.Cheapest(d.root, tolled(atlas, tolls))
		if hopsToReach(tree, d.voters, quorumPercent) <= d.maxHops || slices.Max(tolls) == 0 {
			return tree
		}
		for v := range tolls {
			tolls[v] /= 2
		}
	}
}

// carry puts the demand on a tree, and adds its load to total.
func (d *demand) carry(tree topology.Tree, total []float64) {
	clear(d.load)
	for _, v := range d.voters {
		if tree.Parent[v] != topology.Unreachable {
			d.load[tree.Parent[v]] += d.rate
		}
	}
	for _, v := range slices.Backward(tree.Order) {
		d.load[tree.Parent[v]] += d.load[v]
	}
	d.load[d.root] = 0
	for v, load := range d.load {
		total[v] += load
	}
}

// planTolls returns the tolls for the authorities that self may open for. Each
// authority in turn takes its load off the mesh, and puts it back where the others' load makes it cheapest.
func planTolls(atlas *route.Atlas, self core.HostID) map[manifest.AuthorityID][]int {
	demands, total := demandsOf(atlas), make([]float64, atlas.Len())
	for _, d := range demands {
		shortest := atlas.Cheapest(d.root, atlas.Cost)
		d.maxHops = int(math.Ceil(maxStretch * float64(hopsToReach(shortest, d.voters, quorumPercent))))
		d.carry(shortest, total)
	}
	aim := max(aimShare*slices.Max(total), math.SmallestNonzeroFloat32)
	own := map[manifest.AuthorityID][]int{}
	tolls := make([]int, atlas.Len())
	for range balancePasses {
		for _, d := range demands {
			for v := range total {
				total[v] -= d.load[v]
				tolls[v] = toll(total[v] / aim)
			}
			d.carry(d.tree(atlas, tolls), total)
			if slices.Contains(atlas.Manifest.Authorities[d.id].Openers, self) {
				own[d.id] = slices.Clone(tolls)
			}
		}
	}
	return own
}

// toll prices a relay by its load, as a share of the aim. It is capped, so that no load outweighs a suspicion.
func toll(load float64) int {
	const maxToll = 20
	if load < 0.1 {
		return 0
	}
	return int(route.HopCost * min(peakToll*math.Exp(tollSlope*(load-1)), maxToll))
}
