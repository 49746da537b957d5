package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

const (
	// overloadMargin is the share of a link's room by which it must be exceeded, to count as overloaded.
	overloadMargin = 0.005
	// A placement is final once a pass over all flows moves less than settledShare of each, or after maxPasses.
	settledShare, maxPasses = 1e-3, 1000
)

// placement spreads flows over paths so that the sum of the squares of the links' overloads is least. That problem is convex,
// so the overloads do not depend on the order of the flows, and there are none if the flows fit in any way at all.
type placement struct {
	room *room
	// spare holds the bits a second left on each link, by direction. It is negative on an overloaded one.
	spare []float64
}

// strand is the part of a flow that takes one path.
type strand struct {
	edges []int
	bits  float64
}

// place finds the placement in which no flow sends more than most.
func (r *room) place(most float64) *placement {
	p := &placement{room: r, spare: slices.Clone(r.capacity)}
	strands := make([][]strand, len(r.paths))
	for flow, path := range r.paths {
		strands[flow] = []strand{{edges: r.edges(path)}}
		p.load(&strands[flow][0], min(r.demand[flow], most))
		for _, edge := range strands[flow][0].edges {
			p.spare[edge^1] -= r.receipts * min(r.demand[flow], most) // The other direction.
		}
	}
	for pass, settled := 0, false; pass < maxPasses && !settled; pass++ {
		settled = true
		for flow, path := range r.paths {
			if len(path) == 0 || !r.healthy.joins(path[0], path[len(path)-1]) {
				continue
			}
			moved := p.improve(path[0], path[len(path)-1], &strands[flow])
			settled = settled && moved <= settledShare*min(r.demand[flow], most)
		}
	}
	return p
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

// improve moves a flow towards its least overloaded path, and returns how much it moved.
func (p *placement) improve(from, to int, strands *[]strand) (moved float64) {
	if !slices.ContainsFunc(*strands, func(s strand) bool { return p.overload(s.edges...) > 0 }) {
		return 0
	}
	r := p.room
	edges := r.edges(r.healthy.graph.CheapestPath(from, to, func(a, b int) int { return 1 + int(p.overload(direction(r.whole, a, b))) }))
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
	roomy := r.healthy.graph.CheapestPath(path[0], path[len(path)-1], func(a, b int) int {
		edge := direction(r.whole, a, b)
		if r.capacity[edge] < r.demand[flow] || p.overload(edge) > overloadMargin*r.capacity[edge] {
			return graph.Impassable
		}
		return 1
	})
	return roomy != nil
}
