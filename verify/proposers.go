package verify

import "slices"

// Proposer is an agent that may put motions to an authority.
type Proposer struct {
	Name string
	// Votes is set if it is in that authority's electorate too.
	Votes bool
}

// Proposers returns the agents that an outcome's motion may have come from, by the newest manifest: the one that it names, or
// else all of the authority's proposers on the host that opened it. So a host can speak for none but its own agents.
func (n *Network) Proposers(o *Outcome) (agents []Proposer) {
	m := n.chain.Latest()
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
