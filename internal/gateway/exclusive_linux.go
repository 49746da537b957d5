package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// maxStandbys is how many can be told of the commands to one cell.
const maxStandbys = 8

// sockets holds claims as names of abstract sockets, which end with the process.
type sockets struct {
	mu   sync.Mutex
	held map[string]net.Listener
	// ears holds a listening socket for each cell of a standby. A connection to it tells of a command, and waits there though its maker has ended.
	ears map[string]int
}

func thisMachine() machine { return &sockets{held: map[string]net.Listener{}, ears: map[string]int{}} }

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
	for _, ear := range m.ears {
		_ = unix.Close(ear) // As above.
	}
	clear(m.held)
	clear(m.ears)
}

func earName(cell string, place int) string {
	return socketName([]any{cell, "standby", strconv.Itoa(place)})
}

func (m *sockets) listen(cell string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ear, err := newSocket()
	if err != nil {
		return false
	}
	for place := range maxStandbys {
		if unix.Bind(ear, &unix.SockaddrUnix{Name: earName(cell, place)}) == nil && unix.Listen(ear, unix.SOMAXCONN) == nil {
			m.ears[cell] = ear
			return true
		}
	}
	_ = unix.Close(ear) // Nothing was sent.
	return false
}

func (*sockets) tell(cell string) {
	for place := range maxStandbys {
		heldByOwnUser(earName(cell, place)) // The connection is the message.
	}
}

func (m *sockets) heard(cell string) (told bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	ear, listens := m.ears[cell]
	for n := 0; listens && n <= unix.SOMAXCONN; n++ {
		caller, _, err := unix.Accept4(ear, unix.SOCK_CLOEXEC)
		if err != nil {
			return told || !errors.Is(err, unix.EAGAIN)
		}
		told = told || ofOwnUser(caller)
		_ = unix.Close(caller) // Nothing was sent.
	}
	return told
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
	return unix.Connect(socket, &unix.SockaddrUnix{Name: name}) == nil && ofOwnUser(socket)
}

func newSocket() (int, error) {
	return unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

func ofOwnUser(connected int) bool {
	peer, err := unix.GetsockoptUcred(connected, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(peer.Uid) == os.Geteuid()
}
