package feeders

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// RelyOnVoters gives the setting mesh.relies_on_voters to each gateway that has no meter for a sag, if most voters of its feeders have one.
// It takes the operator's own settings of all gateways, which overrule it.
func RelyOnVoters(b *manifest.Body, own map[manifest.AgentID][]step.Keys) {
	metered := map[manifest.AgentID]bool{}
	for agent, settings := range own {
		metered[agent] = seesSags(overlay(step.Keys{}, settings))
	}
	watched := make([]bool, len(b.Authorities))
	for i := range b.Authorities {
		voters := b.Authorities[i].Voters
		blind := slices.DeleteFunc(slices.Clone(voters), func(voter manifest.AgentID) bool { return metered[voter] })
		watched[i] = 2*len(blind) < len(voters)
	}
	for agent, settings := range own {
		unwatched := func(f manifest.Feeder) bool {
			return !f.Retired && !watched[f.Authority] && slices.Contains(f.Gateways, agent)
		}
		if !metered[agent] && !slices.ContainsFunc(b.Feeders, unwatched) {
			own[agent] = slices.Insert(settings, 0, step.Keys{"mesh": step.Keys{"relies_on_voters": true}})
		}
	}
}

// seesSags reports whether a file has a question that sheds by a meter of the whole grid. One that may be for oil does not count.
func seesSags(file step.Keys) bool {
	questions := table(file, "question")
	for name, q := range questions {
		restored := slices.ContainsFunc(slices.Collect(maps.Values(questions)), func(other any) bool { return valueOf(other, "restores") == name })
		sheds := valueOf(q, "restores") == nil && (restored || valueOf(q, "amounts") != nil || valueOf(q, "open") != nil)
		hasThreshold := valueOf(q, "vote") != nil || valueOf(q, "propose") != nil
		if sheds && hasThreshold && valueOf(q, "point") != nil && valueOf(q, "local") == false {
			return true
		}
	}
	return false
}

// Unguarded gathers the breakers that no restore will close, for want of a counter or of a meter for a sag.
type Unguarded struct{ uncounted, unmetered []string }

// Warnings returns a line for each of those wants.
func (u *Unguarded) Warnings() string {
	line := func(breakers []string, remedy string) string {
		if len(breakers) == 0 {
			return ""
		}
		return fmt.Sprintf("warning: no restore will close %d of the feeders, such as %q: %s\n", len(breakers), breakers[0], remedy)
	}
	return line(u.uncounted, `give each its counter in the column "Operations", or its breaker operations = "none" in gateway-AGENT.toml`) +
		line(u.unmetered, "give their gateways, or most voters, a question that sheds by a meter of the whole grid, with local = false")
}

// Add takes a gateway's file.
func (u *Unguarded) Add(text []byte) error {
	file := step.Keys{}
	if err := toml.Unmarshal(text, &file); err != nil {
		return err
	}
	breakers, blind := table(file, "breaker"), !seesSags(file) && valueOf(file["mesh"], "relies_on_voters") != true
	for _, name := range slices.Sorted(maps.Keys(breakers)) {
		if valueOf(breakers[name], "close") == nil {
			continue
		}
		if valueOf(breakers[name], "operations") == nil && !slices.Contains(u.uncounted, name) {
			u.uncounted = append(u.uncounted, name)
		}
		if blind && !slices.Contains(u.unmetered, name) {
			u.unmetered = append(u.unmetered, name)
		}
	}
	return nil
}
