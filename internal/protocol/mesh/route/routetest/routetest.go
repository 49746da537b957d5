// Package routetest is a simulated mesh for testing routes. A test can script what each
// relay does to each packet. In New's, packets cross without frames or signatures.
package routetest

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Drop is the delay of a packet that is never passed on.
const Drop time.Duration = -1

// Conduct says how long a relay holds a packet. It may replace a flood's Path, which ends at the relay.
type Conduct func(relay core.HostID, p *core.Packet) time.Duration

// Mesh runs a router on each host.
type Mesh struct {
	*sim.Mesh
	Graph *graph.Graph
	// Conduct holds the relays that misbehave.
	Conduct map[core.HostID]Conduct
	// Relayed counts the routed packets that each host has passed on.
	Relayed []int
	// FloodChecks counts the times that a host took a flood: a signature check each.
	FloodChecks int
	// Proofs holds all that the hosts have reported. Nobody acts on them.
	Proofs []core.Proof

	carriage map[core.HostID]core.Carriage
}

// New starts a mesh, and lets its links come up.
func New(body manifest.Body, seed uint64) *Mesh {
	return start(body, seed, func(m *Mesh, env *core.Env) *node.Node {
		env.Net = network{Mesh: m, self: env.Self}
		return &node.Node{Env: env, Routes: route.New(env)}
	})
}

func start(body manifest.Body, seed uint64, build func(*Mesh, *core.Env) *node.Node) *Mesh {
	m := &Mesh{Conduct: map[core.HostID]Conduct{}, Relayed: make([]int, len(body.Hosts)), carriage: map[core.HostID]core.Carriage{}}
	m.Mesh = sim.New(sim.Options{Body: body, Seed: seed, Build: func(env *core.Env) *node.Node {
		env.Incarnation, env.Standing = core.Incarnation{Number: uint64(env.Wall().UnixNano()), Nonce: env.Rand.Uint64()}, standing{mesh: m}
		return build(m, env)
	}})
	m.Graph = m.Chain.Latest().Graph()
	m.Run(time.Second)
	return m
}

// Body returns a network on a topology file, with no agents or authorities.
func Body(t testing.TB, file string) (body manifest.Body) {
	t.Helper()
	topo, err := topology.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range topo.Names {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "sim:0"})
	}
	for _, link := range topo.Links {
		body.Links = append(body.Links, manifest.Link{A: core.HostID(link.A), B: core.HostID(link.B)})
	}
	return body
}

// AddAuthority gives body an authority on one host, with an agent on each voter.
func AddAuthority(body *manifest.Body, opener core.HostID, voters []core.HostID) {
	addAgent := func(host core.HostID) manifest.AgentID {
		body.Agents = append(body.Agents, manifest.Agent{Name: "agent" + strconv.Itoa(len(body.Agents)), Host: host})
		return manifest.AgentID(len(body.Agents) - 1)
	}
	a := manifest.Authority{Name: "authority" + strconv.Itoa(len(body.Authorities)), Openers: []core.HostID{opener}}
	a.Proposers = append(a.Proposers, addAgent(opener))
	for _, voter := range voters {
		a.Voters = append(a.Voters, addAgent(voter))
	}
	body.Authorities = append(body.Authorities, a)
}

// IDs returns the hosts with these names.
func (m *Mesh) IDs(names ...string) (ids core.Path) {
	for _, name := range names {
		ids = append(ids, m.Host(name).ID)
	}
	return ids
}

// Quarantine tells every host at once that these hosts are convicted.
func (m *Mesh) Quarantine(carriage core.Carriage, hosts ...core.HostID) {
	for _, host := range hosts {
		m.carriage[host] = carriage
	}
	for _, h := range m.Hosts {
		h.Do(func(n *node.Node) { n.Env.StandingChanged.Fire() })
	}
}

// Honest returns the graph of the running hosts that have no Conduct and are not quarantined.
func (m *Mesh) Honest() *graph.Graph {
	return m.Graph.Without(func(v int) bool {
		_, convicted := m.carriage[core.HostID(v)]
		return convicted || m.Conduct[core.HostID(v)] != nil || m.Hosts[v].Node == nil
	})
}

// standing leaves out the methods that no relay calls.
type standing struct {
	core.Standing
	mesh *Mesh
}

func (s standing) Report(p core.Proof) { s.mesh.Proofs = append(s.mesh.Proofs, p) }

func (standing) Informed() bool { return true }

func (s standing) Carriage(host core.HostID) core.Carriage { return s.mesh.carriage[host] }

func (s standing) Quarantined(host core.HostID) bool {
	_, convicted := s.mesh.carriage[host]
	return convicted
}

// network leaves out the methods that only rounds call.
type network struct {
	core.Net
	*Mesh
	self core.HostID
}

func (n network) Send(path core.Path, port core.Port, class core.Class, payload []byte) bool {
	return n.forward(core.Packet{Port: port, Class: class, Origin: n.self, Path: path, Payload: payload}, 0, 0)
}

func (n network) Flood(scope wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	f := &flood{scope: scope, seen: make([]bool, len(n.Hosts))}
	f.seen[n.self] = true
	n.spread(f, core.Packet{Port: port, Class: class, Origin: n.self, Path: core.Path{n.self}, Flooded: true, Payload: payload}, 0)
	return true
}

// cross runs arrive on the far side of a link, after the sender has held the packet.
func (m *Mesh) cross(from, to core.HostID, held time.Duration, arrive func(*node.Node)) bool {
	if held == Drop || m.Hosts[to].Node == nil || !m.Graph.HasEdge(int(from), int(to)) {
		return false
	}
	link := m.Link(from, to)
	m.After(held+link.Delay+time.Duration(m.Rand.Int64N(int64(link.Jitter)+1)), func() { m.Hosts[to].Do(arrive) })
	return true
}

func (m *Mesh) hold(relay core.HostID, p *core.Packet) time.Duration {
	if conduct := m.Conduct[relay]; conduct != nil {
		return conduct(relay, p)
	}
	return 0
}

func deliver(n *node.Node, p core.Packet) {
	if receive := n.Env.Ports[p.Port]; receive != nil {
		receive(p)
	}
}

func (m *Mesh) forward(p core.Packet, at int, held time.Duration) bool {
	next := p.Path[at+1]
	return m.cross(p.Path[at], next, held, func(n *node.Node) {
		if at+2 == len(p.Path) {
			deliver(n, p)
		} else if m.forward(p, at+1, m.hold(next, &p)) {
			m.Relayed[next]++
		}
	})
}

type flood struct {
	scope wire.Bits
	seen  []bool
}

func (m *Mesh) spread(f *flood, p core.Packet, held time.Duration) {
	from, scope := p.Path[len(p.Path)-1], f.scope
	for _, v := range m.Graph.Neighbours(int(from)) {
		to := core.HostID(v)
		if f.seen[v] || len(scope) > 0 && !scope.Has(v) || m.carriage[to] == core.Removed || slices.Contains(p.Path, to) {
			continue
		}
		m.cross(from, to, held, func(n *node.Node) {
			if f.seen[v] {
				return
			}
			f.seen[v] = true
			m.FloodChecks++
			onward := p
			onward.Path = append(slices.Clip(p.Path), to)
			deliver(n, onward)
			held := m.hold(to, &onward)
			m.spread(f, onward, held)
		})
	}
}
