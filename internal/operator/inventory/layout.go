package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// Lay makes body describe the mesh and the inventory. Entries that body already
// has keep their identifiers, and are retired if the files no longer name them.
// New hosts get only a name.
func (inv *Inventory) Lay(body *manifest.Body, mesh *topology.Topology) error {
	hosts := map[string]manifest.HostID{}
	for id := range body.Hosts {
		hosts[key(body.Hosts[id].Name)], body.Hosts[id].Retired = manifest.HostID(id), true
	}
	for _, name := range mesh.Names {
		body.Hosts[place(hosts, name, &body.Hosts, manifest.Host{Name: name})].Retired = false
	}
	inMesh := func(name string) bool {
		id, known := hosts[key(name)]
		return known && body.Active(id)
	}
	body.Links, body.Lines = nil, nil
	for _, given := range mesh.Links {
		link := manifest.Between(hosts[key(mesh.Names[given.A])], hosts[key(mesh.Names[given.B])])
		body.Links = append(body.Links, link)
		body.Declare(link, given.Line())
	}

	agents := map[string]manifest.AgentID{}
	for id := range body.Agents {
		agents[key(body.Agents[id].Name)], body.Agents[id].Retired = manifest.AgentID(id), true
	}
	for _, agent := range inv.Agents {
		if !inMesh(agent.Host) {
			return errors.Join(fmt.Errorf("agent %q is on host %q, which the topology does not have", agent.Name, agent.Host), sheet.Misspelt(agent.Host, mesh.Names))
		}
		id := place(agents, agent.Name, &body.Agents, manifest.Agent{Name: agent.Name})
		body.Agents[id] = manifest.Agent{Name: body.Agents[id].Name, Host: hosts[key(agent.Host)]}
	}

	authorities := map[string]manifest.AuthorityID{}
	for id := range body.Authorities {
		a := &body.Authorities[id]
		authorities[key(a.Name)], a.Retired, a.Proposers = manifest.AuthorityID(id), true, nil
	}
	for _, from := range inv.Authorities {
		id := place(authorities, from.Name, &body.Authorities, manifest.Authority{Name: from.Name})
		a := &body.Authorities[id]
		a.Period, a.Deadline, a.WinPermille = from.Period, from.Deadline, from.WinPermille
		mostSteps := tally.MostSteps(len(from.Voters))
		a.Caps = a.OrDefault()
		a.MaxSteps = min(a.MaxSteps, mostSteps)
		if inv.Defaults != nil {
			inv.Defaults(&a.Caps)
		}
		a.MaxValidity, a.MaxSteps = cmp.Or(from.MaxValidity, a.MaxValidity), cmp.Or(from.MaxSteps, a.MaxSteps)
		if a.MaxSteps > mostSteps {
			return fmt.Errorf("authority %q: with %d voters an amount can have at most %d steps, not %d", a.Name, len(from.Voters), mostSteps, a.MaxSteps)
		}
		if from.HasTolerance {
			a.Tolerance = from.Tolerance
		}
		a.Retired, a.Openers, a.Proposers, a.Voters = false, nil, nil, nil
		for _, agent := range from.Voters {
			a.Voters = append(a.Voters, agents[key(agent.Name)])
		}
		for _, agent := range from.Proposers {
			a.Proposers = append(a.Proposers, agents[key(agent.Name)])
			if !slices.Contains(a.Openers, hosts[key(agent.Host)]) {
				a.Openers = append(a.Openers, hosts[key(agent.Host)])
			}
		}
	}
	if inv.Archivers != nil {
		body.Archivers = nil
	}
	for _, name := range inv.Archivers {
		if !inMesh(name) {
			return fmt.Errorf("the archiver %q is no host of the topology", name)
		}
		body.Archivers = append(body.Archivers, hosts[key(name)])
	}
	body.Archivers = slices.DeleteFunc(body.Archivers, func(host manifest.HostID) bool { return !body.Active(host) })
	setup.Complete(body)
	return nil
}

// key is the same for all forms of one Unicode text, so that a name that was saved in another form is not taken for a new one.
func key(name string) string { return norm.NFC.String(name) }

// place returns the identifier for a name, appending an entry if the name is new.
func place[ID ~uint32, T any](ids map[string]ID, name string, list *[]T, fresh T) ID {
	name = key(name)
	if _, ok := ids[name]; !ok {
		ids[name], *list = ID(len(*list)), append(*list, fresh)
	}
	return ids[name]
}
