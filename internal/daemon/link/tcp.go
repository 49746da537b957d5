package link

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// These cap what waits in the kernel at either end, where a vote cannot overtake bulk traffic.
// A host that falls behind thus pushes the backlog into its neighbours' fair queues.
// unreadBytes also caps a link's speed: about 100 Mbit/s at a round trip of 10 ms.
const (
	unsentBytes = 8 << 10
	unreadBytes = 128 << 10
)

func limitBuffers(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Not every kernel has these options, and links work without them.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, unreadBytes)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// Dial opens the socket for a link.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: limitBuffers, KeepAlive: -1}
	return socket.Wrap(dialer.DialContext(ctx, "tcp", address))
}

// Listen accepts the sockets for links.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: limitBuffers, KeepAlive: -1}
	return socket.WrapListener(config.Listen(context.Background(), "tcp", address))
}
