package host

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
)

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
	return h.listenAt(h.env.Manifest().Hosts[h.env.Self].ListenAddress())
}
