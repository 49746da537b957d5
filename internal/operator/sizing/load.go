package sizing

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// flow is what passes a host, or a link in one direction, in a second.
type flow struct{ bundles, bytes float64 }

// load is the work of a network in which every authority opens a round in every slot, and every reply is flooded.
type load struct {
	*manifest.Body
	graph *graph.Graph
	links []flow // By the graph's EdgeIndex.
	hosts []hostLoad
}

type hostLoad struct {
	flood flow
	// In a second: the rounds that it votes in, and the replies that it takes if it opens all that it may.
	voted, taken float64
	// deadline is the shortest of the authorities that it serves, or 0.
	deadline    time.Duration
	authorities []int // Those that it votes in.
}

func newLoad(body *manifest.Body) *load {
	l := &load{Body: body, graph: body.Graph(), hosts: make([]hostLoad, len(body.Hosts))}
	l.links = make([]flow, l.graph.EdgeIndexes())
	scopes := make([][]bool, len(body.Authorities))
	for id := range body.Authorities {
		scopes[id] = l.addAuthority(id)
	}
	// A voter's replies share a bundle, which goes wherever any of them must.
	bundles, voters := map[string]float64{}, map[string][]int{}
	var groups []string
	gap := core.BundleGap(&manifest.Manifest{Body: *body})
	for _, host := range l.hosts {
		group := fmt.Sprint(host.authorities)
		if _, known := voters[group]; !known {
			groups, voters[group] = append(groups, group), host.authorities
		}
		bundles[group] += min(repliesPerRound*host.voted, 1/gap.Seconds())
	}
	for _, group := range groups {
		scope := make([]bool, len(body.Hosts))
		for _, id := range voters[group] {
			for host, inside := range scopes[id] {
				scope[host] = scope[host] || inside
			}
		}
		l.flood(scope, flow{bundles[group], bundles[group] * bundleBytes})
	}
	return l
}

// addAuthority returns the hosts that the authority's floods reach: all but the dead ends that lead to none of its own.
func (l *load) addAuthority(id int) []bool {
	a := &l.Authorities[id]
	rounds, members := 1/a.Period.Seconds(), l.AgentsByHost(manifest.AuthorityID(id))
	replies := rounds * repliesPerRound * float64(len(members))
	takesPart := make([]bool, len(l.Hosts))
	for host := range members {
		l.hosts[host].voted += rounds
		l.hosts[host].authorities = append(l.hosts[host].authorities, id)
		if d := &l.hosts[host].deadline; *d == 0 || a.Deadline < *d {
			*d = a.Deadline
		}
		takesPart[host] = true
	}
	for _, opener := range a.Openers {
		l.hosts[opener].taken += replies
		takesPart[opener] = true
	}
	scope := slices.Repeat([]bool{true}, len(l.Hosts))
	l.graph.TrimDeadEnds(scope, func(host int) bool { return takesPart[host] })
	l.flood(scope, flow{bytes: replies*replyBytes + rounds*callsPerRound*callBytes})
	return scope
}

func (l *load) flood(scope []bool, f flow) {
	for host, inside := range scope {
		if !inside {
			continue
		}
		l.hosts[host].flood = l.hosts[host].flood.plus(f)
		for _, next := range l.graph.Neighbours(host) {
			if next > host && scope[next] {
				at := l.graph.EdgeIndex(host, next)
				l.links[at] = l.links[at].plus(f)
			}
		}
	}
}

func (f flow) plus(other flow) flow { return flow{f.bundles + other.bundles, f.bytes + other.bytes} }

// roundCores returns how much of the reference core a host spends on rounds and floods.
func (l *load) roundCores(host int) float64 {
	h := &l.hosts[host]
	cores := h.voted*perRoundVoted.Seconds() + h.taken*perReplyTaken.Seconds() + h.flood.bundles*perBundle.Seconds()
	for _, next := range l.graph.Neighbours(host) {
		link := l.links[l.graph.EdgeIndex(host, next)]
		cores += min(link.bundles, floodFlushes)*perFrame.Seconds() + link.bytes/1024*perKiB.Seconds()
	}
	return cores
}
