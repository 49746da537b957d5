package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// ignoredRounds is how many rounds in a row a voter must be left out of. One proves nothing:
// a round closes at its quorum, and its later steps may overtake the motion.
const ignoredRounds = 5

// checkVoters catches healthy voters that lose their part in rounds that are saved without them.
func (j *judge) checkVoters(authority int, rounds []Round) {
	leftOut := map[int]int{}
	for _, round := range rounds {
		if !round.Owed || round.Ending != Saved {
			continue
		}
		s := round.savedIn
		j.checkAllTold(round)
		v, tookPart := j.truth.healthy(round.Opens, s.saved.known), j.tookPart(s)
		for _, host := range j.plan.Authorities[authority].Electorate {
			if tookPart.Has(host) || !v.joins(round.Acting, host) || j.truth.unrecorded[host] {
				leftOut[host] = 0
				continue
			}
			leftOut[host]++
			if leftOut[host] == ignoredRounds {
				j.result.overrun("L1", "rounds.voters_ignored", "host %s was healthy and joined to the opener, but had no say in the %d saved rounds up to %s",
					j.plan.Hosts[host], ignoredRounds, j.roundName(round.Round))
			}
		}
	}
}

// tookPart returns the hosts that the tally counts, those that told an agent that its vote was in their
// ballot, and those that showed the motion and did not have all their agents' votes before the tally's last.
func (j *judge) tookPart(s *slot) wire.Bits {
	early := map[int32]bool{}
	for _, vote := range s.Votes {
		early[vote.Agent] = vote.At <= s.signedAfter
	}
	hosts, shown := slices.Clone(s.counts), s.shown(s.saved.Verdict.Motion)
	for _, agent := range s.Counted {
		hosts.Add(j.hostOf(agent))
	}
	for _, agent := range j.plan.Authorities[s.ID.Authority].Voters {
		if host := j.plan.Agents[agent].Host; shown.Has(host) && !early[int32(agent)] {
			hosts.Add(host)
		}
	}
	return hosts
}

// checkAllTold demands the outcome of every voter that stayed joined to the opener until well after it was known.
func (j *judge) checkAllTold(round Round) {
	s := round.savedIn
	due := s.saved.known + settleTime
	if due > j.record.End {
		return
	}
	told := map[int]bool{}
	for _, got := range s.saved.Got {
		told[int(got.Agent)] = true
	}
	v := j.truth.healthy(round.Opens, due)
	untold := slices.DeleteFunc(slices.Clone(j.plan.Authorities[s.ID.Authority].Voters), func(agent int) bool {
		host := j.plan.Agents[agent].Host
		return told[agent] || !v.joins(round.Acting, host) || j.truth.unrecorded[host]
	})
	if len(untold) > 0 && !slices.ContainsFunc(s.outcomes, func(o *outcome) bool { return o != s.saved && o.Verdict.State == history.Saved }) {
		who := j.plan.Agents[untold[0]]
		j.result.overrun("T3", "", "%d voters, such as %s on host %s, were never told that %s was saved, although they were joined to its opener until %s",
			len(untold), who.Name, j.plan.Hosts[who.Host], j.roundName(round.Round), clock(due))
	}
}
