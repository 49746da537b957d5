package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// turnLimit is how long a dial waits for a place in a backlog.
const turnLimit = 20 * time.Second

// limitRetransmission is needed because the kernel sends no probes while it repeats data, which it does for a quarter of an hour.
func limitRetransmission(_, _ string, raw syscall.RawConn) (err error) {
	failed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	return cmp.Or(failed, err)
}

// awaitTurn connects to a Unix socket whose backlog is full, as when some process connects without pause. Go's own
// dial gives up at once. A connect that blocks waits in the kernel's queue, and is woken when there is a place.
func awaitTurn(ctx context.Context, path string) (net.Conn, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(fd), path)
	defer func() { _ = file.Close() }()
	wait := unix.NsecToTimeval(longestPause.Nanoseconds())
	if err := unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &wait); err != nil {
		return nil, os.NewSyscallError("setsockopt", err)
	}
	// A request that has ended does not end its dial, so that has a limit of its own.
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	for {
		err := unix.Connect(fd, &unix.SockaddrUnix{Name: path})
		if err == nil {
			return net.FileConn(file)
		}
		if ctx.Err() != nil || !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return nil, os.NewSyscallError("connect", err)
		}
	}
}
