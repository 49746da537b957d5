package client

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission is needed because the kernel sends no probes while it repeats data, which it does for a quarter of an hour.
func limitRetransmission(_, _ string, raw syscall.RawConn) (err error) {
	failed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	return cmp.Or(failed, err)
}
