package tree

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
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
	// maxStretch bounds how much longer balance may make a round's ways. The longest round sets the p99, so it gets less.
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

// until returns the cheapest paths from root, as far as it takes to reach all these hosts. So its work goes by the region.
func until(atlas *route.Atlas, root int, cost graph.Cost, hosts wire.Bits) graph.Tree {
	left := hosts.Count()
	return atlas.CheapestUntil(root, cost, func(v int) bool {
		if hosts.Has(v) {
			left--
		}
		return left == 0
	})
}

// demand is one authority's replies.
type demand struct {
	id     manifest.AuthorityID
	root   int
	voters []core.HostID
	tolled bool
	// maxLength bounds its tree's length.
	maxLength int
	// rate is its rounds a second, and load the replies a second that it puts through each relay.
	rate float64
	load []relayed
}

type relayed struct {
	relay int
	rate  float64
}

// demandOf returns nil for an authority that holds no rounds.
func demandOf(atlas *route.Atlas, id int) *demand {
	m, a := atlas.Manifest, &atlas.Manifest.Authorities[id]
	acting := slices.IndexFunc(a.Openers, func(host core.HostID) bool { return !atlas.Convicted(int(host)) })
	if a.Retired || acting < 0 {
		return nil
	}
	d := &demand{id: manifest.AuthorityID(id), root: int(a.Openers[acting]), rate: 1 / a.Period.Seconds()}
	for _, agent := range a.Voters {
		if host := m.Agents[agent].Host; !atlas.Convicted(int(host)) {
			d.voters = append(d.voters, host)
		}
	}
	slices.Sort(d.voters)
	d.voters = slices.Compact(d.voters)
	return d
}

// demandsAround returns the demands of the authorities that self may open for, and of those with a host among theirs or on their shortest paths.
func demandsAround(atlas *route.Atlas, self core.HostID) (demands []*demand) {
	var region wire.Bits
	for id, a := range atlas.Manifest.Authorities {
		d := demandOf(atlas, id)
		if d == nil {
			continue
		}
		if demands = append(demands, d); slices.Contains(a.Openers, self) {
			region.Add(d.root)
			addPaths(&region, d.search(atlas, nil), route.SetOf(d.voters))
		}
	}
	return slices.DeleteFunc(demands, func(d *demand) bool {
		return !region.Has(d.root) && !slices.ContainsFunc(d.voters, func(v core.HostID) bool { return region.Has(int(v)) })
	})
}

func (d *demand) search(atlas *route.Atlas, tolls []int) graph.Tree {
	return until(atlas, d.root, tolled(atlas, tolls), route.SetOf(d.voters))
}

// tree returns the cheapest tree under the tolls, which it halves until the voters are near enough.
func (d *demand) tree(atlas *route.Atlas, tolls []int) graph.Tree {
	for {
		tree := d.search(atlas, tolls)
		if d.length(atlas, tree) <= d.maxLength || slices.Max(tolls) == 0 {
			return tree
		}
		for v := range tolls {
			tolls[v] /= 2
		}
	}
}

// length adds up the prices of the longest ways of a round's replies: a close vote needs nearly all ballots, and the other two steps a quorum.
func (d *demand) length(atlas *route.Atlas, tree graph.Tree) int {
	ways := waysTo(tree, d.voters, atlas.Price)
	return ways.within(99) + 2*ways.within(quorumPercent)
}

// carry puts the demand on a tree.
func (d *demand) carry(tree graph.Tree) {
	load := make([]float64, len(tree.Parent))
	for _, v := range d.voters {
		if tree.Parent[v] != graph.Unreachable {
			load[tree.Parent[v]] += d.rate
		}
	}
	d.load = d.load[:0]
	for _, v := range slices.Backward(tree.Order) {
		if v != d.root && load[v] > 0 {
			load[tree.Parent[v]] += load[v]
			d.load = append(d.load, relayed{v, load[v]})
		}
	}
}

func (d *demand) addTo(total []float64, sign float64) {
	for _, l := range d.load {
		total[l.relay] += sign * l.rate
	}
}

// planTolls returns the tolls for the authorities that self may open for. The openers of a region work out the same plan, or nearly, and keep their own parts.
func planTolls(atlas *route.Atlas, self core.HostID) map[manifest.AuthorityID][]int {
	return balance(atlas, demandsAround(atlas, self), func(a *manifest.Authority) bool { return slices.Contains(a.Openers, self) })
}

// Forecast returns the tree of each authority's first host in a sound mesh, for sizing. It balances all at once, and hosts only their region's.
func Forecast(m *manifest.Manifest) map[manifest.AuthorityID]graph.Tree {
	atlas, trees := &route.Atlas{Mesh: m.Mesh(), Manifest: m}, map[manifest.AuthorityID]graph.Tree{}
	var demands []*demand
	for id := range m.Authorities {
		if d := demandOf(atlas, id); d != nil && len(d.voters) > 0 {
			demands = append(demands, d)
		}
	}
	tolls := balance(atlas, demands, func(*manifest.Authority) bool { return true })
	for _, d := range demands {
		trees[d.id] = d.search(atlas, tolls[d.id])
	}
	return trees
}

// balance returns the tolls of the wanted authorities. Each in turn takes its load off the mesh, and puts it back where the others' load makes it cheapest.
func balance(atlas *route.Atlas, demands []*demand, wanted func(*manifest.Authority) bool) map[manifest.AuthorityID][]int {
	total := make([]float64, atlas.Len())
	longest := 0
	for _, d := range demands {
		shortest := d.search(atlas, nil)
		d.maxLength = d.length(atlas, shortest)
		d.carry(shortest)
		d.addTo(total, 1)
		longest = max(longest, d.maxLength)
	}
	for _, d := range demands {
		d.maxLength = route.HopCost * int(math.Ceil(min(maxStretch*float64(d.maxLength), maxLongestStretch*float64(longest))/route.HopCost))
	}
	leastAim := max(aimShare*slices.Max(total), lightLoad)
	own := map[manifest.AuthorityID][]int{}
	tolls := make([]int, atlas.Len())
	for range balancePasses {
		aim := max(leastAim, passShare*slices.Max(total))
		for _, d := range demands {
			d.addTo(total, -1)
			for v := range total {
				tolls[v] = toll(total[v] / aim)
			}
			if d.tolled = d.tolled || slices.ContainsFunc(d.load, func(l relayed) bool { return tolls[l.relay] > 0 }); d.tolled {
				d.carry(d.tree(atlas, tolls))
			}
			d.addTo(total, 1)
			if wanted(&atlas.Manifest.Authorities[d.id]) {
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
