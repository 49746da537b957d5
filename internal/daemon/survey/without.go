package survey

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Without returns a network to survey that lacks some hosts, and names the authorities that end with them. Its hosts have new numbers.
func Without(body *manifest.Body, gone []int) (rest *manifest.Body, ended []string) {
	rest = &manifest.Body{Hosts: slices.Clone(body.Hosts), Links: slices.Clone(body.Links), Agents: slices.Clone(body.Agents), Authorities: slices.Clone(body.Authorities)}
	rest.Settings, rest.Archivers = body.Settings, slices.Clone(body.Archivers)
	for id := range rest.Authorities {
		rest.Authorities[id].Proposers = nil
	}
	for _, host := range gone {
		rest.Drop(manifest.HostID(host))
	}
	number, kept := make([]manifest.HostID, len(rest.Hosts)), manifest.HostID(0)
	for id, host := range rest.Hosts {
		if !host.Retired {
			number[id] = kept
			kept++
		}
	}
	rest.Hosts = slices.DeleteFunc(rest.Hosts, func(h manifest.Host) bool { return h.Retired })
	for i, link := range rest.Links {
		rest.Links[i].A, rest.Links[i].B = number[link.A], number[link.B]
	}
	for i, host := range rest.Archivers {
		rest.Archivers[i] = number[host]
	}
	for i, agent := range rest.Agents {
		rest.Agents[i].Host = number[agent.Host]
	}
	rest.Authorities = slices.DeleteFunc(rest.Authorities, func(a manifest.Authority) bool {
		if a.Retired {
			ended = append(ended, a.Name)
			return true
		}
		for i, host := range a.Openers { // Drop has made the list anew.
			a.Openers[i] = number[host]
		}
		return false
	})
	return rest, ended
}
