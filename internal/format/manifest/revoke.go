package manifest

import "slices"

// Drop takes hosts out of the mesh and out of every authority. An authority that
// is left without a voter or a host is retired as it was.
func (b *Body) Drop(hosts ...HostID) {
	dropped := func(host HostID) bool { return slices.Contains(hosts, host) }
	onDropped := func(agent AgentID) bool { return dropped(b.Agents[agent].Host) }
	for _, host := range hosts {
		b.Hosts[host].Retired = true
	}
	b.Links = slices.DeleteFunc(b.Links, func(l Link) bool { return dropped(l.A) || dropped(l.B) })
	b.Archivers = slices.DeleteFunc(b.Archivers, dropped)
	for id := range b.Authorities {
		a := &b.Authorities[id]
		openers := slices.DeleteFunc(slices.Clone(a.Openers), dropped)
		voters := slices.DeleteFunc(slices.Clone(a.Voters), onDropped)
		a.Retired = a.Retired || len(openers) == 0 || len(voters) == 0
		if !a.Retired {
			a.Openers, a.Voters, a.Proposers = openers, voters, slices.DeleteFunc(a.Proposers, onDropped)
		}
	}
	b.Grants = slices.DeleteFunc(b.Grants, func(g Grant) bool { return onDropped(g.Agent) })
}
