package local

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

// network stands at each host's manifest address and passes connections on. A cut holds bytes back
// and closes nothing, as a dead fibre does.
type network struct {
	site      *site.Site
	pid       func(host int) int
	listeners []net.Listener

	mu      sync.Mutex
	changed *sync.Cond
	cut     func(from, to int) bool // by machine; nil for none
}

func newNetwork(s *site.Site, pid func(host int) int) (*network, error) {
	n := &network{site: s, pid: pid}
	n.changed = sync.NewCond(&n.mu)
	for host, h := range s.Hosts {
		listener, err := net.Listen("tcp", h.Address)
		if err != nil {
			n.close()
			return nil, err
		}
		n.listeners = append(n.listeners, listener)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go n.carry(conn, host)
			}
		}()
	}
	return n, nil
}

func (n *network) close() {
	n.setCut(nil)
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
}

func (n *network) setCut(cut func(from, to int) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
	n.changed.Broadcast()
}

func (n *network) awaitPath(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cut != nil && n.cut(n.site.Hosts[from].Machine, n.site.Hosts[to].Machine) {
		n.changed.Wait()
	}
}

func (n *network) carry(in net.Conn, to int) {
	from, ok := n.caller(in, to)
	if !ok {
		_ = in.Close()
		return
	}
	n.awaitPath(from, to)
	out, err := net.Dial("tcp", n.site.Hosts[to].Listen)
	if err != nil {
		_ = in.Close()
		return
	}
	go n.pump(in, out, from, to)
	n.pump(out, in, to, from)
}

func (n *network) pump(source, sink net.Conn, from, to int) {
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

// caller finds the neighbour whose process holds the other end of conn. TLS hides who it is, and all call from one address.
func (n *network) caller(conn net.Conn, to int) (host int, ok bool) {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	sockets, _ := netlink.SocketDiagTCP(syscall.AF_INET) // If the list lacks the caller, it is turned away and dials again.
	at := slices.IndexFunc(sockets, func(s *netlink.Socket) bool {
		return int(s.ID.SourcePort) == far.Port && int(s.ID.DestinationPort) == near.Port && s.ID.Destination.Equal(near.IP)
	})
	if at < 0 {
		return 0, false
	}
	for _, neighbour := range n.site.Hosts[to].Neighbours {
		if process, err := procfs.NewProc(n.pid(neighbour)); err == nil {
			files, _ := process.FileDescriptorTargets() // It may just have been killed.
			if slices.Contains(files, fmt.Sprintf("socket:[%d]", sockets[at].INode)) {
				return neighbour, true
			}
		}
	}
	return 0, false
}
