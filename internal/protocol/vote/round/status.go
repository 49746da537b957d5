package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// Status is this host's view of one authority for which it votes or opens.
type Status struct {
	// Term is the one in force, and HandingOver is set while a newer one waits.
	Term        uint64
	HandingOver bool
	// Unconfirmed is set if no actuator may act on that term's tallies meanwhile.
	Unconfirmed bool
	// CatchingUp is set while its history may be incomplete.
	CatchingUp bool
	// LeftOut lists the openers that keep leaving out this host's ballot.
	LeftOut []standby.LeftOut
	// Overdue counts the slots that wait for closers, and not those opened under a clock that was ahead. Last is the newest result, or nil.
	Overdue int
	Last    *Result
}

// Status describes each authority for which this host votes or opens, in order.
func (s *Service) Status() (all []Status) {
	s.each(func(a *authority) {
		if status, ok := s.StatusOf(a.id); ok {
			all = append(all, status)
		}
	})
	return all
}

// StatusOf describes one authority, if this host votes or opens for it.
func (s *Service) StatusOf(id manifest.AuthorityID) (Status, bool) {
	a := s.authorities[id]
	if a == nil || a.spec().Retired {
		return Status{}, false
	}
	agreement, err := a.terms.Agreement(a.currentSlot())
	if err != nil {
		return Status{}, false
	}
	status := Status{
		Term: agreement.Slot.Term, HandingOver: agreement.Slot.Term != a.spec().Term,
		CatchingUp: a.history.LacksRounds(), LeftOut: a.rota.LeftOut(),
	}
	if last := s.Latest(a.id, 1); len(last) > 0 && s.Follows(id) {
		status.Last = &last[0]
	}
	if last := status.Last; status.HandingOver {
		status.Unconfirmed = !(tally.Word{Slot: agreement.Slot, Members: agreement.Everyone()}).Orders(s.env.Chain) || (last != nil && last.State == Saved && !s.Terms.Confirmed(last.Record))
	}
	status.Overdue = a.countOverdue()
	return status, true
}

// countOverdue counts the slots that wait on disk too.
func (a *authority) countOverdue() (count int) {
	begun, stored := history.Span{Below: a.currentSlot() + 1}, *a.pendingSlots(a.id)
	count = int(stored.Count(begun))
	for number, sl := range a.slots {
		if begun.Has(number) && stored.Has(number) {
			count--
		}
		if begun.Has(number) && sl.closing.left && !a.terms.CannotJudgeYet(number) {
			count++
		}
	}
	return count
}

// Running reports whether this host knows of a round of an authority that has neither an outcome nor passed its deadline.
func (s *Service) Running(id manifest.AuthorityID) bool {
	return s.Serves(id) && slices.ContainsFunc(s.authorities[id].live(), func(sl *slot) bool { return sl.inOpenersView(sl.cause.Motion) })
}

// Serves reports whether this host takes part in an authority's rounds.
func (s *Service) Serves(id manifest.AuthorityID) bool { return s.authorities[id] != nil }

// Follows is Serves, unless no round comes to this host unasked: it has left the term in force, or waits to join a later one.
func (s *Service) Follows(id manifest.AuthorityID) bool {
	m, err := s.env.Manifest(), error(nil)
	if !s.Serves(id) || m.Authorities[id].Retired {
		return s.Serves(id)
	}
	if term := s.Terms.Of(id).InForce(); term != m.Authorities[id].Term {
		m, err = s.env.Chain.At(term)
	}
	return err == nil && (m.VotesIn(s.env.Self, id) || slices.Contains(m.Authorities[id].Openers, s.env.Self))
}

// LeftOutBy reports whether an opener keeps leaving this host's ballot out of tallies that it could have changed.
func (s *Service) LeftOutBy(id manifest.AuthorityID, opener core.HostID) bool {
	return s.Serves(id) && s.authorities[id].rota.LeftOutBy(opener)
}
