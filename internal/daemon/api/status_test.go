package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func operatorOn(t *testing.T, mesh *hosttest.Mesh, host string) qmeshv1connect.OperatorServiceClient {
	conn, _ := mesh.Dial(host)
	return client.Service(conn, checked(credential.Open(mesh.Folder(host)))(t).Operator(), qmeshv1connect.NewOperatorServiceClient)
}

func TestFirstStatusOnAnOutsiderAfterAMoveWhoseOldVotersHaveGoneHasNoDoubt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b a-c b-c d-e d-f e-f a-d b-e o-d o-e")
		all := body.Authorities[0].Voters
		body.Authorities[0].Voters = all[:3]
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c", "d", "e", "f", "o")
		draft := mesh.Chain.Latest().Next(time.Now(), "")
		a := &draft.Authorities[0]
		a.Voters, a.Openers, a.Proposers = all[3:6], []manifest.HostID{3}, all[3:4]
		draft.SetTerms(mesh.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		conn, _ := mesh.Dial("a")
		admin := client.Service(conn, checked(credential.Open(mesh.Folder("a")))(t).Operator(), qmeshv1connect.NewAdminServiceClient)
		checked(admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()})))(t)
		time.Sleep(30 * time.Second)
		hosttest.KeepVoting(t, mesh.Agent("d"), mesh.Agent("e"), mesh.Agent("f"))
		for _, host := range []string{"a", "b", "c"} {
			mesh.Stop(host)
		}
		time.Sleep(10 * time.Second)
		status := checked(operatorOn(t, mesh, "o").Status(hosttest.Context(t), connect.NewRequest(&qmeshv1.StatusRequest{})))(t).Msg
		if view := status.GetAuthorities()[0]; view.GetSpareUnknown() || view.GetStopped()+view.GetMayHaveStopped() != "" {
			t.Errorf("it says %q", view.GetConcerns())
		}
	})
}

func TestWhyFindsARoundByTheIDOfItsMotion(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		keepQuorumVoting(t, mesh)
		slot := hosttest.Win(t, mesh.Agent("a"), proposal("storm/41")).GetSlot()
		hosttest.Win(t, mesh.Agent("a"), proposal("later"))
		why := func(round string) (*connect.Response[qmeshv1.WhyResponse], error) {
			return operatorOn(t, mesh, "a").Why(ctx, connect.NewRequest(&qmeshv1.WhyRequest{Authority: round}))
		}
		if found := checked(why("main/storm/41"))(t).Msg.GetResult(); found.GetSlot() != slot {
			t.Errorf("it explains slot %d, not %d", found.GetSlot(), slot)
		}
		asTheCommandSplitsIt := connect.NewRequest(&qmeshv1.WhyRequest{Authority: "main/storm", Slot: 41})
		if found := checked(operatorOn(t, mesh, "a").Why(ctx, asTheCommandSplitsIt))(t).Msg.GetResult(); found.GetSlot() != slot {
			t.Errorf("it explains slot %d, not %d", found.GetSlot(), slot)
		}
		if _, err := why("main/storm-42"); err == nil || !strings.Contains(err.Error(), `no round of "main" with the id "storm-42"`) {
			t.Errorf("of an unknown id it says %v", err)
		}
	})
}
