package field

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// GiveUpAfter has the kernel end a connection whose bytes stay undelivered for a time, even if the process is paused then.
func GiveUpAfter(conn net.Conn, d time.Duration) error {
	socket, inKernel := conn.(*net.TCPConn)
	if !inKernel {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		refusal = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(max(d.Milliseconds(), 1)))
	})
	return cmp.Or(err, refusal)
}
