package link

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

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

// Listen accepts the sockets for links. The machine need not have the address yet.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(limitBuffers(network, address, raw), socket.BindEarly(network, address, raw))
	}}
	config.SetMultipathTCP(false) // Its accepted sockets would lose the limit on unsent bytes.
	return socket.WrapListener(config.Listen(context.Background(), "tcp", address))
}

// roundTrip returns the kernel's estimate for a socket from Dial or Listen, and 0 for any other.
func roundTrip(conn net.Conn) (trip time.Duration) {
	if plain, ok := conn.(*socket.Conn); ok {
		plain.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return trip
}
