package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Voters send on one beat of the wall clock, so that a junction lists its flock in one docket: itself, and the hosts that have no nearer one.
// A host sends one part in hopShare of a gap sooner for each hop to that junction. A wrong clock costs only a wait.
const hopShare = 48

// flocks returns this host's flock, and how long before the beat it sends.
func flocks(g *graph.Graph, junctions wire.Bits, self core.HostID, gap time.Duration) (flock wire.Bits, lead time.Duration) {
	paths, nearest := g.BFS(slices.Collect(junctions.All())...), make([]int, g.Len())
	for _, v := range paths.Order {
		if nearest[v] = v; paths.Parent[v] != v {
			nearest[v] = nearest[paths.Parent[v]]
		}
		if nearest[v] == int(self) {
			flock.Add(v)
		}
	}
	if !g.Has(int(self)) {
		return nil, 0
	}
	return flock, time.Duration(paths.Distance[self]) * gap / hopShare
}

// UntilBeat returns how long it is from a time on the wall clock to this host's next beat.
func (f *Flooder) UntilBeat(wall time.Time) time.Duration {
	m := f.fit()
	return pace.UntilInstant(wall.Add(m.lead), m.bundleGap)
}
