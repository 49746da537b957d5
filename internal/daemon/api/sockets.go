package api

import (
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// Sockets keeps Unix sockets open from one incarnation to the next. To make one anew takes a write, which a failing disk may never end.
type Sockets struct {
	held map[endpoint.Endpoint]*heldSocket
}

// heldSocket has a second descriptor of the last socket that was made at a path.
type heldSocket struct{ atomic.Pointer[boundSocket] }

type boundSocket struct {
	descriptor *os.File
	file       os.FileInfo
}

// NewSockets opens nothing yet.
func NewSockets(lasting ...endpoint.Endpoint) *Sockets {
	s := &Sockets{held: map[endpoint.Endpoint]*heldSocket{}}
	for _, at := range lasting {
		if at.Network == "unix" && !strings.HasPrefix(at.Address, "@") {
			s.held[at] = &heldSocket{}
		}
	}
	return s
}

// Listen is the package's Listen. But a lasting socket stays open when its listener is closed, and connections wait for the next.
func (s *Sockets) Listen(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error) {
	if s.held[at] == nil {
		return Listen(at, certFile, keyFile)
	}
	k := &keptUnix{path: at.Address, held: s.held[at]}
	if last := k.held.Load(); last != nil {
		again, _ := net.FileListener(last.descriptor) // If that fails, a new one is made.
		if k.listener, _ = again.(*net.UnixListener); k.listener != nil {
			k.file = last.file
		}
	}
	listener, err := socket.WrapListener(k, k.mend())
	if err != nil {
		if k.listener != nil {
			_ = k.listener.Close()
		}
		return nil, err
	}
	return Admit(listener), nil
}

// Release closes the sockets and deletes their files, so that nobody waits for a host that serves no more.
func (s *Sockets) Release() {
	for at, held := range s.held {
		if last := held.replace(nil); last != nil {
			_, _ = disk.Within(time.Second, func() (any, error) { return nil, last.unlink(at.Address) }) // The next start replaces one that is left.
		}
	}
}

func (b *boundSocket) unlink(path string) error {
	if now, err := os.Lstat(path); err != nil || !os.SameFile(now, b.file) {
		return err
	}
	return os.Remove(path)
}

func (h *heldSocket) keep(listener *net.UnixListener, file os.FileInfo) {
	if descriptor, err := listener.File(); err == nil {
		listener.SetUnlinkOnClose(false)
		h.replace(&boundSocket{descriptor, file})
	}
}

func (h *heldSocket) replace(next *boundSocket) (last *boundSocket) {
	if last = h.Swap(next); last != nil {
		_ = last.descriptor.Close()
	}
	return last
}
