package host

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// moveEvery paces attempts on a new address.
const moveEvery = 10 * time.Second

// listenAt opens the port for neighbours at the host's address in the manifest. What a name stands for may
// change, and a machine often maps its own name to loopback, so for a name it listens on every interface.
func (h *incarnation) listenAt(address string) (net.Listener, error) {
	name, port, _ := net.SplitHostPort(address) // Listening reports a malformed address.
	if _, err := netip.ParseAddr(name); err != nil && name != "localhost" && port != "" {
		return h.Listen(":" + port)
	}
	trial, err := net.Listen("tcp", net.JoinHostPort(name, "0"))
	if err == nil {
		_ = trial.Close() // Nothing used it.
	} else if errors.Is(err, syscall.EADDRNOTAVAIL) {
		h.env.Log.Warn("this machine does not have the host's address; waiting for it. Behind NAT, set listen in config.toml", "address", address)
	}
	return h.Listen(address)
}

func (h *incarnation) listenForNeighbours() (net.Listener, error) {
	if h.settings.Listen != "" {
		return h.Listen(h.settings.Listen)
	}
	h.listensAt = h.env.Manifest().Hosts[h.env.Self].ListenAddress()
	return h.listenAt(h.listensAt)
}

// move listens at the manifest's address, if that is new. Until it can, the host is reached at the old one, and over the links that it dials.
func (h *incarnation) move() {
	if h.moving != nil {
		h.moving.Stop()
	}
	address := h.env.Manifest().Hosts[h.env.Self].ListenAddress()
	if h.settings.Listen != "" || address == h.listensAt {
		h.setTrouble("listen", "")
		return
	}
	listener, err := h.listenAt(address)
	if errors.Is(err, syscall.EADDRINUSE) { // A port on every interface and the same on one exclude each other.
		_ = h.links.Listener.Close()
		if listener, err = h.listenAt(address); err != nil {
			listener, _ = h.listenAt(h.listensAt) // If that fails too, the next try may not.
		}
	}
	if listener != nil {
		_ = h.links.Move(listener) // The old one may be closed already.
	}
	if err != nil {
		h.setTrouble("listen", fmt.Sprintf("this host cannot listen at its new address, and keeps trying: %v", err))
		h.moving = h.loop.After(moveEvery, h.move)
		return
	}
	h.listensAt = address
	h.setTrouble("listen", "")
}
