package verify

import (
	"slices"
	"sort"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Proposer is an agent that may put motions to an authority.
type Proposer struct {
	Name string
	// Votes is set if it is in that authority's electorate too.
	Votes bool
}

// Proposers returns the agents that an outcome's motion may have come from: the one that it names, or else all of the
// authority's proposers on the host that opened it. So a host can speak for none but its own agents.
// It has those of the newest manifest, and of the one that was the newest at the round's opening, whose date the voters have signed.
func (n *Network) Proposers(o *Outcome) []Proposer {
	agents := proposersIn(n.chain.Latest(), o)
	// A manifest's date is cut to the second.
	for _, agent := range proposersIn(n.newestAt(o.Opened.Add(-time.Second)), o) {
		if !slices.Contains(agents, agent) {
			agents = append(agents, agent)
		}
	}
	return agents
}

func proposersIn(m *manifest.Manifest, o *Outcome) (agents []Proposer) {
	id, ok := m.AuthorityByName(o.Authority)
	if !ok {
		return nil
	}
	a := &m.Authorities[id]
	for _, proposer := range a.Proposers {
		agent := m.Agents[proposer]
		if m.Hosts[agent.Host].Name == o.Opener && (o.Proposer == "" || o.Proposer == agent.Name) {
			agents = append(agents, Proposer{agent.Name, slices.Contains(a.Voters, proposer)})
		}
	}
	return agents
}

// newestAt returns the last manifest that had been issued by a time, or the first. If an old one cannot be read, it returns the newest.
func (n *Network) newestAt(t time.Time) *manifest.Manifest {
	latest := n.chain.Latest()
	if !latest.Issued.After(t) {
		return latest
	}
	issued := sort.Search(int(latest.Number), func(i int) bool {
		m, err := n.chain.At(uint64(i) + 1)
		return err == nil && m.Issued.After(t)
	})
	if m, err := n.chain.At(uint64(max(issued, 1))); err == nil {
		return m
	}
	return latest
}
