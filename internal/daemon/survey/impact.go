package survey

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Down is the spare of an authority that cannot decide.
const Down = -1

// Impact is what doing without one host would do to a mesh.
type Impact struct {
	// CutOff leaves out the hosts that are cut off already.
	CutOff []string
	// Authorities has the worst off first.
	Authorities []Spares
}

// Spares says at least how many more hosts an authority could lose: as things are, and with the host stopped or revoked.
type Spares struct {
	Name                  string
	Now, Stopped, Revoked int
}

// ImpactOf shares one search's steps among the authorities. It lists those that are near the host, and any that would lose a voter or opener with it.
func ImpactOf(m *manifest.Manifest, c Condition, host manifest.HostID, near func(manifest.AuthorityID) bool) (impact Impact) {
	draft := m.Next(m.Issued, "")
	draft.Drop(host)
	draft.SetTerms(m)
	n, revoked := newNetwork(&m.Body).in(c), newNetwork(&draft.Body).in(c)
	out := n.numbers(slices.Concat(c.Down, c.Quarantined))
	already, without := n.graph.CutOff(out...), append(slices.Clip(out), int(host))
	lost := slices.DeleteFunc(n.graph.CutOff(without...), func(v int) bool { return slices.Contains(already, v) })
	impact.CutOff = n.names(lost)
	var ids []int
	for id, a := range m.Authorities {
		member := func(v int) bool { return n.seats[id][v] > 0 || slices.Contains(a.Openers, manifest.HostID(v)) }
		if !a.Retired && (near(manifest.AuthorityID(id)) || member(int(host)) || slices.ContainsFunc(lost, member)) {
			ids = append(ids, id)
		}
	}
	n.mostSteps = searchSteps / max(1, len(ids))
	revoked.mostSteps = n.mostSteps
	stuck := CannotHandOver(&m.Body, &draft.Body, c)
	for _, id := range ids {
		s := Spares{m.Authorities[id].Name, n.spare(id, out), n.spare(id, without), Down}
		if !draft.Authorities[id].Retired && !slices.Contains(stuck, s.Name) {
			s.Revoked = revoked.spare(id, without)
		}
		impact.Authorities = append(impact.Authorities, s)
	}
	slices.SortStableFunc(impact.Authorities, func(a, b Spares) int { return cmp.Compare(min(a.Stopped, a.Revoked), min(b.Stopped, b.Revoked)) })
	return impact
}

func (n network) spare(id int, stopped []int) int {
	_, atLeast := n.newStopper(id, stopped).fewest()
	return atLeast - 1
}

// StoppedBy names the authorities that decide in a mesh as it is, and would not under a draft, which may retire them.
func StoppedBy(was, draft *manifest.Body, c Condition) (names []string) {
	decides := func(body *manifest.Body) func(id int) bool {
		n := newNetwork(body).in(c)
		part := n.parts(n.numbers(slices.Concat(c.Down, c.Quarantined))...)
		return func(id int) bool { return !body.Authorities[id].Retired && n.bestOutlook(id, part).Opener != "" }
	}
	before, after, stuck := decides(was), decides(draft), CannotHandOver(was, draft, c)
	for id, a := range was.Authorities {
		if before(id) && (!after(id) || slices.Contains(stuck, a.Name)) {
			names = append(names, a.Name)
		}
	}
	return names
}
