package round

import (
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

const (
	// longestYield is how long an overdue slot waits for other rounds. It leaves time to close within 5 s, even past a dead closer.
	longestYield = 3 * time.Second
	// Where time is tight, the slots that a whole period has left are taken up one by one within longestSpread.
	// With the yield, that leaves time to close within 15 s. Those of up to fewBehind authorities need no spreading.
	longestSpread, fewBehind = 8 * time.Second, 2
)

// hasWaited puts the present slot first: while rounds are in flight, a slot that has only just become overdue waits.
func (sl *slot) hasWaited() bool {
	waited := sl.env.Now() - sl.closing.leftAt - sl.spread()
	return sl.recordDueIn() <= 0 && waited >= 0 && (!sl.votingNow() || waited >= sl.yield())
}

// tight reports whether closers could make open rounds miss. A host that leaves slots out has made room for them.
func (s *Service) tight() bool { return s.budget.Tight() && !s.env.ShortOfCPU() }

// spread returns how long a slot lets other authorities' go first. Every host draws the same lot.
func (sl *slot) spread() time.Duration {
	if !sl.auth.tight() {
		return 0
	}
	lot := rand.New(rand.NewPCG(sl.Slot.Number, uint64(sl.auth.id))).Float64()
	sl.closing.crowd = max(sl.closing.crowd, sl.auth.authoritiesBehind()-fewBehind)
	return time.Duration(lot * float64(sl.closing.crowd) / float64(len(sl.auth.authorities)) * float64(longestSpread))
}

func (s *Service) authoritiesBehind() (count int) {
	for _, a := range s.authorities {
		if a.hasOverdue() {
			count++
		}
	}
	return count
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
	if sl.auth.tight() { // Rounds that will be saved are then in their last step.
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
