package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Prices, in the unit of all path costs.
const (
	// HopCost is the price of one hop over a usual link and a relay that nothing is known against.
	HopCost = manifest.HopCost
	// convictCost sends a path through a quarantined host only if every other
	// way is absent or has failed again and again: it lies below the highest suspicion.
	convictCost = 1000 * HopCost
	// slowCost is about the price of a thin link, and less than that of a thin backup.
	slowCost = 25 * HopCost
	// lostCost is what even odds of a fault are worth. The report may be out of date, so a few losses elsewhere outweigh it.
	lostCost = oddsCost
)

// Atlas is the mesh as one manifest and one set of proofs show it. It never
// changes, so work beside the loop may use it.
type Atlas struct {
	*manifest.Mesh
	Manifest           *manifest.Manifest
	convicted, removed wire.Bits
}

func (a *Atlas) withStanding(standing core.Standing) *Atlas {
	next := &Atlas{Mesh: a.Mesh, Manifest: a.Manifest}
	for v := range a.Len() {
		if standing.Quarantined(core.HostID(v)) {
			next.convicted.Add(v)
		}
		if standing.Carriage(core.HostID(v)) == core.Removed {
			next.removed.Add(v)
		}
	}
	return next
}

// Convicted reports whether a host is quarantined.
func (a *Atlas) Convicted(v int) bool { return a.convicted.Has(v) }

// AnyConvicted reports whether some host is quarantined.
func (a *Atlas) AnyConvicted() bool { return len(a.convicted) > 0 }

// Removed reports whether a host may no longer carry traffic.
func (a *Atlas) Removed(v int) bool { return a.removed.Has(v) }

func (a *Atlas) walkable(path core.Path) bool {
	for i := 1; i < len(path); i++ {
		if !a.HasEdge(int(path[i-1]), int(path[i])) {
			return false
		}
	}
	return true
}

// intact reports whether a path's links exist and none of its relays is quarantined.
func (a *Atlas) intact(path core.Path) bool {
	return a.walkable(path) && !CrossesAvoided(a.Manifest, path) && !slices.ContainsFunc(relaysOf(path), func(relay core.HostID) bool { return a.Convicted(int(relay)) })
}

// CrossesAvoided reports whether a path has a relay that the operators want routes to go round.
func CrossesAvoided(m *manifest.Manifest, path core.Path) bool {
	return len(m.Avoided) > 0 && slices.ContainsFunc(relaysOf(path), func(relay core.HostID) bool { return slices.Contains(m.Avoided, relay) })
}

// Cost is a graph.Cost that goes by the manifest's prices and shuns quarantined hosts. It
// shuns them while they still carry, so that paths have moved before links go.
func (a *Atlas) Cost(from, to int) int {
	switch {
	case a.removed.Has(to):
		return graph.Impassable
	case a.convicted.Has(to):
		return convictCost - HopCost + a.Mesh.Cost(from, to)
	}
	return a.Mesh.Cost(from, to)
}

// Scope returns the hosts for a flood among the hosts that it is for: those
// within reach, less the spurs that lead to none of them. A nil reach is the whole mesh.
func (a *Atlas) Scope(among wire.Bits, reach func(v int) bool) wire.Bits {
	inside := make([]bool, a.Len())
	for v := range inside {
		inside[v] = reach == nil || among.Has(v) || reach(v)
	}
	a.TrimDeadEnds(inside, among.Has)
	var scope wire.Bits
	for v, in := range inside {
		if in {
			scope.Add(v)
		}
	}
	return scope
}

// Slowed returns cost with a price on each link that an end reports as slow. A liar can only drive paths away from itself.
func Slowed(cost graph.Cost, outages *core.Outages) graph.Cost {
	if len(outages.Slow) == 0 {
		return cost
	}
	return func(from, to int) int {
		price := cost(from, to)
		if price != graph.Impassable && outages.Slow[manifest.Between(core.HostID(from), core.HostID(to))] {
			price += slowCost
		}
		return price
	}
}

// Shunning returns cost with a price on each relay and link of the paths, so
// that the cheapest path shares with them only what it must.
func Shunning(cost graph.Cost, paths ...core.Path) graph.Cost {
	const sharingCost = 100 * HopCost
	uses, links := map[int]int{}, map[[2]int]int{}
	for _, path := range paths {
		for i := 1; i < len(path); i++ {
			uses[int(path[i])]++
			links[[2]int{int(path[i-1]), int(path[i])}]++
		}
	}
	return func(from, to int) int {
		price := cost(from, to)
		if n := uses[to]; n > 0 && price != graph.Impassable {
			price += sharingCost * (n + links[[2]int{from, to}])
		}
		return price
	}
}

// Hosts turns a graph's path into a packet's. A path with no hop becomes nil.
func Hosts(nodes []int) core.Path {
	if len(nodes) < 2 {
		return nil
	}
	path := make(core.Path, len(nodes))
	for i, v := range nodes {
		path[i] = core.HostID(v)
	}
	return path
}

// RoundTrip returns how long a small packet and its answer take on a path's links, by their declared delays and rates.
// It leaves out all work and queues, and is zero where nothing is declared.
func RoundTrip(m *manifest.Manifest, path core.Path) time.Duration { return m.Way(path).Trip }

// SetOf returns the set of the hosts in the lists.
func SetOf(lists ...[]core.HostID) (set wire.Bits) {
	for _, list := range lists {
		for _, host := range list {
			set.Add(int(host))
		}
	}
	return set
}

// Atlases keeps a host's atlas up to date. It builds one only when asked, so
// thirty proofs in a row cost one rebuild, and an idle host none.
type Atlases struct {
	env   *core.Env
	atlas *Atlas
	stale bool
}

// NewAtlases follows env's manifest and standing.
func NewAtlases(env *core.Env) *Atlases {
	a := &Atlases{env: env}
	env.StandingChanged.Watch(func() { a.stale = true })
	return a
}

// Current returns the same atlas until the manifest or a host's standing changes.
func (a *Atlases) Current() *Atlas {
	if m := a.env.Manifest(); a.atlas == nil || a.atlas.Manifest != m {
		a.atlas, a.stale = &Atlas{Mesh: m.Mesh(), Manifest: m}, true
	}
	if a.stale {
		a.atlas, a.stale = a.atlas.withStanding(a.env.Standing), false
	}
	return a.atlas
}
