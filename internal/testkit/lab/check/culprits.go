package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// checkNoCulpritCounted catches a tally that counts a quarantined host. An honest opener must leave it out once it holds
// the proof. Whoever the opener is, each voter must refuse a tally that does not stand without the culprits that it knows.
func (j *judge) checkNoCulpritCounted(s *slot, tally Outcome, known history.Time) {
	opener := tally.Verdict.Motion.Opener
	var culprits []int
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
		culprits = append(culprits, host)
	}
	since := max(j.earliestOpening(s), s.signedAfter-j.slack)
	if len(culprits) > 0 && !isQuorum(j.plan, j.mayEndorse(tally, culprits, since, known), tally.Electorate) {
		j.result.violate("T1", "", 1, "%s: the tally needs the ballots of culprits such as host %s, and no quorum could endorse it without voters that had held the proofs since %s",
			j.slotName(s), j.plan.Hosts[culprits[0]], clock(since))
	}
}

// earliestOpening is a time that the slot cannot have begun before, since voters are shown no motion past its last deadline.
func (j *judge) earliestOpening(s *slot) history.Time {
	if len(s.heard) == 0 {
		return -history.Never
	}
	return s.heard[0].First - j.plan.Scenario.Voting.Period - j.plan.Scenario.Voting.Deadline
}

// mayEndorse returns a tally's voters, less those whose hosts held proofs that it does not stand, in good health, from one time to the other.
func (j *judge) mayEndorse(tally Outcome, culprits []int, from, until history.Time) []int {
	v := j.truth.healthy(from, until)
	return slices.DeleteFunc(slices.Clone(tally.Electorate), func(agent int) bool {
		host := j.plan.Agents[agent].Host
		held := slices.DeleteFunc(slices.Clone(culprits), func(culprit int) bool {
			at := j.proved[culprit].heldAt[host]
			return at >= from || j.truth.recovering[host].touch(at, from)
		})
		return v.has(host) && len(held) > 0 && !j.standsWithout(tally, held)
	})
}

// standsWithout reports whether a tally has a quorum, and the same verdict and amount, without some hosts.
func (j *judge) standsWithout(tally Outcome, hosts []int) bool {
	var rest []int
	var sum plan.Count
	says, agents := tally.Verdict, len(tally.Electorate)
	for agent, choice := range tally.Ballots {
		if !slices.Contains(hosts, j.plan.Agents[agent].Host) {
			rest = append(rest, agent)
			sum.Add(choice)
			if choice == plan.Silent { // The record does not say which of these abstained.
				sum.Abstained = min(sum.Abstained+1, says.Abstained)
			}
		}
	}
	winner := j.plan.Winner(&sum, agents)
	return isQuorum(j.plan, rest, tally.Electorate) && winner == says.Winner && sum.AtLeast(agents) == says.AtLeast &&
		says.Inconclusive == (winner == "" && sum.CouldWin(agents))
}
