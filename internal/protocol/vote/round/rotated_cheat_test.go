package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// cheatsWorld has five voters and four other hosts. The opener waits for the vote of host 3, which will cheat.
func cheatsWorld(t *testing.T) *world {
	tooltest.Slow(t)
	body := sim.Layout(complete(9))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:5]
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.dated = true
	w.choose = func(agent manifest.AgentID) int { return either(agent == 1 || agent == 2, no, yes) }
	return w
}

func seat(agents ...manifest.AgentID) func(*manifest.Body) {
	return func(b *manifest.Body) { b.Authorities[0].Voters = agents }
}

func (w *world) rekeyLiar(readmitted bool) {
	w.Rekey(w.Hosts[3], w.Hosts[0], readmitted)
	w.Hosts[3].Start()
}

// wantLiarsVote checks, after a minute, whether a tally counts host 3.
func (w *world) wantLiarsVote(want bool) {
	w.t.Helper()
	w.Run(time.Minute)
	got := w.want(round.Saved, w.propose(0), 2*period, 0)
	member, seated := sure(tally.Of(w.Hosts[0].Chain, got.Record.Slot)).Member(3)
	if counted := seated && got.Count.Members.Has(member); counted != want {
		w.t.Errorf("term %d counts the cheat: %t", got.Record.Slot.Term, counted)
	}
}

func (w *world) showProof(proof core.Proof) {
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Standing.Report(proof) })
}

func TestQueuedManifestGivesARotatedCheatNoVoteInTheTermBetween(t *testing.T) {
	w := cheatsWorld(t)
	w.convict(3)
	w.rekeyLiar(false)
	w.wantLiarsVote(false)
	for _, h := range w.Hosts[5:] {
		h.Crash()
	}
	w.publish(0, seat(0, 1, 2, 4, 5, 6, 7, 8))
	w.wantLiarsVote(false)
}

func TestRotatedCheatThatOneTermLeftOutGetsNoVoteUntilItIsReadmitted(t *testing.T) {
	w := cheatsWorld(t)
	w.convict(3)
	w.publish(0, seat(0, 1, 2, 4))
	w.wantLiarsVote(false)
	w.rekeyLiar(false)
	w.publish(0, seat(0, 1, 2, 3, 4))
	w.wantLiarsVote(false)
	w.rekeyLiar(true)
	w.wantLiarsVote(true)
}

// The proof comes between the voters' readiness and the call to stop.
func TestVoterThatWasReadySignsNoStopOnceItHoldsTheProof(t *testing.T) {
	w := cheatsWorld(t)
	proof := w.proofAgainst(3)
	asked := false
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		asked = asked || call.Kind == quorum.CallMayStop
		return call.Kind != quorum.CallMayStart
	}
	w.rekeyLiar(false)
	w.RunUntil(time.Minute, func() bool { return asked })
	w.Run(100 * time.Millisecond)
	w.showProof(proof)
	w.Run(100 * time.Millisecond)
	w.tap = nil
	w.wantLiarsVote(false)
}

// Its first key is clean, so only the proof against the second keeps it out of the term in force.
func TestProofAgainstAKeyBetweenTwoRotationsEndsAVote(t *testing.T) {
	w := cheatsWorld(t)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallMayStop }
	w.rekeyLiar(false)
	w.wantLiarsVote(true)
	proof := w.proofUnderNewestKey(3)
	w.rekeyLiar(false)
	w.Run(period)
	w.showProof(proof)
	w.wantLiarsVote(false)
	w.tap = nil
	w.wantLiarsVote(false)
}

func (w *world) proofUnderNewestKey(host int) core.Proof {
	w.guilty[w.Hosts[host].ID] = true
	return prooftest.Guilt(w.Hosts[host])
}

// A thief of an honest host's old key has a proof made after the handover.
func TestProofAgainstAKeyOfAnEndedTermHoldsUpNoLaterHandover(t *testing.T) {
	w := cheatsWorld(t)
	proof := w.proofAgainst(3)
	w.rekeyLiar(false)
	w.wantLiarsVote(true)
	w.showProof(proof)
	w.Run(period)
	w.publish(0, changeRules)
	w.wantLiarsVote(true)
	w.wantTerm(3)
}

func TestRebootBesideACulpritStopsNoRoundWhileAHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	for variant := range 8 {
		w, rotated, rebooted := growing(t, sim.Cheap, nothingElse), variant%2 == 1, 1+variant/2%2
		if rotated {
			w.rekeyLiar(false)
		}
		w.Run(10 * time.Second)
		w.showProof(w.proofUnderNewestKey(3))
		w.Run(10 * time.Second)
		w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
		slot := w.propose(0)
		w.Run(period / 4)
		w.restart(rebooted, nil)
		// The first closers may also get nowhere, so that the views rise.
		w.tap = func(_ core.HostID, call *quorum.Call) bool {
			return variant < 4 || call.Kind != quorum.CallEndorse || call.View > 2
		}
		w.Run(20 * time.Second)
		w.tap = nil
		w.Run(time.Minute)
		if state := w.known(0, slot).State; state != round.Saved && state != round.Failed {
			t.Errorf("rotated %t: the round of the reboot is %v", rotated, state)
		}
		for _, w.dated = range []bool{true, false} {
			if term := w.savesIn(0); term != 1 {
				t.Errorf("rotated %t, dated %t: term %d saves a round", rotated, w.dated, term)
			}
		}
	}
}
