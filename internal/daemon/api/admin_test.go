package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestHostTakesNoForcedHandoverThatWouldUndoATally(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		keepQuorumVoting(t, mesh)
		saved := decide(t, mesh, "shed", 1)[0]
		conn, _ := mesh.Dial("a")
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		force := func(from uint64) error {
			draft := mesh.Chain.Latest().Next(time.Now(), "")
			draft.Authorities[0].ForcedFrom = from
			draft.SetTerms(mesh.Chain.Latest())
			draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
			_, err := admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()}))
			return err
		}
		if err := force(saved); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("a handover at the tally's slot: %v", err)
		}
		if err := force(saved + 1); err != nil {
			t.Errorf("a handover after it: %v", err)
		}
	})
}

func TestHostIsNotRetiredWithAMessageThatOnlyItKnowsOf(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c a-c")
		body.Authorities[0].Voters, body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.AgentID{1}, []manifest.HostID{1}, []manifest.AgentID{1}
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c")
		mesh.Stop("c")
		wantInAnswer(t, mailCaller(t, mesh, "a")("Send", `{"to": "c", "payloads": ["b3Blbg=="], "expiry": "3600s"}`), "QUEUED")
		draft := mesh.Chain.Latest().Next(time.Now(), "")
		draft.Agents[0].Host = 1
		draft.Drop(0)
		draft.SetTerms(mesh.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		conn, _ := mesh.Dial("a") // Its own word reaches it, however the machine stalls.
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		publish := func() error {
			_, err := admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()}))
			return err
		}
		if err := publish(); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "holds messages for c") {
			t.Fatalf("while the receiver's host is down: %v", err)
		}
		mesh.Start("c")
		hosttest.Eventually(t, "the host is retired", func() bool { return connect.CodeOf(publish()) != connect.CodeFailedPrecondition })
	})
}

func TestHostGetsNoNewMachineWithAMessageThatOnlyItKnowsOf(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c a-c"))
		mesh.AwaitReady("a", "b", "c")
		mesh.Stop("c")
		wantInAnswer(t, mailCaller(t, mesh, "a")("Send", `{"to": "c", "payloads": ["b3Blbg=="], "expiry": "3600s"}`), "QUEUED")
		draft := mesh.Chain.Latest().Next(time.Now(), "")
		draft.Hosts[0] = setup.Enrol("a", draft.Hosts[0].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(draft.Hosts[0].Seats))
		draft.SetTerms(mesh.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		conn, _ := mesh.Dial("a")
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		_, err := admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()}))
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "holds messages for c") {
			t.Errorf("while the receiver's host is down: %v", err)
		}
	})
}

func TestHostThatIsCutOffRetiresNoSilentHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		publishWhileCutOff(t, func(draft *manifest.Draft) {
			draft.Agents[0].Retired = true
			draft.Drop(0)
		})
	})
}

func TestHostThatIsCutOffMovesNoAgentFromASilentHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		publishWhileCutOff(t, func(draft *manifest.Draft) { draft.Agents[0].Host = 1 })
	})
}

func TestHostThatIsCutOffReadmitsNoSilentHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		publishWhileCutOff(t, func(draft *manifest.Draft) {
			draft.Hosts[0] = setup.Enrol("a", draft.Hosts[0].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(draft.Hosts[0].Seats))
		})
	})
}

// publishWhileCutOff has d refuse a change to a, which stays down, until it reaches the others.
func publishWhileCutOff(t *testing.T, change func(*manifest.Draft)) {
	t.Helper()
	body := sim.Layout("a-b b-c c-d")
	body.Authorities = nil
	mesh := hosttest.New(t, body)
	mesh.Start("d")
	draft := mesh.Chain.Latest().Next(time.Now(), "")
	change(draft)
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	conn, _ := mesh.Dial("d")
	admin := client.Service(conn, mesh.Secrets[3].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
	var err error
	publish := func() connect.Code {
		_, err = admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()}))
		return connect.CodeOf(err)
	}
	hosttest.Eventually(t, "an answer", func() bool { return publish() != connect.CodeUnavailable })
	if err == nil || !strings.Contains(err.Error(), "reaches neither") {
		t.Fatalf("alone: %v", err)
	}
	mesh.Start("c")
	mesh.Start("b")
	hosttest.Eventually(t, "the manifest to be taken", func() bool { publish(); return err == nil })
}
