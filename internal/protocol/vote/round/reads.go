package round

import "github.com/quarantine-mesh/qmesh/internal/format/manifest"

// Read is Slots for one slot.
func (s *Service) Read(id manifest.AuthorityID, slot uint64, done func(Result)) error {
	return s.Slots(id, slot, 1, func(results []Result) { done(results[0]) })
}

// Slots is History.Slots, but calls no round overdue whose outcome this host has been shown and cannot judge yet.
// An overdue round waits for a quorum, and that one waits for a handover.
func (s *Service) Slots(id manifest.AuthorityID, from uint64, count int, done func([]Result)) error {
	return s.History.Slots(id, from, count, func(results []Result) {
		for i, r := range results {
			if t := s.termsOf(id); r.State == Overdue && t.unjudged.Has(r.Slot) && t.uncertified() {
				results[i].State, results[i].Reason = CatchingUp, "this host has been shown an outcome that it cannot judge until the handover has ended"
			}
		}
		done(results)
	})
}
