package sizing

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// catchUpFactor is how much faster than it grows a host must be able to copy history. So an hour away costs a quarter of an hour.
const catchUpFactor = 4

// backgroundPart is how far a relay lets history and audits fill a link.
const backgroundPart = 0.75

// idleBytes returns what each link carries in a second with no rounds and no messages, in its busier direction, by EdgeIndex.
// Most of it is audits. A host's log grows with its links, and its neighbours compare that log by paths around it.
func (n *network) idleBytes() []float64 {
	heads := n.headsAround()
	bytes := make([]float64, len(heads))
	for _, e := range n.graph.Edges() {
		at, links := n.graph.EdgeIndex(e[0], e[1]), max(len(n.graph.Neighbours(e[0])), len(n.graph.Neighbours(e[1])))
		bytes[at] = idleLinkBytes + idleLogBytes*math.Sqrt(float64(links)) + headFrameBytes*math.Sqrt(heads[at]) + headBytes*heads[at]
	}
	return bytes
}

// headsAround returns how many heads of logs cross each link in each direction when all hosts compare them once, by EdgeIndex.
// Each neighbour of a host shows its head to one of the others, in turn.
func (n *network) headsAround() []float64 {
	heads, parent := make([]float64, n.graph.EdgeIndexes()), slices.Repeat([]int{graph.Unreachable}, len(n.Hosts))
	for ward := range n.Hosts {
		// A neighbour with no other link has no path around.
		neighbours := slices.DeleteFunc(slices.Clone(n.graph.Neighbours(ward)), func(v int) bool { return len(n.graph.Neighbours(v)) == 1 })
		for _, from := range neighbours {
			// The search ends at the last partner. One of the whole graph each time would take ten seconds for 8,000 hosts.
			reached, partners := []int{from}, []int{}
			parent[ward], parent[from] = ward, from
			for i := 0; i < len(reached) && len(partners) < len(neighbours)-1; i++ {
				for _, next := range n.graph.Neighbours(reached[i]) {
					if parent[next] != graph.Unreachable {
						continue
					}
					parent[next], reached = reached[i], append(reached, next)
					if slices.Contains(neighbours, next) {
						partners = append(partners, next)
					}
				}
			}
			for _, partner := range partners {
				for at := partner; at != from; at = parent[at] {
					heads[n.graph.EdgeIndex(at, parent[at])] += 0.5 / float64(len(partners))
				}
			}
			for _, host := range append(reached, ward) {
				parent[host] = graph.Unreachable
			}
		}
	}
	return heads
}

func historyASecond(a *manifest.Authority) float64 {
	return (outcomeBytes + outcomeBytesPerAgent*float64(len(a.Voters))) / a.Period.Seconds()
}

// keptBytes returns how much the history that each host keeps grows in a second, with a round in every slot.
func (n *network) keptBytes() []float64 {
	kept, all := make([]float64, len(n.Hosts)), 0.0
	for id := range n.Authorities {
		a, keepers := &n.Authorities[id], slices.Clone(n.regions[id].voters)
		for _, host := range a.Openers {
			if !slices.Contains(keepers, int(host)) {
				keepers = append(keepers, int(host))
			}
		}
		for _, host := range keepers {
			kept[host] += historyASecond(a)
		}
		all += historyASecond(a)
	}
	for _, host := range n.Archivers {
		kept[host] = all
	}
	return kept
}

// catchUpBytes returns what each link carries in a second while the host that keeps most catches up through it, by EdgeIndex.
// A link in a dead end serves only the hosts behind it.
func (n *network) catchUpBytes(kept []float64) []float64 {
	behind, bytes := slices.Clone(kept), make([]float64, n.graph.EdgeIndexes())
	most := slices.Max(kept)
	for _, e := range n.graph.Edges() {
		bytes[n.graph.EdgeIndex(e[0], e[1])] = catchUpFactor * most
	}
	for _, host := range slices.Backward(n.deadEnds.Order) {
		if parent := n.deadEnds.Parent[host]; n.deadEnds.Distance[host] > 0 {
			bytes[n.graph.EdgeIndex(host, parent)] = catchUpFactor * behind[host]
			behind[parent] = max(behind[parent], behind[host])
		}
	}
	return bytes
}
