package sizing

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// network is what a manifest's body means for the ways that calls and replies take.
type network struct {
	*manifest.Body
	graph     *graph.Graph
	junctions wire.Bits
	// deadEnds leads each host of a dead end towards the junctions. All others are its roots, and every bundle passes them.
	deadEnds graph.Tree
	// voters holds each authority's voting hosts, and scopes the hosts that its calls cross.
	voters    [][]int
	scopes    [][]bool
	bundleGap time.Duration
}

func newNetwork(body *manifest.Body) *network {
	g := body.Graph()
	n := &network{Body: body, graph: g, junctions: body.Junctions(g), bundleGap: core.BundleGap(&manifest.Manifest{Body: *body})}
	var roots []int
	for host, inside := range n.between(n.junctions.Has) {
		if inside {
			roots = append(roots, host)
		}
	}
	n.deadEnds = g.BFS(roots...)
	for id := range body.Authorities {
		voters := slices.Sorted(maps.Keys(body.AgentsByHost(manifest.AuthorityID(id))))
		var takesPart wire.Bits
		for _, host := range voters {
			takesPart.Add(host)
		}
		for _, host := range body.Authorities[id].Openers {
			takesPart.Add(int(host))
		}
		n.voters, n.scopes = append(n.voters, voters), append(n.scopes, n.between(takesPart.Has))
	}
	return n
}

// keeps reports whether an authority's rounds take one more trip, in which voters sync the record.
func (n *network) keeps(id int) bool {
	return len(n.voters[id]) > 0 && !agreement.EveryQuorumReferees(tally.Agreement{Electorate: n.Outline(manifest.AuthorityID(id))})
}

// between marks all hosts but the dead ends that lead to none of the given ones.
func (n *network) between(given func(host int) bool) []bool {
	inside := slices.Repeat([]bool{true}, len(n.Hosts))
	n.graph.TrimDeadEnds(inside, given)
	return inside
}

// flow is a number of calls or bundles, and their size.
type flow struct{ count, bytes float64 }

func (f *flow) add(other flow) { f.count, f.bytes = f.count+other.count, f.bytes+other.bytes }

// load is the work of some rounds in which every call and every reply is flooded.
type load struct {
	// linkBytes is what each link carries in its busier direction, by the graph's EdgeIndex.
	linkBytes []float64
	// cpu is each host's time on the reference core, and votes the rounds that it votes in.
	cpu   []time.Duration
	votes []float64
	// beside is the part of cpu that need not be on the loop.
	beside []time.Duration
	// opens has the rounds that each host may open, and sees those whose calls cross it.
	opens, sees []float64
}

// load counts the work of so many rounds of each authority, which all fall within span.
func (n *network) load(span time.Duration, rounds func(*manifest.Authority) float64) *load {
	l := &load{linkBytes: make([]float64, n.graph.EdgeIndexes()), cpu: make([]time.Duration, len(n.Hosts)), votes: make([]float64, len(n.Hosts))}
	l.opens, l.sees = make([]float64, len(n.Hosts)), make([]float64, len(n.Hosts))
	work, edges := make([]Work, len(n.Hosts)), n.graph.Edges()
	calls := make([]flow, len(edges))
	for id := range n.Authorities {
		a, scope := &n.Authorities[id], n.scopes[id]
		count := rounds(a) * callsPerRound
		for _, host := range n.voters[id] {
			l.votes[host] += rounds(a)
		}
		for _, host := range a.Openers {
			l.opens[host] += rounds(a)
			l.cpu[host] += times(rounds(a)*repliesPerRound*float64(len(n.voters[id])), perReplyTaken)
		}
		for host, inside := range scope {
			if inside {
				work[host].Signatures += count
				l.sees[host] += rounds(a)
			}
		}
		for i, e := range edges {
			if scope[e[0]] && scope[e[1]] {
				calls[i].add(flow{count, count * (callBytes + callBytesPerHost*float64(len(n.Hosts)))})
			}
		}
	}
	all, outOf := n.bundles(span, l.votes)
	for i, e := range edges {
		bundles, bothWays := all, crossings
		if outer := slices.MaxFunc(e[:], func(x, y int) int { return n.deadEnds.Distance[x] - n.deadEnds.Distance[y] }); n.deadEnds.Distance[outer] > 0 {
			bundles, bothWays = outOf[outer], 1
		}
		frames := batched(bothWays*bundles.count+calls[i].count, span.Seconds()*framesASecond)
		l.linkBytes[n.graph.EdgeIndex(e[0], e[1])] = bundles.bytes + calls[i].bytes + frames/2*frameBytes
		for _, host := range e {
			w := &work[host]
			w.Frames, w.Signatures = w.Frames+frames, w.Signatures+frames/2
			w.KiB += (bothWays*bundles.bytes + calls[i].bytes + frames*frameBytes) / 1024
		}
	}
	for host, w := range work {
		w.Blocks, w.Votes = batched(w.Frames/2, span.Seconds()*framesASecond), l.votes[host]
		if n.junctions.Has(host) {
			w.Bundles, w.Packets = all.count, w.Frames/2
		}
		idle := times(span.Seconds()*float64(len(n.graph.Neighbours(host))), perIdleLink)
		jobs := times(w.Votes*jobsPerVote, PerJob)
		l.cpu[host] += max(w.Price(), idle) + jobs
		l.beside = append(l.beside, jobs+times(w.Bundles, perBundle))
	}
	return l
}

// bundles returns those of all voters, and for each host of a dead end those that leave through it.
func (n *network) bundles(span time.Duration, votes []float64) (all flow, outOf []flow) {
	outOf = make([]flow, len(n.Hosts))
	for _, host := range slices.Backward(n.deadEnds.Order) {
		replies := repliesPerRound * votes[host]
		count := batched(replies, bundleShare*float64(span)/float64(n.bundleGap))
		own := flow{count, count*bundleBytes + replies*replyBytes}
		all.add(own)
		outOf[host].add(own)
		if n.deadEnds.Distance[host] > 0 {
			outOf[n.deadEnds.Parent[host]].add(outOf[host])
		}
	}
	return all, outOf
}

// batched returns how many batches some items make, if those that come during one share the next, and there is time for most.
func batched(items, most float64) float64 { return items * most / (items + most) }

func times(count float64, each time.Duration) time.Duration {
	return time.Duration(count * float64(each))
}
