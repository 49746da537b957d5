// Package survey finds the weak points of a network before it is built: where
// one host's loss splits the mesh or stops an authority, and which links would help most.
package survey

import (
	"maps"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Report is the survey of one network.
type Report struct {
	Hosts       int         `json:"hosts"`
	Links       int         `json:"links"`
	Agents      int         `json:"agents"`
	CutVertices []CutVertex `json:"cut_vertices"`
	Authorities []Authority `json:"authorities"`
	NewLinks    []NewLink   `json:"links_worth_adding"`
	Outage      *Outage     `json:"outage,omitempty"`
}

// CutVertex is a host whose loss cuts others off from the largest part of the mesh.
type CutVertex struct {
	Host    string `json:"host"`
	CutsOff int    `json:"cuts_off"`
}

// Authority says how much an authority can take.
type Authority struct {
	Name   string `json:"name"`
	Agents int    `json:"agents"`
	Hosts  int    `json:"hosts"`
	// SafeWith is f: whichever f voting hosts lie, no slot gets two outcomes.
	SafeWith int `json:"safe_with"`
	// Tolerates is how many hosts may stop or lie, whichever they are, relays included, and leave the authority deciding.
	Tolerates int `json:"tolerates"`
	// StoppedBy is the fewest hosts found whose loss stops it. If they are more than Tolerates + 1, the search was cut short.
	StoppedBy []string `json:"stopped_by"`
	Standbys  int      `json:"standbys"`
	// SinglePoints are the hosts whose loss alone leaves none of the authority's hosts with a quorum.
	SinglePoints []string `json:"single_points_of_failure"`
	// Advice is that of VoterToAdd.
	Advice string `json:"advice,omitempty"`
}

type network struct {
	*manifest.Body
	graph *graph.Graph
	seats []map[int]int // By authority: agents by host.
	// voteless holds the hosts that only relay, and silent counts the agents that do not vote, by authority and host.
	voteless map[int]bool
	silent   map[[2]int]int
	// mostSteps bounds each authority's search.
	mostSteps int
}

func newNetwork(body *manifest.Body) network {
	n := network{Body: body, graph: body.Graph(), mostSteps: searchSteps}
	for id := range body.Authorities {
		n.seats = append(n.seats, body.AgentsByHost(manifest.AuthorityID(id)))
	}
	return n
}

// New surveys a network, and the loss of the stopped hosts if there are any. Hosts need no keys.
func New(body *manifest.Body, stopped []int, newLinks int) Report {
	n := newNetwork(body)
	report := Report{Hosts: len(body.Hosts), Links: len(body.Links), Agents: len(body.Agents), CutVertices: []CutVertex{}}
	report.Authorities = make([]Authority, len(body.Authorities))
	n.eachAuthority(func(id int) { report.Authorities[id] = n.authority(id) })
	for _, cut := range n.graph.CutVertices() {
		report.CutVertices = append(report.CutVertices, CutVertex{body.Hosts[cut.Node].Name, cut.Size})
	}
	report.NewLinks = n.bestLinks(newLinks)
	if len(stopped) > 0 {
		report.Outage = new(WhatIf(body, Condition{}, stopped))
	}
	return report
}

// winning returns the fewest agents that can make an option win. With a large winning share, a quorum may have fewer.
func (n network) winning(id int) int {
	e := manifest.Electorate{Authority: &n.Authorities[id]}
	return sort.Search(len(e.Voters), e.Wins)
}

func (n network) eachAuthority(do func(id int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id := range n.Authorities {
		group.Go(func() error {
			do(id)
			return nil
		})
	}
	_ = group.Wait() // Nothing fails.
}

func (n network) authority(id int) Authority {
	a, s := &n.Authorities[id], n.newStopper(id, nil)
	safeWith := manifest.Spare(slices.Collect(maps.Values(n.seats[id])), len(n.seats[id]), len(a.Voters))
	stoppedBy, atLeast := s.fewest()
	slices.Sort(stoppedBy)
	points, down := s.weakest()
	if down {
		for host := range n.Hosts {
			points = append(points, host)
		}
	}
	return Authority{
		Name: a.Name, Agents: len(a.Voters), Hosts: len(n.seats[id]), SafeWith: safeWith, Tolerates: max(0, atLeast-1),
		StoppedBy: n.names(stoppedBy), Standbys: len(a.Openers) - 1, SinglePoints: n.names(points), Advice: VoterToAdd(n.Body, manifest.AuthorityID(id)),
	}
}

func (n network) names(hosts []int) []string {
	names := []string{}
	for _, host := range hosts {
		names = append(names, n.Hosts[host].Name)
	}
	return names
}

// parts numbers each host's connected part from 1. A stopped host has 0.
func (n network) parts(stopped ...int) []int {
	part := make([]int, len(n.Hosts))
	for i, component := range n.graph.Without(func(v int) bool { return slices.Contains(stopped, v) }).Components() {
		for _, host := range component {
			part[host] = i + 1
		}
	}
	return part
}

func (n network) outlooks(stopped ...int) []Outlook {
	part, outlooks := n.parts(stopped...), make([]Outlook, len(n.Authorities))
	n.eachAuthority(func(id int) {
		_, atLeast := n.newStopper(id, stopped).fewest()
		outlooks[id] = n.bestOutlook(id, part)
		outlooks[id].Spare = max(0, atLeast-1)
	})
	return outlooks
}

func (n network) bestOutlook(id int, part []int) Outlook {
	best := Outlook{Name: n.Authorities[id].Name}
	for _, opener := range n.Authorities[id].Openers {
		if part[opener] == 0 || n.voteless[int(opener)] || best.Opener != "" {
			continue
		}
		if o := n.outlook(id, int(opener), part); o.Opener != "" || o.Hosts > best.Hosts {
			best = o
		}
	}
	return best
}

func (n network) outlook(id, opener int, part []int) Outlook {
	s, reached := n.newStopper(id, nil), weight{}
	for host, held := range s.weights {
		if part[host] == part[opener] {
			reached = reached.plus(held)
		}
	}
	o := Outlook{Name: n.Authorities[id].Name, Hosts: reached.members, Agents: reached.agents - reached.silent}
	if s.decides(reached) {
		o.Opener = n.Hosts[opener].Name
	}
	return o
}
