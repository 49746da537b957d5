package survey

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// searchSteps bounds the hosts visited for one authority. It covers every pair in a mesh of 2,000 hosts.
const searchSteps = 5_000_000

// weight is what some hosts hold of an authority. A silent agent counts for a quorum, and not for the winning share.
type weight struct{ members, agents, silent, openers int }

func (w weight) plus(o weight) weight {
	return weight{w.members + o.members, w.agents + o.agents, w.silent + o.silent, w.openers + o.openers}
}

func (w weight) minus(o weight) weight {
	return w.plus(weight{-o.members, -o.agents, -o.silent, -o.openers})
}

// stopper looks for the fewest hosts whose loss leaves none of an authority's hosts connected to a quorum in which an option can win.
type stopper struct {
	graph   *graph.Graph
	weights []weight // By host.
	all     weight
	openers []manifest.HostID
	// winning is the fewest agents that can make an option win.
	winning int
	stopped []bool
	// tried marks hosts for which every set that holds them has been ruled out, on this branch.
	tried []bool
	// steps counts the hosts visited, of which mostSteps may be.
	steps, mostSteps int

	// What one search of the graph notes for each host.
	order, low []int
	visited    int
	last       []int // The hosts whose loss alone stops the authority, as things stand.
}

func (n network) newStopper(id int, stopped []int) *stopper {
	hosts := len(n.Hosts)
	s := &stopper{
		graph: n.graph, weights: make([]weight, hosts), openers: n.Authorities[id].Openers, winning: n.winning(id), mostSteps: n.mostSteps,
		stopped: make([]bool, hosts), tried: make([]bool, hosts), order: make([]int, hosts), low: make([]int, hosts),
	}
	for host, agents := range n.seats[id] {
		s.weights[host] = weight{members: 1, agents: agents, silent: n.silent[[2]int{id, host}]}
		s.all = s.all.plus(s.weights[host])
	}
	for _, opener := range s.openers {
		s.weights[opener].openers = 1
	}
	for host := range n.voteless {
		s.weights[host] = weight{}
	}
	for _, host := range stopped {
		s.stopped[host] = true
	}
	return s
}

func (s *stopper) decides(w weight) bool {
	return w.openers > 0 && manifest.Supermajority(w.members, s.all.members) && manifest.Supermajority(w.agents, s.all.agents) && w.agents-w.silent >= s.winning
}

// reach returns the running hosts that an opener is connected to, nearest first, and the way back from each.
func (s *stopper) reach(opener int) (hosts []int, parent []int, total weight) {
	hosts, parent = []int{opener}, slices.Repeat([]int{-1}, len(s.weights))
	parent[opener] = opener
	for i := 0; i < len(hosts); i++ {
		total = total.plus(s.weights[hosts[i]])
		for _, next := range s.graph.Neighbours(hosts[i]) {
			if parent[next] < 0 && !s.stopped[next] {
				parent[next], hosts = hosts[i], append(hosts, next)
			}
		}
	}
	s.steps += len(hosts)
	return hosts, parent, total
}

// backbone returns connected hosts that can decide by themselves, so that any set that stops the authority holds one of
// them. The first is an opener. It also returns the weight of all that they reach. There are none if the authority is down.
func (s *stopper) backbone() (hosts []int, total weight) {
	for _, opener := range s.openers {
		if s.stopped[opener] || s.weights[opener].openers == 0 {
			continue
		}
		nearest, parent, total := s.reach(int(opener))
		if !s.decides(total) {
			continue
		}
		var held weight
		for _, host := range nearest {
			if s.decides(held) {
				break
			}
			for v := host; s.weights[host] != (weight{}) && parent[v] >= 0; {
				hosts, held = append(hosts, v), held.plus(s.weights[v])
				up := parent[v]
				parent[v], v = -1, up
			}
		}
		return hosts, total
	}
	return nil, weight{}
}

// weakest returns the hosts whose loss alone stops the authority, in rising order, unless it is down already.
func (s *stopper) weakest() (hosts []int, down bool) {
	backbone, total := s.backbone()
	if backbone == nil {
		return nil, true
	}
	return slices.Sorted(slices.Values(s.singlePoints(backbone[0], total))), false
}

// singlePoints returns the hosts whose loss alone stops the authority, given a host that reaches a total that decides.
func (s *stopper) singlePoints(root int, total weight) []int {
	clear(s.order)
	s.visited, s.last = 0, nil
	s.descend(root, total)
	s.steps += s.visited
	return s.last
}

// descend is the depth-first search for cut vertices. It returns the weight of v and of all that it finds below v.
func (s *stopper) descend(v int, total weight) weight {
	s.visited++
	s.order[v], s.low[v] = s.visited, s.visited
	below, rest, survives := s.weights[v], total.minus(s.weights[v]), false
	for _, next := range s.graph.Neighbours(v) {
		switch {
		case s.stopped[next]:
		case s.order[next] != 0:
			s.low[v] = min(s.low[v], s.order[next])
		default:
			piece := s.descend(next, total)
			below, s.low[v] = below.plus(piece), min(s.low[v], s.low[next])
			if s.low[next] >= s.order[v] {
				rest, survives = rest.minus(piece), survives || s.decides(piece)
			}
		}
	}
	if !survives && !s.decides(rest) {
		s.last = append(s.last, v)
	}
	return below
}

// find returns so many hosts that stop the authority, which no fewer can do, or nil if there are none or the steps run out.
func (s *stopper) find(size int) []int {
	backbone, total := s.backbone()
	if size == 1 {
		points := s.singlePoints(backbone[0], total)
		return points[:min(1, len(points))]
	}
	backbone = slices.DeleteFunc(backbone, func(v int) bool { return s.tried[v] })
	slices.SortStableFunc(backbone, func(a, b int) int { return len(s.graph.Neighbours(b)) - len(s.graph.Neighbours(a)) })
	defer func() {
		for _, v := range backbone {
			s.tried[v] = false
		}
	}()
	for _, v := range backbone {
		if s.steps > s.mostSteps {
			break
		}
		s.stopped[v] = true
		others := s.find(size - 1)
		s.stopped[v], s.tried[v] = false, true
		if len(others) > 0 {
			return append(others, v)
		}
	}
	return nil
}

// fewest returns the smallest set found that stops the authority, and a size below which no set does. The two agree unless the steps ran out.
func (s *stopper) fewest() (hosts []int, atLeast int) {
	if backbone, _ := s.backbone(); backbone == nil {
		return nil, 0
	}
	hosts = s.obvious()
	for atLeast = 1; atLeast < len(hosts); atLeast++ {
		if found := s.find(atLeast); len(found) > 0 {
			return found, atLeast
		}
		if s.steps > s.mostSteps {
			break
		}
	}
	return hosts, atLeast
}

// obvious returns the running openers, or else the voters with most agents, whichever takes fewer.
func (s *stopper) obvious() []int {
	backbone, _ := s.backbone()
	reached, _, left := s.reach(backbone[0])
	slices.SortStableFunc(reached, func(a, b int) int { return cmp.Compare(s.weights[b].agents, s.weights[a].agents) })
	openers := map[int]bool{}
	for _, host := range reached {
		if s.weights[host].openers > 0 {
			openers[host] = true
		}
	}
	for i, host := range reached[:len(openers)] {
		left = left.minus(s.weights[host])
		if !s.decides(left) {
			return reached[:i+1]
		}
	}
	return slices.Sorted(maps.Keys(openers))
}
