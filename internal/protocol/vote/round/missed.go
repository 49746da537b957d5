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
		switch {
		case a.calm() && (overdue && lacks || !overdue && sl == nil):
			a.history.Seek(number, overdue)
		case !overdue && sl == nil: // An overdue round is fetched in any case.
			a.seekOnceCalm(number)
		}
	})
}

// calm is false where hosts are short of time. Rounds are then late or left out, and requests would add to that.
func (a *authority) calm() bool { return !a.behind() && a.env.Load() == core.Calm }

// seekOnceCalm asks for the rounds from a slot on, unless one has been heard of by then. Its motion names those before it.
func (a *authority) seekOnceCalm(number uint64) {
	a.env.After(min(a.spec().Period, time.Second), func() {
		switch {
		case a.history.LastUsed(a.currentSlot()+1) >= number:
		case a.calm():
			a.history.CopyNewest()
		default:
			a.seekOnceCalm(number)
		}
	})
}
