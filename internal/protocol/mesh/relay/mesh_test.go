package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// mesh is simulated hosts that run relays only. They share one view of who is quarantined or shut out.
type mesh struct {
	*sim.Mesh
	core.Standing
	core.Presence
	t        testing.TB
	got      map[core.HostID][]delivery
	proofs   []core.Proof
	records  map[core.HostID][][]byte
	carriage map[core.HostID]core.Carriage
	shutOut  map[core.HostID]bool
}

type delivery struct {
	core.Packet
	at time.Duration
}

func (m *mesh) Report(p core.Proof)                     { m.proofs = append(m.proofs, p) }
func (m *mesh) Quarantined(host core.HostID) bool       { return m.carriage[host] != core.Carries }
func (m *mesh) Carriage(host core.HostID) core.Carriage { return m.carriage[host] }
func (m *mesh) Observe(s *core.Statement) bool          { return !m.shutOut[s.Host] }
func (m *mesh) Heard(s *core.Statement) bool            { return m.Observe(s) }

func newMesh(t testing.TB, edges string) *mesh {
	return newMeshWith(t, edges, nil)
}

func newMeshWith(t testing.TB, edges string, suite keys.Suite) *mesh {
	return newMeshOf(t, sim.Layout(edges), suite)
}

func newMeshOf(t testing.TB, body manifest.Body, suite keys.Suite) *mesh {
	m := &mesh{
		t: t, got: map[core.HostID][]delivery{}, records: map[core.HostID][][]byte{},
		carriage: map[core.HostID]core.Carriage{}, shutOut: map[core.HostID]bool{},
	}
	starts := uint64(0)
	m.Mesh = sim.New(sim.Options{Body: body, Seed: 1, Suite: suite, Build: func(env *core.Env) *node.Node {
		starts++
		env.Standing, env.Presence, env.Incarnation = m, m, core.Incarnation{Number: starts}
		n := &node.Node{Env: env, Relay: relay.New(env)}
		for port := range core.NumPorts {
			env.Ports[port] = func(p core.Packet) { m.got[env.Self] = append(m.got[env.Self], delivery{p, m.Now()}) }
		}
		n.Relay.Built.Watch(func(s *block.Built) { m.records[env.Self] = append(m.records[env.Self], slices.Clone(s.Record)) })
		return n
	}})
	m.Run(time.Second)
	return m
}

func (m *mesh) id(name string) core.HostID     { return m.Host(name).ID }
func (m *mesh) relay(name string) *relay.Relay { return m.Host(name).Node.Relay }
func (m *mesh) at(name string) []delivery      { return m.got[m.id(name)] }

// path reads names such as "a b c".
func (m *mesh) path(names string) (path core.Path) {
	for name := range strings.FieldsSeq(names) {
		path = append(path, m.id(name))
	}
	return path
}

func (m *mesh) send(names string, class core.Class, payload string) (sent bool) {
	path := m.path(names)
	m.Hosts[path[0]].Do(func(n *node.Node) { sent = n.Relay.Send(path, core.PortMail, class, []byte(payload)) })
	return sent
}

func (m *mesh) flood(name string, class core.Class, payload string) (sent bool) {
	m.Host(name).Do(func(n *node.Node) { sent = n.Relay.Flood(nil, core.PortGather, class, []byte(payload)) })
	return sent
}

func (m *mesh) enqueue(from, to string, packet block.Packet) {
	m.Host(from).Do(func(n *node.Node) { n.Relay.Enqueue(m.id(to), packet) })
}

// alter lets host b change each packet just before it signs for it.
func (m *mesh) alter(change func(*block.Packet)) {
	r := m.relay("b")
	r.Build = func(draft *block.Draft) block.Built {
		for _, slice := range draft.Slices {
			for i := range slice.Packets {
				change(&slice.Packets[i])
			}
		}
		return r.Builder.Build(draft)
	}
}

// every calls f at a steady rate, and lets the time pass.
func (m *mesh) every(gap, total time.Duration, f func()) {
	for range total / gap {
		f()
		m.Run(gap)
	}
}

func (m *mesh) wantPayloads(name string, want ...string) {
	m.t.Helper()
	var got []string
	for _, d := range m.at(name) {
		got = append(got, string(d.Payload))
	}
	if !slices.Equal(got, want) {
		m.t.Fatalf("%s got %d payloads %.200q, want %d: %.200q", name, len(got), strings.Join(got, ","), len(want), strings.Join(want, ","))
	}
}

func (m *mesh) wantNoProof() {
	m.t.Helper()
	if len(m.proofs) > 0 {
		m.t.Fatalf("%d proofs were reported, the first of kind %d", len(m.proofs), m.proofs[0].Kind)
	}
}

func (m *mesh) wantConvicted(name string, kind blame.ProofKind) {
	m.t.Helper()
	if len(m.proofs) == 0 {
		m.t.Fatal("no proof was reported")
	}
	for _, p := range m.proofs {
		finding, err := proof.Verify(m.Chain, p)
		if err != nil || p.Kind != kind || finding.Host != m.id(name) {
			m.t.Fatalf("got a proof of kind %d that shows %+v, %v; want kind %d against %s", p.Kind, finding, err, kind, name)
		}
	}
}
