package play

import (
	"encoding/binary"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// evidence stands in for signed tallies and proofs, since simulated signatures prove nothing.
// It keeps the ballots that hosts report, for the checker to compare with the votes cast. It implements check.Verifier.
type evidence struct {
	outcomes []check.Outcome
	// known holds each different tally's place in outcomes.
	known map[tallyKey][]byte
}

type tallyKey struct {
	slot    history.SlotID
	verdict history.Verdict
	members string
}

func newEvidence() *evidence { return &evidence{known: map[tallyKey][]byte{}} }

func (e *evidence) of(slot history.SlotID, verdict history.Verdict, r *round.Result) []byte {
	if verdict.State != history.Saved {
		return nil
	}
	key := tallyKey{slot, verdict, string(r.Count.Members)}
	if e.known[key] == nil {
		outcome := check.Outcome{Slot: slot, Verdict: verdict, Ballots: map[int]plan.Choice{}}
		for seat, agent := range (tally.Agreement{Electorate: r.Electorate}).SeatAgents() {
			outcome.Electorate = append(outcome.Electorate, int(agent))
			if choice := r.Count.Choices[seat]; choice == tally.Abstain || choice == tally.Silent {
				outcome.Ballots[int(agent)] = plan.Silent
			} else if choice != tally.Absent {
				outcome.Ballots[int(agent)] = plan.ChoiceNamed(r.Motion.Options[choice])
			}
		}
		e.known[key], e.outcomes = binary.AppendUvarint(nil, uint64(len(e.outcomes))), append(e.outcomes, outcome)
	}
	return e.known[key]
}

func (e *evidence) Outcome(evidence []byte) (check.Outcome, error) {
	place, _ := binary.Uvarint(evidence)
	return e.outcomes[place], nil
}

func proofOf(culprit int) []byte { return binary.AppendUvarint(nil, uint64(culprit)) }

func (*evidence) Proof(evidence []byte) (int, error) {
	culprit, _ := binary.Uvarint(evidence)
	return int(culprit), nil
}

func optionOf(m *tally.Motion, choice plan.Choice) int {
	return slices.Index(m.Options, choice.Name())
}

func motionOf(m *tally.Motion) history.Motion {
	if m == nil {
		return history.Motion{Opener: -1}
	}
	return history.Motion{ID: plan.MotionName(m.ID, m.Payload, m.Options), Opener: int(m.Opener())}
}

var states = map[round.State]history.State{round.Saved: history.Saved, round.Failed: history.Failed, round.Overdue: history.Overdue}

func verdictOf(r *round.Result) history.Verdict {
	verdict := history.Verdict{State: states[r.State], Motion: motionOf(r.Motion)}
	if verdict.State == history.Saved {
		verdict.Abstained = r.Count.Abstained
		copy(verdict.Votes[:], r.Count.Votes)
		verdict.Winner, verdict.Inconclusive, verdict.AtLeast = r.Motion.Name(r.Count.Winner), r.Count.Inconclusive, r.Motion.Name(r.Count.AtLeast)
	}
	return verdict
}
