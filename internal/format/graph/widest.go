package graph

import (
	"cmp"
	"math"
	"slices"
)

// Widest returns a function that gives, for two nodes, the width of the narrowest edge on the widest path between them, or 0 if there is none.
func (g *Graph) Widest(width func(a, b int) int64) func(from, to int) int64 {
	type edge struct {
		a, b  int
		width int64
	}
	var edges []edge
	for _, e := range g.Edges() {
		edges = append(edges, edge{e[0], e[1], width(e[0], e[1])})
	}
	slices.SortStableFunc(edges, func(x, y edge) int { return cmp.Compare(y.width, x.width) })
	// Sets are joined from the widest edge down, the smaller below the larger. So joinedAt falls towards a root, which is few steps away.
	above, size, joinedAt := slices.Repeat([]int{Unreachable}, g.Len()), slices.Repeat([]int{1}, g.Len()), slices.Repeat([]int64{-1}, g.Len())
	root := func(v int) int {
		for above[v] != Unreachable {
			v = above[v]
		}
		return v
	}
	for _, e := range edges {
		small, large := root(e.a), root(e.b)
		if size[small] > size[large] {
			small, large = large, small
		}
		if small != large {
			above[small], joinedAt[small] = large, e.width
			size[large] += size[small]
		}
	}
	return func(from, to int) int64 {
		narrowest := int64(math.MaxInt64)
		for from != to {
			if joinedAt[from] < joinedAt[to] {
				from, to = to, from
			}
			if above[from] == Unreachable {
				return 0
			}
			narrowest, from = joinedAt[from], above[from]
		}
		return narrowest
	}
}
