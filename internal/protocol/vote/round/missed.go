package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// An outcome that has not come one part in missedShare of a pace after its round's deadline is taken for lost.
const missedShare = 8

// seekMissed is given each result. Nothing repeats an outcome that a link or a relay has lost, so a voter asks its peers for one that is due:
// that of an overdue round, or of the round after a steady run of them, which it may have missed altogether. That costs nothing while outcomes come.
func (s *Service) seekMissed(r Result) {
	a, m := s.authorities[r.Authority], r.Motion
	switch {
	case a == nil || m == nil || m.Opener() == s.env.Self:
	case r.State == Overdue:
		a.seekAt(m.Opened, r.Slot, true)
	case r.State == Saved && m.Previous+1 == r.Slot:
		a.seekAt(m.Opened.Add(a.spec().Period), r.Slot+1, false)
	}
}

// seekAt asks for a slot's outcome, if it is still unknown just after the deadline of a round that opened at the given time.
func (a *authority) seekAt(opened time.Time, number uint64, overdue bool) {
	spec := a.spec()
	wait := opened.Add(spec.Deadline + quorum.PaceFor(spec.Deadline)/missedShare).Sub(a.env.Wall())
	if wait < -spec.Period || wait > 2*(spec.Period+spec.Deadline) { // It is old news, or a clock is wrong.
		return
	}
	a.env.After(wait, func() {
		sl := a.slots[number]
		lacks := sl != nil && sl.offered == 0 && (sl.cause.Tally == nil || !sl.cause.Tally.Failed())
		// Where hosts are short of time, rounds are late or left out, and requests would add to that.
		if !a.behind() && a.env.Load() == core.Calm && (overdue && lacks || !overdue && sl == nil) {
			a.history.Seek(number, overdue)
		}
	})
}
