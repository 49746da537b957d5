package manifest

import "github.com/quarantine-mesh/qmesh/internal/format/graph"

// Graph builds the mesh's graph, whose nodes are host IDs, without the retired hosts.
func (m *Manifest) Graph() *graph.Graph {
	edges := make([][2]int, len(m.Links))
	for i, link := range m.Links {
		edges[i] = [2]int{int(link.A), int(link.B)}
	}
	return graph.New(len(m.Hosts), edges).Without(func(host int) bool { return m.Hosts[host].Retired })
}
