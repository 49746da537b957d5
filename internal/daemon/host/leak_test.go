package host_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestHostsThatHaveVotedAndRestartedLeaveNoGoroutine(t *testing.T) {
	tooltest.Slow(t)
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	t.Run("mesh", func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a")
		body.Authorities[0].Deadline = hosttest.LongDeadline
		m := hosttest.Start(t, body)
		m.Stop("d")
		m.Start("d")
		m.AwaitReady("a", "b", "c", "d")
		hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"), m.Agent("c"))
		_, err := m.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "shed", Options: []string{"shed", "hold"}})
		must(t, err)
	})
}
