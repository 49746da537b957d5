package link

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/socket"
)

// unsentBytes caps what waits in the kernel, where a vote cannot overtake bulk traffic.
const unsentBytes = 8 << 10

func limitUnsent(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Not every kernel has the option, and links work without it.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// Dial opens the socket for a link.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: limitUnsent, KeepAlive: -1}
	return socket.Wrap(dialer.DialContext(ctx, "tcp", address))
}

// Listen accepts the sockets for links.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: limitUnsent, KeepAlive: -1}
	return socket.WrapListener(config.Listen(context.Background(), "tcp", address))
}
