package verify_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestMotionNamesItsAgentInEveryFormat(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		voter, dispatcher := verify.Proposer{Name: "a", Votes: true}, verify.Proposer{Name: "dispatcher"}
		for _, version := range []byte{1, manifest.Version} {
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
			if got := result.GetMotion().GetProposer(); got != "a" {
				t.Errorf("agents are shown %q as its proposer", got)
			}
			if got := network.Proposers(o); !slices.Equal(got, []verify.Proposer{voter}) {
				t.Errorf("under format %d it may be of %v, want %v", version, got, voter)
			}
			o.Proposer = ""
			if got := network.Proposers(o); !slices.Equal(got, []verify.Proposer{voter, dispatcher}) {
				t.Errorf("a stored motion that names nobody may be of %v, want both agents of its host", got)
			}
			o.Opener, o.Proposer = "b", dispatcher.Name
			if got := network.Proposers(o); len(got) > 0 {
				t.Errorf("host b has passed for %v", got)
			}
		}
	})
}

func TestOldMotionIsStillAnOperatorsAfterThatAgentIsRetired(t *testing.T) {
	body := sim.Layout("a-b")
	main, dispatcher := &body.Authorities[0], manifest.AgentID(len(body.Agents))
	proposers := main.Proposers
	main.Proposers, body.Agents = append(main.Proposers, dispatcher), append(body.Agents, manifest.Agent{Name: "dispatcher"})
	mesh := sim.New(sim.Options{Body: body, Suite: keys.Standard})
	draft := mesh.Chain.Latest().Next(mesh.Chain.Latest().Issued.Add(24*time.Hour), "")
	draft.Authorities[0].Proposers, draft.Agents[dispatcher].Retired = proposers, true
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	network := tooltest.Must(verify.Open(mesh.Chain.Latest().NetworkID().String(), append(mesh.Chain.Files(), draft.Encode())...))
	for opened, agents := range map[time.Time]int{draft.Issued.Add(-time.Second): 1, draft.Issued: 1, draft.Issued.Add(time.Second): 0, draft.Issued.Add(time.Hour): 0} {
		o := &verify.Outcome{Authority: "main", Manifest: 1, Opener: "a", Proposer: "dispatcher", Opened: opened, Expires: opened.Add(time.Minute)}
		if got := network.Proposers(o); len(got) != agents {
			t.Errorf("one that is opened %v after the retirement may be of %v", opened.Sub(draft.Issued), got)
		}
	}
}
