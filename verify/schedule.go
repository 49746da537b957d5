package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Schedule says which of an authority's slots can hold a tally that is in force.
type Schedule struct {
	authority manifest.Authority
	// life is the longest from a round's opening to the expiry of its tally.
	life time.Duration
}

// Schedule returns an authority's schedule, by the newest manifest held.
func (n *Network) Schedule(authority string) (Schedule, error) {
	id, ok := n.chain.Latest().AuthorityByName(authority)
	if !ok {
		return Schedule{}, fmt.Errorf("manifest %d has no authority %q", n.Manifest(), authority)
	}
	a := n.chain.Latest().Authorities[id]
	deadline := a.Deadline
	for _, term := range n.chain.Terms(id) {
		m, err := n.chain.Term(id, term)
		if err != nil {
			return Schedule{}, err
		}
		deadline = max(deadline, m.Authorities[id].Deadline)
	}
	return Schedule{authority: a, life: deadline + a.MaxValidity}, nil
}

// InForce returns the oldest slot whose tally may still be in force at a time, and the slot of that time.
func (s Schedule) InForce(now time.Time) (oldest, present uint64) {
	return s.authority.SlotAt(now.Add(-s.life)), s.authority.SlotAt(now)
}

// Votes reports whether a host has agents in an authority's present electorate.
func (n *Network) Votes(host, authority string) bool {
	m := n.chain.Latest()
	id, ok := m.AuthorityByName(authority)
	return ok && slices.ContainsFunc(m.Authorities[id].Voters, func(voter manifest.AgentID) bool { return m.Hosts[m.Agents[voter].Host].Name == host })
}

// ManifestHash returns the hash of one of the manifests, in hex. Two chains that agree in it agree in all before it.
func (n *Network) ManifestHash(number uint64) (string, error) {
	m, err := n.chain.At(number)
	if err != nil {
		return "", err
	}
	return m.Hash.String(), nil
}
