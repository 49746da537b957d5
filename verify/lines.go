package verify

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Lag returns what the newest manifest's declared lines make of a question from a host to all of an authority's voters:
// the round trip to the median voter, and how long the question holds the busiest line on that way. Both are 0 if nothing is declared.
func (n *Network) Lag(host, authority string) (trip, queue time.Duration) {
	m := n.chain.Latest()
	id, known := m.AuthorityByName(authority)
	from := slices.IndexFunc(m.Hosts, func(h manifest.Host) bool { return h.Name == host })
	if !known || from < 0 || len(m.Lines) == 0 {
		return 0, 0
	}
	tree := m.Mesh().Cheapest(from, m.Mesh().Cost)
	var paths [][]manifest.HostID
	var seen wire.Bits
	for _, agent := range m.Authorities[id].Voters {
		voter := int(m.Agents[agent].Host)
		if seen.Has(voter) {
			continue
		}
		seen.Add(voter)
		var path []manifest.HostID
		for _, hop := range tree.Path(voter) {
			path = append(path, manifest.HostID(hop))
		}
		if len(path) > 1 {
			paths = append(paths, path)
		}
	}
	median, _ := m.Ways(paths)
	return median.Trip, median.Queue
}

// HostOf returns the name of an agent's host in the newest manifest, or "".
func (n *Network) HostOf(agent string) string {
	m := n.chain.Latest()
	if id, known := m.AgentByName(agent); known {
		return m.Hosts[m.Agents[id].Host].Name
	}
	return ""
}
