package intruder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// voteTwice has host x hold its ballot back for one time, and send a contrary one after another. The deadline is 2 s.
func (s *siege) voteTwice(first, second time.Duration, spoil func(*tally.Ballot)) {
	env := s.foothold.Node.Env
	intruder.ReportNobody(env)
	intruder.TapAnswers(s.foothold.Node, func(answer *intruder.Answer) bool {
		if answer.Ballot == nil {
			return true
		}
		a := tooltest.Must(tally.Of(env.Chain, answer.Ballot.Slot))
		member, _ := a.Member(env.Self)
		other := a.NewBallot(env.Signer, member, &tally.Motion{Hash: answer.Ballot.Motion}, []int{1})
		other.Sign(env.Sign)
		spoil(other)
		env.After(first, func() { answer.To.SendBy(answer.To.Route(), answer.Payload) })
		env.After(second, func() { answer.To.SendBy(answer.To.Route(), tally.Encode(other)) })
		return false
	})
	s.rounds("a", 1)
}

func TestTwoBallotsConvictThoughTheyComeAfterTheDeadline(t *testing.T) {
	tooltest.Slow(t)
	const milli = time.Millisecond
	delays := [][2]time.Duration{{0, 2500 * milli}, {2500 * milli, 3500 * milli}}
	for second := 1950 * milli; second <= 2000*milli; second += 5 * milli { // One of these still waits for its check at the deadline.
		delays = append(delays, [2]time.Duration{0, second})
	}
	for _, d := range delays {
		t.Run(fmt.Sprint(d), func(t *testing.T) {
			s := besiege(t, 1)
			s.voteTwice(d[0], d[1], func(*tally.Ballot) {})
			s.acts = []intruder.Act{{Do: "equivocate-ballot"}}
			s.wantProof(blame.ProofConflictingBallots)
		})
	}
}

func TestTwoBallotsConvictThoughOneComesLongAfterTheDeadline(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "LB1", "holds 0 proofs")
	s := besiege(t, 1)
	s.voteTwice(0, 5*time.Second, func(*tally.Ballot) {})
	s.Run(10 * time.Second)
	s.acts = []intruder.Act{{Do: "equivocate-ballot"}}
	s.wantProof(blame.ProofConflictingBallots)
}

func TestLateBallotWithAFalseSignatureConvictsNobody(t *testing.T) {
	s := besiege(t, 1)
	s.voteTwice(0, 2500*time.Millisecond, func(b *tally.Ballot) { b.Statement.Signature[0] ^= 1 })
	s.wantProof(0)
}
