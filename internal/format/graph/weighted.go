package graph

import "container/heap"

// Impassable is the cost of a hop that no path may take.
const Impassable = -1

// Cost gives the price of the hop from one node to its neighbour: zero or more, or Impassable.
type Cost func(from, to int) int

// Cheapest returns the cheapest paths from root. Distances are sums of costs.
func (g *Graph) Cheapest(root int, cost Cost) Tree { return g.CheapestUntil(root, cost, nil) }

// CheapestPath is Cheapest(from, cost).Path(to), without the work for nodes that are farther away.
func (g *Graph) CheapestPath(from, to int, cost Cost) []int {
	return g.CheapestUntil(from, cost, func(v int) bool { return v == to }).Path(to)
}

// CheapestUntil is Cheapest, but tells enough of each node that it reaches, nearest first. Once that returns true, the rest count as unreachable.
func (g *Graph) CheapestUntil(root int, cost Cost, enough func(v int) bool) Tree {
	t := newTree(g.Len())
	if !g.Has(root) {
		return t
	}
	t.Parent[root], t.Distance[root] = root, 0
	for queue := (frontier{{node: root}}); len(queue) > 0; {
		nearest := queue.take()
		v := nearest.node
		if nearest.distance > t.Distance[v] {
			continue
		}
		t.Order = append(t.Order, v)
		if enough != nil && enough(v) {
			for _, c := range queue {
				if c.distance == t.Distance[c.node] {
					t.Parent[c.node], t.Distance[c.node] = Unreachable, Unreachable
				}
			}
			break
		}
		for _, w := range g.Neighbours(v) {
			price := cost(v, w)
			if d := nearest.distance + price; price != Impassable && (t.Parent[w] == Unreachable || d < t.Distance[w]) {
				t.Parent[w], t.Distance[w] = v, d
				queue.add(candidate{node: w, distance: d})
			}
		}
	}
	return t
}

type candidate struct{ node, distance int }

// frontier is a heap of candidates, nearest first. Its add and take use
// heap.Fix, since heap.Push and heap.Pop would allocate for every candidate.
type frontier []candidate

func (f *frontier) add(c candidate) {
	*f = append(*f, c)
	heap.Fix(f, len(*f)-1)
}

func (f *frontier) take() candidate {
	first, last := (*f)[0], len(*f)-1
	(*f)[0] = (*f)[last]
	*f = (*f)[:last]
	if last > 0 {
		heap.Fix(f, 0)
	}
	return first
}

func (f *frontier) Len() int           { return len(*f) }
func (f *frontier) Less(i, j int) bool { return (*f)[i].distance < (*f)[j].distance }
func (f *frontier) Swap(i, j int)      { (*f)[i], (*f)[j] = (*f)[j], (*f)[i] }
func (f *frontier) Push(c any)         { *f = append(*f, c.(candidate)) }
func (f *frontier) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}
