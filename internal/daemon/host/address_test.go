package host_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestARunningHostMovesToItsNewAddress(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		const moved = "127.0.0.2:7000" // Only a name: Listen picks another.
		m := hosttest.New(t, sim.Layout("a-b"))
		amend(t, m, func(d *manifest.Draft) { d.Hosts[1].Address = moved })
		m.Start("a")
		ctx, stop := context.WithCancel(hosttest.Context(t))
		options := m.Options("b")
		options.Listen = func(address string) (net.Listener, error) {
			if address == moved {
				stop()
			}
			return m.Listen()
		}
		if err := host.Run(ctx, options); err != nil || !errors.Is(ctx.Err(), context.Canceled) {
			t.Fatalf("the host has not listened at its new address: %v", err)
		}
		stop()
	})
}

// exclusivePort can be open only once, as a port on every interface and the same port on one.
type exclusivePort struct {
	net.Listener
	open *atomic.Bool
}

func (p exclusivePort) Close() error {
	p.open.Store(false)
	return p.Listener.Close()
}

func TestAHostThatGetsASecondAddressListensOnEveryInterface(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		amend(t, m, func(d *manifest.Draft) { d.Hosts[1].Address = "127.0.0.2:7000,127.0.0.3:7000" })
		m.Start("a")
		var open, moved atomic.Bool
		options := m.Options("b")
		options.Listen = func(address string) (net.Listener, error) {
			if open.Swap(true) {
				return nil, syscall.EADDRINUSE
			}
			moved.Store(address == ":7000")
			listener, err := m.Listen()
			return exclusivePort{listener, &open}, err
		}
		run(t, options)
		hosttest.Eventually(t, "the port on every interface", moved.Load)
	})
}
