package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// These cap what waits in the kernel at either end, where a vote cannot overtake bulk traffic.
// A host that falls behind thus pushes the backlog into its neighbours' fair queues.
// UnreadBytes also caps a link's speed: about 100 Mbit/s at a round trip of 10 ms.
const (
	unsentBytes = 8 << 10
	UnreadBytes = 128 << 10
)

func limitBuffers(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Not every kernel has these options, and links work without them.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, UnreadBytes)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// smallPackets is the key in a dial's context that asks for segments of smallSegment bytes, which any IP path must carry.
type smallPackets struct{}

const smallSegment = 536

// Dial opens the socket for a link.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(network, address string, raw syscall.RawConn) error {
		if ctx.Value(smallPackets{}) != nil {
			// The kernel tells the other end, which then sends none larger either.
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment) })
		}
		return limitBuffers(network, address, raw)
	}}
	// Go remembers an interface's number for a minute, but one that is made again has another.
	if at, err := netip.ParseAddrPort(address); err == nil && at.Addr().Zone() != "" {
		if through, err := net.InterfaceByName(at.Addr().Zone()); err == nil {
			address = netip.AddrPortFrom(at.Addr().WithZone(strconv.Itoa(through.Index)), at.Port()).String()
		}
	}
	return socket.Wrap(dialer.DialContext(ctx, "tcp", address))
}

// Listen accepts the sockets for links. The machine need not have the address yet.
// A socket at a link-local address would die with its interface, so for that it listens on all.
func Listen(address string) (net.Listener, error) {
	if at, err := netip.ParseAddrPort(address); err == nil && at.Addr().Zone() != "" {
		address = ":" + strconv.Itoa(int(at.Port()))
	}
	config := net.ListenConfig{KeepAlive: -1, Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(limitBuffers(network, address, raw), socket.BindEarly(network, address, raw))
	}}
	config.SetMultipathTCP(false) // Its accepted sockets would lose the limit on unsent bytes.
	return socket.WrapListener(config.Listen(context.Background(), "tcp", address))
}

// kernelsView returns what the kernel knows of a TCP socket, and zeros for any other connection or line.
func kernelsView(conn any) (view unix.TCPInfo) {
	plain, ok := conn.(interface{ Control(f func(fd uintptr)) })
	if !ok {
		return view
	}
	plain.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(view))
		// A raw call does not wake the monitor thread.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&view)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return view
}

func roundTrip(line socket.Line) time.Duration {
	return time.Duration(kernelsView(line).Rtt) * time.Microsecond
}
