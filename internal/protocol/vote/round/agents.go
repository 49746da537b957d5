package round

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Open is a motion on which agents of this host may vote.
type Open struct {
	Motion *tally.Motion
	Agents []manifest.AgentID
}

func (sl *slot) open() Open {
	return Open{sl.voting.followed, sl.Members[sl.Place].Agents}
}

// OpenMotions returns the motions that still wait for an agent's vote.
func (s *Service) OpenMotions(agent manifest.AgentID) (open []Open) {
	s.each(func(a *authority) {
		for _, sl := range a.live() {
			if sl.voting.choices == nil || sl.voting.ballotCast {
				continue
			}
			if seat := slices.Index(sl.Members[sl.Place].Agents, agent); seat >= 0 && sl.voting.choices[seat] == tally.Silent {
				open = append(open, sl.open())
			}
		}
	})
	return open
}

// Shown returns the motion that a vote in a slot is about: the one that this host opened or follows, or
// once the slot has left memory, that of its result. It returns nil if there is none.
func (s *Service) Shown(id manifest.AuthorityID, number uint64) *tally.Motion {
	a := s.authorities[id]
	if a == nil || a.slots[number] == nil {
		result, _ := s.History.Log(id).Held(number)
		return cmp.Or(result.Rival, result.Motion)
	}
	if own := a.slots[number].opening; own != nil {
		return own.motion
	}
	return a.slots[number].voting.followed
}

// MayShow reports whether this host's agents can vote on no other motion in m's slot.
func (s *Service) MayShow(m *tally.Motion) bool {
	a := s.authorities[m.Slot.Authority]
	if a == nil || a.slots[m.Slot.Number] == nil || a.slots[m.Slot.Number].Place < 0 {
		return true
	}
	shown := s.Shown(m.Slot.Authority, m.Slot.Number)
	return shown != nil && shown.Hash == m.Hash
}

// Voter is an agent in one authority's electorate.
type Voter struct {
	Authority manifest.AuthorityID
	Agent     manifest.AgentID
}

// Verdict is what became of a vote.
type Verdict int

const (
	// Counted means that the vote is in the one ballot that this host signs. The opener
	// may still close without that ballot, once it cannot change the result.
	Counted Verdict = iota + 1
	// Late means that the ballot had been signed, or the round had ended.
	Late
	// Refused means that the vote was not one that the agent may cast.
	Refused
)

// Vote casts an agent's vote: an option's index, or tally.Abstain. Only its first vote
// counts. The same vote again gets the same verdict while the round lasts, and afterwards if the tally has it.
func (s *Service) Vote(agent manifest.AgentID, id manifest.AuthorityID, number uint64, choice int) (verdict Verdict, reason string) {
	return s.vote(Voter{id, agent}, number, choice, false)
}

// VoteAmount is Vote for an ordered motion. A vote for a step also backs every lower one, so the agent
// must say that it means an amount: otherwise the opener would choose how its vote is counted.
func (s *Service) VoteAmount(agent manifest.AgentID, id manifest.AuthorityID, number uint64, step int) (verdict Verdict, reason string) {
	return s.vote(Voter{id, agent}, number, step, true)
}

func (s *Service) vote(voter Voter, number uint64, choice int, asAmount bool) (verdict Verdict, reason string) {
	agent, a := voter.Agent, s.authorities[voter.Authority]
	if a == nil {
		return Refused, "no agent of this host votes for that authority"
	}
	s.Voted.Fire(voter)
	switch m := s.Shown(voter.Authority, number); {
	case m == nil || choice == tally.Abstain || m.Ordered == asAmount:
	case asAmount:
		return Refused, "the vote was cast as an amount, and the motion asks for none"
	default:
		return Refused, "the motion asks for an amount, and the vote was not cast as one"
	}
	sl := a.slots[number]
	if sl == nil {
		return a.voteAfterwards(agent, number, choice)
	}
	seat := -1
	if sl.Place >= 0 {
		seat = slices.Index(sl.Members[sl.Place].Agents, agent)
	}
	v := &sl.voting
	switch {
	case seat < 0:
		return Refused, "the agent is not in the electorate"
	case v.choices == nil && (v.followed != nil || sl.View > 0):
		return Late, "the round has gone on without this host's ballot"
	case v.choices == nil:
		return Refused, "this host gives no ballot in the slot: " + cmp.Or(sl.objection(sl.cause.Motion), "it follows no opener yet")
	case choice < tally.Abstain || choice >= len(v.followed.Options):
		return Refused, fmt.Sprintf("the motion has %d options, and none numbered %d", len(v.followed.Options), choice)
	case v.choices[seat] == choice:
		return Counted, ""
	case v.choices[seat] != tally.Silent:
		return Refused, "the agent has already voted otherwise"
	case v.ballotCast || !sl.inOpenersView(v.followed):
		return Late, "the time to vote was over"
	case sl.objection(v.followed) != "":
		return Refused, "this host gives no ballot in the slot: " + sl.objection(v.followed)
	}
	v.choices[seat] = choice
	if !slices.Contains(v.choices, tally.Silent) {
		sl.castBallot()
	}
	return Counted, ""
}

func (a *authority) voteAfterwards(agent manifest.AgentID, number uint64, choice int) (Verdict, string) {
	result, held := a.history.Held(number)
	if !held {
		return Refused, "this host knows of no round in that slot"
	}
	seat := slices.Index(tally.Agreement{Electorate: result.Electorate}.SeatAgents(), agent)
	switch {
	case seat < 0:
		return Refused, "the agent is not in the electorate"
	case result.State != Saved || result.Rival != nil || result.Count.Choices[seat] == tally.Absent:
	case result.Count.Choices[seat] == choice:
		return Counted, ""
	case result.Count.Choices[seat] != tally.Silent:
		return Refused, "the agent has already voted otherwise"
	}
	return Late, "the round has ended"
}
