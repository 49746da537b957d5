package host

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// notifySystemd says that the host is ready once its loop runs, and then feeds the watchdog for as long as
// the loop takes events. It does not wait for a quorum: a host that is cut off has not failed to start.
// Outside systemd it does nothing.
func (h *incarnation) notifySystemd(ctx context.Context) {
	limit, _ := daemon.SdWatchdogEnabled(false) // A malformed setting gives no watchdog.
	for state := daemon.SdNotifyReady; ; state = daemon.SdNotifyWatchdog {
		ran := make(chan struct{})
		h.loop.Post(func() { close(ran) })
		select {
		case <-ran:
		case <-ctx.Done():
			return
		}
		if _, err := daemon.SdNotify(false, state); err != nil {
			h.Log.Warn("cannot notify systemd", "error", err)
		}
		if limit == 0 {
			return
		}
		select {
		case <-time.After(limit / 4):
		case <-ctx.Done():
			return
		}
	}
}
