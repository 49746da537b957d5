package graph

import "slices"

// Cut is a node whose loss splits its component.
type Cut struct {
	Node int
	// Size counts the nodes that it cuts off from the largest remaining part.
	Size int
}

// CutVertices returns every cut vertex, those that cut off most nodes first.
// It takes linear time; CutOff lists the nodes behind one of them.
func (g *Graph) CutVertices() []Cut {
	n := g.Len()
	entered, low, size := make([]int, n), make([]int, n), make([]int, n)
	// Of the subtrees that only v joins to the rest: their total size, and the largest.
	hanging, largest := make([]int, n), make([]int, n)
	clock := 0
	var visit func(v int)
	visit = func(v int) {
		clock++
		entered[v], low[v], size[v] = clock, clock, 1
		for _, w := range g.Neighbours(v) {
			if entered[w] != 0 {
				low[v] = min(low[v], entered[w])
				continue
			}
			visit(w)
			size[v] += size[w]
			low[v] = min(low[v], low[w])
			if low[w] >= entered[v] {
				hanging[v] += size[w]
				largest[v] = max(largest[v], size[w])
			}
		}
	}
	var cuts []Cut
	for _, piece := range g.Components() {
		visit(piece[0])
		others := len(piece) - 1
		for _, v := range piece {
			if off := others - max(largest[v], others-hanging[v]); off > 0 {
				cuts = append(cuts, Cut{Node: v, Size: off})
			}
		}
	}
	slices.SortStableFunc(cuts, func(a, b Cut) int { return b.Size - a.Size })
	return cuts
}

// CutOff returns, in rising order, the nodes outside the largest piece that
// remains once the lost ones are gone.
func (g *Graph) CutOff(lost ...int) []int {
	pieces := g.Without(func(v int) bool { return slices.Contains(lost, v) }).Components()
	if len(pieces) < 2 {
		return nil
	}
	return slices.Sorted(slices.Values(slices.Concat(pieces[1:]...)))
}

// Betweenness returns, for each node, how many pairs of other nodes have their
// shortest path through it; a pair with several such paths is shared among them.
// This is Brandes's algorithm: one search from every node, so too slow for a host's loop.
func (g *Graph) Betweenness() []float64 {
	n := g.Len()
	score, paths, dependence := make([]float64, n), make([]float64, n), make([]float64, n)
	for source := range n {
		t := g.BFS(source)
		clear(paths)
		clear(dependence)
		paths[source] = 1
		for _, v := range t.Order {
			for _, w := range g.Neighbours(v) {
				if t.Distance[w] == t.Distance[v]+1 {
					paths[w] += paths[v]
				}
			}
		}
		for _, v := range slices.Backward(t.Order) {
			for _, w := range g.Neighbours(v) {
				if t.Distance[w] == t.Distance[v]+1 {
					dependence[v] += paths[v] / paths[w] * (1 + dependence[w])
				}
			}
			if v != source {
				score[v] += dependence[v] / 2
			}
		}
	}
	return score
}

// TrimDeadEnds clears, in the set inside, every spur that leads to no node for
// which keep is true. No simple path between kept nodes is lost.
func (g *Graph) TrimDeadEnds(inside []bool, keep func(v int) bool) {
	for start := range inside {
		for v := start; v != Unreachable && inside[v] && !keep(v); {
			ways, next := 0, Unreachable
			for _, w := range g.Neighbours(v) {
				if inside[w] {
					ways, next = ways+1, w
				}
			}
			if ways > 1 {
				break
			}
			inside[v], v = false, next
		}
	}
}
