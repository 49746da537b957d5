package history

import (
	"time"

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

// hopsTo makes a host that is unreachable the farthest. One on a thin spur counts as far, so that history is seldom copied from there.
func (h *History) hopsTo(host core.HostID) uint {
	const thinHops = 8
	hops := h.shortestPaths().Distance[host]
	if hops > 0 && h.onThinSpur(host) {
		hops += thinHops
	}
	return uint(hops)
}

// onThinSpur reports whether a host has one link, which is thin.
func (h *History) onThinSpur(host core.HostID) bool {
	m := h.env.Manifest()
	neighbours := m.Neighbours(host)
	return len(neighbours) == 1 && m.Line(host, neighbours[0]).Thin()
}

// checkGap returns the least time between two routine checks. A thin spur may be paid for by the byte.
func (h *History) checkGap() time.Duration {
	if h.onThinSpur(h.env.Self) {
		return 4 * checkEvery
	}
	return checkEvery
}

// checkAfterCut has a host on a thin spur compare its newest slots once its link is back, since its routine check is minutes away.
func (h *History) checkAfterCut(core.HostID) {
	if now := h.env.Now(); h.wasCut && h.onThinSpur(h.env.Self) {
		if h.wasCut = false; now >= h.cutCheckAt {
			h.cutCheckAt = max(now+gapPause, h.cutCheckAt+checkEvery/2)
			h.env.After(h.cutCheckAt-now, func() { h.each((*Log).CopyNewest) })
		}
	}
}

// CopyNewest asks a few peers for the rounds after this host's last.
func (l *Log) CopyNewest() {
	if since := (Span{From: max(l.keepsFrom(), l.LastDecided(l.present()+1)+1), Below: l.present() + 1}); !since.Empty() && !l.spec().Retired {
		l.copy(since, 0)
	}
}

// usualHops returns the distance of the median host.
func (h *History) usualHops() uint {
	order := h.shortestPaths().Order
	if len(order) == 0 {
		return 0
	}
	return uint(h.shortestPaths().Distance[order[len(order)/2]])
}
