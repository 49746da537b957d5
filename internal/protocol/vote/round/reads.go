package round

import "github.com/quarantine-mesh/qmesh/internal/format/manifest"

// Read is Slots for one slot.
func (s *Service) Read(id manifest.AuthorityID, slot uint64, done func(Result)) error {
	return s.Slots(id, slot, 1, func(results []Result) { done(results[0]) })
}

// Slots is History.Slots, hedged.
func (s *Service) Slots(id manifest.AuthorityID, from uint64, count int, done func([]Result)) error {
	return s.History.Slots(id, from, count, func(results []Result) { done(s.hedgeAll(results)) })
}

// Known is History.Known, hedged.
func (s *Service) Known(id manifest.AuthorityID, from uint64, limit int) []Result {
	return s.hedgeAll(s.History.Known(id, from, limit))
}

// Next returns the first result from a slot on, hedged. Before noticesFrom it looks only at outcomes.
func (s *Service) Next(id manifest.AuthorityID, from, noticesFrom uint64) []Result {
	return s.hedgeAll(s.History.Log(id).Results(from, noticesFrom, 1))
}

// Latest is History.Latest, hedged.
func (s *Service) Latest(id manifest.AuthorityID, limit int) []Result {
	return s.hedgeAll(s.History.Latest(id, limit))
}

func (s *Service) hedgeAll(results []Result) []Result {
	for i, r := range results {
		results[i] = s.hedge(r)
	}
	return results
}

// hedge calls no round overdue whose outcome this host has been shown and cannot judge yet.
// An overdue round waits for a quorum, and that one waits for a handover.
func (s *Service) hedge(r Result) Result {
	if r.State == Overdue && s.Terms.Of(r.Authority).CannotJudgeYet(r.Slot) {
		r.State, r.Reason = CatchingUp, "this host has been shown an outcome that it cannot judge until the handover has ended"
	}
	return r
}
