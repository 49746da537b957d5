package host_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The addresses are only names: Dial and Listen stand in for the network, and a cannot dial b.
func TestANeighbourWhoseFirstAddressIsDeadIsReachedAtItsSecond(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		body.Hosts[0].Address, body.Hosts[1].Address = "127.0.0.2:7000,127.0.0.3:7000", "127.0.0.4:7001,127.0.0.5:7002"
		m := hosttest.New(t, body)
		amend(t, m, func(*manifest.Draft) {})
		m.Start("a")
		ctx, stop := context.WithCancel(hosttest.Context(t))
		defer stop()
		var listensAt atomic.Value
		ended := make(chan error)
		options := m.Options("b")
		options.Dial = func(ctx context.Context, peer core.HostID, address string) (net.Conn, error) {
			if address != "127.0.0.3:7000" {
				return nil, errors.New("no route")
			}
			return m.DialHost(ctx, peer, address)
		}
		options.Listen = func(address string) (net.Listener, error) {
			listensAt.Store(address)
			return m.Listen()
		}
		go func() { ended <- host.Run(ctx, options) }()
		hosttest.Eventually(t, "the manifest to reach b", func() bool {
			chain, err := m.Folder("b").Chain()
			return err == nil && chain.Latest().Number == 2
		})
		stop()
		if err := <-ended; err != nil || listensAt.Load() != ":7001" {
			t.Fatalf("b listened at %v: %v", listensAt.Load(), err)
		}
	})
}
