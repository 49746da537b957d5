// Package hosttest runs real hosts inside a test's process, in temporary folders. Under Test they have a fake clock
// and a network in memory. Elsewhere they have the real clock and loopback sockets, for tests that need another program.
package hosttest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Mesh is a network of hosts that stop when the test ends.
type Mesh struct {
	*setup.Network
	// Wall, unless nil, is the clock of the hosts that start from now on.
	Wall func() time.Time
	// KeepVouchers has the machines stay on while their hosts are stopped. Otherwise each start is like one after a power cut.
	KeepVouchers bool

	t     testing.TB
	dir   string
	seeds *tooltest.Seeds
	// fake says that the test runs under Test.
	fake  bool
	stops map[string]func()
	// addresses holds where each host listens now. The system picks the ports, so tests never clash.
	addresses sync.Map
	ports     atomic.Int64
	// loops holds the function that queues a call on each host's latest incarnation.
	loops sync.Map
	// memories holds what each host's machine keeps between its runs.
	memories sync.Map
}

// Start starts every host of body, such as sim.Layout returns.
func Start(t testing.TB, body manifest.Body) *Mesh {
	t.Helper()
	m := New(t, body)
	for _, entry := range body.Hosts {
		m.Start(entry.Name)
	}
	return m
}

// New is Start without starting any host.
func New(t testing.TB, body manifest.Body) *Mesh {
	t.Helper()
	body.Hosts = slices.Clone(body.Hosts)
	for i := range body.Hosts { // A layout's address is a name, which needs no look-up here.
		body.Hosts[i].Address = strings.Replace(body.Hosts[i].Address, "sim:", "127.0.0.1:", 1)
	}
	m := newMesh(t)
	var err error
	m.Network, err = setup.Build(keys.Standard, keys.Seed{1}, body)
	if err == nil {
		err = m.Write(m.dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// Open is New for a copy of the folders in dir/hosts, which have a host named first. The mesh holds no secrets.
func Open(t testing.TB, dir, first string) *Mesh {
	t.Helper()
	m := newMesh(t)
	if output, err := exec.Command("cp", "-a", dir, m.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	chain, err := m.Folder(first).Chain()
	if err != nil {
		t.Fatal(err)
	}
	m.Network = &setup.Network{Chain: chain}
	return m
}

func newMesh(t testing.TB) *Mesh {
	t.Helper()
	// The folder of t.TempDir is named after the test, and may be too long for a socket's path.
	parent, err := os.MkdirTemp("", "qmesh")
	if err != nil {
		t.Fatal(err)
	}
	m := &Mesh{t: t, dir: filepath.Join(parent, "net"), seeds: tooltest.NewSeeds(t), stops: map[string]func(){}}
	_, m.fake = onFakeClock.Load(t)
	t.Cleanup(func() {
		for name := range m.stops {
			m.Stop(name)
		}
		if err := os.RemoveAll(parent); err != nil {
			t.Error(err)
		}
	})
	return m
}

// Folder returns a host's folder.
func (m *Mesh) Folder(name string) config.Folder { return setup.HostFolder(m.dir, name) }

// Socket returns the path of a host's API.
func (m *Mesh) Socket(name string) string { return m.Folder(name).Path("api.sock") }

// Options returns those with which Start runs a host.
func (m *Mesh) Options(name string) host.Options {
	id, _ := m.Chain.Latest().HostByName(name)
	options := host.Options{
		Folder:        m.Folder(name),
		SharesProcess: true,
		Configure:     func(c *config.Config) { c.ReserveMiB = 0 },
		Log:           slog.New(slog.DiscardHandler),
		Build:         m.build,
		Wall:          m.Wall,
		Dial:          m.DialHost,
		LookUp:        LookUp,
		Listen: func(string) (net.Listener, error) {
			listener, err := m.Listen()
			if err == nil {
				m.addresses.Store(id, listener.Addr().String())
			}
			return listener, err
		},
	}
	if !m.KeepVouchers {
		m.memories.Delete(id)
	}
	memory, _ := m.memories.LoadOrStore(id, &sim.Memory{})
	options.Memory, _ = memory.(core.Memory)
	if m.fake {
		OnFakeClock(&options)
	}
	return options
}

// Listen opens a port for links, of which the other hosts know nothing.
func (m *Mesh) Listen() (net.Listener, error) {
	if m.fake {
		return memnet.Listen(filepath.Join(m.dir, fmt.Sprint("link-", m.ports.Add(1))))
	}
	return link.Listen("127.0.0.1:0")
}

// Start starts a host that is stopped.
func (m *Mesh) Start(name string) {
	id, _ := m.Chain.Latest().HostByName(name)
	options := m.Options(name)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := host.Run(ctx, options); err != nil {
			m.t.Errorf("host %s stopped: %v", name, err)
		}
	})
	if m.fake {
		time.Sleep(time.Nanosecond) // That passes only once the host has started, so the test's next step races with nothing.
	}
	m.stops[name] = func() {
		cancel()
		running.Wait()
		m.addresses.Delete(id)
		m.loops.Delete(id)
	}
}

// DialHost is the host.Options.Dial of this mesh.
func (m *Mesh) DialHost(ctx context.Context, peer core.HostID, _ string) (net.Conn, error) {
	stored, _ := m.addresses.Load(peer)
	address, listening := stored.(string)
	if !listening {
		return nil, net.ErrClosed
	}
	if m.fake {
		return memnet.Dial(address)
	}
	return link.Dial(ctx, address)
}

// LookUp is the host.Options.LookUp of every mesh. DialHost needs no address.
func LookUp(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }

// Stop stops a running host.
func (m *Mesh) Stop(name string) {
	m.stops[name]()
	delete(m.stops, name)
}

// Wipe leaves a stopped host with its key and manifests only.
func (m *Mesh) Wipe(name string) {
	if err := os.RemoveAll(m.Folder(name).Data()); err != nil {
		m.t.Fatal(err)
	}
}

// Dial returns a new connection to an agent's host, and the agent's credential.
func (m *Mesh) Dial(agent string) (*client.Conn, string) {
	m.t.Helper()
	latest := m.Chain.Latest()
	id, ok := latest.AgentByName(agent)
	if !ok {
		m.t.Fatalf("no agent %q", agent)
	}
	conn, err := client.Dial(m.Socket(latest.Hosts[latest.Agents[id].Host].Name))
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(conn.Close)
	return conn, m.Credential(id)
}

// Agent returns an agent on a connection of its own.
func (m *Mesh) Agent(name string) *client.Agent {
	m.t.Helper()
	conn, credential := m.Dial(name)
	return conn.Agent(credential)
}
