package relay_test

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// rewrite replaces text in a packet, and keeps its inclusion proof.
func rewrite(p *block.Packet, from, to string) {
	raw := bytes.Replace(p.Raw, []byte(from), []byte(to), 1)
	changed, _ := block.ParsePacket(raw)
	if p.Flooded {
		changed, _ = block.ParseFlood(raw, p.Trail)
	}
	p.Raw, p.Entry = raw, changed.Entry
}

func TestOneTamperedPacketInAThousandConvictsACutVertex(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d")
	m.alter(func(p *block.Packet) { rewrite(p, "open 617", "shut 617") })
	for i := range 1000 {
		m.send("a b c d", core.ClassMessage, "open "+strconv.Itoa(i))
	}
	m.Run(time.Second)
	m.wantConvicted("b", blame.ProofForgedRelay)
	got := m.at("d")
	if len(got) < 1000-block.MaxGroup || slices.ContainsFunc(got, func(d delivery) bool { return d.Payload[0] == 's' }) {
		t.Errorf("d got %d packets, or the changed one", len(got))
	}
	if size := len(m.proofs[0].Evidence); size > 2048 {
		t.Errorf("the proof has %d bytes", size)
	}
}

func TestPacketInAnothersNameConvicts(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.enqueue("b", "c", block.NewPacket(m.path("a b c"), core.PortMail, core.ClassRound, 1, []byte("invented")))
	m.Run(time.Second)
	m.wantConvicted("b", blame.ProofForgedRelay)
	m.wantPayloads("c")
}

func TestTamperedFloodConvictsAndTheTrueOneArrives(t *testing.T) {
	for _, slow := range []string{"b", "c"} {
		m := newMesh(t, "a-b a-c b-d c-d")
		m.Link(m.id("d"), m.id(slow)).Delay = 50 * time.Millisecond
		m.alter(func(p *block.Packet) { rewrite(p, "open", "shut") })
		m.flood("a", core.ClassRound, "open")
		m.Run(time.Second)
		m.wantConvicted("b", blame.ProofForgedRelay)
		m.wantPayloads("d", "open")
	}
}

func TestBadPacketsCannotFrameTheRelayThatGetsThem(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d")
	for i, route := range []string{"a b c b c", "a b a b c", "a c d", "a b d", "a b c a", "a a b c", "a b b c"} {
		m.enqueue("a", "b", block.NewPacket(m.path(route), core.PortMail, core.ClassRound, uint32(i), []byte(route)))
	}
	m.enqueue("a", "b", block.NewPacket(core.Path{0, 1, 2, 60000}, core.PortMail, core.ClassRound, 0, nil))
	m.enqueue("a", "b", block.NewPacket(m.path("a b c"), 63, core.ClassRound, 0, []byte("unknown port")))
	m.Run(time.Second)
	m.wantNoProof()
	if len(m.got) > 0 {
		t.Errorf("delivered: %v", m.got)
	}
}

func TestBadGroupMACCostsASignatureAndConvictsNobody(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.alter(func(p *block.Packet) { p.Group.GroupMAC = block.GroupMAC{} }) // To c, the same as if a had spoilt it.
	m.send("a b c", core.ClassMessage, "vote")
	m.Run(time.Second)
	m.wantNoProof()
	m.wantPayloads("c", "vote")
	if checked := m.relay("c").Stats().Signatures; checked != 2 {
		t.Errorf("c checked %d signatures, want the frame's and the inclusion proof's", checked)
	}
}

func TestReplaysAreDroppedAtTheFirstHonestHost(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d")
	var old []block.Packet
	m.alter(func(p *block.Packet) { old = append(old, *p) })
	m.send("a b c d", core.ClassRound, "vote")
	m.flood("a", core.ClassRound, "motion")
	m.Run(time.Second)
	for _, packet := range slices.Repeat(old, 10) {
		m.enqueue("b", "c", packet)
	}
	m.Run(time.Second)
	m.wantPayloads("d", "vote", "motion")
	m.wantNoProof()
	if sent := m.relay("c").Stats().Sent[core.ClassRound].Packets; sent != 2 {
		t.Errorf("c passed on %d packets", sent)
	}
}

func TestReplaysOlderThanAnyCacheAreDroppedToo(t *testing.T) {
	tooltest.Slow(t)
	m := newMesh(t, "a-b b-c")
	var old []block.Packet
	m.alter(func(p *block.Packet) { old = append(old, *p) })
	m.every(10*time.Millisecond, 3*time.Second, func() {
		for range 100 {
			m.send("a b c", core.ClassMessage, "x")
		}
	})
	m.Run(time.Second)
	m.ResetLink(m.id("b"), m.id("c"))
	m.Run(time.Second)
	for batch := range slices.Chunk(old, 100) {
		for _, packet := range batch {
			m.enqueue("b", "c", packet)
		}
		m.Run(10 * time.Millisecond)
	}
	m.Run(time.Second)
	if got, dropped := len(m.at("c")), m.relay("c").Stats().Replayed; got != 30_000 || dropped != 30_000 {
		t.Errorf("of 30,000 packets sent twice, c took %d and dropped %d", got, dropped)
	}
}

const rings = "a-b b-c c-d d-a a-e e-f f-c b-f"

func TestFloodReachesItsScopeOnce(t *testing.T) {
	m := newMesh(t, rings)
	var scope wire.Bits
	for _, host := range m.path("a e f c") {
		scope.Add(int(host))
	}
	m.Host("a").Do(func(n *node.Node) { n.Relay.Flood(scope, core.PortGather, core.ClassRound, []byte("scoped")) })
	m.Run(time.Second)
	m.flood("a", core.ClassRound, "all")
	m.Run(time.Second)
	m.wantPayloads("a")
	m.wantPayloads("b", "all")
	m.wantPayloads("c", "scoped", "all")
	if got := m.at("c")[0].Path; !slices.Equal(got, m.path("a e f c")) {
		t.Errorf("the trail is %v", got)
	}
}

func TestFloodsWithCorruptNumbersDieOut(t *testing.T) {
	m := newMesh(t, rings)
	env := m.Host("a").Node.Env
	for _, sequence := range []uint64{5, 5, math.MaxUint64, 0, math.MaxUint64 / 2, math.MaxUint64, math.MaxUint64 - 1, 1} {
		for _, neighbour := range []string{"b", "d", "e"} {
			m.enqueue("a", neighbour, block.NewFlood(env.Author(), sequence, block.Course{}, core.PortGather, core.ClassRound, []byte(neighbour)))
		}
		m.Run(100 * time.Millisecond)
	}
	m.Run(250 * time.Millisecond) // The last frames are signed for.
	before := m.relay("c").Stats().FramesReceived
	m.Run(time.Minute)
	if after := m.relay("c").Stats().FramesReceived; after != before || len(m.at("c")) != 3 {
		t.Errorf("c got %d floods, want 3; its frames went from %d to %d", len(m.at("c")), before, after)
	}
	clear(m.got)
	m.flood("b", core.ClassRound, "others")
	m.Host("a").Crash()
	m.Host("a").Start()
	m.Run(time.Second)
	m.flood("a", core.ClassRound, "restarted")
	m.Run(time.Second)
	m.wantPayloads("c", "others", "restarted")
}

func TestForgedTrailCannotHideAFlood(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d d-e a-e a-x x-c")
	m.Link(m.id("a"), m.id("x")).Delay = 50 * time.Millisecond
	m.Silence(m.id("a"), m.id("e"), true)
	m.Link(m.id("a"), m.id("b")).Delay = 0
	// b claims a trail through d, which a careless c would then skip, or d take for a loop.
	m.alter(func(p *block.Packet) { p.Trail = block.Route(nil).Append(m.path("a e d c b")...) })
	m.flood("a", core.ClassRound, "motion")
	m.Run(time.Second)
	m.wantPayloads("d", "motion")
	if got := m.at("d")[0].Path; !slices.Equal(got, m.path("a b c d")) {
		t.Errorf("the trail is %v", got)
	}
}

func TestFloodFromAConfinedHostLosesToACleanPath(t *testing.T) {
	m := newMesh(t, "a-b b-c a-x x-y y-c")
	m.carriage[m.id("b")] = core.Confined
	m.flood("a", core.ClassRound, "motion")
	m.Run(time.Second)
	m.wantPayloads("c", "motion")
	if got := m.at("c")[0].Path; !slices.Equal(got, m.path("a x y c")) {
		t.Errorf("the trail is %v", got)
	}
}

func TestOneOriginsFloodsAreCapped(t *testing.T) {
	m := newMesh(t, "x-b a-b b-c")
	m.every(time.Millisecond, 2*time.Second, func() {
		m.enqueue("x", "b", m.relay("x").SignFlood(block.Course{}, core.PortGather, core.ClassProof, nil))
	})
	m.flood("a", core.ClassProof, "honest")
	m.Run(time.Second)
	if got := m.at("c"); len(got) > 50 || string(got[len(got)-1].Payload) != "honest" {
		t.Errorf("c got %d floods of 2001, the last being %q", len(got), got[len(got)-1].Payload)
	}
}

func TestUrgentJunkDoesNotCostAFrameAPacket(t *testing.T) {
	m := newMesh(t, "x-b b-c")
	junk := func() { m.send("x b c", core.ClassRound, strings.Repeat("x", 600)) }
	m.every(time.Millisecond, time.Second, junk)
	before := m.relay("b").Stats().FramesSent
	m.every(time.Millisecond, time.Second, junk)
	if frames := m.relay("b").Stats().FramesSent - before; frames > 100 || len(m.at("c")) < 1900 {
		t.Errorf("1,000 packets took %d frames, and %d of 2,000 have come", frames, len(m.at("c")))
	}
}

// In each case x fills the 3 Mbit/s link from c to d, which a's votes share.
func TestNoFloodOfTrafficStarvesVotes(t *testing.T) {
	tooltest.Slow(t)
	for _, route := range []string{"x c d", "x b c d"} {
		for _, size := range []int{100, core.MaxPayload} {
			m := newMesh(t, "a-b b-c c-d x-b x-c")
			m.Link(m.id("c"), m.id("d")).BytesPerSecond = 375_000
			junk, sentAt := strings.Repeat("x", size), []time.Duration(nil)
			m.every(20*time.Millisecond, 3*time.Second, func() {
				for class := range core.NumClasses {
					for range 1 + 8000/size {
						m.send(route, class, junk)
					}
				}
				m.send("a b c d", core.ClassRound, "vote")
				sentAt = append(sentAt, m.Now())
			})
			m.Run(time.Second)
			var worst time.Duration
			var bytes [core.NumClasses]int
			for _, d := range m.at("d") {
				bytes[d.Class] += len(d.Payload)
				if d.Origin == m.id("a") {
					worst, sentAt = max(worst, d.at-sentAt[0]), sentAt[1:]
				}
			}
			t.Logf("route %q, %d bytes: worst vote %v; bytes by class %v", route, size, worst, bytes)
			if len(sentAt) > 0 || worst > 500*time.Millisecond || slices.Min(bytes[:]) < 30_000 {
				t.Errorf("%d votes were lost, or one was late, or a class starved", len(sentAt))
			}
			if c := m.relay("c"); c.Queued(m.id("d")) > 2<<20 || c.Stats().Overflowed == 0 {
				t.Errorf("c holds %d bytes, and dropped %d packets", c.Queued(m.id("d")), c.Stats().Overflowed)
			}
		}
	}
}

func TestGarbageSlowsOnlyItsOwnLink(t *testing.T) {
	m := newMesh(t, "x-b a-b")
	m.every(time.Millisecond, 2*time.Second, func() {
		m.Host("x").Do(func(n *node.Node) { n.Env.Links.Write(m.id("b"), []byte("garbage"), false) })
	})
	start := m.Now()
	m.send("a b", core.ClassRound, "vote")
	m.Run(10 * time.Millisecond)
	if refused := m.relay("b").Stats().FramesRefused; refused == 0 || refused > 200 || m.at("b")[0].at-start != 2*time.Millisecond {
		t.Errorf("b read %d bad frames of 2000, and got %v", refused, m.at("b"))
	}
}

func TestBrokenChainConvicts(t *testing.T) {
	m := newMesh(t, "a-b a-c")
	m.send("a b", core.ClassRound, "1")
	m.Run(time.Second)
	m.relay("a").Builder.Head[0] ^= 1
	m.send("a c", core.ClassRound, "the block that breaks it")
	m.Run(time.Second)
	m.send("a b", core.ClassRound, "2")
	m.Run(time.Second)
	m.wantConvicted("a", blame.ProofBrokenLog)
}

func TestGapInTheChainEndsTheConnection(t *testing.T) {
	m := newMesh(t, "a-b")
	m.send("a b", core.ClassRound, "1")
	m.Run(time.Second)
	m.relay("a").Builder.Build(&block.Draft{Slices: []block.Slice{{To: m.id("b")}}})
	for _, payload := range []string{"after the gap", "reconnected"} {
		m.send("a b", core.ClassProof, payload)
		m.Run(time.Second)
	}
	m.wantPayloads("b", "1", "reconnected")
	m.wantNoProof()
}

// atOnce has d read in one turn all that comes within a second.
func (m *mesh) atOnce(send func()) {
	m.Host("d").Pause()
	send()
	m.Run(time.Second)
	m.Host("d").Resume()
	m.Run(time.Second)
}

func TestAForgedFloodHarmsNothingElseInItsBatch(t *testing.T) {
	m := newMeshWith(t, "a-b a-c a-e b-d c-d e-d", keys.Standard)
	m.alter(func(p *block.Packet) { rewrite(p, "open", "shut") })
	m.atOnce(func() {
		m.flood("a", core.ClassRound, "open")
		m.flood("a", core.ClassRound, "hold")
	})
	m.wantConvicted("b", blame.ProofForgedRelay)
	if got := m.at("d"); len(got) != 2 || slices.ContainsFunc(got, func(d delivery) bool { return d.Payload[0] == 's' }) {
		t.Errorf("d got %v", got)
	}
	if checked := m.relay("d").Stats().Signatures; checked != 6 {
		t.Errorf("d checked %d signatures, want those of three frames and three different floods", checked)
	}
}

func TestABadlySignedFrameHarmsNothingElseInItsBatch(t *testing.T) {
	m := newMeshWith(t, "a-d b-d c-d", keys.Standard)
	b := m.relay("b")
	b.Build = func(draft *block.Draft) block.Built {
		built := b.Builder.Build(draft)
		for _, frame := range built.Frames {
			frame[bytes.Index(frame, built.Header.Signature[:])+40] ^= 1
		}
		return built
	}
	m.atOnce(func() {
		for _, name := range []string{"a", "b", "c"} {
			m.flood(name, core.ClassRound, name)
		}
	})
	m.wantPayloads("d", "a", "c")
	m.wantNoProof()

	before := m.relay("d").Stats().Signatures
	m.flood("b", core.ClassRound, "again")
	m.Run(time.Second)
	if m.relay("d").Stats().Signatures != before+1 {
		t.Error("d checked the flood in another of b's badly signed frames")
	}
}

func TestAConnectionsLastFrameIsServed(t *testing.T) {
	m := newMesh(t, "a-d")
	m.atOnce(func() {
		m.send("a d", core.ClassRound, "last words")
		m.Run(10 * time.Millisecond)
		m.Host("a").Crash()
	})
	m.wantPayloads("d", "last words")
}

func TestNoBurstMakesARelayWriteAFrameOverTheLimit(t *testing.T) {
	for class := range core.NumClasses {
		m := newMesh(t, "a-b b-c a-y y-z") // Host y is no junction.
		r, largest := m.relay("y"), 0
		r.Build = func(draft *block.Draft) block.Built {
			built := r.Builder.Build(draft)
			for _, frame := range built.Frames {
				largest = max(largest, len(frame))
			}
			return built
		}
		m.send("a y z", core.ClassMessage, "hello")
		m.Run(time.Second)
		// Each packet that can go on is alone in its group, so it brings many times its size in entries.
		a := m.relay("a")
		m.Host("y").Do(func(n *node.Node) {
			for frame := range 9 {
				packets := make([]block.Packet, 896)
				for i := range packets {
					packets[i] = block.NewPacket(m.path("a y z z")[:3+min(1, i%block.MaxGroup)], core.PortBundles, class, n.Env.Rand.Uint32(), nil)
				}
				if frame == 8 { // This uses up what a flush has for packets that do not press.
					packets = append(packets, block.NewPacket(m.path("a y a"), core.PortRelay, core.ClassMessage, 0, make([]byte, core.MaxPayload)))
				}
				built := a.Builder.Build(&block.Draft{Slices: []block.Slice{{To: m.id("y"), Packets: packets}}})
				n.Env.ReceiveFrame(m.id("a"), relay.AppendTrailer(slices.Clone(built.Frames[0]), true), false)
			}
		})
		if m.Run(time.Second); largest > core.MaxFrame/4 {
			t.Errorf("class %d: y wrote a frame of %d bytes", class, largest)
		}
	}
}

// Audits keep a span for each such frame, and compare it with all others.
func TestAConfinedHostThatBreaksItsChainInEachFrameIsReadSlowly(t *testing.T) {
	m, spans := newMesh(t, "a-b"), 0
	m.carriage[m.id("a")] = core.Confined
	m.relay("b").Accepted.Watch(func(*relay.Accepted) { spans++ })
	m.every(time.Millisecond, 2*time.Second, func() {
		m.relay("a").Builder.Head[0]++
		m.send("a b", core.ClassRound, "")
	})
	if m.Run(time.Second); spans == 0 || spans > 400 {
		t.Errorf("b took %d such frames in 3 s", spans)
	}
}
