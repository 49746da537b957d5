package manifest

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

// Path lists hosts from a packet's origin to its destination, both included.
type Path []HostID

// Reversed returns a new path that runs the other way.
func (p Path) Reversed() Path {
	back := slices.Clone(p)
	slices.Reverse(back)
	return back
}

// Graph builds the mesh's graph, whose nodes are host IDs, without the retired hosts.
func (b *Body) Graph() *graph.Graph {
	edges := make([][2]int, len(b.Links))
	for i, link := range b.Links {
		edges[i] = [2]int{int(link.A), int(link.B)}
	}
	return graph.New(len(b.Hosts), edges).Without(func(host int) bool { return b.Hosts[host].Retired })
}

// Graph is Body.Graph, built once for all the manifest's users.
func (m *Manifest) Graph() *graph.Graph { return m.Mesh().Graph }

// AgentsByHost returns how many of an authority's voters each host has.
func (b *Body) AgentsByHost(id AuthorityID) map[int]int {
	agents := map[int]int{}
	for _, agent := range b.Authorities[id].Voters {
		agents[int(b.Agents[agent].Host)]++
	}
	return agents
}
