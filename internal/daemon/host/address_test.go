package host_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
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
