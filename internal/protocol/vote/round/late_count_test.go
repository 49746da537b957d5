package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ballotOf returns a voter's signed yes, whatever its host would say.
func (w *world) ballotOf(host int, a tally.Agreement, motion keys.Hash) *tally.Ballot {
	env := w.Hosts[host].Node.Env
	b := a.NewBallot(env.Signer, host, &tally.Motion{Hash: motion}, []int{yes})
	b.Sign(env.Sign)
	return b
}

// convict has a voter of the first term sign two ballots, and waits until all hold the proof.
func (w *world) convict(host int) {
	w.guilty[w.Hosts[host].ID] = true
	a := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: w.slot()}))
	proof, _ := tally.Conflict(&w.ballotOf(host, a, keys.Hash{1}).Statement, &w.ballotOf(host, a, keys.Hash{2}).Statement)
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Standing.Report(proof) })
	w.wantQuarantined(w.Hosts[host].ID)
}

// The opener dates its motion before the proof, and shows it only afterwards.
func TestVoterThatHasHeldAProofForTwoSecondsEndorsesNoTallyThatCountsTheCulprit(t *testing.T) {
	for counted, want := range map[int]int{3: 0, 5: 5} {
		body := sim.Layout(complete(7))
		body.Authorities[0].Deadline = time.Minute
		r := worldOf(t, sim.Options{Body: body}).rogue()
		m := r.motion("hidden")
		r.Run(10 * time.Millisecond)
		r.convict(3)
		r.Run(2 * time.Second)
		value := r.tally(m, append(r.ballots(m, 0, 1, 2, 4), r.ballotOf(counted, r.Agreement, m.Hash)))
		if got := len(r.endorsements(value, 1, 2, 4, 5, 6)); got != want {
			t.Errorf("a tally that counts host %d has %d endorsements, want %d", counted, got, want)
		}
	}
}

// The opener's clock is ahead, so the motion's date lies after the proof.
func TestProofThatComesAfterTheMotionCostsNoRoundWhateverTheMotionsDate(t *testing.T) {
	tooltest.ExpectFailure(t, "EL3", "has 0 endorsements")
	convictAfterTheMotion(t, 200*time.Millisecond)
}

func TestProofThatComesAfterTheMotionAndItsDateCostsNoRound(t *testing.T) {
	convictAfterTheMotion(t, 0)
}

func convictAfterTheMotion(t *testing.T, lead time.Duration) {
	r := newWorld(t, 7).rogue()
	r.Run(300 * time.Millisecond)
	for _, h := range r.world.Hosts[1:] {
		h.ClockError = -lead
	}
	m := r.motion("honest")
	ballots := r.ballots(m, 0, 1, 2, 3, 4, 5, 6)
	r.convict(3)
	if got := len(r.endorsements(r.tally(m, ballots), 1, 2, 4, 5, 6)); got != 5 {
		t.Errorf("the tally has %d endorsements, want 5", got)
	}
}

func TestProofThatComesInTheInstantOfAnOpeningCostsNoRound(t *testing.T) {
	r := newWorld(t, 7).rogue()
	m := r.motion("honest")
	r.convict(3)
	value := r.tally(m, append(r.ballots(m, 0, 1, 2, 4), r.ballotOf(3, r.Agreement, m.Hash)))
	if len(r.endorsements(value, 1)) != 1 {
		t.Error("the host that found the proof endorses nothing")
	}
}

func TestProvedCheatGetsNoVoteByARotationUntilItIsReadmitted(t *testing.T) {
	w := newWorld(t, 4)
	w.convict(3)
	w.choose = func(agent manifest.AgentID) int { return min(1, int(agent)%3) ^ 1 } // The cheat's vote would decide.
	for _, readmitted := range []bool{false, true} {
		w.Rekey(w.Hosts[3], w.Hosts[0], readmitted)
		w.Hosts[3].Start()
		w.Run(time.Minute)
		got := w.want(round.Saved, w.propose(0), 2*period, 0)
		if got.Count.Members.Has(3) != readmitted || !w.Hosts[0].Node.Rounds.Terms.Confirmed(got.Record) || w.Hosts[1].Node.Env.Standing.Quarantined(3) {
			t.Errorf("readmitted: %t; term %d counts it: %t", readmitted, got.Record.Slot.Term, got.Count.Members.Has(3))
		}
	}
}
