package host

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/procfs"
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

var errStaleMount = errors.New("the disk takes writes again, but not through the service's own copy of its mount; ending, so that systemd makes another")

// awaitRemount ends a service that started on a read-only disk once that has been remounted.
// The unit's mounts are copies, and each keeps the flag that it was made with.
func (h *incarnation) awaitRemount(ctx context.Context) {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return
	}
	data, _ := filepath.Abs(h.Folder.Data()) // Without a path it finds no mount.
	if resolved, err := filepath.EvalSymlinks(data); err == nil {
		data = resolved
	}
	for seen := false; ; {
		mounts, _ := procfs.GetMounts()
		switch mount, disk := readOnly(mounts, data); {
		case !mount:
			return
		case disk:
			seen = true
		case seen:
			h.loop.Post(func() { h.loop.Halt(errStaleMount) })
			return
		}
		select {
		case <-time.After(reopenEvery):
		case <-ctx.Done():
			return
		}
	}
}

// readOnly reports whether the mount that holds a path is read-only, and whether its file system is.
func readOnly(mounts []*procfs.MountInfo, path string) (mount, disk bool) {
	longest := 0
	for _, m := range mounts {
		if point := strings.TrimSuffix(m.MountPoint, "/") + "/"; strings.HasPrefix(path+"/", point) && len(point) >= longest {
			longest = len(point)
			_, mount = m.Options["ro"]
			_, disk = m.SuperOptions["ro"]
		}
	}
	return mount, disk
}
