package enrol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// right is something that a manifest lets an agent do, or lets be done to a feeder. It goes by names, since branches number new entries apart.
type right struct {
	// name is the agent's or the feeder's, and what says the rest in words.
	name, what string
	// grant is set for a dispatcher's, with the names of its approvers.
	grant     *manifest.Grant
	approvers []string
}

// rightsIn returns a manifest's, by their words.
func rightsIn(m *manifest.Manifest) map[string][]right {
	rights := map[string][]right{}
	add := func(r right) { rights[r.what] = append(rights[r.what], r) }
	for _, a := range m.Authorities {
		for _, name := range m.AgentNames(a.Proposers) {
			if !a.Retired {
				add(right{name: name, what: fmt.Sprintf("the right of agent %q to propose to %q", name, a.Name)})
			}
		}
	}
	for at, g := range m.Grants {
		name := m.Agents[g.Agent].Name
		add(right{name, fmt.Sprintf("some or all of the right of dispatcher %q to give orders to %q", name, m.Authorities[g.Authority].Name), &m.Grants[at], m.AgentNames(g.Approvers)})
	}
	for _, f := range m.Feeders {
		if f.Retired {
			continue
		}
		if f.Ordered {
			add(right{name: f.Name, what: fmt.Sprintf("the leave to shed feeder %q by order", f.Name)})
		}
		if f.UnderFrequency {
			add(right{name: f.Name, what: fmt.Sprintf("the leave to shed feeder %q on under-frequency", f.Name)})
		}
		for _, name := range m.AgentNames(f.Gateways) {
			add(right{name: name, what: fmt.Sprintf("the right of gateway %q to switch feeder %q", name, f.Name)})
		}
	}
	return rights
}

// within reports whether a right allows no more than another in the same words.
func (r right) within(other right) bool {
	g, wider := r.grant, other.grant
	if g == nil {
		return true
	}
	groups := len(wider.Groups) == 0 || (len(g.Groups) > 0 && isSubset(g.Groups, wider.Groups))
	return groups && g.LimitKW <= wider.LimitKW && g.AloneKW <= wider.AloneKW && g.Rotation >= wider.Rotation && isSubset(r.approvers, other.approvers)
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

// regained returns the kept branch's rights that the left one, whose manifests are given, has taken away or cut down.
func (f Fork) regained(history []*manifest.Manifest) (regained []right) {
	left, cut := rightsIn(f.Left.Latest()), map[string]bool{}
	beyondLeft := func(r right) bool { return !slices.ContainsFunc(left[r.what], r.within) }
	for _, m := range history {
		for what, rights := range rightsIn(m) {
			cut[what] = cut[what] || slices.ContainsFunc(rights, beyondLeft)
		}
	}
	for what, rights := range rightsIn(f.Kept.Latest()) {
		if at := slices.IndexFunc(rights, beyondLeft); cut[what] && at >= 0 {
			regained = append(regained, rights[at])
		}
	}
	slices.SortFunc(regained, func(x, y right) int { return strings.Compare(x.what, y.what) })
	return regained
}

// revivesCredential reports whether the kept branch takes a credential that the left one has ended by retiring its agent, if only for a while.
func (f Fork) revivesCredential(history []*manifest.Manifest, agent int) bool {
	last, kept := f.Left.Latest().Agents[agent], f.Kept.Latest()
	id, named := kept.AgentByName(last.Name)
	if !named || kept.Agents[id].Retired || !f.Left.Latest().Active(last.Host) { // One that went with its host comes back with it.
		return false
	}
	retiredIn := func(m *manifest.Manifest) bool { return agent < len(m.Agents) && m.Agents[agent].Retired }
	for i := 1; i < len(history); i++ {
		if retiredIn(history[i]) && !retiredIn(history[i-1]) && (last.Retired || history[i].Number > f.Kept.AgentSince(id)) {
			return true
		}
	}
	return false
}
