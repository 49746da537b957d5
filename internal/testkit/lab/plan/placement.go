package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	standbys = 2
	// standbyRegion is how many of an authority's nearest hosts its standbys are chosen from.
	standbyRegion = 40
)

func (p *Plan) placeAuthorities() {
	voting := p.Scenario.Voting
	ranked := p.bestConnectedFirst()
	homes := p.spreadOut(ranked, voting.Authorities)
	posts := make([]int, len(p.Hosts)) // How many authorities each host serves so far.
	for _, home := range homes {
		posts[home]++
	}
	for a, home := range homes {
		tree := p.Graph.BFS(home)
		authority := Authority{Name: fmt.Sprintf("authority-%d", a+1), Hosts: []int{home}}
		region := tree.Order[:min(max(voting.HostsPerAuthority, 1+standbys), standbyRegion, len(p.Hosts))]
		candidates := slices.DeleteFunc(slices.Clone(ranked), func(h int) bool { return !slices.Contains(region, h) })
		slices.SortStableFunc(candidates, func(x, y int) int { return cmp.Compare(posts[x], posts[y]) })
		authority.Hosts = appendNew(authority.Hosts, candidates, 1+standbys)
		for _, standby := range authority.Hosts[1:] {
			posts[standby]++
		}

		pool := tree.Order
		if voting.Placement == scenario.PlaceSpread {
			pool = shuffled(p.random(forElectorate, a, 0), pool)
		}
		authority.Electorate = appendNew(nil, slices.Concat(authority.Hosts, pool), voting.HostsPerAuthority)
		if !voting.Aligned {
			authority.Phase = voting.Period * time.Duration(a) / time.Duration(len(homes))
		}
		p.seatAgents(&authority, a, tree)
		p.Authorities = append(p.Authorities, authority)
		p.authorityNamed[authority.Name] = a
	}
}

func (p *Plan) seatAgents(authority *Authority, a int, tree graph.Tree) {
	for i, host := range authority.Hosts {
		name := fmt.Sprintf("proposer-%d-%d", a+1, i+1)
		authority.Proposers = append(authority.Proposers, p.addAgent(name, host, Proposer, a))
	}
	seats := p.seats(authority, a)
	authority.Electorate = appendNew(nil, seats, len(seats))
	for i, host := range seats {
		authority.Voters = append(authority.Voters, p.addAgent(fmt.Sprintf("voter-%d-%d", a+1, i+1), host, Voter, a))
		authority.nearestFirst = append(authority.nearestFirst, i)
	}
	hops := func(i int) int { return tree.Distance[p.Agents[authority.Voters[i]].Host] }
	slices.SortStableFunc(authority.nearestFirst, func(x, y int) int { return cmp.Compare(hops(x), hops(y)) })
}

// seats returns the host of each voter. With uneven weights, the authority's own hosts get one each,
// and each of the rest falls on any host of the electorate, so that some get several and some none.
func (p *Plan) seats(authority *Authority, a int) []int {
	voting, random, hosts := p.Scenario.Voting, p.random(forElectorate, a, 1), authority.Electorate
	seats := make([]int, voting.AgentsPerAuthority)
	for i := range seats {
		seats[i] = hosts[i%len(hosts)]
		if voting.Weights == scenario.WeightsUneven && i >= len(authority.Hosts) {
			seats[i] = hosts[random.IntN(len(hosts))]
		}
	}
	return seats
}

// bestConnectedFirst ranks the hosts by their links into the mesh's cyclic core, and then by all
// their links. A link to a dead end offers no second way to a quorum.
func (p *Plan) bestConnectedFirst() []int {
	core := p.Graph
	for pruned := true; pruned; {
		pruned = false
		last := core
		core = last.Without(func(h int) bool {
			leaf := len(last.Neighbours(h)) == 1
			pruned = pruned || leaf
			return leaf
		})
	}
	ranked := p.random(forRanking, 0, 0).Perm(len(p.Hosts))
	slices.SortStableFunc(ranked, func(x, y int) int {
		return cmp.Or(cmp.Compare(len(core.Neighbours(y)), len(core.Neighbours(x))),
			cmp.Compare(len(p.Graph.Neighbours(y)), len(p.Graph.Neighbours(x))))
	})
	return ranked
}

// spreadOut chooses count hosts among the best connected, each as far from those before it as it can.
// It uses a host twice only when there are more authorities than hosts.
func (p *Plan) spreadOut(ranked []int, count int) []int {
	candidates := ranked[:min(2*count, len(ranked))]
	var homes []int
	for len(homes) < count {
		next := candidates[len(homes)%len(candidates)]
		if len(homes) > 0 && len(homes) < len(candidates) {
			distance := p.Graph.BFS(homes...).Distance
			next = slices.MaxFunc(candidates, func(x, y int) int { return cmp.Compare(distance[x], distance[y]) })
		}
		homes = append(homes, next)
	}
	return homes
}
