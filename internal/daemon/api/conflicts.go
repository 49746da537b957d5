package api

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// conflict is a host's word that a tally which it holds is void, or that its id was saved twice.
type conflict struct {
	host core.HostID
	slot uint64
}

// conflicts returns the earliest that is reported of each authority.
func (s survey) conflicts() map[manifest.AuthorityID]conflict {
	earliest := map[manifest.AuthorityID]conflict{}
	for host := range core.HostID(len(s.node.Env.Manifest().Hosts)) {
		for _, slot := range s.watch.Report(host).Conflicts {
			if known, ok := earliest[slot.Authority]; !ok || slot.Number < known.slot {
				earliest[slot.Authority] = conflict{host, slot.Number}
			}
		}
	}
	return earliest
}

func (r *readings) addConflicts(hosts survey) {
	reported := hosts.conflicts()
	for id, a := range hosts.node.Env.Manifest().Authorities {
		r.add("authority_conflict_slot", "The slot of a tally that some host has found to be void, or whose id was saved twice. 0 if there was none for a day.", float64(reported[manifest.AuthorityID(id)].slot), "authority", a.Name)
	}
}

// conflictConcerns names the tallies that were called saved, and must not be relied on.
func (s survey) conflictConcerns() (concerns []string) {
	m, reported := s.node.Env.Manifest(), s.conflicts()
	for id := range manifest.AuthorityID(len(m.Authorities)) {
		name := m.Authorities[id].Name
		own, found := s.node.Rounds.History.Log(id).Conflict()
		var concern string
		switch other, isReported := reported[id]; {
		case found && own.Again != 0:
			concern = fmt.Sprintf("%q was saved twice, in slots %d and %d of %s", own.ID, own.Slot, own.Again, name)
		case found:
			concern = fmt.Sprintf("a forced handover has voided the tally of %q in slot %d of %s", own.ID, own.Slot, name)
		case isReported:
			concern = fmt.Sprintf("%s says that the tally in slot %d of %s is void, or that its id was saved twice", m.Hosts[other.host].Name, other.slot, name)
		default:
			continue
		}
		if found && own.More > 0 {
			concern += fmt.Sprintf(", and the log names %d more", own.More)
		}
		concerns = append(concerns, concern+": check what was switched")
	}
	return concerns
}
