package survey

import (
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

// The search is greedy, and tries links around the cut vertices that matter most.
// A topology has no distances, so hops stand for the cost of laying a link.
const (
	cutsTried    = 8
	endsTried    = 8
	mostHopsAway = 6
)

// NewLink is a link worth adding, once those before it in the list are there.
type NewLink struct {
	A string `json:"a"`
	B string `json:"b"`
	// Hops is how far apart its ends are now.
	Hops int `json:"hops_apart"`
	// Saves is by how much it lowers the sum, over all hosts, of the hosts that each one's loss cuts off.
	Saves int `json:"saves"`
}

func exposure(g *graph.Graph) (hosts int) {
	for _, cut := range g.CutVertices() {
		hosts += cut.Size
	}
	return hosts
}

func (n network) bestLinks(count int) []NewLink {
	links, g := []NewLink{}, n.graph
	for len(links) < count {
		var best NewLink
		next, before, edges := g, exposure(g), slices.Clip(g.Edges())
		tried := candidates(g)
		var trials sync.WaitGroup
		for i := range tried {
			trials.Go(func() {
				c := &tried[i]
				c.with = graph.New(g.Len(), append(edges, [2]int{c.a, c.b}))
				c.saves = before - exposure(c.with)
			})
		}
		trials.Wait()
		for _, c := range tried {
			if c.saves > best.Saves || (c.saves == best.Saves && c.hops < best.Hops) {
				next, best = c.with, NewLink{n.Hosts[c.a].Name, n.Hosts[c.b].Name, c.hops, c.saves}
			}
		}
		if best.Saves == 0 {
			break
		}
		links, g = append(links, best), next
	}
	return links
}

type candidate struct {
	a, b, hops int
	// Once it is tried: the graph with this link, and by how much that is less exposed.
	with  *graph.Graph
	saves int
}

// candidates pairs hosts behind a cut vertex with the best-connected host in reach on its other side.
func candidates(g *graph.Graph) (pairs []candidate) {
	cuts := g.CutVertices()
	for _, cut := range cuts[:min(len(cuts), cutsTried)] {
		behind := g.CutOff(cut.Node)
		for i := 0; i < len(behind); i += 1 + len(behind)/endsTried {
			tree, far := g.BFS(behind[i]), -1
			for _, v := range tree.Order {
				if _, isBehind := slices.BinarySearch(behind, v); !isBehind && v != cut.Node && tree.Distance[v] <= mostHopsAway {
					if far < 0 || len(g.Neighbours(v)) > len(g.Neighbours(far)) {
						far = v
					}
				}
			}
			if far >= 0 {
				pairs = append(pairs, candidate{a: behind[i], b: far, hops: tree.Distance[far]})
			}
		}
	}
	return pairs
}
