// Package socket makes a busy host's socket calls cheap.
//
// Go treats every read and write as a call that might block. The first after an idle spell wakes
// the runtime's monitor thread, which then polls every 20 µs until the process is idle again. A host
// wakes hundreds of times a second, and that thread took a fifth of its CPU. Go's sockets never
// block, so this package makes their calls without telling the scheduler.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Conn is a stream socket. Deadlines and Close work as on the net.Conn inside it.
type Conn struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes transfer
}

// transfer is the state of the read or write in progress, kept here so that no call allocates.
type transfer struct {
	sync.Mutex
	trap    uintptr
	buffer  []byte
	n       int
	errno   syscall.Errno
	attempt func(fd uintptr) bool
}

// Wrap takes the result of a Dial or an Accept on a TCP or Unix socket.
func Wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	c := &Conn{Conn: conn, raw: raw}
	c.reads.trap, c.reads.attempt = syscall.SYS_READ, c.reads.call
	c.writes.trap, c.writes.attempt = syscall.SYS_WRITE, c.writes.call
	return c, nil
}

// call returns false to wait until the socket is ready.
func (t *transfer) call(fd uintptr) bool {
	n, _, errno := syscall.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
	t.n, t.errno = int(n), errno
	return errno != syscall.EAGAIN
}

func (t *transfer) run(name string, wait func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := wait(t.attempt)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.n, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.reads.Lock()
	defer c.reads.Unlock()
	n, err := c.reads.run("read", c.raw.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (written int, err error) {
	c.writes.Lock()
	defer c.writes.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.writes.run("write", c.raw.Write, p[written:])
		written += n
	}
	return written, err
}

// Control calls f with the socket's descriptor, unless it is closed.
func (c *Conn) Control(f func(fd uintptr)) { _ = c.raw.Control(f) }

// BindEarly is a net.ListenConfig's Control. It lets a listener have an address that the machine will get later.
func BindEarly(_, _ string, raw syscall.RawConn) error {
	// A kernel without the option refuses only addresses that it lacks, and says so.
	return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_FREEBIND, 1) })
}

type listener struct{ net.Listener }

// WrapListener takes the result of a Listen, and wraps every connection that it accepts.
func WrapListener(l net.Listener, err error) (net.Listener, error) {
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

func (l listener) Accept() (net.Conn, error) { return Wrap(l.Listener.Accept()) }

// WakeMonitor is for a goroutine that is about to compute for long. Only the monitor thread
// interrupts it to serve the sockets, and their calls no longer wake that thread.
func WakeMonitor() { _, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0) }
