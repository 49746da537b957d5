//go:build open_bugs

package verify_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestOldMotionIsStillAnOperatorsAfterThatAgentIsRetired(t *testing.T) {
	body := sim.Layout("a-b")
	main, dispatcher := &body.Authorities[0], manifest.AgentID(len(body.Agents))
	proposers := main.Proposers
	main.Proposers, body.Agents = append(main.Proposers, dispatcher), append(body.Agents, manifest.Agent{Name: "dispatcher"})
	mesh := sim.New(sim.Options{Body: body, Suite: keys.Standard})
	draft := mesh.Chain.Latest().Next(time.Now(), "")
	draft.Authorities[0].Proposers, draft.Agents[dispatcher].Retired = proposers, true
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	network := tooltest.Must(verify.Open(mesh.Chain.Latest().NetworkID().String(), append(mesh.Chain.Files(), draft.Encode())...))
	if len(network.Proposers(&verify.Outcome{Authority: "main", Manifest: 1, Opener: "a", Proposer: "dispatcher"})) == 0 {
		t.Error("bug: it is nobody's")
	}
}
