package local

import (
	"context"
	"net"
	"sync"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
)

// Network passes the connections between hosts on. A cut holds bytes back and closes nothing, as a dead fibre does.
type Network struct {
	site *site.Site

	mu      sync.Mutex
	changed *sync.Cond
	cut     func(from, to int) bool // by machine; nil for none
}

func newNetwork(s *site.Site) *Network {
	n := &Network{site: s}
	n.changed = sync.NewCond(&n.mu)
	return n
}

func (n *Network) setCut(cut func(from, to int) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
	n.changed.Broadcast()
}

func (n *Network) awaitPath(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cut != nil && n.cut(n.site.Hosts[from].Machine, n.site.Hosts[to].Machine) {
		n.changed.Wait()
	}
}

// Carry joins a connection that one host has made to the port on which another listens.
func (n *Network) Carry(in net.Conn, from, to int) {
	n.awaitPath(from, to)
	out, err := endpoint.Parse(n.site.Hosts[to].Listen).Dial(context.Background())
	if err != nil {
		_ = in.Close()
		return
	}
	go n.pump(in, out, from, to)
	n.pump(out, in, to, from)
}

func (n *Network) pump(source, sink net.Conn, from, to int) {
	buffer := make([]byte, 32<<10)
	for {
		size, err := source.Read(buffer)
		n.awaitPath(from, to)
		if err == nil {
			_, err = sink.Write(buffer[:size])
		}
		if err != nil {
			_ = sink.Close() // That ends the other direction's pump, which closes source.
			return
		}
	}
}
