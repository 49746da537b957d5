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
	// CutOff leaves out the hosts that others cut off anyway.
	CutOff []string
	// Authorities has the worst off first.
	Authorities []Spares
}

// Spares says at least how many more hosts an authority could lose: as things are, and with the host stopped or revoked.
type Spares struct {
	Name                  string
	Now, Stopped, Revoked int
}

// cases returns the meshes in which a removal is judged: if quarantined hosts stop relaying, as it runs, and once all that is down has returned.
// In each, Down holds the hosts that carry nothing.
func (c Condition) cases() (distrusting, running, mended Condition) {
	return c.Distrusting(), c, Condition{Quarantined: c.Quarantined, Outgoing: c.Outgoing}
}

// Distrusting returns the condition if quarantined hosts stop relaying.
func (c Condition) Distrusting() Condition {
	c.Down = slices.Concat(c.Down, c.Quarantined)
	return c
}

// ImpactOf shares one search's steps among the authorities. It lists those that are near the host, and any that would lose a voter or opener with it.
func ImpactOf(m *manifest.Manifest, c Condition, host manifest.HostID, near func(manifest.AuthorityID) bool) (impact Impact) {
	draft := m.Next(m.Issued, "")
	draft.Drop(host)
	draft.SetTerms(m)
	n, revoked := newNetwork(&m.Body).in(c), newNetwork(&draft.Body).in(c)
	lost := cutOffBy(&m.Body, c, int(host))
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
	stopped := slices.Concat(StoppedBy(m, &draft.Body, c), CannotHandOver(&m.Body, &draft.Body, c))
	for _, id := range ids {
		s := Spares{m.Authorities[id].Name, n.spare(id, c), n.spare(id, c, int(host)), Down}
		if !draft.Authorities[id].Retired && !slices.Contains(stopped, s.Name) {
			s.Revoked = revoked.spare(id, c, int(host))
		}
		impact.Authorities = append(impact.Authorities, s)
	}
	slices.SortStableFunc(impact.Authorities, func(a, b Spares) int { return cmp.Compare(min(a.Stopped, a.Revoked), min(b.Stopped, b.Revoked)) })
	return impact
}

// cutOffBy returns the hosts that depend on one, whether that is running, down or quarantined.
func cutOffBy(body *manifest.Body, c Condition, host int) (lost []int) {
	distrusting, running, mended := c.cases()
	for _, each := range []Condition{distrusting, running, mended} {
		n := newNetwork(body).in(each)
		others := slices.DeleteFunc(n.numbers(each.Down), func(v int) bool { return v == host })
		already := n.graph.CutOff(others...)
		lost = append(lost, slices.DeleteFunc(n.graph.CutOff(append(others, host)...), func(v int) bool { return slices.Contains(already, v) })...)
	}
	return slices.Compact(slices.Sorted(slices.Values(lost)))
}

// spare is 0 for an authority that decides only for as long as quarantined hosts relay.
func (n network) spare(id int, c Condition, stopped ...int) int {
	gone := slices.Concat(stopped, n.numbers(c.Down))
	_, atLeast := n.newStopper(id, slices.Concat(gone, n.numbers(c.Quarantined))).fewest()
	if atLeast == 0 && n.bestOutlook(id, n.parts(gone...)).Opener != "" {
		return 0
	}
	return atLeast - 1
}

// StoppedBy names the authorities that decide, as things are or once all that is down has returned, and would not under a draft, which may retire them.
// It counts on what the draft brings in only in the latter case, and for a forced handover, which waits in any case.
func StoppedBy(was *manifest.Manifest, draft *manifest.Body, c Condition) (names []string) {
	distrusting, running, mended := c.cases()
	stops := []func(id int) bool{stopsIn(&was.Body, draft, mended, mended)}
	for _, each := range []Condition{distrusting, running} {
		atOnce, onceStarted := stopsIn(&was.Body, draft, each, each.Under(was, draft)), stopsIn(&was.Body, draft, each, each)
		stops = append(stops, func(id int) bool {
			if a := draft.Authorities[id]; a.Term == draft.Number && a.ForcedFrom != 0 {
				return onceStarted(id)
			}
			return atOnce(id)
		})
	}
	for id, a := range was.Authorities {
		if slices.ContainsFunc(stops, func(stop func(int) bool) bool { return stop(id) }) {
			names = append(names, a.Name)
		}
	}
	return names
}

// stopsIn returns whether an authority decides in one condition, and would not in another under a draft.
func stopsIn(was, draft *manifest.Body, now, then Condition) func(id int) bool {
	decides := func(body *manifest.Body, c Condition) func(id int) bool {
		n := newNetwork(body).in(c)
		part := n.parts(n.numbers(c.Down)...)
		return func(id int) bool { return !body.Authorities[id].Retired && n.bestOutlook(id, part).Opener != "" }
	}
	before, after := decides(was, now), decides(draft, then)
	hadQuorum, hasQuorum := quorumsUnder(was, now), quorumsUnder(draft, then)
	return func(id int) bool {
		goesOn := before(id)
		if outgoing := now.Outgoing[was.Authorities[id].Name]; len(outgoing) > 0 {
			goesOn = hadQuorum(outgoing[0], id)
		}
		deprived := slices.ContainsFunc(now.toHandOver(was, draft, id), func(term *manifest.Body) bool { return hadQuorum(term, id) && !hasQuorum(term, id) })
		return before(id) && !after(id) || goesOn && deprived
	}
}
