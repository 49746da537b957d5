package api

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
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

// searchedRounds is how many of the latest rounds are searched for an id that no saved round has.
const searchedRounds = 256

// findRound is findAuthority for a round, which may also be named as AUTHORITY/ID with no slot. Names and ids may both hold a slash.
func findRound(n *node.Node, name string, slot uint64) (manifest.AuthorityID, uint64, error) {
	m := n.Env.Manifest()
	id, err := findAuthority(m, name)
	if err == nil {
		return id, slot, nil
	}
	if slot != 0 { // What looked like a slot is the end of an id.
		name = fmt.Sprintf("%s/%d", name, slot)
	}
	for i, a := range m.Authorities {
		motion, named := strings.CutPrefix(name, a.Name+"/")
		if !named {
			continue
		}
		id = manifest.AuthorityID(i)
		if result, held := n.Rounds.History.Log(id).RoundOf(motion); held && result.Slot != 0 {
			return id, result.Slot, nil
		}
		for _, result := range n.Rounds.Latest(id, searchedRounds) {
			if full := result.Motion.ID; full == motion || full == tally.Dated(motion, tally.DateOf(full)) {
				return id, result.Slot, nil
			}
		}
		err = refuse(connect.CodeNotFound, "this host knows of no round of %q with the id %.128q: ask at one of its voting hosts, or give the slot, which `qmesh rounds` and `qmesh decisions` list", a.Name, motion)
	}
	return 0, 0, err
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
