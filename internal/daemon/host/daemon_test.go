package host

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTheWatchdogIsFedOnlyWhileTheLoopRuns(t *testing.T) {
	tooltest.Slow(t)
	path := filepath.Join(t.TempDir(), "n")
	systemd, err := net.ListenPacket("unixgram", path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = systemd.Close() }()
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "40000")
	next := func(wait time.Duration) string {
		_ = systemd.SetReadDeadline(time.Now().Add(wait))
		state := make([]byte, 64)
		n, _, err := systemd.ReadFrom(state)
		if os.IsTimeout(err) {
			return ""
		}
		return string(state[:n])
	}
	h := &incarnation{Options: Options{Log: slog.New(slog.DiscardHandler)}, loop: loop.Linux.NewLoop(time.Now)}
	go h.notifySystemd(t.Context())
	if got := next(100 * time.Millisecond); got != "" {
		t.Fatalf("before the loop ran, systemd got %q", got)
	}
	go func() { _ = h.loop.Run(t.Context(), func() {}) }()
	if first, second := next(time.Minute), next(time.Minute); first != "READY=1" || second != "WATCHDOG=1" {
		t.Fatalf("systemd got %q and %q", first, second)
	}
	h.loop.Post(func() { <-t.Context().Done() })
	for fed := 0; next(200*time.Millisecond) != ""; fed++ {
		if fed > 50 {
			t.Fatal("the watchdog is still fed while the loop hangs")
		}
	}
}
