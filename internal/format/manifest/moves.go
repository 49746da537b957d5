package manifest

import "slices"

// mostMoves is how far back FormerHosts looks, since each move costs the rebuilding of a manifest.
const mostMoves = 4

// FormerHosts returns the hosts that an agent has lately left, by a move or by its retirement.
func (c *Chain) FormerHosts(id AgentID) (hosts []HostID) {
	moves := c.returns()[uint32(id)]
	for _, move := range moves[max(len(moves)-mostMoves, 0):] {
		if before, err := c.At(move.from - 1); err == nil {
			hosts = append(hosts, before.Agents[id].Host)
		}
	}
	agent := c.latest.Agents[id]
	hosts = slices.DeleteFunc(hosts, func(host HostID) bool { return host == agent.Host })
	if agent.Retired {
		hosts = append(hosts, agent.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
