package main

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestExampleAuthorityDeniesNoOrderOfAWaitingHandover(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-a")
		body.Authorities[0].Period, body.Authorities[0].Deadline = 50*time.Millisecond, hosttest.Deadline
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c")
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
		first := mesh.Chain.Latest()
		draft := first.Next(time.Now().Add(-time.Second), "a term that never begins")
		draft.Authorities[0].Deadline += time.Second
		draft.SetTerms(first)
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		result := tooltest.Must(mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "m", Options: []string{"shed", "hold"}, ValidForMs: 60_000}))
		*identity = first.NetworkID().String()
		if _, err := check(&client.Bundle{Manifests: tooltest.Must(mesh.Chain.Extend(draft.Encode())).Files()}, result); err != nil {
			t.Error(err)
		}
	})
}

func TestExampleAuthorityTakesNoOtherRoundsTally(t *testing.T) {
	outcome := &verify.Outcome{
		Authority: "main", ID: "storm-1/7", Body: []byte("feeder 7"), Options: []string{"shed", "hold"},
		Saved: true, Winner: "shed", Votes: []int{4, 0}, Opened: time.Now(), Expires: time.Now().Add(time.Hour),
	}
	for id, ours := range map[string]bool{"storm-1/7": true, "storm-2/7": false} {
		if err := report(outcome, &client.Proposal{Id: id, Body: outcome.Body, Options: outcome.Options}); (err == nil) != ours {
			t.Errorf("as the answer to %s it gives %v", id, err)
		}
	}
}
