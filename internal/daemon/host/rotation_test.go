package host_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestRotationWithOneVoterGoneHandsOverAndOldTalliesStillVerify(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "RS1", `(?s:.*)its electorate is handing over`)
	rotateWithOneVoterGone(t, false)
}

func TestRotationWithOneVoterGoneHandsOverAndOldTalliesStillVerifyWithAVoucher(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	rotateWithOneVoterGone(t, true)
}

// Host d never starts, so the old term cannot stop without the key that b has rotated out.
func rotateWithOneVoterGone(t *testing.T, keepVouchers bool) {
	hosttest.Test(t, func(t *testing.T) {
		m, ctx := hosttest.New(t, sim.Layout("a-b b-c c-a c-d")), hosttest.Context(t)
		m.KeepVouchers = keepVouchers
		voters := []string{"a", "b", "c"}
		for _, name := range voters {
			m.Start(name)
			hosttest.KeepVoting(t, m.Agent(name))
		}
		m.AwaitReady(voters...)
		proposer, proposed := m.Agent("a"), 0
		decide := func() *client.Result {
			proposed++
			result, err := proposer.Decide(ctx, &client.Proposal{Authority: "main", Id: fmt.Sprint(proposed), Options: []string{"shed", "hold"}, ValidForMs: 600_000})
			must(t, err)
			return result
		}
		before := decide()

		m.Stop("b")
		file := rotateB(t, m)
		chain, err := m.Chain.Extend(file)
		must(t, err)
		must(t, m.Folder("b").SaveChain(chain))
		m.Start("b")
		after := decide()

		if kept, _ := filepath.Glob(m.Folder("b").Path("old-*.key")); len(kept) != 1 {
			t.Errorf("b keeps %q", kept)
		}
		before, err = proposer.Result(ctx, "main", before.GetSlot())
		must(t, err)
		network, err := verify.OpenTrusting([][]byte{chain.Latest().File()}, chain.Files())
		must(t, err)
		for i, result := range []*client.Result{before, after} {
			outcome, err := network.Outcome(result.GetEvidence())
			if err != nil || outcome.Manifest != uint64(i+1) {
				t.Errorf("the tally of term %d: %+v, %v", i+1, outcome, err)
			}
		}
	})
}

// Host d is dead and c has restarted, so nobody could release b, and the handover waits.
func TestRotatedHostVotesInTheVeryNextSlot(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b b-c c-a c-d"))
		spec := m.Chain.Latest().Authorities[0]
		m.AwaitReady("a", "b", "c", "d")
		m.Stop("d")
		m.Stop("c")
		m.Start("c")
		hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"), m.Agent("c"))
		time.Sleep(10 * spec.Period)
		file := rotateB(t, m)
		saveNext := func() {
			slot := spec.SlotAt(time.Now()) + 1
			time.Sleep(time.Until(spec.SlotStart(slot)))
			_, err := m.Agent("a").Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: tally.Dated("beat", slot), Slot: slot, Options: []string{"shed", "hold"}})
			must(t, err)
			var result *client.Result
			hosttest.Eventually(t, "the round's end", func() bool {
				result = tooltest.Must(m.Agent("a").Result(hosttest.Context(t), "main", slot))
				return result.GetState() != qmeshv1.State_STATE_OPEN
			})
			if result.GetState() != qmeshv1.State_STATE_SAVED {
				t.Fatal(result.GetReason())
			}
		}
		saveNext()
		must(t, install(t, m, "a", &qmeshv1.InstallManifestRequest{File: file, Anyway: true}))
		saveNext()
	})
}
