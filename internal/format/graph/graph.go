// Package graph holds the graph algorithms that routing, containment, planning and the lab share.
package graph

import "slices"

// Unreachable is the distance to, and the parent of, a node that no path reaches.
const Unreachable = -1

// Graph is an undirected graph on the nodes 0 to Len()-1. It never changes, so
// it is safe for concurrent use. All results are deterministic.
type Graph struct {
	// Node v's neighbours are heads[starts[v]:starts[v+1]], in rising order.
	starts, heads []int
	// gone marks the nodes that Without took out. It may be nil.
	gone []bool
}

// New returns the graph with n nodes and these edges, whose ends must be below
// n. Repeated edges and loops are dropped.
func New(n int, edges [][2]int) *Graph {
	lists := make([][]int, n)
	for _, e := range edges {
		if e[0] != e[1] {
			lists[e[0]] = append(lists[e[0]], e[1])
			lists[e[1]] = append(lists[e[1]], e[0])
		}
	}
	g := &Graph{starts: make([]int, n+1), heads: make([]int, 0, 2*len(edges))}
	for v, list := range lists {
		slices.Sort(list)
		g.heads = append(g.heads, slices.Compact(list)...)
		g.starts[v+1] = len(g.heads)
	}
	return g
}

// Len returns the number of nodes, counting those that Without took out.
func (g *Graph) Len() int { return len(g.starts) - 1 }

// Has reports whether v is a node that Without has not taken out.
func (g *Graph) Has(v int) bool { return v >= 0 && v < g.Len() && (g.gone == nil || !g.gone[v]) }

// Neighbours returns v's neighbours in rising order. The caller must not change them.
func (g *Graph) Neighbours(v int) []int { return g.heads[g.starts[v]:g.starts[v+1]:g.starts[v+1]] }

// HasEdge reports whether a and b are neighbours. It accepts any numbers.
func (g *Graph) HasEdge(a, b int) bool { return g.Has(a) && slices.Contains(g.Neighbours(a), b) }

// Edges returns each edge once, lower end first, in rising order.
func (g *Graph) Edges() [][2]int {
	edges := make([][2]int, 0, len(g.heads)/2)
	for a := range g.Len() {
		for _, b := range g.Neighbours(a) {
			if a < b {
				edges = append(edges, [2]int{a, b})
			}
		}
	}
	return edges
}

// Without returns the graph less the nodes for which drop is true. The other
// nodes keep their numbers; the dropped ones have no edges and no component.
func (g *Graph) Without(drop func(v int) bool) *Graph {
	gone := make([]bool, g.Len())
	for v := range gone {
		gone[v] = !g.Has(v) || drop(v)
	}
	rest := &Graph{starts: make([]int, g.Len()+1), heads: make([]int, 0, len(g.heads)), gone: gone}
	for v := range gone {
		for _, next := range g.Neighbours(v) {
			if !gone[v] && !gone[next] {
				rest.heads = append(rest.heads, next)
			}
		}
		rest.starts[v+1] = len(rest.heads)
	}
	return rest
}

// WithoutEdges returns the graph less the edges for which drop is true. It asks once an edge, with a < b.
func (g *Graph) WithoutEdges(drop func(a, b int) bool) *Graph {
	rest := New(g.Len(), slices.DeleteFunc(g.Edges(), func(e [2]int) bool { return drop(e[0], e[1]) }))
	rest.gone = g.gone
	return rest
}

// Tree holds the best paths from one node, or from the nearest of several.
type Tree struct {
	// Parent is the node before each on its path. A root is its own parent.
	Parent []int
	// Distance is the length of each node's path, or Unreachable.
	Distance []int
	// Order lists the nodes reached, nearest first.
	Order []int
}

func newTree(n int) Tree {
	return Tree{
		Parent:   slices.Repeat([]int{Unreachable}, n),
		Distance: slices.Repeat([]int{Unreachable}, n),
		Order:    make([]int, 0, n),
	}
}

// Path returns the nodes from the root to v, both included, or nil if v was not reached.
func (t Tree) Path(v int) []int {
	if t.Parent[v] == Unreachable {
		return nil
	}
	path := []int{v}
	for ; t.Parent[v] != v; v = t.Parent[v] {
		path = append(path, t.Parent[v])
	}
	slices.Reverse(path)
	return path
}

// BFS returns the paths with the fewest hops from the nearest of the roots.
func (g *Graph) BFS(roots ...int) Tree {
	t := newTree(g.Len())
	g.explore(&t, roots...)
	return t
}

// explore adds to t all that the roots reach and t does not hold yet.
func (g *Graph) explore(t *Tree, roots ...int) {
	next := len(t.Order)
	for _, root := range roots {
		if g.Has(root) && t.Parent[root] == Unreachable {
			t.Parent[root], t.Distance[root], t.Order = root, 0, append(t.Order, root)
		}
	}
	for ; next < len(t.Order); next++ {
		v := t.Order[next]
		for _, w := range g.Neighbours(v) {
			if t.Parent[w] == Unreachable {
				t.Parent[w], t.Distance[w], t.Order = v, t.Distance[v]+1, append(t.Order, w)
			}
		}
	}
}

// Components returns the connected pieces, largest first, each in rising order.
func (g *Graph) Components() [][]int {
	t := newTree(g.Len())
	var pieces [][]int
	for v := range g.Len() {
		before := len(t.Order)
		g.explore(&t, v)
		if len(t.Order) > before {
			pieces = append(pieces, slices.Sorted(slices.Values(t.Order[before:])))
		}
	}
	slices.SortStableFunc(pieces, func(a, b []int) int { return len(b) - len(a) })
	return pieces
}

// EdgeIndex returns a number below EdgeIndexes that is the edge's own, whichever
// end comes first, or Unreachable if there is no such edge. It accepts any numbers.
func (g *Graph) EdgeIndex(a, b int) int {
	a, b = min(a, b), max(a, b)
	if g.Has(a) {
		if i := slices.Index(g.Neighbours(a), b); i >= 0 {
			return g.starts[a] + i
		}
	}
	return Unreachable
}

// EdgeIndexes returns the length of a table that EdgeIndex indexes.
func (g *Graph) EdgeIndexes() int { return len(g.heads) }
