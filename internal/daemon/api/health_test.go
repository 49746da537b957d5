package api_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestHealthAndReflectionAnswerProbesWithNoCredential(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, squareBody())
		mesh.Start("a")
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return hosttest.Dial(ctx, mesh.Socket("a"))
		}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		probe := &http.Client{Transport: transport}
		is := func(want grpchealth.Status) func() bool {
			return func() bool {
				got, err := grpchealth.NewClient(probe, "http://a", connect.WithGRPC()).Check(t.Context(), &grpchealth.CheckRequest{})
				return err == nil && got.Status == want
			}
		}
		hosttest.Eventually(t, "a lone host that is not serving", is(grpchealth.StatusNotServing))
		for _, name := range fourHosts[1:] {
			mesh.Start(name)
		}
		hosttest.Eventually(t, "a host that is serving", is(grpchealth.StatusServing))

		stream := grpcreflect.NewClient(probe, "http://a", connect.WithGRPC()).NewStream(t.Context())
		defer func() { _, _ = stream.Close() }()
		services := checked(stream.ListServices())(t)
		if !slices.Contains(services, qmeshv1connect.AgentServiceName) {
			t.Fatalf("reflection lists %v", services)
		}
		for _, name := range services {
			checked(stream.FileContainingSymbol(name))(t)
		}
	})
}
