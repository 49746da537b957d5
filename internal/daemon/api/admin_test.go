package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestHostTakesNoForcedHandoverThatWouldUndoATally(t *testing.T) {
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
}
