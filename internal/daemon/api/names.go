package api

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

func findHost(m *manifest.Manifest, name string) (manifest.HostID, error) {
	id, ok := m.HostByName(name)
	if !ok {
		return 0, refuse(connect.CodeNotFound, "manifest %d has no host %.128q", m.Number, name)
	}
	return id, nil
}

func findAuthority(m *manifest.Manifest, name string) (manifest.AuthorityID, error) {
	id, ok := m.AuthorityByName(name)
	if !ok {
		return 0, refuse(connect.CodeNotFound, "manifest %d has no authority %.128q", m.Number, name)
	}
	return id, nil
}

func hostNames(m *manifest.Manifest, hosts []manifest.HostID) []string {
	names := make([]string, len(hosts))
	for i, host := range hosts {
		names[i] = m.Hosts[host].Name
	}
	return names
}

// some lists the first few names.
func some(names []string) string {
	const most = 12
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
