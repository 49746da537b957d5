package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// longestYield is how long an overdue slot waits for other rounds. It leaves time to close within 5 s, even past a dead closer.
const longestYield = 3 * time.Second

// hasWaited puts the present slot first: while rounds are in flight, a slot that has only just become overdue waits.
// One that was long overdue when this host was told of it does not, or each closer that is told would let its turn go by.
func (sl *slot) hasWaited() bool {
	lateBy := sl.env.Wall().Sub(sl.cause.Motion.Opened) - sl.Deadline
	if lateBy > 3*longestYield && sl.voting.followed == nil && sl.opening == nil && !sl.reloaded {
		return true
	}
	waited := sl.env.Now() - sl.closing.leftAt
	return sl.recordDueIn() <= 0 && waited >= 0 && (!sl.votingNow() || waited >= sl.yield() || sl.isSpoiled())
}

func (s *Service) authoritiesBehind() (count int) {
	for _, a := range s.authorities {
		if a.hasOverdue() {
			count++
		}
	}
	return count
}

// manyAreBehind reports whether so many authorities have overdue slots that the mesh is short of time, or this host is cut off. Floods mend neither.
func (s *Service) manyAreBehind() bool {
	behind := s.authoritiesBehind()
	return behind > 2 && 2*behind > len(s.authorities)
}

func (a *authority) hasOverdue() bool {
	for _, sl := range a.slots {
		if sl.closing.left {
			return true
		}
	}
	return false
}

// yield returns how long an overdue slot waits for the rounds in flight. If most authorities are behind, the
// mesh has no time to spare. Otherwise the fault lies with a few openers, and their voters should soon know.
func (sl *slot) yield() time.Duration {
	if sl.env.ShortOfCPU() { // The budget has left room for closing.
		return 0
	}
	if 2*sl.auth.authoritiesBehind() > len(sl.auth.authorities) {
		return min(quorum.Pace(sl.Agreement)*3/2, longestYield)
	}
	if sl.env.Load() == core.Strained { // Rounds that will be saved are then in their last step.
		return quorum.Pace(sl.Agreement) * 2 / 3
	}
	return quorum.Pace(sl.Agreement) / 6
}

// votingNow reports whether this host is in the middle of any round, or is likely to hear of one at any moment.
// That is so when the present slot has just begun, and when this host has just woken from a stall in it.
func (sl *slot) votingNow() bool {
	a, present := sl.auth, sl.auth.currentSlot()
	moment := min(turnLength(sl.Agreement), sl.Period/turnsPerPace)
	fresh := a.env.Wall().Sub(sl.SlotStart(present)) < moment || (sl.Slot.Number < present && a.env.Now()-sl.closing.leftAt < 2*moment)
	if fresh && !a.decided(present) {
		return true
	}
	for _, other := range a.authorities {
		for _, open := range other.slots {
			if open.voting.followed != nil && !open.closing.left {
				return true
			}
		}
	}
	return false
}
