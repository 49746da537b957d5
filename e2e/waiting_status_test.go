package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestStatusCallsNoAuthorityStoppedThatVotesOnWhileItsHandoverWaits(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-a a-d a-e")
	all := body.Authorities[0].Voters
	body.Authorities[0].Voters, body.Authorities[0].Period, body.Authorities[0].Deadline = all[:3], 100*time.Millisecond, hosttest.Deadline
	a := &archived{Mesh: hosttest.New(t, body)}
	for _, host := range []string{"a", "b", "c"} {
		a.Start(host)
	}
	a.AwaitReady("a", "b", "c")
	hosttest.KeepVoting(t, a.Agent("a"), a.Agent("b"), a.Agent("c"))
	a.publish(t, time.Now(), func(b *manifest.Body) { b.Authorities[0].Voters = all })
	hosttest.Win(t, a.Agent("a"), &client.Proposal{Authority: "main", Id: "shed", Options: []string{"shed", "hold"}, ValidForMs: 600_000})
	hosttest.Eventually(t, "the status to name the absent, and no stop", func() bool {
		status := a.qmesh(t, "a", "status")
		return status.Wait() == 1 && strings.Contains(status.Output(), "too few of its 5") && !strings.Contains(status.Output(), "VOTING HAS STOPPED")
	})
}
