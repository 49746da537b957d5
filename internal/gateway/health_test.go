package gateway

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestAGatewayWhoseCredentialIsRefusedDoesNotLookHealthy(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		conn, token := mesh.Dial("a")
		g := &Gateway{log: slog.New(slog.DiscardHandler), agent: conn.Agent(token), viewer: newViewer(conn, credential.FirstViewer(mesh.Secrets[0]))}
		hosttest.Eventually(t, "a host that shows as ready", func() bool { return g.hostHealth(t.Context())["ready"] == 1 })
		g.agent = conn.Agent("replaced")
		if health := g.hostHealth(t.Context()); health["host_up"] != 0 || health["ready"] != 0 {
			t.Errorf("with a credential that the host refuses, it shows %v", health)
		}
	})
}

type blindSource struct{ source }

func (blindSource) Blind() error { return errors.New("too few voters answer") }

func TestAGatewayThatCannotReadOrdersSaysSo(t *testing.T) {
	g := &Gateway{log: slog.New(slog.DiscardHandler), sources: []source{blindSource{}}}
	g.mesh.Authority = "main"
	if was := false; !g.isBlind(t.Context(), &was) {
		t.Error("it looks healthy")
	}
}
