package link

import (
	"net"
	"slices"
	"sync"
)

const (
	// maxGreetings bounds the accepted connections whose greetings are under way.
	maxGreetings = 64
	// lobbyBytes bounds what those have sent together, beyond the plainBytes of each. That is more than a greeting needs unless it brings manifests.
	lobbyBytes, plainBytes = 4 * strangerManifestBytes, 16 << 10
)

// lobby holds the accepted connections until their greetings end. Past either bound it ends the oldest, so idle strangers cannot keep a neighbour out.
type lobby struct {
	mu     sync.Mutex
	guests []guest
}

type guest struct {
	socket net.Conn
	end    func()
	sent   int
	// A neighbour's one greeting has a bound of its own.
	neighbour bool
}

// weight is at most one message, since each is dealt with before the next is read.
func (g guest) weight() int {
	if g.neighbour {
		return 0
	}
	return min(max(g.sent-plainBytes, 0), strangerManifestBytes)
}

func (b *lobby) enter(socket net.Conn, end func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.guests) == maxGreetings {
		b.dismiss(0)
	}
	b.guests = append(b.guests, guest{socket: socket, end: end})
}

func (b *lobby) leave(socket net.Conn) { b.visit(socket, b.dismiss) }

func (b *lobby) recognise(socket net.Conn) {
	b.visit(socket, func(at int) { b.guests[at].neighbour = true })
}

// charge counts bytes beneath TLS, so it covers certificates and the frozen greeting too.
func (b *lobby) charge(socket net.Conn, bytes int) {
	b.visit(socket, func(at int) {
		b.guests[at].sent += bytes
		for b.weight() > lobbyBytes {
			b.dismiss(slices.IndexFunc(b.guests, func(g guest) bool { return g.weight() > 0 }))
		}
	})
}

// visit does nothing for a socket that was dialled, or has been dismissed.
func (b *lobby) visit(socket net.Conn, do func(at int)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if at := slices.IndexFunc(b.guests, func(g guest) bool { return g.socket == socket }); at >= 0 {
		do(at)
	}
}

func (b *lobby) weight() (sum int) {
	for _, g := range b.guests {
		sum += g.weight()
	}
	return sum
}

func (b *lobby) dismiss(at int) {
	b.guests[at].end()
	b.guests = slices.Delete(b.guests, at, at+1)
}
