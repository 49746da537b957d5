package loop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func uptime() time.Duration {
	var since unix.Timespec
	// Every Linux that Go runs on has this clock. A raw call does not wake the monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&since)), 0)
	return time.Duration(since.Nano())
}

// countSuspension moves Now on by the time that the machine has been suspended, so that the cores see only a pause.
// Otherwise nothing would expire meanwhile.
func (l *Loop) countSuspension() {
	if behind := l.uptime() - l.booted - l.Now(); behind > 0 {
		l.suspended.Add(int64(behind))
	}
}
