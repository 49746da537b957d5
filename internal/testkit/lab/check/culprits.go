package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// checkNoCulpritCounted catches a tally that counts a quarantined host. An honest opener must leave it out
// once it holds the proof. Whoever the opener is, voters must refuse the tally if they held it before the opening.
func (j *judge) checkNoCulpritCounted(s *slot, tally Outcome, known history.Time) {
	opener := tally.Verdict.Motion.Opener
	for host := range s.counts.All() {
		c := j.proved[host]
		if c == nil || j.truth.keyReplaced(host, c.holders[0].At) <= known {
			continue
		}
		if opener >= 0 && j.truth.honest(opener, known) && c.heldAt[opener]+j.slack < s.signedAfter {
			j.result.violate("T1", "", 1, "%s: the tally was signed after %s and counts host %s, whose proof the authority had held since %s",
				j.slotName(s), clock(s.signedAfter), j.plan.Hosts[host], clock(c.heldAt[opener]))
			return
		}
		if since := j.earliestOpening(s); !isQuorum(j.plan, j.unaware(tally.Electorate, c, since, known), tally.Electorate) {
			j.result.violate("T1", "", 1, "%s: the tally counts host %s, although no quorum could endorse it without voters that had held the proof since %s",
				j.slotName(s), j.plan.Hosts[host], clock(since))
			return
		}
	}
}

// earliestOpening is a time that the slot cannot have begun before, since voters are shown no motion past its last deadline.
func (j *judge) earliestOpening(s *slot) history.Time {
	if len(s.heard) == 0 {
		return -history.Never
	}
	return s.heard[0].First - j.plan.Scenario.Voting.Period - j.plan.Scenario.Voting.Deadline
}

// unaware returns the agents whose hosts did not hold the proof, in good health, from one time to the other.
func (j *judge) unaware(agents []int, c *conviction, from, until history.Time) []int {
	v := j.truth.healthy(from, until)
	return slices.DeleteFunc(slices.Clone(agents), func(agent int) bool {
		host := j.plan.Agents[agent].Host
		return v.has(host) && c.heldAt[host] <= from && !j.truth.recovering[host].touch(c.heldAt[host], from)
	})
}
