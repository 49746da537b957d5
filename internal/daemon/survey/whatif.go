package survey

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Condition is what is wrong with a running mesh. It goes by names, so it also fits a draft. The zero value is a sound mesh.
type Condition struct {
	// Down also holds the hosts of which nothing is known.
	Down        []string    `json:"down"`
	Quarantined []string    `json:"quarantined"`
	LinksDown   [][2]string `json:"links_down"`
	// Unable holds the hosts that relay, and cannot vote.
	Unable []string `json:"cannot_vote"`
	// Silent holds the agents that do not vote, by authority.
	Silent map[string][]string `json:"silent_agents,omitempty"`
	// Outgoing holds the manifests of the terms that have yet to hand over, by authority and from the one in office.
	Outgoing map[string][]*manifest.Body `json:"-"`
}

// Outage says what breaks if some hosts stop.
type Outage struct {
	Stopped []string `json:"stopped"`
	// CutOff holds the running hosts that only quarantined ones, or none, would join to the largest part of the mesh.
	CutOff      []string  `json:"cut_off"`
	Authorities []Outlook `json:"authorities"`
}

// Outlook is an authority's best case in an outage. It counts on no quarantined host, not even as a relay.
type Outlook struct {
	Name string `json:"name"`
	// Opener is the first of its hosts that reaches a quorum in which an option can win; none if the authority is down.
	Opener string `json:"opener,omitempty"`
	Hosts  int    `json:"hosts_reached"`
	Agents int    `json:"agents_reached"`
	// Spare is how many more hosts may stop, whichever they are, relays included.
	Spare int `json:"spare"`
	// Hostage is set if it has no Opener, but decides for as long as quarantined hosts choose to relay.
	Hostage bool `json:"only_through_quarantined,omitempty"`
}

// WhatIf says what is left of a mesh in some condition if more hosts stop.
func WhatIf(body *manifest.Body, c Condition, stopped []int) Outage {
	n := newNetwork(body).in(c)
	gone := slices.Concat(stopped, n.numbers(c.Down))
	distrusted := slices.Concat(gone, n.numbers(c.Quarantined))
	outage := Outage{Stopped: n.names(stopped), CutOff: n.names(n.graph.CutOff(distrusted...)), Authorities: []Outlook{}}
	carried := n.parts(gone...)
	for id, o := range n.outlooks(distrusted...) {
		if !n.Authorities[id].Retired {
			o.Hostage = o.Opener == "" && n.bestOutlook(id, carried).Opener != ""
			outage.Authorities = append(outage.Authorities, o)
		}
	}
	return outage
}

// CannotHandOver names the authorities that would have a term to begin under a draft, though too few of the voters before it are left to hand over.
func CannotHandOver(was, draft *manifest.Body, c Condition) (names []string) {
	hasQuorum := quorumsUnder(draft, c)
	for id, old := range was.Authorities {
		if slices.ContainsFunc(c.toHandOver(was, draft, id), func(term *manifest.Body) bool { return !hasQuorum(term, id) }) {
			names = append(names, old.Name)
		}
	}
	return names
}

// toHandOver returns the manifests of an authority's terms that must hand over before a draft's can vote.
func (c Condition) toHandOver(was, draft *manifest.Body, id int) []*manifest.Body {
	old, a := was.Authorities[id], draft.Authorities[id]
	switch isNew := a.Term == draft.Number; {
	case old.Retired, a.Retired, isNew && a.ForcedFrom != 0:
		return nil
	case isNew:
		return append(slices.Clip(c.Outgoing[old.Name]), was)
	}
	return c.Outgoing[old.Name]
}

// quorumsUnder returns whether a quorum is left of the electorate that a term's manifest gave an authority, in the mesh of a later one.
func quorumsUnder(body *manifest.Body, c Condition) func(term *manifest.Body, id int) bool {
	n := newNetwork(body).in(c)
	lost := n.numbers(c.Down)
	lost = append(lost, n.graph.CutOff(lost...)...)
	return func(term *manifest.Body, id int) bool {
		e := term.Outline(manifest.AuthorityID(id))
		return e.Spare(func(at int) bool {
			host := e.Members[at].Host
			return body.Active(host) && !n.voteless[int(host)] && !slices.Contains(lost, int(host))
		}) >= 0
	}
}

// in takes off the links and the votes that a condition has cost. It leaves the hosts in the graph.
func (n network) in(c Condition) network {
	down := map[[2]string]bool{}
	for _, link := range c.LinksDown {
		down[link], down[[2]string{link[1], link[0]}] = true, true
	}
	n.graph = n.graph.WithoutEdges(func(a, b int) bool { return down[[2]string{n.Hosts[a].Name, n.Hosts[b].Name}] })
	n.voteless = map[int]bool{}
	for _, host := range n.numbers(slices.Concat(c.Unable, c.Quarantined)) {
		n.voteless[host] = true
	}
	n.silent = map[[2]int]int{}
	for id, a := range n.Authorities {
		if len(c.Silent[a.Name]) == len(a.Voters) { // They have yet to be started, or connect only to vote. That says nothing of any host.
			continue
		}
		for _, voter := range a.Voters {
			if agent := n.Agents[voter]; slices.Contains(c.Silent[a.Name], agent.Name) {
				n.silent[[2]int{id, int(agent.Host)}]++
			}
		}
	}
	return n
}

func (n network) numbers(names []string) (hosts []int) {
	for at, host := range n.Hosts {
		if slices.Contains(names, host.Name) {
			hosts = append(hosts, at)
		}
	}
	return hosts
}
