package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestListingsOfADeadAuthorityHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		body.Authorities = []manifest.Authority{
			{Name: "main", Openers: []manifest.HostID{0}, Proposers: []manifest.AgentID{0}, Voters: []manifest.AgentID{0}},
			{Name: "dead", Openers: []manifest.HostID{1}, Proposers: []manifest.AgentID{1}, Voters: []manifest.AgentID{1}},
		}
		mesh := hosttest.Start(t, body)
		time.Sleep(20 * time.Second)
		mesh.Stop("b")
		time.Sleep(5 * time.Second)
		agent := mesh.Agent("a")
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		for range 4 {
			go func() { _, _ = agent.SlotsWithEvidence(ctx, "dead", 0, 3) }()
		}
		time.Sleep(10 * time.Millisecond)
		checked(agent.SlotsWithEvidence(ctx, "main", 0, 3))(t)
	})
}
