package check

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// view is the part of the mesh that was sound for the whole of some stretch of time.
type view struct {
	truth *truth
	graph *graph.Graph
	// parts holds its connected pieces, and partOf each host's piece, or nowhere.
	parts  [][]int
	partOf []int

	delays      map[delayKey]graph.Tree
	quorumParts map[int]int
}

type delayKey struct {
	from int
	by   crossing
}

// crossing says what counts towards the time of a link. Each kind includes those before it.
type crossing int

const (
	// bare is the link's delay.
	bare crossing = iota
	// sending adds the time on the wire of leastFrame.
	sending
	// onAverage adds the mean jitter, and the mean stall for lost packets.
	onAverage
)

// leastFrame is the bytes of the smallest signed frame with a call or a reply.
const leastFrame = 256

func (c crossing) time(l plan.Link) time.Duration {
	took := l.Delay
	if c >= sending {
		took += time.Duration(8 * leastFrame * int64(time.Second) / l.Rate)
	}
	if c >= onAverage {
		took += l.Jitter/2 + tcpmodel.MeanStall(l.Delay, l.Loss)
	}
	return took
}

const nowhere = -1

type viewKey struct {
	firstEpoch, lastEpoch int
	settled               bool
}

// healthy returns the hosts that were honest, under no fault and recovered from all of them
// from one time to the other, and the links between them that worked throughout.
func (t *truth) healthy(from, until history.Time) *view { return t.view(from, until, true) }

// running is healthy, with the hosts that are still recovering.
func (t *truth) running(from, until history.Time) *view { return t.view(from, until, false) }

func (t *truth) view(from, until history.Time, settled bool) *view {
	until = max(from, until)
	key := viewKey{t.epoch(from), t.epoch(until), settled}
	t.viewing.Lock()
	defer t.viewing.Unlock()
	if t.views[key] == nil {
		t.views[key] = t.newView(t.plan.Graph.Without(func(host int) bool {
			return t.compromised[host].touch(from, until) || t.faulty[host].touch(from, until) ||
				settled && t.recovering[host].touch(from, until)
		}).WithoutEdges(func(a, b int) bool { return t.linkDown[t.link(a, b)].touch(from, until) }))
	}
	return t.views[key]
}

// carries reports whether any path between two hosts was free of faults from one time to the other, whoever held its hosts.
func (t *truth) carries(a, b int, from, until history.Time) bool {
	working := t.plan.Graph.Without(func(host int) bool { return t.faulty[host].touch(from, until) })
	return t.newView(working.WithoutEdges(func(a, b int) bool { return t.linkDown[t.link(a, b)].touch(from, until) })).joins(a, b)
}

func (t *truth) newView(g *graph.Graph) *view {
	v := &view{
		truth: t, graph: g, parts: g.Components(), partOf: make([]int, g.Len()),
		delays: map[delayKey]graph.Tree{}, quorumParts: map[int]int{},
	}
	for host := range v.partOf {
		v.partOf[host] = nowhere
	}
	for part, hosts := range v.parts {
		for _, host := range hosts {
			v.partOf[host] = part
		}
	}
	return v
}

func (v *view) has(host int) bool { return v.partOf[host] != nowhere }

func (v *view) joins(a, b int) bool { return v.has(a) && v.partOf[a] == v.partOf[b] }

// delay returns the least time from one host to another that it is joined to.
func (v *view) delay(from, to int, by crossing) time.Duration {
	tree, ok := v.delays[delayKey{from, by}]
	if !ok {
		tree = v.graph.Cheapest(from, func(a, b int) int { return int(by.time(v.truth.plan.Links[v.truth.link(a, b)])) })
		v.delays[delayKey{from, by}] = tree
	}
	return time.Duration(tree.Distance[to])
}

// quorumPart returns the piece that holds a quorum of the authority's electorate, or nowhere.
// Two pieces cannot both hold more than two thirds.
func (v *view) quorumPart(authority int) int {
	if part, ok := v.quorumParts[authority]; ok {
		return part
	}
	p := v.truth.plan
	voters := p.Authorities[authority].Voters
	byPart := map[int][]int{}
	for _, agent := range voters {
		part := v.partOf[p.Agents[agent].Host]
		byPart[part] = append(byPart[part], agent)
	}
	found := nowhere
	for part, agents := range byPart {
		if part != nowhere && isQuorum(p, agents, voters) {
			found = part
		}
	}
	v.quorumParts[authority] = found
	return found
}

// reachesQuorum reports whether the host is joined to a quorum of the authority's electorate.
func (v *view) reachesQuorum(host, authority int) bool {
	return v.has(host) && v.partOf[host] == v.quorumPart(authority)
}
