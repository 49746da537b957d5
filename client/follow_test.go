package client_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestFollowWithNoInterestIsRefused(t *testing.T) {
	t.Parallel()
	mesh := hosttest.New(t, sim.Layout("a-b"))
	mesh.Start("a")
	mesh.Start("b")
	var got error
	for _, got = range mesh.Agent("a").Follow(hosttest.Context(t), nil) {
		break
	}
	if connect.CodeOf(got) != connect.CodeInvalidArgument {
		t.Errorf("the follow gives %v", got)
	}
}
