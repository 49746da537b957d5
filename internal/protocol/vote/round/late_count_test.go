package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ballotOf returns a voter's signed yes, whatever its host would say.
func (w *world) ballotOf(host int, a tally.Agreement, motion keys.Hash) *tally.Ballot {
	env := w.Hosts[host].Node.Env
	b := a.NewBallot(env.Signer, host, &tally.Motion{Hash: motion}, []int{yes})
	b.Sign(env.Sign)
	return b
}

// proofAgainst has a voter of the first term sign two ballots.
func (w *world) proofAgainst(host int) core.Proof {
	w.guilty[w.Hosts[host].ID] = true
	a := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: w.slot()}))
	proof, _ := tally.Conflict(&w.ballotOf(host, a, keys.Hash{1}).Statement, &w.ballotOf(host, a, keys.Hash{2}).Statement)
	return proof
}

// convict waits until all hold such a proof.
func (w *world) convict(host int) {
	proof := w.proofAgainst(host)
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Standing.Report(proof) })
	w.wantQuarantined(w.Hosts[host].ID)
}

func TestProvedCheatGetsNoVoteByARotationUntilItIsReadmitted(t *testing.T) {
	tooltest.Slow(t)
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
