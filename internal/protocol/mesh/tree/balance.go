package tree

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// balancePasses is how often each authority's tree is chosen anew, given all the others.
	balancePasses = 3
	// A relay at the aimed-for load costs peakToll hops extra, and one at half of it next to nothing.
	peakToll  = 2.0
	tollSlope = 12.0
	// aimShare is the aimed-for load, as a share of the busiest relay's under shortest paths. One pass aims no lower than
	// passShare of the last one's peak, or all relays of a narrow cut would cost the most, and so the same.
	aimShare, passShare = 0.45, 0.75
	// lightLoad is a number of replies a second that is not worth a detour.
	lightLoad = 50
	// maxStretch bounds how many more hops balance may add to a round. The longest round sets the p99, so it gets less.
	maxStretch, maxLongestStretch = 1.3, 1.05
)

// tolled adds tolls to the atlas's prices. They may be from an older manifest, or nil.
func tolled(atlas *route.Atlas, tolls []int) graph.Cost {
	return func(from, to int) int {
		price := atlas.Cost(from, to)
		if price != graph.Impassable && from < len(tolls) {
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
	// shortest is its tree until that has met a toll.
	shortest graph.Tree
	tolled   bool
	// maxHops bounds its tree's hops.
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

// tree returns the cheapest tree under the tolls, which it halves until the voters are near enough.
func (d *demand) tree(atlas *route.Atlas, tolls []int) graph.Tree {
	for {
		tree := atlas.Cheapest(d.root, tolled(atlas, tolls))
		if d.hops(tree) <= d.maxHops || slices.Max(tolls) == 0 {
			return tree
		}
		for v := range tolls {
			tolls[v] /= 2
		}
	}
}

// hops adds up the longest ways of a round's replies: a close vote needs nearly all ballots, and the other two steps a quorum.
func (d *demand) hops(tree graph.Tree) int {
	return hopsToReach(tree, d.voters, 99) + 2*hopsToReach(tree, d.voters, quorumPercent)
}

// carry puts the demand on a tree, and adds its load to total.
func (d *demand) carry(tree graph.Tree, total []float64) {
	clear(d.load)
	for _, v := range d.voters {
		if tree.Parent[v] != graph.Unreachable {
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

// planTolls returns the tolls for the authorities that self may open for. Every opener works out the same plan, and keeps its own part.
// Each authority in turn takes its load off the mesh, and puts it back where the others' load makes it cheapest.
func planTolls(atlas *route.Atlas, self core.HostID) map[manifest.AuthorityID][]int {
	demands, total := demandsOf(atlas), make([]float64, atlas.Len())
	longest := 0
	for _, d := range demands {
		d.shortest = atlas.Cheapest(d.root, atlas.Cost)
		d.maxHops = d.hops(d.shortest)
		d.carry(d.shortest, total)
		longest = max(longest, d.maxHops)
	}
	for _, d := range demands {
		d.maxHops = int(math.Ceil(min(maxStretch*float64(d.maxHops), maxLongestStretch*float64(longest))))
	}
	leastAim := max(aimShare*slices.Max(total), lightLoad)
	own := map[manifest.AuthorityID][]int{}
	tolls := make([]int, atlas.Len())
	for range balancePasses {
		aim := max(leastAim, passShare*slices.Max(total))
		for _, d := range demands {
			paid := 0
			for v := range total {
				total[v] -= d.load[v]
				tolls[v] = toll(total[v] / aim)
				if d.load[v] > 0 {
					paid += tolls[v]
				}
			}
			d.tolled = d.tolled || paid > 0
			if d.tolled {
				d.carry(d.tree(atlas, tolls), total)
			} else {
				d.carry(d.shortest, total)
			}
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
	if load < 0.5 {
		return 0
	}
	return int(route.HopCost * min(peakToll*math.Exp(tollSlope*(load-1)), maxToll))
}
