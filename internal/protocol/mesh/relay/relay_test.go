package relay_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

func TestPacketsArriveOnceAndInOrder(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d c-e")
	m.Link(m.id("b"), m.id("c")).BytesPerSecond = 200_000 // So that b splits groups over frames.
	var want []string
	m.every(10*time.Millisecond, 200*time.Millisecond, func() {
		for range 50 {
			want = append(want, strconv.Itoa(len(want)/2)+strings.Repeat(".", 100)) // Equal payloads are not replays.
			m.send("a b c d", core.ClassMessage, want[len(want)-1])
			m.send("a b c e", core.ClassMessage, "other")
		}
	})
	m.Run(5 * time.Second)
	m.wantPayloads("d", want...)
	m.wantNoProof()
	if got := m.at("d")[0]; !slices.Equal(got.Path, m.path("a b c d")) || got.Origin != m.id("a") || got.Flooded {
		t.Errorf("got %+v", got)
	}
	if s := m.relay("c").Stats(); s.Signatures != s.FramesReceived {
		t.Errorf("%d signatures checked for %d frames: group MACs should cover every inclusion proof", s.Signatures, s.FramesReceived)
	}
}

func TestSendRefusesWhatItCannotCarry(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d")
	for _, path := range []string{"a", "a c", "a b d"} {
		if m.send(path, core.ClassRound, "x") {
			t.Errorf("path %q was taken", path)
		}
	}
	largest := strings.Repeat("x", core.MaxPayload)
	if m.send("a b", core.ClassRound, largest+"x") || m.flood("a", core.ClassRound, largest+"x") {
		t.Error("too large a payload was taken")
	}
	var want []string
	for m.send("a b c d", core.ClassMessage, largest) {
		want = append(want, largest)
	}
	if !m.send("a b c", core.ClassMessage, "x") {
		t.Error("one full flow holds up another")
	}
	m.Run(time.Second)
	m.wantPayloads("d", want...)
}

func TestRoundsLeaveAtOnceAndMessagesShareFrames(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.every(time.Millisecond, time.Second, func() { m.send("a b c", core.ClassMessage, "bulk") })
	if frames := m.relay("a").Stats().FramesSent; frames > 45 {
		t.Errorf("a second of messages took %d frames", frames)
	}
	m.Run(3 * time.Millisecond)
	start := m.Now()
	m.send("a b c", core.ClassRound, "vote")
	m.Run(time.Second)
	vote := slices.IndexFunc(m.at("c"), func(d delivery) bool { return d.Class == core.ClassRound })
	if took := m.at("c")[vote].at - start; took != 4*time.Millisecond || len(m.at("c")) != 1001 {
		t.Errorf("the vote took %v over two links of 2ms, and %d packets came", took, len(m.at("c")))
	}
}

// An operator's audit fetches a log a page at a time, so it would pay that wait at each hop for each page.
func TestLargeAuditWaitsForNoFrameToRideIn(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	page := strings.Repeat("x", 8<<10)
	m.send("a b c", core.ClassAudit, page)
	m.Run(50 * time.Millisecond)
	m.wantPayloads("c", page)
}

func TestIdleMeshFallsSilent(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.send("a b c", core.ClassAudit, "x")
	m.Run(5 * time.Second)
	m.wantPayloads("c", "x")
	before := m.relay("b").Stats()
	m.Run(time.Minute)
	if after := m.relay("b").Stats(); after != before || len(m.records[m.id("c")]) != 1 {
		t.Errorf("stats went from %+v to %+v, and c logged %d blocks", before, after, len(m.records[m.id("c")]))
	}
}

func TestQuietNeighbourStillFollowsTheChain(t *testing.T) {
	m := newMesh(t, "a-b a-c")
	m.send("a c", core.ClassRound, "first")
	m.every(10*time.Millisecond, 3*time.Second, func() { m.send("a b", core.ClassProof, "x") })
	m.send("a c", core.ClassRound, "last")
	m.Run(time.Second)
	m.wantPayloads("c", "first", "last")
	if s := m.relay("c").Stats(); s.FramesReceived < 300/block.MaxGap || s.FramesRefused > 0 {
		t.Errorf("c has %+v", s)
	}
}

func TestResetsAndRestartsConvictNobody(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d")
	traffic := func() {
		m.every(time.Millisecond, 700*time.Millisecond, func() { m.send("a b c d", core.ClassRound, "x") })
	}
	traffic()
	m.ResetLink(m.id("b"), m.id("c"))
	traffic()
	m.Host("b").Crash()
	m.Host("b").Start()
	traffic()
	m.Run(time.Second)
	clear(m.got)
	m.send("a b c d", core.ClassRound, "after")
	m.Run(time.Second)
	m.wantPayloads("d", "after")
	m.wantNoProof()
}

func TestEveryRecordOfAnHonestHostReplaysClean(t *testing.T) {
	m := newMesh(t, "a-b b-c c-d b-d")
	m.every(5*time.Millisecond, 200*time.Millisecond, func() {
		m.send("a b c d", core.ClassMessage, "x")
		m.send("d b a", core.ClassRound, "y")
		m.flood("c", core.ClassRound, "z")
	})
	m.Run(2 * time.Second)
	var last block.Header
	routed := 0
	for _, data := range m.records[m.id("b")] {
		record, err := block.DecodeRecord(data)
		if err != nil {
			t.Fatal(err)
		}
		if proof, err := record.Replay(m.Chain); proof != nil || err != nil {
			t.Fatalf("block %d gives %v, %v", record.Header.Height, proof, err)
		}
		if last.Height > 0 && record.Header.Prev != last.Head() {
			t.Fatalf("block %d does not follow", record.Header.Height)
		}
		last = record.Header
		for _, sent := range record.Sent {
			routed += len(slices.DeleteFunc(sent.Packets(), func(p block.SentPacket) bool { return !p.Forwarded }))
		}
	}
	if routed != 80 {
		t.Errorf("b logged %d routed packets of 80", routed)
	}
}

func TestQuarantinedHostCarriesButSaysOnlyProofs(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.carriage[m.id("b")] = core.Confined
	m.send("b c", core.ClassRound, "own vote")
	m.flood("b", core.ClassRound, "own flood")
	m.send("b c", core.ClassProof, "own message, as urgent")
	m.Host("b").Do(func(n *node.Node) { n.Relay.Send(m.path("b c"), core.PortProof, core.ClassProof, []byte("proof")) })
	m.send("a b c", core.ClassMessage, "carried")
	m.flood("a", core.ClassRound, "flooded")
	m.Run(time.Second)
	m.wantPayloads("c", "proof", "carried", "flooded")

	clear(m.got)
	m.carriage[m.id("b")] = core.Removed
	m.flood("a", core.ClassRound, "round")
	m.flood("a", core.ClassProof, "trickle")
	m.Run(time.Second)
	m.wantPayloads("c", "trickle")
}

func TestShutOutIncarnationIsHeardOnlyOnPresence(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.shutOut[m.id("b")] = true
	m.send("b c", core.ClassRound, "vote")
	m.send("a b c", core.ClassRound, "carried")
	m.flood("b", core.ClassRound, "flood")
	m.Host("b").Do(func(n *node.Node) { n.Relay.Send(m.path("b c"), core.PortPresence, core.ClassProof, []byte("hello")) })
	m.Run(time.Second)
	m.wantPayloads("c", "hello")
}

// A full frame holds this link for 18 ms. On average a reply must wait for half of one, and for no other packet.
// Each burst holds the link for 50 ms, and is less than a full frame.
func TestRepliesWaitForNoBurstThatNeverFillsAFrame(t *testing.T) {
	for port, class := range map[core.Port]core.Class{core.PortGather: core.ClassAudit, core.PortBundles: core.ClassMessage} {
		m := newMesh(t, "a-b")
		m.Link(m.id("a"), m.id("b")).BytesPerSecond = 250_000
		var sentAt, took time.Duration
		m.Host("b").Node.Env.Ports[port] = func(core.Packet) { took = m.Now() - sentAt }
		for range 3 {
			for range 25 {
				m.send("a b", class, strings.Repeat("x", 480))
			}
			// The audits have begun to leave, where the messages still wait for a frame to ride in.
			for class == core.ClassAudit && m.relay("a").Queued(m.id("b")) > 14<<10 {
				m.Run(time.Millisecond)
			}
			sentAt, took = m.Now(), 0
			m.Host("a").Do(func(n *node.Node) { n.Relay.Send(m.path("a b"), port, core.ClassRound, []byte("yes")) })
			m.Run(time.Second)
		}
		if took == 0 || took > 25*time.Millisecond {
			t.Errorf("on port %d, the last reply took %v", port, took)
		}
	}
}

func TestRepliesOvertakeAllThatWaitsForASlowLink(t *testing.T) {
	for _, port := range []core.Port{core.PortGather, core.PortBundles} {
		m := newMesh(t, "a-b")
		m.Link(m.id("a"), m.id("b")).BytesPerSecond = 250_000
		var sentAt, total time.Duration
		replies := 0
		m.Host("b").Node.Env.Ports[port] = func(core.Packet) { total, replies = total+m.Now()-sentAt, replies+1 }
		fill := func() {
			for m.relay("a").Queued(m.id("b")) < 64<<10 {
				m.send("a b", core.ClassMessage, strings.Repeat("x", 400))
				m.send("a b", core.ClassAudit, strings.Repeat("x", 400))
			}
		}
		m.every(50*time.Millisecond, time.Second, fill)
		m.every(50*time.Millisecond, 5*time.Second, func() {
			fill()
			sentAt = m.Now()
			m.Host("a").Do(func(n *node.Node) { n.Relay.Send(m.path("a b"), port, core.ClassRound, []byte("yes")) })
		})
		if replies != 100 || total/100 > 14*time.Millisecond {
			t.Errorf("on port %d, %d of 100 replies came, after %v on average", port, replies, total/100)
		}
	}
}
