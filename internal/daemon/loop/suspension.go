package loop

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

func uptime() time.Duration { return socket.ReadClock(unix.CLOCK_BOOTTIME) }

// countSuspension moves Now on by the time that the machine has been suspended, so that the cores see only a pause.
// Otherwise nothing would expire meanwhile.
func (l *Loop) countSuspension() {
	if behind := l.uptime() - l.booted - l.Now(); behind > 0 {
		l.suspended.Add(int64(behind))
	}
}
