package check

import (
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// checkVerdict counts a tally's ballots again, and holds "undecided" against all the honest votes, counted or not.
func (j *judge) checkVerdict(s *slot, tally Outcome, known history.Time) {
	says, agents := tally.Verdict, len(tally.Electorate)
	sum := plan.Count{Abstained: says.Abstained}
	for _, choice := range tally.Ballots {
		sum.Add(choice)
	}
	shown := s.shown(says.Motion)
	cast := s.count(func(vote history.Vote) bool {
		host := j.hostOf(vote.Agent)
		return shown.Has(host) && j.truth.honest(host, known)
	})
	switch winner := j.plan.Winner(&sum, agents); {
	case winner != says.Winner || (sum.Amounts == nil && sum.Options != says.Votes):
		j.wrong(s, "the tally says %v and winner %q, but its ballots give %v and winner %q", says.Votes, says.Winner, sum, winner)
	case says.AtLeast != sum.AtLeast(agents):
		j.wrong(s, "the tally says at least %q, but its ballots give %q", says.AtLeast, sum.AtLeast(agents))
	case winner != "":
	case !says.Inconclusive && j.plan.Winner(&cast, agents) != "":
		j.wrong(s, "the tally is undecided, but the honest votes were %v, so %q won", cast, j.plan.Winner(&cast, agents))
	case says.Inconclusive != sum.CouldWin(agents):
		j.wrong(s, "the tally's ballots give %v of %d agents, so it is false that inconclusive is %t", sum, agents, says.Inconclusive)
	}
}

// checkInconclusive catches an authority that closed an owed round without votes that it had ample time to hear.
func (j *judge) checkInconclusive(s *slot, d debt, round Round) {
	if early, winner := j.firstHalf(s, d, round); winner != "" {
		j.result.overrun("L1", missedFigure(round.Opens), "%s is inconclusive, but the honest, connected votes of its first half were %v, so %q won",
			j.roundName(round.Round), early, winner)
	}
}

// firstHalf counts the honest, connected votes of a round's first half.
func (j *judge) firstHalf(s *slot, d debt, round Round) (early plan.Count, winner string) {
	early = s.count(func(vote history.Vote) bool {
		return vote.At <= round.Opens+j.plan.Scenario.Voting.Deadline/2 && d.view.joins(d.acting, j.hostOf(vote.Agent))
	})
	return early, j.plan.Winner(&early, len(j.plan.Authorities[s.ID.Authority].Voters))
}

// winsOutOfReach reports whether the first half gave a winner that no opener could have saved in time.
// It must then be either late or inconclusive.
func (j *judge) winsOutOfReach(s *slot, d debt, round Round) bool {
	if s == nil || d.winnerInReach {
		return false
	}
	_, winner := j.firstHalf(s, d, round)
	return winner != ""
}

// count adds up each agent's first vote among those that it is to take.
func (s *slot) count(take func(history.Vote) bool) (sum plan.Count) {
	seen := map[int32]bool{}
	for _, vote := range s.Votes {
		if !seen[vote.Agent] && take(vote) {
			seen[vote.Agent] = true
			sum.Add(vote.Choice)
		}
	}
	return sum
}
