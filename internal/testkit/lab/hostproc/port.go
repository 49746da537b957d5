package hostproc

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Port keeps a free loopback port for one host, across its restarts. It is a
// socket that is bound and never listens: the kernel gives the port to nobody
// else who asks for a free one, yet refuses connections while the host is down.
type Port struct {
	Address string
	fd      int
}

// ReservePort picks a port.
func ReservePort() (Port, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Port{}, os.NewSyscallError("reserve a port", err)
	}
	loopback := [4]byte{127, 0, 0, 1}
	bindErr := unix.Bind(fd, &unix.SockaddrInet4{Addr: loopback})
	shareErr := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	bound, err := unix.Getsockname(fd)
	if err := errors.Join(bindErr, shareErr, err); err != nil {
		return Port{}, os.NewSyscallError("reserve a port", errors.Join(err, unix.Close(fd)))
	}
	port := uint16(bound.(*unix.SockaddrInet4).Port)
	return Port{Address: netip.AddrPortFrom(netip.AddrFrom4(loopback), port).String(), fd: fd}, nil
}

// Close gives the port back.
func (p Port) Close() error { return unix.Close(p.fd) }
