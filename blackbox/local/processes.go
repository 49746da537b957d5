package local

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

// Hosts runs the hosts of one site. Its calls come one at a time, and do nothing to a host that is stopped.
type Hosts interface {
	Start(host int) error
	// Pause stops a host in its tracks, or lets it go on.
	Pause(host int, paused bool) error
	// Kill ends some hosts at once. It fails if an honest one had already ended by itself, which a restart would otherwise hide.
	Kill(hosts []int) error
	Close()
}

// processes runs each host as its program, with a proxy at its manifest address.
type processes struct {
	site    *site.Site
	paths   site.Paths
	network *Network
	proxies []net.Listener
	running []atomic.Pointer[exec.Cmd]
}

func newProcesses(s *site.Site, paths site.Paths, network *Network) (Hosts, error) {
	p := &processes{site: s, paths: paths, network: network, running: make([]atomic.Pointer[exec.Cmd], len(s.Hosts))}
	for host, h := range s.Hosts {
		proxy, err := net.Listen("tcp", h.Address)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.proxies = append(p.proxies, proxy)
		go func() {
			for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
				go p.passOn(conn, host)
			}
		}()
	}
	return p, nil
}

func (p *processes) Close() {
	for _, proxy := range p.proxies {
		_ = proxy.Close()
	}
}

func (p *processes) Start(host int) error {
	process, err := p.paths.Start(&p.site.Hosts[host])
	if err == nil {
		p.running[host].Store(process)
	}
	return err
}

func (p *processes) Pause(host int, paused bool) error {
	if paused {
		return p.signal(host, syscall.SIGSTOP)
	}
	return p.signal(host, syscall.SIGCONT)
}

func (p *processes) signal(host int, signal os.Signal) error {
	if process := p.running[host].Load(); process != nil {
		return process.Process.Signal(signal)
	}
	return nil
}

func (p *processes) Kill(hosts []int) (err error) {
	for _, host := range hosts {
		err = errors.Join(err, p.signal(host, syscall.SIGKILL))
	}
	for _, host := range hosts {
		process := p.running[host].Swap(nil)
		if process == nil {
			continue
		}
		_ = process.Wait() // The state says more.
		if h := &p.site.Hosts[host]; h.Honest() && process.ProcessState.Exited() {
			err = errors.Join(err, fmt.Errorf("%s ended by itself with %v: see its log in %s", h.Name, process.ProcessState, p.paths.Logs))
		}
	}
	return err
}

func (p *processes) passOn(conn net.Conn, to int) {
	if from, ok := p.caller(conn, to); ok {
		p.network.Carry(conn, from, to)
	} else {
		_ = conn.Close()
	}
}

// caller finds the neighbour whose process holds the other end of conn. TLS hides who it is, and all call from one address.
func (p *processes) caller(conn net.Conn, to int) (host int, ok bool) {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	sockets, _ := netlink.SocketDiagTCP(syscall.AF_INET) // If the list lacks the caller, it is turned away and dials again.
	at := slices.IndexFunc(sockets, func(s *netlink.Socket) bool {
		return int(s.ID.SourcePort) == far.Port && int(s.ID.DestinationPort) == near.Port && s.ID.Destination.Equal(near.IP)
	})
	if at < 0 {
		return 0, false
	}
	for _, neighbour := range p.site.Hosts[to].Neighbours {
		running := p.running[neighbour].Load()
		if running == nil {
			continue
		}
		if process, err := procfs.NewProc(running.Process.Pid); err == nil {
			files, _ := process.FileDescriptorTargets() // It may just have been killed.
			if slices.Contains(files, fmt.Sprintf("socket:[%d]", sockets[at].INode)) {
				return neighbour, true
			}
		}
	}
	return 0, false
}
