package graph

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomGraph(seed uint64) *Graph {
	r := rand.New(rand.NewPCG(seed, 0))
	n := 3 + r.IntN(6)
	edges := make([][2]int, n+r.IntN(n))
	for i := range edges {
		edges[i] = [2]int{r.IntN(n), r.IntN(n)}
	}
	return New(n, edges)
}

func oneHop(_, _ int) int { return 1 }

// allPaths lists every simple path that extends path to the node to.
func allPaths(g *Graph, path []int, to int) [][]int {
	last := path[len(path)-1]
	if last == to {
		return [][]int{slices.Clone(path)}
	}
	var found [][]int
	for _, w := range g.Neighbours(last) {
		if !slices.Contains(path, w) {
			found = append(found, allPaths(g, append(path, w), to)...)
		}
	}
	return found
}

func priceOf(paths [][]int, cost Cost) price {
	var p price
	nodes, links := map[int]bool{}, map[[2]int]bool{}
	for _, path := range paths {
		for i := 1; i < len(path); i++ {
			link := [2]int{min(path[i-1], path[i]), max(path[i-1], path[i])}
			if links[link] {
				p.links++
			}
			if nodes[path[i]] && i < len(path)-1 {
				p.nodes++
			}
			nodes[path[i]], links[link] = true, true
			p.cost += cost(path[i-1], path[i])
		}
	}
	return p
}

func bestByBruteForce(chosen, candidates [][]int, k int, cost Cost) price {
	if len(chosen) == k {
		return priceOf(chosen, cost)
	}
	best := price{nodes: math.MaxInt}
	for i, path := range candidates {
		if p := bestByBruteForce(append(chosen, path), candidates[i:], k, cost); p.less(best) {
			best = p
		}
	}
	return best
}

func TestDisjointPathsShareAsLittleAsAnyPathsCan(t *testing.T) {
	for seed := range uint64(1500) {
		g, k := randomGraph(seed), 1+int(seed%3)
		cost := func(a, b int) int { return (7*a + 3*b + int(seed)) % 5 }
		candidates := allPaths(g, []int{0}, 1)
		paths := g.Disjoint(0, 1, k, cost)
		if len(candidates) == 0 && paths == nil {
			continue
		}
		for _, path := range paths {
			if !slices.ContainsFunc(candidates, func(c []int) bool { return slices.Equal(c, path) }) {
				t.Fatalf("seed %d: %v is no simple path in %v", seed, path, g.Edges())
			}
		}
		if got, want := priceOf(paths, cost), bestByBruteForce(nil, candidates, k, cost); got != want || len(paths) != k {
			t.Fatalf("seed %d: %v in %v come to %+v, brute force finds %+v", seed, paths, g.Edges(), got, want)
		}
	}
}

func TestDisjointFindsThePairThatTheShortestPathHides(t *testing.T) {
	// The shortest path 0-1-2-3 takes one node from each of the only two disjoint paths.
	g := New(8, [][2]int{{0, 1}, {1, 2}, {2, 3}, {1, 4}, {4, 5}, {5, 3}, {0, 6}, {6, 7}, {7, 2}})
	if g.Without(func(v int) bool { return v == 1 || v == 2 }).BFS(0).Path(3) != nil {
		t.Fatal("deleting the shortest path should leave no other")
	}
	want := [][]int{{0, 1, 4, 5, 3}, {0, 6, 7, 2, 3}}
	if got := g.Disjoint(0, 3, 2, oneHop); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCheapestMatchesBruteForce(t *testing.T) {
	for seed := range uint64(500) {
		g := randomGraph(seed)
		cost := func(a, b int) int { return (5*a + b + int(seed)) % 7 }
		tree := g.Cheapest(0, cost)
		for to := 1; to < g.Len(); to++ {
			if got := g.CheapestPath(0, to, cost); !slices.Equal(got, tree.Path(to)) {
				t.Fatalf("seed %d: the path to %d alone is %v, and in the tree %v", seed, to, got, tree.Path(to))
			}
			want := Unreachable
			if candidates := allPaths(g, []int{0}, to); len(candidates) > 0 {
				want = bestByBruteForce(nil, candidates, 1, cost).cost
				if got := priceOf([][]int{tree.Path(to)}, cost).cost; got != want {
					t.Fatalf("seed %d: path to %d costs %d, want %d", seed, to, got, want)
				}
			}
			if tree.Distance[to] != want {
				t.Fatalf("seed %d: distance to %d is %d, want %d", seed, to, tree.Distance[to], want)
			}
		}
	}
}

func TestCutVerticesMatchDeletingEachNode(t *testing.T) {
	for seed := range uint64(1000) {
		g := randomGraph(seed)
		if len(g.Components()) > 1 {
			continue
		}
		sizes := make([]int, g.Len())
		for _, cut := range g.CutVertices() {
			sizes[cut.Node] = cut.Size
		}
		for v, size := range sizes {
			if off := g.CutOff(v); len(off) != size {
				t.Fatalf("seed %d: node %d cuts off %v, but its size is %d", seed, v, off, size)
			}
		}
	}
}

func TestBetweennessSharesAPairAmongItsShortestPaths(t *testing.T) {
	squareWithTail := New(5, [][2]int{{0, 1}, {0, 2}, {1, 3}, {2, 3}, {3, 4}})
	if got, want := squareWithTail.Betweenness(), []float64{0.5, 1, 1, 3.5, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWidestMatchesBruteForce(t *testing.T) {
	width := func(a, b int) int64 { return int64(1 + (a*b+a+b)%5) }
	for seed := range uint64(200) {
		g := randomGraph(seed)
		var want int64
		for _, path := range allPaths(g, []int{0}, 2) {
			narrowest := int64(math.MaxInt64)
			for i := 1; i < len(path); i++ {
				narrowest = min(narrowest, width(path[i-1], path[i]))
			}
			want = max(want, narrowest)
		}
		if got := g.Widest(width)(0, 2); got != want {
			t.Fatalf("seed %d: the widest path has %d, not %d", seed, got, want)
		}
	}
}

func TestSearchThatStopsEarlyKeepsOnlyFinishedPaths(t *testing.T) {
	cost := func(a, b int) int { return 1 + (a*b+a+b)%5 }
	for seed := range uint64(200) {
		g := randomGraph(seed)
		whole, part := g.Cheapest(0, cost), g.CheapestUntil(0, cost, func(v int) bool { return v == 2 })
		for v := range g.Len() {
			if reached := slices.Contains(part.Order, v); reached != (part.Path(v) != nil) || reached && !slices.Equal(part.Path(v), whole.Path(v)) {
				t.Fatalf("seed %d: the path to %d is %v after %v, and should be %v", seed, v, part.Path(v), part.Order, whole.Path(v))
			}
		}
	}
}
