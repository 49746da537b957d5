package graph

import "slices"

// Chained returns the other nodes that a path joins to v without crossing a fork: a node with three or more
// edges once all dead ends are cut away.
func (g *Graph) Chained(v int) []int {
	inside := slices.Repeat([]bool{true}, g.Len())
	g.TrimDeadEnds(inside, func(int) bool { return false })
	isFork := func(v int) bool {
		edges := 0
		for _, w := range g.Neighbours(v) {
			if inside[w] {
				edges++
			}
		}
		return edges > 2
	}
	reached, seen := []int{v}, make([]bool, g.Len())
	seen[v] = true
	for i := 0; i < len(reached); i++ {
		if i > 0 && isFork(reached[i]) {
			continue
		}
		for _, w := range g.Neighbours(reached[i]) {
			if !seen[w] {
				seen[w], reached = true, append(reached, w)
			}
		}
	}
	return reached[1:]
}
