package graph

import (
	"math"
	"slices"
)

// Disjoint returns k paths from one node to another that share as little as the
// graph allows: the fewest repeated uses of a node, then of a link, then the
// lowest total cost. So all of them cross the cut vertices between the two, and
// a path is repeated where there is no other. It returns nil if there is no path.
//
// Deleting the best path and searching again would miss pairs that the best
// path cuts across, so this is a min-cost flow. A node or link carries one unit
// for free and further units at a price above any path's cost.
func (g *Graph) Disjoint(from, to, k int, cost Cost) [][]int {
	if from == to || !g.Has(from) || !g.Has(to) {
		return nil
	}
	// Node v is split in two: paths enter at 2v and leave from 2v+1.
	n := flowNetwork{leaving: make([][]int, 2*g.Len())}
	for v := range g.Len() {
		if v != from && v != to {
			n.addShared(2*v, 2*v+1, k, price{}, price{nodes: 1})
		}
		for _, w := range g.Neighbours(v) {
			if c := cost(v, w); c != Impassable {
				// Counting hops as a last resort keeps cycles of cost zero out of the flow.
				n.addShared(2*v+1, 2*w, k, price{cost: c, hops: 1}, price{links: 1})
			}
		}
	}
	for range k {
		if !n.augment(2*from+1, 2*to) {
			return nil
		}
	}
	paths := make([][]int, k)
	for i := range paths {
		paths[i] = n.takePath(from, to)
	}
	return paths
}

// price is compared field by field, so no amount of cost outweighs one shared node.
type price struct{ nodes, links, cost, hops int }

func (p price) plus(q price) price {
	return price{p.nodes + q.nodes, p.links + q.links, p.cost + q.cost, p.hops + q.hops}
}

func (p price) negated() price { return price{-p.nodes, -p.links, -p.cost, -p.hops} }

func (p price) less(q price) bool {
	return slices.Compare([]int{p.nodes, p.links, p.cost, p.hops}, []int{q.nodes, q.links, q.cost, q.hops}) < 0
}

type arc struct {
	head, room int
	price      price
}

// flowNetwork is a residual network. Arc i is a real one if i is even, and arc
// i^1 is its reverse, whose room is the flow on it.
type flowNetwork struct {
	arcs    []arc
	leaving [][]int
}

// addShared adds a way for k units: one at the base price, the rest with the surcharge too.
func (n *flowNetwork) addShared(tail, head, k int, base, surcharge price) {
	for _, a := range []arc{{head, 1, base}, {head, k - 1, base.plus(surcharge)}} {
		n.leaving[tail] = append(n.leaving[tail], len(n.arcs))
		n.leaving[head] = append(n.leaving[head], len(n.arcs)+1)
		n.arcs = append(n.arcs, a, arc{head: tail, price: a.price.negated()})
	}
}

// augment sends one more unit along the cheapest path. Reverse arcs have
// negative prices, hence Bellman-Ford.
func (n *flowNetwork) augment(source, sink int) bool {
	best := slices.Repeat([]price{{nodes: math.MaxInt32}}, len(n.leaving))
	via := slices.Repeat([]int{Unreachable}, len(n.leaving))
	queued := make([]bool, len(n.leaving))
	best[source] = price{}
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		queued[v] = false
		for _, i := range n.leaving[v] {
			a := &n.arcs[i]
			if p := best[v].plus(a.price); a.room > 0 && p.less(best[a.head]) {
				best[a.head], via[a.head] = p, i
				if !queued[a.head] {
					queued[a.head], queue = true, append(queue, a.head)
				}
			}
		}
	}
	if via[sink] == Unreachable {
		return false
	}
	for v := sink; v != source; v = n.arcs[via[v]^1].head {
		n.arcs[via[v]].room--
		n.arcs[via[v]^1].room++
	}
	return true
}

// takePath removes one unit of flow, and returns the graph's nodes that it crossed.
func (n *flowNetwork) takePath(from, to int) []int {
	path := []int{from}
	for v := 2*from + 1; v != 2*to; {
		used := slices.IndexFunc(n.leaving[v], func(i int) bool { return i%2 == 0 && n.arcs[i^1].room > 0 })
		i := n.leaving[v][used]
		n.arcs[i^1].room--
		v = n.arcs[i].head
		if v%2 == 0 {
			path = append(path, v/2)
		}
	}
	return path
}
