package host_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestARunningHostMovesToItsNewAddress(t *testing.T) {
	t.Parallel()
	const moved = "127.0.0.2:7000" // Only a name: Listen lets the system pick the port.
	m := hosttest.New(t, sim.Layout("a-b"))
	amend(t, m, func(d *manifest.Draft) { d.Hosts[1].Address = moved })
	m.Start("a")
	ctx, stop := context.WithCancel(hosttest.Context(t))
	err := host.Run(ctx, host.Options{
		Folder: m.Folder("b"), Log: slog.New(slog.DiscardHandler), Dial: m.DialHost, LookUp: hosttest.LookUp,
		Listen: func(address string) (net.Listener, error) {
			if address == moved {
				stop()
			}
			return link.Listen("127.0.0.1:0")
		},
	})
	if err != nil || !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatalf("the host has not listened at its new address: %v", err)
	}
	stop()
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
		listener, err := link.Listen("127.0.0.1:0")
		return exclusivePort{listener, &open}, err
	}
	run(t, options)
	hosttest.Eventually(t, "the port on every interface", moved.Load)
}
