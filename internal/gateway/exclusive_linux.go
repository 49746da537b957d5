package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// sockets holds claims as names of abstract sockets, which end with the process.
type sockets struct {
	mu   sync.Mutex
	held map[string]net.Listener
}

func thisMachine() machine { return &sockets{held: map[string]net.Listener{}} }

func socketName(what []any) string {
	return fmt.Sprintf("@qmesh-gateway/%x", sha256.Sum256(fmt.Appendf(nil, "%q", what)))
}

func (m *sockets) hold(what ...any) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	name := socketName(what)
	if m.held[name] != nil {
		return true
	}
	claim, err := net.Listen("unix", name)
	if err != nil {
		return !heldByOwnUser(name)
	}
	m.held[name] = claim
	go turnAway(claim)
	return true
}

func (m *sockets) othersHold(what ...any) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held[socketName(what)] == nil && heldByOwnUser(socketName(what))
}

func (m *sockets) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, claim := range m.held {
		_ = claim.Close() // It ends with the process anyway.
	}
	clear(m.held)
}

func (*sockets) boot() string {
	name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A container may count from elsewhere. Old kernels have no such file.
	return string(name) + string(offsets)
}

func (*sockets) uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go runs on has this clock.
	return time.Duration(now.Nano())
}

// stampOf returns a file's content with the date of its last change, which no copy can keep, or nothing if it cannot be read.
func stampOf(path string) string {
	var status unix.Stat_t
	content, err := os.ReadFile(path)
	if err != nil || unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%s %d", content, status.Ctim.Nano())
}

// turnAway keeps a claim's queue empty, so that it can always be asked who holds it.
func turnAway(claim net.Listener) {
	for conn, err := claim.Accept(); err == nil; conn, err = claim.Accept() {
		_ = conn.Close() // Nothing was sent.
	}
}

// heldByOwnUser keeps any other user of the machine from stopping the gateway by taking a name.
func heldByOwnUser(name string) (own bool) {
	socket, err := newSocket()
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(socket) }() // Nothing was sent.
	err = unix.Connect(socket, &unix.SockaddrUnix{Name: name})
	paused := errors.Is(err, unix.EAGAIN) // Its queue is full, so nothing shows whose it is.
	return paused || (err == nil && ofOwnUser(socket))
}

func newSocket() (int, error) {
	return unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

func ofOwnUser(connected int) bool {
	peer, err := unix.GetsockoptUcred(connected, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(peer.Uid) == os.Geteuid()
}
