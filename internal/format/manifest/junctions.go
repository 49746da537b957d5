package manifest

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// longestChain is the most hops between two junctions, well within the longest route.
const longestChain = 64

// Junctions returns the hosts that check flooded replies, which all others relay unread. They are the authorities'
// hosts, and those with three or more links once the dead ends without one are cut away. The graph is Graph's.
func (b *Body) Junctions(g *graph.Graph) (junctions wire.Bits) {
	for i := range b.Authorities {
		for _, host := range b.Authorities[i].Openers {
			junctions.Add(int(host))
		}
	}
	for _, part := range g.Components() {
		if !slices.ContainsFunc(part, junctions.Has) {
			junctions.Add(slices.Min(part))
		}
	}
	inside := slices.Repeat([]bool{true}, g.Len())
	g.TrimDeadEnds(inside, junctions.Has)
	core := g.Without(func(v int) bool { return !inside[v] })
	for v := range core.Len() {
		if len(core.Neighbours(v)) > 2 {
			junctions.Add(v)
		}
	}
	for v, hops := range core.BFS(slices.Collect(junctions.All())...).Distance {
		if hops > 0 && hops%(longestChain/2) == 0 { // A chain is measured from both ends.
			junctions.Add(v)
		}
	}
	return junctions
}
