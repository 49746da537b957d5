package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestStatusCallsNoAuthorityStoppedThatVotesOnWhileItsHandoverWaits(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-a a-d a-e")
	all := body.Authorities[0].Voters
	body.Authorities[0].Voters, body.Authorities[0].Period, body.Authorities[0].Deadline = all[:3], 100*time.Millisecond, hosttest.LongDeadline
	a := &archived{Mesh: hosttest.New(t, body)}
	for _, host := range []string{"a", "b", "c"} {
		a.Start(host)
	}
	a.AwaitReady("a", "b", "c")
	hosttest.KeepVoting(t, a.Agent("a"), a.Agent("b"), a.Agent("c"))
	a.publish(t, time.Now(), func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 3} })
	hosttest.WinAtLast(t, a.Agent("a"), &client.Proposal{Authority: "main", Id: "shed", Options: []string{"shed", "hold"}, ValidForMs: 600_000})
	hosttest.Eventually(t, "the status to name the absent, and no stop", func() bool {
		status := a.qmesh(t, "a", "status")
		return status.Wait() == 1 && strings.Contains(status.Output(), "too few of its 3") && !strings.Contains(status.Output(), "VOTING HAS STOPPED")
	})
	a.Stop("c")
	hosttest.Eventually(t, "a stop once the old voters are no quorum", func() bool {
		status := a.qmesh(t, "a", "status")
		return status.Wait() == 1 && strings.Contains(status.Output(), "VOTING HAS STOPPED")
	})
}

func TestStatusCallsAnAuthorityStoppedWhoseOldVotersCannotHandOver(t *testing.T) {
	t.Parallel()
	a := startWithAVoterDead(t)
	a.publish(t, time.Now(), func(b *manifest.Body) {
		b.Drop(2)
		b.Hosts[2].Revoked, b.Authorities[0].Voters = true, []manifest.AgentID{0, 1, 3}
	})
	for host, want := range map[string]string{"a": "VOTING HAS STOPPED", "d": "VOTING HAS STOPPED", "e": "unless they have handed over"} {
		hosttest.Eventually(t, host+" to miss the old voters", func() bool {
			status := a.qmesh(t, host, "status")
			return status.Wait() == 1 && strings.Contains(status.Output(), "too few of its 3 old") && strings.Contains(status.Output(), want)
		})
	}
}

// startWithAVoterDead starts five hosts, of which a, b and c vote, and stops c.
func startWithAVoterDead(t *testing.T) *archived {
	body := sim.Layout("a-b b-c c-a a-d a-e")
	body.Authorities[0].Voters, body.Authorities[0].Period = body.Authorities[0].Voters[:3], 100*time.Millisecond
	a := &archived{Mesh: hosttest.Start(t, body)}
	a.AwaitReady("a", "b", "c", "d", "e")
	a.Stop("c")
	return a
}

func (a *archived) awaitStatus(t *testing.T, host, words string) {
	t.Helper()
	hosttest.Eventually(t, host+" to say "+words, func() bool {
		status := a.qmesh(t, host, "status")
		return status.Wait() == 1 && strings.Contains(status.Output(), words)
	})
}

// replaceDeadVoter starts a new machine in the place of c, under a manifest that readmits it.
func replaceDeadVoter(t *testing.T) *archived {
	a := startWithAVoterDead(t)
	secret, folder := keys.NewSecret(), a.Folder("c")
	a.publish(t, time.Now(), func(b *manifest.Body) {
		b.Hosts[2] = setup.Enrol("c", b.Hosts[2].Address, keys.Standard.NewSigner(secret.Signing), len(b.Hosts[2].Seats))
	})
	a.Wipe("c")
	must(t, os.Remove(folder.KeyFile()))
	must(t, config.SaveKey(folder.KeyFile(), secret))
	must(t, folder.SaveChain(a.Chain))
	a.Start("c")
	a.AwaitCaughtUp("c")
	return a
}

func TestStatusCountsNoNewMachineAsAnOldVoter(t *testing.T) {
	t.Parallel()
	a := replaceDeadVoter(t)
	for _, host := range []string{"a", "e"} {
		a.awaitStatus(t, host, "too few of its 3 old")
		hosttest.Eventually(t, host+" to hear of c", func() bool { return a.qmesh(t, host, "hosts", "c").Wait() == 0 })
		a.qmesh(t, host, "status").Want(1, "too few of its 3 old")
	}
}

func TestStatusCountsTheOldVotersUntilAForcedHandoverIsDue(t *testing.T) {
	t.Parallel()
	a := startWithAVoterDead(t)
	a.publish(t, time.Now(), func(b *manifest.Body) {
		b.Drop(2)
		b.Hosts[2].Revoked, b.Authorities[0].Voters = true, []manifest.AgentID{0, 1, 3}
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(time.Now().Add(time.Hour))
	})
	for _, host := range []string{"a", "e"} {
		a.awaitStatus(t, host, "too few of its 3 old")
	}
}
