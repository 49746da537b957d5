package main

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVoteTakesAStepWhoseNameIsANumberAmongOthersThatAreNot(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		mesh.AwaitReady("a", "b")
		ctx, agent := hosttest.Context(t), mesh.Agent("a")
		tooltest.Must(agent.Propose(ctx, &client.Proposal{Authority: "main", Id: "shed", Options: []string{"0", "50", "all"}, Ordered: true}))
		for motion, err := range agent.Motions(ctx) {
			if reply, err := cast(ctx, agent, tooltest.Must(motion, err), "50", true); reply.GetStatus() != client.Counted {
				t.Errorf("the vote gave %v and %v", reply, err)
			}
			break
		}
	})
}
