// Package sim runs real nodes on a simulated network, clock and disk. One seed
// gives one schedule, so a failure can be replayed.
package sim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/timers"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Epoch is the true time at which every simulation begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Options describe a simulation. Only Body is needed.
type Options struct {
	// Body is the network, as setup.Build takes it. See Layout.
	Body manifest.Body
	Seed uint64
	// Suite defaults to Cheap.
	Suite keys.Suite
	// Build makes each incarnation's cores. It defaults to node.New; a test of one
	// core may build fewer, and an intruder wraps the Env.
	Build func(*core.Env) *node.Node
	// Log gets the hosts' logs, with simulated times. Nil discards them.
	Log slog.Handler
	// Stopped leaves it to the caller to start the hosts.
	Stopped bool
	// Boot is each host's at first.
	Boot uint64
}

// Mesh is a simulated network. Its hosts are started, but no time has passed.
type Mesh struct {
	*setup.Network
	Hosts []*Host
	Rand  *rand.Rand

	options Options
	now     time.Duration
	events  timers.Queue
	links   map[manifest.Link]*Link
	byID    map[core.HostID][]*Host
}

// Layout returns a network for edges such as "a-b b-c". Hosts are numbered as
// they first appear. Host i holds agent i, which has the host's name. One
// authority, "main", has all agents as voters, and the first three hosts as
// openers, whose agents are its proposers.
func Layout(edges string) (body manifest.Body) {
	authority := manifest.Authority{Name: "main"}
	id := func(name string) core.HostID {
		at := slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == name })
		if at < 0 {
			at = len(body.Hosts)
			body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "sim:0"})
			body.Agents = append(body.Agents, manifest.Agent{Name: name, Host: core.HostID(at)})
			authority.Voters = append(authority.Voters, manifest.AgentID(at))
			if at < 3 {
				authority.Openers = append(authority.Openers, core.HostID(at))
				authority.Proposers = append(authority.Proposers, manifest.AgentID(at))
			}
		}
		return core.HostID(at)
	}
	for edge := range strings.FieldsSeq(edges) {
		a, b, _ := strings.Cut(edge, "-")
		body.Links = append(body.Links, manifest.Link{A: id(a), B: id(b)})
	}
	body.Authorities = []manifest.Authority{authority}
	return body
}

// New builds a mesh and starts its hosts. It panics if the body is not a valid network.
func New(options Options) *Mesh {
	if options.Suite == nil {
		options.Suite = Cheap
	}
	if options.Build == nil {
		options.Build = node.New
	}
	if options.Log == nil {
		options.Log = slog.DiscardHandler
	}
	network, err := setup.Build(options.Suite, keys.Seed(keys.Sum(fmt.Append(nil, options.Seed))), options.Body)
	if err != nil {
		panic(err)
	}
	m := &Mesh{Network: network, Rand: rand.New(rand.NewPCG(options.Seed, 0)), options: options, links: map[manifest.Link]*Link{}, byID: map[core.HostID][]*Host{}}
	for id, secret := range network.Secrets {
		m.AddHost(core.HostID(id), secret.Signing, network.Chain)
		if !options.Stopped {
			m.Hosts[id].Start()
		}
	}
	return m
}

// AddHost adds a stopped host with an empty disk: a new member, or a twin of an
// old one. A twin takes the first one's links whenever it connects.
func (m *Mesh) AddHost(id core.HostID, seed keys.Seed, chain *manifest.Chain) *Host {
	h := &Host{
		ID: id, Name: chain.Latest().Hosts[id].Name, Signer: m.options.Suite.NewSigner(seed), Chain: chain,
		Disk: NewDisk(), WorkTime: time.Millisecond, SyncTime: time.Millisecond, Build: m.options.Build, Boot: m.options.Boot, mesh: m,
	}
	m.Hosts, m.byID[id] = append(m.Hosts, h), append(m.byID[id], h)
	return h
}

// Host returns the first host with the given name.
func (m *Mesh) Host(name string) *Host {
	return m.Hosts[slices.IndexFunc(m.Hosts, func(h *Host) bool { return h.Name == name })]
}

// Now returns the true time since Epoch.
func (m *Mesh) Now() time.Duration { return m.now }

// After calls f once d has passed.
func (m *Mesh) After(d time.Duration, f func()) core.Timer { return m.events.Add(m.now+max(d, 0), f) }

// Run lets d pass.
func (m *Mesh) Run(d time.Duration) { m.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done returns true, or for limit, and returns done's last answer.
func (m *Mesh) RunUntil(limit time.Duration, done func() bool) bool {
	end := m.now + limit
	for !done() {
		at, ok := m.events.Next()
		if !ok || at > end {
			m.now = max(m.now, end) // An event may itself have waited, as the operator does for a verdict.
			return done()
		}
		m.now = at
		m.events.Pop(at)()
	}
	return true
}

// upTo draws a time from zero to d.
func (m *Mesh) upTo(d time.Duration) time.Duration { return time.Duration(m.Rand.Int64N(int64(d) + 1)) }
