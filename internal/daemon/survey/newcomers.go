package survey

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Newcomers names the hosts that a draft adds or readmits. Their machines can join only once it is signed, and somebody has started them.
func Newcomers(was *manifest.Manifest, draft *manifest.Body) (names []string) {
	for at, host := range draft.Hosts {
		if id := manifest.HostID(at); draft.Active(id) && (at >= len(was.Hosts) || !was.Active(id) || !draft.Keeps(was, id)) {
			names = append(names, host.Name)
		}
	}
	return names
}

// Under returns the condition just after a draft is published: neither its new hosts nor its new agents are running.
func (c Condition) Under(was *manifest.Manifest, draft *manifest.Body) Condition {
	c.Down = slices.Concat(c.Down, Newcomers(was, draft))
	silent := map[string][]string{}
	for id, old := range was.Authorities {
		if len(c.Silent[old.Name]) == len(old.Voters) { // That says nothing of any agent.
			continue
		}
		for _, voter := range draft.Authorities[id].Voters {
			if name := draft.Agents[voter].Name; int(voter) >= len(was.Agents) || slices.Contains(c.Silent[old.Name], name) {
				silent[old.Name] = append(silent[old.Name], name)
			}
		}
	}
	c.Silent = silent
	return c
}
