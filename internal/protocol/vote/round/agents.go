package round

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

var (
	// ErrNotOpener means that this host may not open the authority's rounds, now or later.
	ErrNotOpener = errors.New("this host may not open rounds for that authority")
	// ErrIDInUse means that a motion id names another question, whose round has not failed.
	ErrIDInUse = errors.New("that motion id was used for another question")
)

// BusyError means that a proposal cannot open now. Nothing was opened, and it may be made again.
type BusyError struct {
	Reason string
	// RetryAfter is how long until that may succeed. Acting is the host that voters follow.
	RetryAfter time.Duration
	Acting     core.HostID
}

func (e *BusyError) Error() string { return e.Reason }

// Opened tells a proposer which round carries its question.
type Opened struct {
	Motion   *tally.Motion
	Deadline time.Time
	// Repeated is set if the round was opened by an earlier proposal with the same id.
	Repeated bool
}

// Propose opens a round at once, in the present slot. A question whose id has a round
// that has not failed gets that round back, so a proposer may safely try again.
// A ValidFor of 0 means as long again as the deadline.
func (s *Service) Propose(id manifest.AuthorityID, question tally.Question) (Opened, error) {
	if err := s.knownAuthority(id); err != nil {
		return Opened{}, err
	}
	a := s.authorities[id]
	if a == nil || !a.mayOpen(s.env.Self) {
		return Opened{}, ErrNotOpener
	}
	if err := question.Validate(); err != nil {
		return Opened{}, err
	}
	earlier, taken := a.history.RoundOf(question.ID)
	m := earlier.Motion
	if taken {
		if m == nil || !m.Same(&question) {
			return Opened{}, fmt.Errorf("%w, in slot %d, which is %v", ErrIDInUse, earlier.Slot, earlier.State)
		}
		return Opened{m, m.Deadline(s.env.Chain), true}, nil
	}
	now := s.env.Wall()
	agreement, err := a.agreement(a.spec().SlotAt(now))
	if err != nil {
		return Opened{}, err
	}
	if err := cmp.Or(question.Fits(agreement.Authority), question.Permitted(agreement.Authority)); err != nil {
		return Opened{}, err
	}
	if why, wait := a.busy(agreement, agreement.End().Sub(now)); why != "" {
		return Opened{}, &BusyError{why, wait, a.acting()}
	}
	if question.ValidFor == 0 {
		question.ValidFor = min(agreement.Deadline, agreement.MaxValidity)
	}
	m = a.openRound(agreement, question, now)
	return Opened{Motion: m, Deadline: m.Deadline(s.env.Chain)}, nil
}

// busy says why this host cannot open a round in the present slot, and for how long.
func (a *authority) busy(slot tally.Agreement, left time.Duration) (string, time.Duration) {
	const moment = 50 * time.Millisecond
	number, self := slot.Slot.Number, a.env.Self
	sl := a.slot(number)
	switch {
	case !a.env.CatchUp.Complete():
		return "this host is catching up", min(left, moment)
	case !slices.Contains(slot.Openers, self) || !slot.Holds(self, a.env.Signer.Public()) || a.stoppedAt(slot.Slot):
		return "the electorate is handing over", min(left, moment)
	case !a.env.Presence.MayVote(slot.Start()) || a.lease.bars(slot.Start()):
		return "this host restarted too near the present slot", left
	case a.decided(number) || a.dropped.has(number) || (sl != nil && (sl.opening != nil || sl.View > 0 || sl.voting.followed != nil || sl.recovering())):
		return "the present slot has its round already", left
	case a.reserved(number, self):
		return fmt.Sprintf("host %s saved the last slot, so this one is its to open", a.hostName(a.acting())), left
	}
	return "", 0
}

// Open is a motion on which agents of this host may vote.
type Open struct {
	Motion *tally.Motion
	Agents []manifest.AgentID
	// VoteBy is when agents that are still silent abstain.
	VoteBy, Deadline time.Time
}

func (sl *slot) open() Open {
	m := sl.voting.followed
	return Open{m, sl.Members[sl.member].Agents, sl.voting.voteBy, m.Opened.Add(sl.Deadline)}
}

// OpenMotions returns the motions that still wait for an agent's vote.
func (s *Service) OpenMotions(agent manifest.AgentID) (open []Open) {
	s.each(func(a *authority) {
		for _, sl := range a.live() {
			if sl.voting.choices == nil || sl.voting.sealed {
				continue
			}
			if seat := slices.Index(sl.Members[sl.member].Agents, agent); seat >= 0 && sl.voting.choices[seat] == tally.Absent {
				open = append(open, sl.open())
			}
		}
	})
	return open
}

// Shown returns the motion that a vote in a slot is about: the one that this host follows, or
// once the slot has left memory, that of its result. It returns nil if there is none.
func (s *Service) Shown(id manifest.AuthorityID, number uint64) *tally.Motion {
	if a := s.authorities[id]; a != nil && a.slots[number] != nil {
		return a.slots[number].voting.followed
	}
	result, _ := s.held(id, number)
	return cmp.Or(result.Rival, result.Motion)
}

// MayShow reports whether this host's agents can vote on no other motion in m's slot.
func (s *Service) MayShow(m *tally.Motion) bool {
	a := s.authorities[m.Slot.Authority]
	if a == nil || a.slots[m.Slot.Number] == nil || a.slots[m.Slot.Number].member < 0 {
		return true
	}
	followed := a.slots[m.Slot.Number].voting.followed
	return followed != nil && followed.Hash == m.Hash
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
	a := s.authorities[id]
	if a == nil {
		return Refused, "no agent of this host votes for that authority"
	}
	sl := a.slots[number]
	if sl == nil {
		return a.voteAfterwards(agent, number, choice)
	}
	seat := -1
	if sl.member >= 0 {
		seat = slices.Index(sl.Members[sl.member].Agents, agent)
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
	case v.choices[seat] != tally.Absent:
		return Refused, "the agent has already voted otherwise"
	case v.sealed || !sl.inOpenersView(v.followed):
		return Late, "the time to vote was over"
	case sl.objection(v.followed) != "":
		return Refused, "this host gives no ballot in the slot: " + sl.objection(v.followed)
	}
	if v.choices[seat] = choice; !slices.Contains(v.choices, tally.Absent) {
		sl.seal()
	}
	return Counted, ""
}

func (a *authority) voteAfterwards(agent manifest.AgentID, number uint64, choice int) (Verdict, string) {
	result, held := a.held(a.id, number)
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
	case result.Count.Choices[seat] != tally.Abstain:
		return Refused, "the agent has already voted otherwise"
	}
	return Late, "the round has ended"
}
