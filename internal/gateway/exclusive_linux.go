package gateway

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// excludeOthers refuses an output that another gateway on this machine writes for other authorities: neither would know which order
// is newer. Gateways that obey the same ones may stand in for each other. The claims are names of abstract sockets, which end with the process.
func (g *Gateway) excludeOthers() (release func(), err error) {
	var held []net.Listener
	release = func() {
		for _, claim := range held {
			_ = claim.Close() // It ends with the process anyway.
		}
	}
	taken := func(what ...any) bool {
		name := fmt.Sprintf("@qmesh-gateway/%x", sha256.Sum256(fmt.Appendf(nil, "%q", what)))
		claim, err := net.Listen("unix", name)
		if err == nil {
			held = append(held, claim)
			go turnAway(claim)
		}
		return err != nil && heldByOwnUser(name)
	}
	for _, cell := range slices.Sorted(maps.Keys(g.owners)) {
		if strings.HasPrefix(g.owners[cell], "question.") && !taken(cell, slices.Sorted(slices.Values(g.authorities))) && taken(cell) {
			return release, fmt.Errorf("another gateway writes to %s for other authorities. Let one gateway obey them all, with mesh.other_authorities", cell)
		}
	}
	return release, nil
}

// turnAway keeps a claim's queue empty, so that it can always be asked who holds it.
func turnAway(claim net.Listener) {
	for conn, err := claim.Accept(); err == nil; conn, err = claim.Accept() {
		_ = conn.Close() // Nothing was sent.
	}
}

// heldByOwnUser keeps any other user of the machine from stopping the gateway by taking a name.
func heldByOwnUser(name string) (own bool) {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(socket) }() // Nothing was sent.
	if unix.Connect(socket, &unix.SockaddrUnix{Name: name}) != nil {
		return false
	}
	holder, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(holder.Uid) == os.Geteuid()
}
