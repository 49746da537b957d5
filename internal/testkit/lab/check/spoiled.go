package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// spoiled reports whether a conviction may have cost a round its tally. A proposer must have repeated it on its host's
// word. And the proof against one of its voters must have been new to that host, and known to another by the deadline.
func (j *judge) spoiled(round plan.Round) bool {
	authority, opens := j.plan.Authorities[round.Authority], j.plan.Opens(round)
	return slices.ContainsFunc(authority.Hosts, func(host int) bool {
		return j.requests[round.Authority].proposed[proposal{host, round.Number + j.plan.SlotsInFlight()}].Repeats &&
			slices.ContainsFunc(authority.Electorate, func(voter int) bool {
				c := j.proved[voter]
				return c != nil && c.heldAt[host] > opens && c.holders[0].At < opens+j.plan.Scenario.Voting.Deadline
			})
	})
}

// passOn gives a spoiled round's repeat to the round whose slot it took, which owes it as it would its own motion.
// It returns that slot if the repeat was saved, and otherwise nil.
func (j *judge) passOn(round plan.Round, attempts map[int][]attempt) (saved *slot) {
	next := round.Number + j.plan.SlotsInFlight()
	attempts[round.Number] = slices.DeleteFunc(attempts[round.Number], func(a attempt) bool {
		if a.ID.Number != j.requests[round.Authority].firstSlot+uint64(next) {
			return false
		}
		attempts[next] = append(attempts[next], a)
		if a.saved != nil && a.saved.Verdict.Motion.ID == a.motion.ID {
			saved = a.slot
		}
		return true
	})
	return saved
}
