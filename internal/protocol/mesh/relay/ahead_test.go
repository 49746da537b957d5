package relay_test

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// sealed returns a parcel that the first of its hosts has signed.
func (m *mesh) sealed(names, payload string) block.Packet {
	path := m.path(names)
	packets := []block.Packet{block.NewPacket(path, core.PortBundles, core.ClassRound, 0, []byte(payload))}
	block.SealPackets(m.Hosts[path[0]].Node.Env.Author(), uint64(m.Now()), packets)
	return packets[0]
}

func (m *mesh) parcel(names, payload string) {
	path, packet := m.path(names), m.sealed(names, payload)
	m.Hosts[path[0]].Do(func(n *node.Node) { n.Relay.SendPacket(path, packet) })
}

// resealed returns a packet with other bytes under its old seal.
func resealed(p block.Packet, from, to []byte) block.Packet {
	var w wire.Writer
	block.PutSealed(&w, bytes.Replace(p.Raw, from, to, 1), p.Seal)
	return block.ReadSealed(wire.NewReader(w))
}

func (m *mesh) forgery(names string, n int) block.Packet {
	return resealed(m.sealed(names, "open "+strconv.Itoa(n)), []byte("open"), []byte("shut"))
}

// covering lets a host choose what each of its signed frames covers.
func (m *mesh) covering(name string, choose func(block.Entries) block.Entries) {
	r := m.relay(name)
	r.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Covers = choose(draft.Slices[i].Covers)
		}
		return r.Builder.Build(draft)
	}
}

func coverNothing(block.Entries) block.Entries { return nil }

// writeAhead sends an unsigned frame that the host's relay knows nothing of.
func (m *mesh) writeAhead(from, to string, packets ...block.Packet) {
	m.Host(from).Do(func(n *node.Node) {
		built := n.Relay.Builder.Build(&block.Draft{Ahead: true, Slices: []block.Slice{{To: m.id(to), Packets: packets}}})
		n.Relay.WriteFrame(m.id(to), built.Frames[0])
	})
}

// signsFor reports whether a host's log has a leaf that would convict it, were the packet false.
func (m *mesh) signsFor(name string, p block.Packet) bool {
	return slices.ContainsFunc(m.records[m.id(name)], func(data []byte) bool {
		return slices.ContainsFunc(tooltest.Must(block.DecodeRecord(data)).Sent, func(out block.Sent) bool {
			return slices.ContainsFunc(out.Packets(), func(sent block.SentPacket) bool { return *sent.Entry == *p.Listed() })
		})
	})
}

// countEnds counts the connections that b loses.
func (m *mesh) countEnds() *int {
	ends := new(int)
	m.Host("b").Node.Env.LinkDown.Watch(func(core.HostID) { *ends++ })
	return ends
}

func TestCallsAndParcelsWaitForNoBlockAndAreAllLogged(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	checked := m.relay("b").Stats().Signatures
	m.flood("a", core.ClassRound, "call")
	m.parcel("a b c", "parcel")
	m.Run(10 * time.Millisecond)
	m.wantPayloads("c", "call", "parcel")
	if checked = m.relay("b").Stats().Signatures - checked; len(m.records) > 0 || checked != 2 || m.at("c")[1].Seal == nil {
		t.Errorf("%d hosts have signed blocks, and b has checked %d signatures", len(m.records), checked)
	}
	m.Run(relay.CoverDelay)
	if _, sent := m.logged("b"); sent != 2 {
		t.Errorf("b has covered %d packets", sent)
	}
	m.Run(2 * time.Second)
	for _, name := range []string{"b", "c"} {
		if received, _ := m.logged(name); received != 2 {
			t.Errorf("%s has logged %d packets as received", name, received)
		}
	}
}

func TestParcelsComeInOrderThoughThereAreMoreThanMayGoAhead(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	ends, want := m.countEnds(), []string(nil)
	m.every(time.Millisecond, 100*time.Millisecond, func() {
		for range 5 {
			want = append(want, strconv.Itoa(len(want)))
			m.parcel("a b c", want[len(want)-1])
		}
	})
	m.Run(2 * time.Second)
	m.wantPayloads("c", want...)
	if received, sent := m.logged("b"); received != len(want) || sent != len(want) || *ends > 0 {
		t.Errorf("b logged %d and %d parcels, and lost %d connections", received, sent, *ends)
	}
}

func TestChangedParcelIsDroppedAndConvictsWithItsCover(t *testing.T) {
	for _, name := range []string{"payload", "route", "origin", "port"} {
		t.Run(name, func(t *testing.T) {
			m := newAcquaintedMesh(t, "a-b b-c c-d c-e b-f")
			route := func(names string) []byte { return block.Route(nil).Append(m.path(names)...) }
			p := m.sealed("a b c d", "open")
			change := map[string][2][]byte{
				"payload": {[]byte("open"), []byte("shut")}, "route": {route("b c d"), route("b c e")},
				"origin": {route("a b c"), route("f b c")}, "port": {p.Raw[:1], {p.Raw[0] + 1}},
			}[name]
			m.enqueue("b", "c", resealed(p, change[0], change[1]))
			m.Run(10 * time.Millisecond)
			m.wantNoProof()
			m.Run(relay.CoverDelay)
			m.wantConvicted("b", blame.ProofForgedRelay)
			m.enqueue("b", "c", p)
			m.Run(time.Second)
			m.wantPayloads("d", "open")
			m.wantPayloads("e")
		})
	}
}

func TestSecondOfTwoColludersIsConvictedForWhatTheFirstHasChanged(t *testing.T) {
	m := newAcquaintedMesh(t, "a-x x-y y-c c-d")
	m.enqueue("y", "c", m.forgery("a x y c d", 0))
	m.Run(time.Second)
	m.wantConvicted("y", blame.ProofForgedRelay)
	m.wantPayloads("d")
}

func TestCoveringOneForgeryOfSeveralConvicts(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	m.covering("b", func(all block.Entries) block.Entries { return all[len(all)*2/3:] })
	for n := range 3 {
		m.enqueue("b", "c", m.forgery("a b c", n))
	}
	m.Run(time.Second)
	m.wantConvicted("b", blame.ProofForgedRelay)
}

func TestReplayedParcelIsDroppedUncheckedAcrossConnections(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c c-d")
	p := m.sealed("a b c d", "open")
	m.enqueue("a", "b", p)
	m.Run(time.Second)
	m.ResetLink(m.id("b"), m.id("c"))
	m.Run(time.Second)
	before := m.relay("c").Stats()
	m.every(time.Millisecond, 10*time.Millisecond, func() { m.enqueue("b", "c", p) })
	m.enqueue("d", "c", p)
	m.Run(10 * time.Millisecond)
	m.wantPayloads("d", "open")
	after := m.relay("c").Stats()
	// Each of b's frames has a signature, since c has not yet given it credit. So has the copy from d, which is off the route.
	if checks := after.Signatures - before.Signatures; checks != 10+1 || after.Relayed != before.Relayed {
		t.Errorf("the replays cost c %d checks, and it has relayed %v", checks, after.Relayed)
	}
}

func TestNeighbourThatDiesUnsignedLeavesOnlyCheckedPacketsInTheLog(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c a-q")
	m.carriage[m.id("q")] = core.Removed
	flood := m.relay("q").SignFlood(block.Course{}, core.PortGather, core.ClassRound, []byte("open"))
	rewrite(&flood, "open", "shut") // It is dropped unchecked.
	sound, forged := m.sealed("a b", "open"), m.forgery("a b", 0)
	m.writeAhead("a", "b", flood, sound, forged)
	m.Run(10 * time.Millisecond)
	m.Host("a").Crash()
	m.Run(time.Minute)
	m.logged("b")
	if !m.signsFor("b", sound) || m.signsFor("b", forged) || m.signsFor("b", flood) {
		t.Errorf("b signs for the true packet: %t, the false: %t, the unchecked: %t", m.signsFor("b", sound), m.signsFor("b", forged), m.signsFor("b", flood))
	}
	m.wantNoProof()
}

func TestWhatWentAheadIsLoggedThoughItsConnectionEnds(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	p := m.sealed("a b", "first")
	m.enqueue("a", "b", p)
	m.Run(10 * time.Millisecond)
	m.ResetLink(m.id("a"), m.id("b"))
	m.Run(time.Second)
	ends := m.countEnds()
	m.parcel("a b", "second")
	m.Run(time.Second)
	m.wantPayloads("b", "first", "second")
	if m.wantNoProof(); !m.signsFor("a", p) || *ends > 0 {
		t.Errorf("a has logged the packet: %t, and %d more connections ended", m.signsFor("a", p), *ends)
	}
}

func TestHostThatNeverSignsRunsOutOfCreditAcrossConnectionsAndRegainsItSlowly(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	m.covering("a", coverNothing)
	unsigned := func(total time.Duration) int {
		before := len(m.at("b"))
		m.every(time.Second, total, func() {
			m.send("a b", core.ClassAudit, "")
			m.send("b a", core.ClassAudit, "")
			m.Run(200 * time.Millisecond)
			for n := range block.MaxAhead + 1 { // It takes no notice of its credit.
				m.writeAhead("a", "b", m.sealed("a b", strconv.Itoa(n)))
			}
		})
		return len(slices.DeleteFunc(slices.Clone(m.at("b")[before:]), func(d delivery) bool { return d.Seal == nil }))
	}
	if got, most := unsigned(20*time.Second), int(relay.CreditDepth/relay.UncoveredPrice)+block.MaxAhead; got < block.MaxAhead || got > most {
		t.Errorf("b took %d unsigned packets, want at most %d", got, most)
	}
	m.Run(block.MaxAhead * relay.UncoveredPrice)
	if got := unsigned(5 * time.Second); got != block.MaxAhead {
		t.Errorf("b took %d more after a rest", got)
	}
	m.wantNoProof()
}

func TestHonestHostWithNoCreditSignsAndLosesNothing(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	for range 4 {
		m.every(time.Millisecond, 100*time.Millisecond, func() { m.parcel("a b", "") })
		m.Host("a").Crash()
		m.Host("a").Start()
		m.Run(10 * time.Second)
		m.send("a b", core.ClassProof, "")
		m.send("b a", core.ClassProof, "")
		m.Run(time.Second)
	}
	clear(m.got)
	m.parcel("a b", "parcel")
	m.Run(10 * time.Millisecond)
	if m.wantPayloads("b", "parcel"); m.relay("a").Stats().FramesAhead > 0 {
		t.Error("a still sends ahead")
	}
}

func TestNeighbourThatSendsAheadAndFallsSilentLosesItsConnection(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	ends, p := m.countEnds(), m.sealed("a b", "open")
	m.writeAhead("a", "b", p)
	m.Run(relay.CoverWithin + time.Second)
	if *ends != 1 || !m.signsFor("b", p) {
		t.Errorf("%d connections have ended, and b has logged the packet: %t", *ends, m.signsFor("b", p))
	}
}

func TestIncarnationThatIsShutOutPassesNothingAhead(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	m.shutOut[m.id("b")] = true
	m.parcel("a b c", "parcel")
	m.Run(time.Second)
	m.wantPayloads("c")
}

func TestOnlyParcelsMayBeSealed(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	packets := []block.Packet{block.NewPacket(m.path("a b"), core.PortMail, core.ClassRound, 0, nil)}
	block.SealPackets(m.Host("a").Node.Env.Author(), 1, packets)
	m.enqueue("a", "b", packets[0])
	m.Run(time.Second)
	m.wantPayloads("b")
	m.wantNoProof()
}

func TestParcelUnderAReplacedKeyIsDroppedAndConvictsNobody(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	p := m.sealed("a b c", "open")
	m.Rekey(m.Host("a"), m.Host("b"), false)
	m.Run(time.Second)
	m.enqueue("b", "c", p)
	m.Run(time.Second)
	m.wantPayloads("c")
	m.wantNoProof()
}

// The receiver cannot judge the parcel when it comes, and finds it true under the manifest of its cover.
func TestParcelThatOutrunsItsManifestConvictsNobody(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	newer := tooltest.Must(m.Sign(m.Chain, m.Chain.Latest().Next(sim.Epoch.Add(m.Now()), ""), nil))
	author := m.Host("a").Node.Env.Author()
	author.Manifest = newer.Latest()
	packets := []block.Packet{m.sealed("a b c", "open")}
	block.SealPackets(author, 1, packets)
	m.enqueue("b", "c", packets[0])
	m.Run(10 * time.Millisecond)
	m.Host("b").Install(newer)
	m.Run(time.Second)
	m.wantPayloads("c")
	m.wantNoProof()
}

// busyWithMessages has a send b a message in each millisecond, and stop when some wait for b's tick.
func (m *mesh) busyWithMessages() (sent int, waiting func() int) {
	m.Host("b").Overload = 300 * time.Millisecond
	waiting = func() int {
		return int(m.relay("a").Stats().Sent[core.ClassMessage].Packets - m.relay("b").Stats().Delivered[core.ClassMessage].Packets)
	}
	for waited := 0; waited < 10 && sent < 1000; sent++ {
		m.send("a b", core.ClassMessage, "")
		m.Run(time.Millisecond)
		waited = min(waiting(), waited+1)
	}
	return sent, waiting
}

func TestParcelOvertakesTheMessagesThatWaitForATick(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	ends := m.countEnds()
	sent, waiting := m.busyWithMessages()
	before := waiting()
	m.parcel("a b", "parcel")
	m.Run(3 * time.Millisecond)
	if got := m.at("b"); before == 0 || waiting() < before || got[len(got)-1].Seal == nil {
		t.Errorf("%d messages waited before the parcel, and %d after it", before, waiting())
	}
	m.every(time.Millisecond, time.Second, func() { // More overtake their covers than may be awaited.
		m.send("a b", core.ClassMessage, "")
		m.parcel("a b", "")
	})
	m.Run(2 * time.Second)
	if received, _ := m.logged("b"); waiting() > 0 || *ends > 0 || received != len(m.at("b")) || received != sent+1+2000 {
		t.Errorf("b has logged %d of %d packets, and lost %d connections", received, len(m.at("b")), *ends)
	}
}

func TestVoteOvertakesTheMessagesThatWaitForATickAndItsFrameStillJoinsTheChain(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	var heights []uint64
	m.relay("b").Accepted.Watch(func(frame *relay.Accepted) { heights = append(heights, frame.Header.Height) })
	ends := m.countEnds()
	sent, waiting := m.busyWithMessages()
	before := waiting()
	m.send("a b", core.ClassRound, "vote")
	m.Run(3 * time.Millisecond)
	if got := m.at("b"); before == 0 || waiting() < before || string(got[len(got)-1].Payload) != "vote" {
		t.Errorf("%d messages waited before the vote, and %d after it", before, waiting())
	}
	m.Run(2 * time.Second)
	stats := m.relay("b").Stats()
	if received, _ := m.logged("b"); *ends > 0 || received != sent+1 || len(m.at("b")) != received || stats.Signatures != stats.FramesReceived {
		t.Errorf("b has logged %d of %d packets, and lost %d connections: %+v", received, len(m.at("b")), *ends, stats)
	}
	if !slices.IsSorted(heights) || heights[len(heights)-1] != m.relay("a").Builder.Height {
		t.Errorf("audits have seen the blocks %v", heights)
	}
}

func TestCoverInAFrameThatHasOvertakenConvictsThoughOthersWereDecodedSince(t *testing.T) {
	m := newAcquaintedMesh(t, "x-a a-b")
	ends := m.countEnds()
	_, waiting := m.busyWithMessages()
	for _, p := range []block.Packet{m.forgery("x a b", 0), m.sealed("x a b", "true")} {
		m.enqueue("a", "b", p)
		m.Run(time.Millisecond)
		m.send("a b", core.ClassRound, "vote")
		m.Run(3 * time.Millisecond)
	}
	if m.wantNoProof(); waiting() == 0 {
		t.Fatal("the votes have overtaken no message")
	}
	m.Run(2 * time.Second)
	if m.wantConvicted("a", blame.ProofForgedRelay); *ends > 0 {
		t.Errorf("b has lost %d connections", *ends)
	}
}

func TestVoteThatOvertakesWithABadSignatureIsNotTakenAndJoinsNoChain(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	m.busyWithMessages()
	a := m.relay("a")
	a.Build = func(draft *block.Draft) block.Built {
		built := a.Builder.Build(draft)
		if frame := built.Frames[0]; bytes.Contains(frame, []byte("vote")) {
			frame[bytes.Index(frame, built.Header.Signature[:])] ^= 1
			m.relay("b").Accepted.Watch(func(frame *relay.Accepted) {
				if frame.Header.Height == built.Header.Height {
					t.Error("audits have been shown the frame")
				}
			})
		}
		return built
	}
	m.send("a b", core.ClassRound, "vote")
	m.Run(2 * time.Second)
	if slices.ContainsFunc(m.at("b"), func(d delivery) bool { return len(d.Payload) > 0 }) {
		t.Error("the vote was taken")
	}
}

func TestHostThatHoldsMessagesWritesNoneBetweenItsVotes(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	hub := m.Host("b")
	hub.Overload, hub.Node.Env.Loop = 200*time.Millisecond, crowded{hub.Node.Env.Loop}
	m.every(10*time.Millisecond, 50*time.Millisecond, func() { m.send("a b c", core.ClassRound, "vote") })
	for range 20 {
		m.send("b c", core.ClassMessage, string(make([]byte, 8000)))
	}
	var most, last uint64
	m.every(10*time.Millisecond, time.Second, func() {
		m.send("a b c", core.ClassRound, "vote")
		sent := m.relay("b").Stats().Sent[core.ClassMessage].Packets
		most, last = max(most, sent-last), sent
	})
	if most > 5 || last != 20 {
		t.Errorf("%d messages left between two votes, and %d in all", most, last)
	}
}
