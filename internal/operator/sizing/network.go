package sizing

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// network is what a manifest means for the ways that calls and replies take.
type network struct {
	*manifest.Manifest
	graph     *manifest.Mesh
	junctions wire.Bits
	// deadEnds leads each host of a dead end towards the junctions. All others are its roots.
	deadEnds graph.Tree
	regions  []region
}

// region is where one authority's rounds go, while its first host opens them.
type region struct {
	// voters holds its voting hosts.
	voters []int
	ring   *scope.Ring
	// ways holds both directions of each link of the ring or the tree.
	ways []way
}

// way is one direction of a link, and its part in one step of a round.
type way struct {
	from, to int
	// tree is set if the call comes down it, and flood if a flood of the call does.
	tree, flood bool
	// ringed is set if the ring has the link. slow is set if it, or one before it, is spared the later steps.
	ringed, slow bool
	// routed and flooded count the voters whose replies cross it, up the tree and in floods.
	routed, flooded int32
}

// newNetwork declares the given rates and delays, as a draft from them would.
func newNetwork(body *manifest.Body, given Given) *network {
	m := &manifest.Manifest{Body: *body}
	m.Lines = nil
	for _, link := range given.Links {
		rate, delay := given.shape(link)
		m.Declare(manifest.Between(manifest.HostID(link.A), manifest.HostID(link.B)), manifest.Line{Rate: rate, Delay: delay, HasDelay: link.HasDelay || delay > 0})
	}
	n := &network{Manifest: m, graph: m.Mesh(), junctions: m.Junctions(m.Graph()), regions: make([]region, len(m.Authorities))}
	looped := slices.Repeat([]bool{true}, len(m.Hosts))
	n.graph.TrimDeadEnds(looped, n.junctions.Has)
	var roots []int
	for host, inside := range looped {
		if inside {
			roots = append(roots, host)
		}
	}
	n.deadEnds = n.graph.BFS(roots...)

	lean, rings, trees := n.graph.WithoutEdges(n.graph.Backup), scope.Of(m), tree.Forecast(m)
	votesIn := make([][]*region, len(m.Hosts))
	for id := range m.Authorities {
		r := &n.regions[id]
		r.voters = slices.Sorted(maps.Keys(m.AgentsByHost(manifest.AuthorityID(id))))
		r.ring = rings.Ring(scope.Reach{Authority: manifest.AuthorityID(id)})
		if t, holdsRounds := trees[manifest.AuthorityID(id)]; holdsRounds {
			r.layWays(n.graph.Graph, t, lean.Cheapest(t.Order[0], n.graph.Cost).Distance)
			n.markSlow(id, rings)
		}
		for _, host := range r.voters {
			votesIn[host] = append(votesIn[host], r)
		}
	}
	for host, regions := range votesIn {
		if len(regions) > 0 {
			n.floodReplies(lean.BFS(host).Distance, regions)
		}
	}
	return n
}

// layWays takes how soon a flood from the tree's root reaches each host.
func (r *region) layWays(mesh *graph.Graph, tree graph.Tree, reached []int) {
	below := make([]int32, mesh.Len())
	for _, host := range r.voters {
		below[host] = 1
	}
	for _, host := range slices.Backward(tree.Order[1:]) {
		below[tree.Parent[host]] += below[host]
	}
	for from := range mesh.Len() {
		for _, to := range mesh.Neighbours(from) {
			w := way{from: from, to: to, tree: tree.Parent[to] == from && below[to] > 0, ringed: r.ring.Crosses(manifest.HostID(from), manifest.HostID(to))}
			if w.flood = w.ringed && reached[from] <= reached[to]; tree.Parent[from] == to {
				w.routed = below[from]
			}
			if w.ringed || w.tree || w.routed > 0 {
				r.ways = append(r.ways, w)
			}
		}
	}
}

// markSlow finds the ways that carry only the ballots and the outcome, since a quorum lies on the near side of slow links.
func (n *network) markSlow(id int, rings *scope.Map) {
	r, agents := &n.regions[id], n.AgentsByHost(manifest.AuthorityID(id))
	var ends []manifest.HostID
	for _, w := range r.ways {
		ends = append(ends, manifest.HostID(w.to))
	}
	behind := rings.BehindSlow(n.Authorities[id].Openers[0], ends)
	maps.DeleteFunc(agents, func(host, _ int) bool { return behind.Has(host) })
	if hosts, seats := count(agents); 3*hosts > 2*len(r.voters) && 3*seats > 2*len(n.Authorities[id].Voters) {
		for i := range r.ways {
			r.ways[i].slow = behind.Has(r.ways[i].from) || behind.Has(r.ways[i].to)
		}
	}
}

func count(agentsByHost map[int]int) (hosts, agents int) {
	for _, seats := range agentsByHost {
		agents += seats
	}
	return len(agentsByHost), agents
}

// floodReplies adds one voter's replies, given its hops to each host. They never turn back, and enter no dead end.
func (n *network) floodReplies(hops []int, regions []*region) {
	for _, r := range regions {
		for i := range r.ways {
			if w := &r.ways[i]; w.ringed && hops[w.from] <= hops[w.to] && n.deadEnds.Parent[w.to] != w.from {
				w.flooded++
			}
		}
	}
}

// direction numbers each way of each link. The opposite one differs in the lowest bit.
func (n *network) direction(from, to int) int {
	if from < to {
		return 2 * n.graph.EdgeIndex(from, to)
	}
	return 2*n.graph.EdgeIndex(from, to) + 1
}

// keeps reports whether an authority's rounds take one more trip, in which voters sync the record.
func (n *network) keeps(id int) bool {
	return !agreement.EveryQuorumReferees(len(n.regions[id].voters))
}

// steps returns how many calls of an authority's round are answered.
func (n *network) steps(id int) float64 {
	if n.keeps(id) {
		return repliesPerRound + 1
	}
	return repliesPerRound
}
