package incident

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// dateOffences can date only the proofs that are about a slot.
func (r *Report) dateOffences(chain *manifest.Chain, proofs [][]byte) {
	for at, encoded := range proofs {
		p, _ := proof.Decode(encoded) // It has been verified.
		if slot, dated := tally.SlotOfOffence(p); dated {
			r.note(chain.Latest().Authorities[slot.Authority].SlotStart(slot.Number), "The slot of its offence begins. %s", r.Alarms[at].Explanation)
		}
	}
}

// readManifests goes back from the newest to the one that was in force at the first date.
func (r *Report) readManifests(chain *manifest.Chain, host manifest.HostID, until time.Time, convicted map[string]time.Time) {
	var later *manifest.Manifest
	for number := chain.Latest().Number; number > 0; number-- {
		m, err := chain.At(number)
		if err != nil {
			r.Lacks = append(r.Lacks, fmt.Sprintf("the whole of manifest %d, and so the hosts that depended on this one until then", number))
			break
		}
		if later != nil && later.Issued.Before(until) {
			r.noteChanges(m, later, host)
		}
		if later = m; m.Active(host) && m.Issued.Before(until) {
			for _, other := range m.Neighbours(host) {
				r.Neighbours = append(r.Neighbours, m.Hosts[other].Name)
			}
			r.Dependants = append(r.Dependants, dependants(m, host, until, convicted)...)
		}
		if !m.Issued.After(r.Since) {
			r.doubtDrafts(chain, m, func(earlier *manifest.Manifest) []string { return dependants(earlier, host, until, convicted) })
			break
		}
	}
	slices.Sort(r.Neighbours)
	slices.Sort(r.Dependants)
	r.Neighbours, r.Dependants = slices.Compact(r.Neighbours), slices.Compact(r.Dependants)
}

// dependants returns the hosts that have no way to the mesh but through one, before and after the others that were convicted by a time are out.
func dependants(m *manifest.Manifest, host manifest.HostID, until time.Time, convicted map[string]time.Time) (names []string) {
	var culprits []int
	for id := range m.Hosts {
		if since, guilty := convicted[m.Hosts[id].Key.String()]; guilty && since.Before(until) {
			culprits = append(culprits, id)
		}
	}
	mesh := m.Graph()
	for _, out := range [][]int{nil, culprits} {
		apart := mesh.CutOff(out...)
		for _, other := range mesh.CutOff(append(out, int(host))...) {
			if !slices.Contains(apart, other) {
				names = append(names, m.Hosts[other].Name)
			}
		}
	}
	return names
}

// doubtDrafts names the hosts that depended on this one if a manifest, drafted before the first date, was not yet in force. Nothing dates that.
func (r *Report) doubtDrafts(chain *manifest.Chain, m *manifest.Manifest, dependantsUnder func(*manifest.Manifest) []string) {
	named := slices.Clone(r.Dependants)
	for m.Number > 1 {
		late := fmt.Sprintf("if manifest %d, drafted at %s UTC, was published only after the first date", m.Number, date(m.Issued))
		earlier, err := chain.At(m.Number - 1)
		if err != nil {
			r.Lacks = append(r.Lacks, "other dependants, "+late)
			return
		}
		more := slices.DeleteFunc(dependantsUnder(earlier), func(name string) bool { return slices.Contains(named, name) })
		slices.Sort(more)
		if more = slices.Compact(more); len(more) > 0 {
			r.Lacks = append(r.Lacks, fmt.Sprintf("the dependants %q, %s", more, late))
		}
		m, named = earlier, append(named, more...)
	}
}

func (r *Report) noteChanges(was, now *manifest.Manifest, host manifest.HostID) {
	var deeds []string
	switch {
	case !was.Active(host) && now.Active(host):
		deeds = append(deeds, "admits it")
	case !was.Active(host):
		return
	case !now.Active(host):
		deeds = append(deeds, "revokes or retires it")
	case !now.Keeps(was, host):
		deeds = append(deeds, "readmits it with a new key")
	case now.Hosts[host].Key != was.Hosts[host].Key:
		deeds = append(deeds, "rotates its key")
	}
	for at, a := range now.Authorities {
		switch id := manifest.AuthorityID(at); {
		case hasPart(now, host, id) == hasPart(was, host, id):
		case hasPart(now, host, id):
			deeds = append(deeds, fmt.Sprintf("gives it a part in %q", a.Name))
		default:
			deeds = append(deeds, fmt.Sprintf("ends its part in %q", a.Name))
		}
	}
	if len(deeds) > 0 {
		r.note(now.Issued, "Manifest %d is drafted. It %s.", now.Number, strings.Join(deeds, ", and "))
	}
}

func hasPart(m *manifest.Manifest, host manifest.HostID, id manifest.AuthorityID) bool {
	return int(id) < len(m.Authorities) && (m.VotesIn(host, id) || slices.Contains(m.Authorities[id].Openers, host))
}

// hadNoPart is true only if the chain shows that for every term of an authority.
func hadNoPart(chain *manifest.Chain, host manifest.HostID, a *manifest.Authority) bool {
	if _, err := chain.At(chain.Latest().Number); err != nil { // An excerpt lists the terms of one authority at most.
		return false
	}
	id, known := chain.Latest().AuthorityByName(a.Name)
	return known && a.Term <= chain.Latest().Number && !slices.ContainsFunc(append(chain.Terms(id), a.Term), func(term uint64) bool {
		m, err := chain.Term(id, term)
		return err != nil || hasPart(m, host, id)
	})
}
