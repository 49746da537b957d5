package api_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func prober(t *testing.T, socket string) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return hosttest.Dial(ctx, socket)
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestAConnectionHoldsFewCallsThatNeedNoCredential(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, squareBody())
		mesh.Start("a")
		reflection := grpcreflect.NewClient(prober(t, mesh.Socket("a")), "http://a", connect.WithGRPC())
		for range 2 { // Those that have ended count no more.
			var held []*grpcreflect.ClientStream
			for range 20 {
				stream := reflection.NewStream(t.Context())
				if _, err := stream.ListServices(); err == nil {
					held = append(held, stream)
				} else if _, _ = stream.Close(); connect.CodeOf(err) != connect.CodeResourceExhausted {
					t.Error(err)
				}
			}
			if len(held) != 4 {
				t.Errorf("it holds %d streams", len(held))
			}
			for _, stream := range held {
				_, _ = stream.Close()
			}
			time.Sleep(time.Second)
		}
	})
}

func TestHealthAndReflectionAnswerProbesWithNoCredential(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, squareBody())
		mesh.Start("a")
		probe := prober(t, mesh.Socket("a"))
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
