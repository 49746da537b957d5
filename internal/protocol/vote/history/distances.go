package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// distances holds how many hops each host is from this one, under a manifest.
type distances struct {
	under *manifest.Manifest
	tree  graph.Tree
}

func (h *History) shortestPaths() *graph.Tree {
	if m := h.env.Manifest(); h.distances.under != m {
		h.distances = distances{m, m.Graph().BFS(int(h.env.Self))}
	}
	return &h.distances.tree
}

// hopsTo makes a host that is unreachable the farthest.
func (h *History) hopsTo(host core.HostID) uint { return uint(h.shortestPaths().Distance[host]) }

// usualHops returns the distance of the median host.
func (h *History) usualHops() uint {
	order := h.shortestPaths().Order
	if len(order) == 0 {
		return 0
	}
	return h.hopsTo(core.HostID(order[len(order)/2]))
}
