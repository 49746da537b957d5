package verify_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestMotionNamesItsAgentOnceNoEarlierVerifierIsLeft(t *testing.T) {
	voter, dispatcher := verify.Proposer{Name: "a", Votes: true}, verify.Proposer{Name: "dispatcher"}
	for version, want := range map[byte][]verify.Proposer{1: {voter, dispatcher}, manifest.BranchVersion: {voter}} {
		body := sim.Layout("a-b b-c c-a")
		main := &body.Authorities[0]
		body.Settings = manifest.DefaultSettings
		body.Settings.Version, main.Period, main.Deadline = version, 50*time.Millisecond, hosttest.Deadline
		main.Proposers = append(main.Proposers, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: dispatcher.Name})
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c")
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
		result := tooltest.Must(mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "m", Options: []string{"shed", "hold"}, ValidForMs: 60_000}))
		network := tooltest.Must(verify.Open(mesh.Chain.Latest().NetworkID().String(), mesh.Chain.Files()...))
		o := tooltest.Must(network.Outcome(result.GetEvidence()))
		if got := network.Proposers(o); !slices.Equal(got, want) {
			t.Errorf("under format %d it may be of %v, want %v", version, got, want)
		}
		o.Opener, o.Proposer = "b", dispatcher.Name
		if got := network.Proposers(o); len(got) > 0 {
			t.Errorf("host b has passed for %v", got)
		}
	}
}
