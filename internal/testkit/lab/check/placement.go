package check

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

const (
	// overloadMargin is the share of a link's room by which it must be exceeded, to count as overloaded.
	overloadMargin = 0.005
	// A placement is final once a pass over all flows moves less than settledShare of each, or after maxPasses.
	settledShare, maxPasses = 1e-3, 1000
	// Looking for new paths costs far more than moving between known ones, so only one pass in searchEvery does, and the last.
	searchEvery = 25
)

// placement spreads flows over paths so that the sum of the squares of the links' overloads is least. That problem is convex,
// so the overloads do not depend on the order of the flows, and there are none if the flows fit in any way at all.
type placement struct {
	room *room
	// most is the bits a second that any one flow may send.
	most float64
	// spare holds the bits a second left on each link, by direction. It is negative on an overloaded one.
	spare []float64
	// strands holds the parts of each flow.
	strands [][]strand
}

// strand is the part of a flow that takes one path.
type strand struct {
	edges []int
	bits  float64
}

// place finds the placement in which no flow sends more than most. It starts from the paths of near, or else from the shortest.
func (r *room) place(most float64, near *placement) *placement {
	p := &placement{room: r, most: most, spare: slices.Clone(r.capacity), strands: make([][]strand, len(r.paths))}
	for flow, path := range r.paths {
		bits, edges := min(r.demand[flow], most), r.edges(path)
		known, before := []strand{{edges, 1}}, 1.0
		if near != nil && min(r.demand[flow], near.most) > 0 {
			known, before = near.strands[flow], min(r.demand[flow], near.most)
		}
		p.strands[flow] = make([]strand, len(known))
		for i, s := range known {
			p.strands[flow][i].edges = s.edges
			p.load(&p.strands[flow][i], bits*(s.bits/before))
		}
		for _, edge := range edges {
			p.spare[edge^1] -= r.receipts * bits // The other direction.
		}
	}
	settled := false
	for pass := range maxPasses {
		search := settled || pass%searchEvery == 0
		settled = p.pass(search)
		if settled && search {
			return p
		}
	}
	return p
}

// pass improves each flow that crosses an overloaded link, with a search for new paths or without, and reports whether all have settled.
func (p *placement) pass(search bool) (settled bool) {
	r, settled := p.room, true
	var cheapest graph.Tree
	for flow, path := range r.paths {
		strands := &p.strands[flow]
		if !search && len(*strands) < 2 || !slices.ContainsFunc(*strands, func(s strand) bool { return p.overload(s.edges...) > 0 }) {
			continue
		}
		from, to := path[0], path[len(path)-1]
		if !r.healthy.joins(from, to) {
			continue
		}
		edges := slices.MinFunc(*strands, func(a, b strand) int { return cmp.Compare(p.overload(a.edges...), p.overload(b.edges...)) }).edges
		if search {
			if len(cheapest.Order) == 0 || cheapest.Order[0] != from { // They are grouped by sender.
				cheapest = r.healthy.graph.Cheapest(from, func(a, b int) int { return 1 + int(p.overload(direction(r.whole, a, b))) })
			}
			if found := r.edges(cheapest.Path(to)); p.overload(found...) <= p.overload(edges...) {
				edges = found
			}
		}
		moved := p.shift(strands, edges)
		settled = settled && moved <= settledShare*min(r.demand[flow], p.most)
	}
	return settled
}

func (p *placement) load(s *strand, bits float64) {
	s.bits += bits
	for _, edge := range s.edges {
		p.spare[edge] -= bits
	}
}

func (p *placement) overload(edges ...int) (bits float64) {
	for _, edge := range edges {
		bits += max(0, -p.spare[edge])
	}
	return bits
}

// tight counts the edges of one path, and not of another, that have less than some bits to spare.
func (p *placement) tight(edges, but []int, bits float64) (count int) {
	for _, edge := range edges {
		if p.spare[edge] < bits && !slices.Contains(but, edge) {
			count++
		}
	}
	return count
}

// shift moves a flow towards a less overloaded path, and returns how much it moved.
func (p *placement) shift(strands *[]strand, edges []int) (moved float64) {
	at := slices.IndexFunc(*strands, func(s strand) bool { return slices.Equal(s.edges, edges) })
	if at < 0 {
		at, *strands = len(*strands), append(*strands, strand{edges: edges})
	}
	best := &(*strands)[at]
	for i := range *strands {
		s := &(*strands)[i]
		// A step of this size cannot overshoot, even if it overloads every link that it can.
		bits := min(s.bits, max(0, p.overload(s.edges...)-p.overload(edges...))/float64(max(1, p.tight(s.edges, edges, 0)+p.tight(edges, s.edges, s.bits))))
		p.load(s, -bits)
		p.load(best, bits)
		moved += bits
	}
	*strands = slices.DeleteFunc(*strands, func(s strand) bool { return s.bits == 0 })
	return moved
}

// carries reports whether a flow has a healthy path with no link that is overloaded, or too thin for the flow alone.
func (p *placement) carries(flow int) bool {
	r, path := p.room, p.room.paths[flow]
	full := func(edge int) bool {
		return r.capacity[edge] < r.demand[flow] || p.overload(edge) > overloadMargin*r.capacity[edge]
	}
	if !slices.ContainsFunc(r.edges(path), full) {
		return true
	}
	roomy := r.healthy.graph.CheapestPath(path[0], path[len(path)-1], func(a, b int) int {
		if full(direction(r.whole, a, b)) {
			return graph.Impassable
		}
		return 1
	})
	return roomy != nil
}
