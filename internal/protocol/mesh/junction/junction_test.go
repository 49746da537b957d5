package junction_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/junction"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// mesh is hosts whose payloads begin with the number of the host that they are for. Only the first host opens rounds.
type mesh struct {
	*routetest.Mesh
	flooders map[core.HostID]*junction.Flooder
	// got holds the origins of what each host has been given.
	got map[core.HostID][]core.HostID
	// taken holds the payloads that any host has been given.
	taken map[string]bool
	// over says that no payload is wanted any more.
	over bool
	// reach is that of every payload.
	reach junction.Reach
	// seals and dockets count those that tests have made.
	seals, dockets uint64
}

type reader struct {
	*mesh
	self core.HostID
}

func (reader) Refresh() {}

func (r reader) For(_ core.HostID, payload []byte, wants []junction.Want) []junction.Want {
	if r.over {
		return wants
	}
	return append(wants, junction.Want{Host: core.HostID(payload[0]), Reach: r.reach})
}

func (r reader) Take(batch *core.Statement, payload []byte) {
	r.taken[string(payload)] = true
	r.got[r.self] = append(r.got[r.self], batch.Host)
}

func newMesh(edges string) *mesh {
	body := sim.Layout(edges)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = body.Authorities[0].Openers[:1], body.Authorities[0].Proposers[:1]
	m := &mesh{flooders: map[core.HostID]*junction.Flooder{}, got: map[core.HostID][]core.HostID{}, taken: map[string]bool{}}
	m.Mesh = routetest.NewRelayed(body, 1, func(n *node.Node) { m.flooders[n.Env.Self] = junction.New(n.Env, reader{m, n.Env.Self}) })
	return m
}

func (m *mesh) id(name string) core.HostID { return m.Host(name).ID }

func (m *mesh) flood(from, to core.HostID, size int) {
	m.Hosts[from].Do(func(*node.Node) { m.flooders[from].Flood(nil, append(make([]byte, 0, size), byte(to))[:size]) })
}

func (m *mesh) author(name, signer string) signing.Author {
	author := m.Host(name).Node.Env.Author()
	author.Signer = m.Host(signer).Signer
	return author
}

// bundle returns one for a that signer has signed in the name of a host.
func (m *mesh) bundle(name, signer string, sequence uint64, rest ...byte) []byte {
	return block.NewBundle(m.author(name, signer), sequence, nil, append([]byte{byte(m.id("a"))}, rest...))
}

func bare(bundle []byte) block.Item { return block.Item{Bodies: [][]byte{bundle}} }

// docket returns the next of a host that signs none by itself.
func (m *mesh) docket(name string, bodies ...[]byte) block.Item {
	m.dockets++
	return block.Docketed(m.author(name, name), m.dockets, bodies...)
}

func (m *mesh) sealed(path string, payload []byte) (core.Path, block.Packet) {
	m.seals++
	hosts := m.IDs(strings.Fields(path)...)
	packets := []block.Packet{block.NewPacket(hosts, core.PortBundles, core.ClassRound, 0, payload)}
	block.SealPackets(m.Hosts[hosts[0]].Node.Env.Author(), m.seals, packets)
	return hosts, packets[0]
}

func (m *mesh) send(path string, items ...block.Item) { m.sendBytes(path, block.NewParcel(items...)) }

func (m *mesh) sendBytes(path string, payload []byte) {
	hosts, packet := m.sealed(path, payload)
	m.Hosts[hosts[0]].Do(func(n *node.Node) { n.Relay.SendPacket(hosts, packet) })
}

func (m *mesh) checked(name string) uint64 { return m.flooders[m.id(name)].Stats().Checked }

func drop(core.HostID, *core.Packet) time.Duration { return routetest.Drop }

// drawMesh returns a random graph, a ring, a tree or parallel chains, with dead ends.
func drawMesh(random *rand.Rand) string {
	var edges []string
	link := func(a, b int) {
		if edge := fmt.Sprintf("h%d-h%d", min(a, b), max(a, b)); a != b && !slices.Contains(edges, edge) {
			edges = append(edges, edge)
		}
	}
	n, kind := 6+random.IntN(30), random.IntN(4)
	if kind == 1 && random.IntN(8) == 0 {
		n = 150 // Its chain needs junctions of its own.
	}
	for v := 1; v < n; v++ {
		switch {
		case kind == 1, kind == 3 && v%5 != 2:
			link(v-1, v)
		case kind == 3:
			link(1, v)
			link(v-1, 0)
		default:
			link(random.IntN(v), v)
		}
	}
	if kind%2 == 1 {
		link(0, n-1)
	}
	for range n / 4 {
		if kind == 0 {
			link(random.IntN(n), random.IntN(n))
		}
	}
	for spur := range random.IntN(8) {
		link(random.IntN(n+spur), n+spur)
	}
	return strings.Join(edges, " ")
}

func TestAnyHonestPathDeliversOnceWhereverTheCallerIs(t *testing.T) {
	tooltest.Slow(t)
	delivered := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newMesh(drawMesh(random))
		order := random.Perm(len(m.Hosts))
		caller, bad := core.HostID(order[0]), 1+random.IntN(4)
		for _, host := range order[1:bad] {
			m.Conduct[core.HostID(host)] = drop
		}
		distance := m.Honest().BFS(int(caller)).Distance
		var want []core.HostID
		for _, host := range order[bad:] {
			m.flood(core.HostID(host), caller, 1)
			if distance[host] > 0 {
				want = append(want, core.HostID(host))
			}
		}
		m.Run(time.Second)
		slices.Sort(want)
		if got := slices.Sorted(slices.Values(m.got[caller])); !slices.Equal(got, want) || len(m.Proofs) > 0 {
			t.Fatalf("seed %d: host %d heard %v, want %v, and there are %d proofs", seed, caller, got, want, len(m.Proofs))
		}
		delivered += len(want)
	}
	if delivered < 2000 {
		t.Errorf("%d bundles prove too little", delivered)
	}
}

// theta has the junctions a and j, three chains between them, and a dead end off each of two.
const theta = "a-p1 p1-p2 p2-p3 p3-j a-q1 q1-q2 q2-j a-r1 r1-j p2-liar j-v"

func TestOnlyTheFirstJunctionAndTheCallerCheckABundle(t *testing.T) {
	m := newMesh(theta)
	m.flood(m.id("v"), m.id("a"), 1)
	m.Run(time.Second)
	for _, h := range m.Hosts {
		if want := map[string]uint64{"j": 1, "a": 2}[h.Name]; m.checked(h.Name) != want { // The caller checks the docket too.
			t.Errorf("%s made %d checks", h.Name, m.checked(h.Name))
		}
	}
}

func TestEachForgeryConvictsItsSenderAndShutsNothingOut(t *testing.T) {
	for name, c := range map[string]struct {
		forge func(m *mesh, forger string) block.Item
		kind  blame.ProofKind
	}{
		"a listed forgery": {func(m *mesh, f string) block.Item { return m.docket(f, m.bundle("v", f, 1)) }, blame.ProofFalseDocket},
		"listed noise":     {func(m *mesh, f string) block.Item { return m.docket(f, m.bundle(f, f, 1), []byte{1}) }, blame.ProofFalseDocket},
		"a bare forgery":   {func(m *mesh, f string) block.Item { return bare(m.bundle("v", f, 1)) }, blame.ProofFalseParcel},
		"its own, spoilt":  {func(m *mesh, f string) block.Item { return bare(m.bundle(f, "liar", 1)) }, blame.ProofFalseParcel},
		"a false docket": {func(m *mesh, f string) block.Item {
			return block.Docketed(m.author("k", f), 1, m.bundle("v", "v", 1))
		}, blame.ProofFalseParcel},
		"a changed body": {func(m *mesh, f string) block.Item {
			it := block.Docketed(m.author("k", "k"), 1, m.bundle("v", "v", 1))
			return block.Item{Docket: it.Docket, Bodies: [][]byte{m.bundle("v", f, 1)}}
		}, blame.ProofFalseParcel},
	} {
		for _, path := range []string{"j p2 p1 a", "r1 a"} {
			m, forger := newMesh("a-p1 p1-p2 p2-j a-r1 r1-j a-q1 q1-k k-j k-v p2-liar"), strings.Fields(path)[0]
			m.send(path, bare(m.bundle(forger, forger, 5)), c.forge(m, forger))
			m.Run(time.Second)
			m.flood(m.id("v"), m.id("a"), 1) // It has the number of the forgery, and so has k's docket.
			m.Run(time.Second)
			if m.heard("v") != 1 || len(m.Proofs) != 1 {
				t.Fatalf("%s by %s: a heard %v, and there are %d proofs", name, forger, m.got[m.id("a")], len(m.Proofs))
			}
			if !m.convicts(forger) || m.Proofs[0].Kind != c.kind {
				t.Errorf("%s by %s gave a proof of kind %d", name, forger, m.Proofs[0].Kind)
			}
		}
	}
}

func (m *mesh) convicts(name string) bool {
	return slices.ContainsFunc(m.Proofs, func(p core.Proof) bool {
		finding, err := proof.Verify(m.Host(name).Node.Env.Chain, p)
		return err == nil && finding.Host == m.id(name)
	})
}

// The voter's own bundle is sound, and holds bytes that read as a forged bundle, and as a false docket.
func TestNoPacketOfAnHonestJunctionConvictsIt(t *testing.T) {
	m := newMesh(theta)
	var packet core.Packet
	m.Host("a").Node.Env.Ports[core.PortBundles] = func(p core.Packet) { packet = p }
	forged := m.bundle("q1", "v", 1)
	m.send("v j", bare(m.bundle("v", "v", 1, block.NewParcel(bare(forged), block.Docketed(m.author("q1", "v"), 1, forged))...)))
	m.Run(time.Second)
	var it block.Item
	if !it.Read(block.ReadParcel(packet.Payload)) || packet.Origin != m.id("j") {
		t.Fatalf("a got %+v", packet)
	}
	proofs := []core.Proof{block.FalseDocket(it.Docket.Raw, forged), block.FalseDocket(it.Docket.Raw, it.Bodies[0])}
	for i := range packet.Raw {
		changed := slices.Clone(packet.Raw)
		changed[i]++
		proofs = append(proofs, block.FalseParcel(packet.Raw, packet.Seal, i), block.FalseParcel(changed, packet.Seal, 0))
	}
	for i, p := range proofs {
		if finding, err := proof.Verify(m.Chain, p); err == nil {
			t.Fatalf("try %d shows %+v", i, finding)
		}
	}
}

func TestLiarInADeadEndCannotRushADocketPastAChain(t *testing.T) {
	m := newMesh(theta)
	m.Conduct[m.id("q1")], m.Conduct[m.id("r1")] = drop, drop
	signed := m.docket("v", m.bundle("v", "v", 1))
	m.send("liar p2 p3 j", signed)
	m.Run(time.Second)
	m.send("v j", signed)
	m.Run(time.Second)
	if got := m.got[m.id("a")]; len(got) != 1 {
		t.Errorf("a heard %v", got)
	}
}

func TestForgerCostsFewChecksAndStarvesNoVoterOnItsChain(t *testing.T) {
	m := newMesh(theta)
	m.Conduct[m.id("j")] = drop
	m.Quarantine(core.Confined, m.id("liar"))
	for i := range uint64(1000) {
		m.send("liar p2 p1 a", m.docket("liar", m.bundle("p1", "liar", 2*i+1), m.bundle("p2", "liar", 2*i+1)))
		if i%100 == 0 {
			m.flood(m.id("p1"), m.id("a"), 1)
		}
		m.Run(time.Millisecond)
	}
	m.Run(time.Second)
	if got := m.got[m.id("a")]; len(got) != 10 || m.checked("a") > 50 {
		t.Errorf("a heard %d of 10 bundles, for %d checks", len(got), m.checked("a"))
	}
}

func TestOriginIsHeldToItsAllowance(t *testing.T) {
	for size, most := range map[int]int{1: 140, 3000: 14} {
		m := newMesh(theta)
		for range 400 {
			m.flood(m.id("v"), m.id("a"), size)
			m.Run(5 * time.Millisecond)
		}
		m.Run(time.Second)
		if got := len(m.got[m.id("a")]); got > most || got < most/3 {
			t.Errorf("a heard %d of 400 bundles of %d bytes", got, size)
		}
	}
}

func TestConfinedJunctionStillCarriesAndARemovedOneDoesNot(t *testing.T) {
	for carriage, want := range map[core.Carriage]int{core.Confined: 1, core.Removed: 0} {
		m := newMesh(theta)
		m.Quarantine(carriage, m.id("j"))
		m.flood(m.id("v"), m.id("a"), 1)
		m.flood(m.id("j"), m.id("a"), 1)
		m.Run(time.Second)
		if got := m.got[m.id("a")]; len(got) != want || slices.Contains(got, m.id("j")) {
			t.Errorf("with j in state %d, a heard %v", carriage, got)
		}
	}
}

// A hundred voters flood at once, which is two seconds of the one link to a.
func TestOnASlowLinkTreeRepliesOvertakeBundlesAndFinishedOnesNeverLeave(t *testing.T) {
	edges := "a-j j-k"
	for i := range 100 {
		edges += fmt.Sprintf(" m%d-v%d", i/50, i)
	}
	m := newMesh(edges + " m0-j m1-j m0-k m1-k")
	link := m.Link(m.id("a"), m.id("j"))
	link.BytesPerSecond = 100_000
	var treeReply time.Duration
	m.Host("a").Node.Env.Ports[core.PortGather] = func(core.Packet) { treeReply = m.Now() }
	for i := range 100 {
		m.flood(m.id(fmt.Sprint("v", i)), m.id("a"), 2000)
	}
	m.Run(600 * time.Millisecond)
	sent := m.Now()
	m.Host("k").Do(func(n *node.Node) { n.Relay.Send(m.IDs("k", "j", "a"), core.PortGather, core.ClassRound, nil) })
	m.over = true
	m.Run(2 * time.Second)
	if treeReply < sent || treeReply-sent > 150*time.Millisecond || link.Bytes > 110_000 {
		t.Errorf("the tree's reply took %v, and the link carried %d bytes", treeReply-sent, link.Bytes)
	}
}

func TestBusyJunctionSendsInBatches(t *testing.T) {
	edges := "a-j j-k k-l l-j"
	for i := range 50 {
		edges += fmt.Sprint(" j-v", i)
	}
	m := newMesh(edges)
	for i := range 200 {
		m.flood(m.id(fmt.Sprint("v", i%50)), m.id("a"), 1)
		m.Run(time.Millisecond)
	}
	m.Run(time.Second)
	if frames := m.Host("a").Node.Relay.Stats().FramesReceived; len(m.got[m.id("a")]) != 200 || frames > 55 {
		t.Errorf("%d bundles came in %d frames", len(m.got[m.id("a")]), frames)
	}
}
