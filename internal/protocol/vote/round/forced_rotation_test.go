package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const cheat = 2

func (w *world) rekeyCheat(readmitted bool) {
	w.Rekey(w.Hosts[cheat], w.Hosts[0], readmitted)
	w.Hosts[cheat].Start()
	w.Run(10 * time.Second)
}

func (w *world) forceHandover() {
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 1 })
}

// rotatedCheat returns four voters, of which one was convicted and then rotated by hand.
func rotatedCheat(t *testing.T) *world {
	w := newWorld(t, 4)
	w.convict(cheat)
	w.choose = func(agent manifest.AgentID) int { return []int{1, 0, 1, 0}[agent] } // The opener waits for the cheat's vote.
	w.rekeyCheat(false)
	return w
}

func TestCheatThatWasRotatedByHandHasNoVoteAfterAPlainManifest(t *testing.T) {
	tooltest.Slow(t)
	w := rotatedCheat(t)
	w.publish(0, func(*manifest.Body) {})
	w.Run(time.Minute)
	if w.want(round.Saved, w.propose(0), 2*period, 0).Count.Members.Has(cheat) {
		t.Error("the tally counts the culprit")
	}
}

func TestCheatThatWasRotatedByHandHasNoVoteAfterAForcedHandover(t *testing.T) {
	tooltest.Slow(t)
	for _, readmitted := range []bool{false, true} {
		w := rotatedCheat(t)
		w.forceHandover()
		w.Run(time.Minute)
		if term := w.savesIn(0); term != 0 {
			t.Fatalf("term %d has begun with the culprit in it", term)
		}
		if readmitted {
			w.rekeyCheat(true)
		} else {
			w.publish(0, func(b *manifest.Body) { b.Drop(cheat); b.Hosts[cheat].Revoked = true })
		}
		w.Run(time.Minute)
		if counted := w.want(round.Saved, w.propose(0), 2*period, 0).Count.Members.Count(); counted != either(readmitted, 4, 3) {
			t.Errorf("readmitted: %t; the tally counts %d hosts", readmitted, counted)
		}
	}
}

// The voters sign the start, their signatures are lost, and only then comes the proof against the old key.
func TestVoterThatHasSignedAForcedStartGoesOnAfterAProof(t *testing.T) {
	w := newWorld(t, 4)
	proof := w.proofAgainst(cheat)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallMayStop }
	w.rekeyCheat(false)
	lost, proved := 0, false
	for _, h := range w.Hosts {
		intruder.TapAnswers(h.Node, func(answer *intruder.Answer) bool {
			if call, _ := quorum.DecodeCall(answer.To.Payload); call.Kind != quorum.CallStart || proved {
				return true
			}
			lost++
			return false
		})
	}
	w.forceHandover()
	w.Run(10 * time.Second)
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Standing.Report(proof) })
	w.Run(10 * time.Second)
	proved = true
	w.Run(time.Minute)
	if term := w.savesIn(0); term != 3 || lost == 0 {
		t.Errorf("term %d saves the round, after %d lost signatures; want the forced term", term, lost)
	}
}
