package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// hungAfter is longer than any reading or command of a writer that works.
const hungAfter = 2 * time.Minute

// feedWatchdog has systemd replace a gateway that hangs, which would keep its standby from closing. Outside systemd it does nothing.
func (g *Gateway) feedWatchdog(ctx context.Context) {
	limit, _ := daemon.SdWatchdogEnabled(false) // A malformed setting gives no watchdog.
	for alive := limit > 0; alive; alive = field.Sleep(ctx, limit/4) {
		if !g.hung() {
			_, err := daemon.SdNotify(false, daemon.SdNotifyWatchdog)
			g.complain(ctx, "cannot notify systemd", err)
		}
	}
}

func (g *Gateway) hung() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.outputs, func(o *output) bool { return !o.busyUntil.IsZero() && time.Now().After(o.busyUntil) })
}
