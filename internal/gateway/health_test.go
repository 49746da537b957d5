package gateway

import (
	"errors"
	"log/slog"
	"testing"
	"time"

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

// looking is a source that has had no word of how far its clock is ahead.
type looking struct {
	untold
	blind    error
	borneOut bool
}

func (looking) Lag() time.Duration             { return 0 }
func (l looking) Blind() error                 { return l.blind }
func (l looking) BorneOut(_, _ time.Time) bool { return l.borneOut }

func TestAGatewayThatCannotReadOrdersSaysSo(t *testing.T) {
	g := &Gateway{log: slog.New(slog.DiscardHandler), sources: []source{looking{blind: errors.New("too few voters answer")}}}
	g.mesh.Authority = "main"
	if was := false; !g.isBlind(t.Context(), &was) {
		t.Error("it looks healthy")
	}
}

func TestShedComesOnceBothClocksAreRightOnlyIfTheVotersBearItOut(t *testing.T) {
	for borneOut, want := range map[bool][2]string{true: {"trip=1", ""}, false: {"", missed}} {
		onBench(t, declared, func(b *bench) {
			b.offsetClocks(time.Hour, time.Hour)
			b.restart(0)
			b.g.locked(func() { b.g.sources[0] = untold{b.site} })
			b.order("shed", "30")
			time.Sleep(2 * second)
			b.offsetClocks(0, 0)
			b.g.locked(func() { b.g.sources[0] = looking{untold: untold{b.site}, borneOut: borneOut} })
			b.want(5*second, want[0], want[1])
		})
	}
}
