package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadClock reads one of the kernel's clocks without waking the monitor thread. It returns 0 if there is no such clock.
func ReadClock(id int32) time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
