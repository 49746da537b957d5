package intruder_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// rounds has a host open one round in each of so many slots, and returns what host g holds of them.
// Five of the eight agents, which is just enough, vote for the first option.
func (s *siege) rounds(opener string, count int) []round.Result {
	for _, h := range s.Hosts {
		h.Node.Rounds.Motions.Watch(func(open round.Open) {
			h.Node.Env.After(0, func() { h.Node.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, int(h.ID)/5) })
		})
	}
	tries := 2 * len(s.Chain.Latest().Authorities[0].Openers)
	for i, refused := 0, 0; i < count; i++ {
		s.Run(2*time.Second - s.Now()%(2*time.Second))
		_, err := s.Host(opener).Propose(0, tally.Question{ID: fmt.Sprint(i), Options: []string{"shed", "keep"}}) // The results tell.
		refused++
		if errors.Is(err, round.ErrNotItsTurn) && refused < tries {
			i--
		} else {
			refused = 0
		}
	}
	s.Run(5 * time.Second)
	return s.Host("g").Node.Rounds.Known(0, 0, count)
}

func TestEachProvableAttackOnRoundsEndsInItsProof(t *testing.T) {
	for _, c := range []struct {
		do, opener string
		oddSlot    bool
		kind       blame.ProofKind
	}{
		{"equivocate-ballot", "a", false, blame.ProofConflictingBallots},
		{"forge-vote", "a", false, blame.ProofForgedVote},
		{"forge-vote", "a", true, blame.ProofForgedVote},
		{"equivocate-tally", "x", false, blame.ProofConflictingMotions},
		{"equivocate-tally", "x", true, blame.ProofConflictingTallies},
	} {
		t.Run(c.do, func(t *testing.T) {
			s := besiege(t, 1)
			if c.oddSlot {
				s.Run(2 * time.Second)
			}
			s.start(intruder.Attack{Do: c.do, Colluders: []int{0}})
			if results := s.rounds(c.opener, 1); len(results) != 1 || results[0].Record == nil {
				t.Errorf("the round has no outcome: %v", results)
			}
			s.wantProof(c.kind)
		})
	}
}

func TestColluderExposesItselfInItsTurnOnceItsBallotIsCounted(t *testing.T) {
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "expose-self", By: 2 * time.Second, Colluders: []int{7, 0}})
	var counted []bool
	for _, r := range s.rounds("a", 6) {
		counted = append(counted, r.State == round.Failed || r.Count.Members.Has(0))
	}
	if !slices.Equal(counted, []bool{true, true, true, false, false, false}) {
		t.Errorf("the rounds' tallies count it: %v", counted)
	}
	s.wantProof(blame.ProofConflictingBallots)
}

func TestStalledRoundsAreClosedByTheVoters(t *testing.T) {
	tooltest.Slow(t)
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "stall-round", Colluders: []int{0}})
	states := map[round.State]int{}
	for _, r := range s.rounds("x", 16) {
		states[r.State]++
		if r.State == round.Saved && !r.Late {
			states[round.Saved]--
			states[0]++
		}
	}
	if states[round.Saved] == 0 || states[round.Failed] == 0 || states[round.Saved]+states[round.Failed]+states[0] != 16 {
		t.Errorf("want 16 outcomes, some late and some failed; got %v", states)
	}
	s.wantProof(0)
}

func TestAnOpenerCanMakeEveryRoundFail(t *testing.T) {
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "stall-round", Only: "motions", Colluders: []int{0}})
	results := s.rounds("x", 6)
	if len(results) != 6 || slices.ContainsFunc(results, func(r round.Result) bool { return r.State != round.Failed }) {
		t.Errorf("want 6 failed rounds, got %+v", results)
	}
	s.wantProof(0)
}

func TestCensorshipCanDenyAWinnerButNotPickOne(t *testing.T) {
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "censor-ballots", Colluders: []int{0}})
	results := s.rounds("x", 1)
	if len(results) != 1 || results[0].State != round.Saved || results[0].Count.Winner != tally.Undecided || results[0].Count.Votes[0] != 3 {
		t.Errorf("want a saved tally that lacks two votes, and has no winner; got %+v", results)
	}
	s.wantProof(0)
}
