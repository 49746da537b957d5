package api

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

const (
	catchUpStep = time.Millisecond
	// catchUpLimit is for HTTP/1.1, whose server reads no further request before it has answered.
	catchUpLimit = time.Second
)

// catchUp waits until the server has dealt with all that the caller has sent so far, and reports whether the call is still wanted.
func (c *connection) catchUp(ctx context.Context, limit time.Duration) bool {
	var owed int64
	for looks, ends := 0, time.Now().Add(limit); ; looks++ {
		taken := c.taken.Load()
		unread, closed := c.unread()
		if looks < 2 { // One look misses bytes that are between the kernel and the count.
			owed = max(owed, taken+unread)
		}
		if closed || looks > 0 && c.dealtWith.Load() >= owed || time.Now().After(ends) {
			return !closed && ctx.Err() == nil
		}
		select {
		case <-time.After(catchUpStep):
		case <-ctx.Done():
			return false
		}
	}
}

// unread returns how many bytes wait in the kernel, and whether the caller has hung up behind them.
func (c *connection) unread() (bytes int64, closed bool) {
	inner := c.Conn
	if own, ok := inner.(interface{ Unread() (int64, bool) }); ok {
		return own.Unread()
	}
	if wrapped, ok := inner.(*socket.Conn); ok {
		inner = wrapped.Conn
	}
	file, ok := inner.(syscall.Conn)
	if !ok {
		return 0, false
	}
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			waiting, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ) // It is 0 on a failure, which the poll shows.
			polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			ready, _ := unix.Poll(polled, 0)
			bytes, closed = int64(waiting), ready > 0
		})
	}
	return bytes, closed || err != nil
}
