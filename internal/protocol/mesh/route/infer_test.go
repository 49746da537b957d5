package route_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// Relays 1, 2, 3 and 4 form a chain from the root, with 40 senders on each. Relays 2 and 4 drop every other packet.
func TestOneTreeShowsDroppersBehindEachOther(t *testing.T) {
	const relays, each = 4, 40
	edges := [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}
	for i := range relays * each {
		edges = append(edges, [2]int{1 + i/each, 1 + relays + i})
	}
	g := graph.New(len(edges)+1, edges)
	var s route.Suspicion
	s.Refresh(g, 0)
	s.Gathered(g.BFS(0), func(host int) route.Fate {
		i := host - 1 - relays
		switch {
		case i < 0:
			return route.Unknown
		case i%[relays]int{1, 2, 2, 4}[i/each] == 0:
			return route.Arrived
		default:
			return route.Lost
		}
	})
	blamed := map[int]bool{}
	for _, suspect := range s.Suspects() {
		if suspect.Host == suspect.Peer {
			blamed[int(suspect.Host)] = true
		}
	}
	if len(blamed) != 2 || !blamed[2] || !blamed[4] {
		t.Errorf("the suspects are %v", s.Suspects())
	}
}
