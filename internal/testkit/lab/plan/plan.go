// Package plan turns a scenario into everything that its seed fixes: where authorities and
// agents sit, how each agent votes, which messages flow, and whom each event befalls.
// It is pure, so every machine of a run, and the checker afterwards, computes the same plan.
//
// Hosts and links are numbered as in the topology. Times count from the start of the measured
// part of the run, and are negative during the warm-up.
package plan

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// Plan never changes, so it is safe for concurrent use.
type Plan struct {
	Scenario *scenario.Scenario
	Graph    *graph.Graph
	// Hosts holds each host's name.
	Hosts       []string
	Links       []Link
	Authorities []Authority
	Agents      []Agent
	// Messengers holds each host's messaging agent. Every host has one, with or without
	// traffic, so that an agent can follow proofs and alarms on each.
	Messengers []int
	Flows      []Flow

	authorityNamed map[string]int
}

// Link joins hosts A and B, where A < B.
type Link struct {
	A, B          int
	Delay, Jitter time.Duration
	// Rate is in bits a second, each way.
	Rate int64
	// Loss is the share of packets lost, each way.
	Loss float64
}

// Carries returns the bits a second that TCP gets out of the link.
func (l Link) Carries() int64 { return tcpmodel.Rate(l.Rate, l.Delay, l.Loss) }

// Authority is an authority and its electorate.
type Authority struct {
	Name string
	// Hosts holds its first acting host and then its standbys.
	Hosts []int
	// Proposers holds the proposing agent on each of Hosts.
	Proposers []int
	// Electorate holds the distinct hosts of its voters, starting with its own.
	Electorate []int
	// Voters holds its voting agents, whose numbers are consecutive.
	Voters []int
	// Phase is how long after the start of each period it opens a round.
	Phase time.Duration

	// nearestFirst orders the indexes of Voters by their hops from the first acting host.
	nearestFirst []int
}

// Role is the one thing that an agent does.
type Role int

// The roles.
const (
	Voter Role = iota
	Proposer
	Messenger
)

// Agent is a program that uses one host's API.
type Agent struct {
	Name string
	Host int
	Role Role
	// Authority is the one that it votes for or proposes to, or -1 for a messenger.
	Authority int
}

// New computes the scenario's plan.
func New(s *scenario.Scenario) *Plan {
	mesh := s.Mesh.Topology
	p := &Plan{Scenario: s, Graph: mesh.Graph(), Hosts: mesh.Names, authorityNamed: map[string]int{}}
	for _, l := range mesh.Links {
		link := Link{A: l.A, B: l.B, Delay: s.Mesh.LinkDelay, Jitter: s.Mesh.LinkJitter, Rate: s.Mesh.LinkRate}
		if l.HasDelay {
			link.Delay = l.Delay
		}
		if l.Rate != 0 {
			link.Rate = l.Rate
		}
		if l.HasLoss {
			link.Loss = l.Loss
		} else if link.Rate <= s.Mesh.LossyUpTo {
			link.Loss = s.Mesh.LinkLoss
		}
		p.Links = append(p.Links, link)
	}
	p.placeAuthorities()
	for host := range p.Hosts {
		p.Messengers = append(p.Messengers, p.addAgent(fmt.Sprintf("messenger-%d", host), host, Messenger, -1))
	}
	if s.Traffic != nil && s.Traffic.LoggedPerHost > 0 {
		p.planFlows()
		p.fitFlowsToLinks()
	}
	return p
}

// AuthorityNamed returns the number of the authority with this name.
func (p *Plan) AuthorityNamed(name string) (int, bool) {
	authority, ok := p.authorityNamed[name]
	return authority, ok
}

// HostNamed returns the number of the host with this name.
func (p *Plan) HostNamed(name string) (int, bool) { return p.Scenario.Mesh.Topology.Index(name) }

func (p *Plan) addAgent(name string, host int, role Role, authority int) int {
	p.Agents = append(p.Agents, Agent{Name: name, Host: host, Role: role, Authority: authority})
	return len(p.Agents) - 1
}

// A purpose keeps the random choices for one part of the plan apart from the others,
// so that adding an event to a scenario moves no agent and changes no vote.
type purpose uint64

const (
	forRanking purpose = iota + 1
	forElectorate
	forVotes
	forFlows
	forSchedule
	forPayload
	forEvent
	forLastKill
)

// key hashes the seed, a purpose and the numbers that name one choice.
func (p *Plan) key(why purpose, a, b int) uint64 {
	return mix(mix(mix(uint64(p.Scenario.Seed))+uint64(why)<<56+uint64(a)) + uint64(b))
}

func (p *Plan) random(why purpose, a, b int) *rand.Rand {
	return rand.New(rand.NewPCG(p.key(why, a, b), uint64(why)))
}

// golden is the increment of the SplitMix64 generator, and mix its output function.
const golden = 0x9e3779b97f4a7c15

func mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func shuffled(random *rand.Rand, items []int) []int {
	out := make([]int, len(items))
	for i, j := range random.Perm(len(items)) {
		out[i] = items[j]
	}
	return out
}

// appendNew adds the candidates that list lacks, in order, until it has size items.
func appendNew(list, candidates []int, size int) []int {
	has := make(map[int]bool, len(list))
	for _, item := range list {
		has[item] = true
	}
	for _, item := range candidates {
		if len(list) < size && !has[item] {
			has[item] = true
			list = append(list, item)
		}
	}
	return list
}
