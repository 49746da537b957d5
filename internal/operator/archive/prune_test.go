package archive

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// trustingHost is of version 7. It holds slot 5, and an earlier run has shown it all below 10.
type trustingHost struct {
	qmeshv1connect.AgentServiceClient
	qmeshv1connect.AdminServiceClient
	deleted bool
}

func (*trustingHost) ListSlots(context.Context, *connect.Request[qmeshv1.ListSlotsRequest]) (*connect.Response[qmeshv1.ListSlotsResponse], error) {
	return connect.NewResponse(&qmeshv1.ListSlotsResponse{Slots: []*qmeshv1.Result{{Slot: 5, Evidence: []byte{1}}}}), nil
}

func (h *trustingHost) Prune(_ context.Context, r *connect.Request[qmeshv1.PruneRequest]) (*connect.Response[qmeshv1.PruneResponse], error) {
	h.deleted = h.deleted || !r.Msg.GetMore()
	return connect.NewResponse(&qmeshv1.PruneResponse{ShownBelow: 10}), nil
}

func TestPruneRefusesAHostThatGoesByAnEarlierRun(t *testing.T) {
	old := new(trustingHost)
	p := pruner{folder: new(folder), host: Host{Agent: old, Admin: old}, authority: "main"}
	if _, err := p.prune(t.Context()); !errors.Is(err, errOlderHost) || old.deleted {
		t.Errorf("got %v, and deleted is %v", err, old.deleted)
	}
}
