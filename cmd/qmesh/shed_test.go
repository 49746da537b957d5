package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// oldDesk plans and gives orders, and knows nothing of sparing.
type oldDesk struct {
	qmeshv1connect.UnimplementedDispatchServiceHandler
	given bool
}

func (d *oldDesk) Order(_ context.Context, r *connect.Request[qmeshv1.OrderRequest]) (*connect.Response[qmeshv1.OrderResponse], error) {
	if d.given = r.Msg.Give != nil; d.given {
		return connect.NewResponse(&qmeshv1.OrderResponse{Slot: 1}), nil
	}
	return connect.NewResponse(&qmeshv1.OrderResponse{Open: []*qmeshv1.FeederView{{Name: "mill"}}}), nil
}

func TestShedIsRefusedIfTheHostsPlanLeavesOutItsExcept(t *testing.T) {
	desk := &oldDesk{}
	_, handler := qmeshv1connect.NewDispatchServiceHandler(desk)
	host := httptest.NewServer(handler)
	defer host.Close()
	o := orderFlags(newRootCommand())
	o.command.SetContext(t.Context())
	o.command.SetOut(new(strings.Builder))
	o.yes, o.request.Except = true, []string{"mill"}
	if err := o.giveAt(dispatchService(host.Client(), host.URL)); desk.given || !strings.Contains(fmt.Sprint(err), `does not spare "mill"`) {
		t.Errorf("given is %v, and it returns %v", desk.given, err)
	}
}

func TestDirectiveThatTheHostDoesNotKnowIsNotDone(t *testing.T) {
	host := httptest.NewServer(http.NotFoundHandler())
	defer host.Close()
	_, err := dispatchService(host.Client(), host.URL).Direct(t.Context(), connect.NewRequest(&qmeshv1.DirectRequest{}))
	if err := undirected(t.Context(), err); !strings.HasPrefix(err.Error(), "NOT DONE") {
		t.Error(err)
	}
}
