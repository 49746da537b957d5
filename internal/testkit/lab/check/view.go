package check

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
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
	from   int
	jitter bool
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

// delay returns the least link delay from one host to another that it is joined to, with or without the links' mean jitter.
func (v *view) delay(from, to int, jitter bool) time.Duration {
	tree, ok := v.delays[delayKey{from, jitter}]
	if !ok {
		tree = v.graph.Cheapest(from, func(a, b int) int {
			link := v.truth.plan.Links[v.truth.link(a, b)]
			if jitter {
				return int(link.Delay + link.Jitter/2)
			}
			return int(link.Delay)
		})
		v.delays[delayKey{from, jitter}] = tree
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
