package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newAcquaintedMesh has sent the first frame, which is always signed, each way on every link.
func newAcquaintedMesh(t testing.TB, edges string) *mesh {
	m := newMesh(t, edges)
	for edge := range strings.FieldsSeq(edges) {
		a, b, _ := strings.Cut(edge, "-")
		m.send(a+" "+b, core.ClassProof, "")
		m.send(b+" "+a, core.ClassProof, "")
	}
	m.Run(2 * time.Second)
	clear(m.got)
	clear(m.records)
	return m
}

// logged replays a host's records, and counts the packets that they list.
func (m *mesh) logged(name string) (received, unsigned, sent int) {
	m.t.Helper()
	for _, data := range m.records[m.id(name)] {
		record := tooltest.Must(block.DecodeRecord(data))
		if proof, err := record.Replay(m.Chain); proof != nil || err != nil {
			m.t.Fatalf("block %d of %s gives %v, %v", record.Header.Height, name, proof, err)
		}
		for _, in := range record.Received {
			received += in.Entries.Len()
		}
		for _, out := range record.Sent {
			unsigned, sent = unsigned+out.Unsigned().Len(), sent+len(out.Packets())
		}
	}
	return received, unsigned, sent
}

// neverSign has a host leave out every signed frame.
func (m *mesh) neverSign(name string) {
	r := m.relay(name)
	r.Build = func(draft *block.Draft) block.Built {
		draft.Slices = slices.DeleteFunc(draft.Slices, func(s block.Slice) bool { return !s.Ahead })
		return r.Builder.Build(draft)
	}
}

func TestVotesWaitForNoSignatureAndAreAllLogged(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c c-d")
	m.every(5*time.Millisecond, 200*time.Millisecond, func() { m.send("a b c d", core.ClassRound, "yes") })
	m.Run(5 * time.Millisecond)
	if checked := m.relay("c").Stats().Signatures - 2; len(m.at("d")) != 40 || len(m.records) > 0 || checked > 0 {
		t.Fatalf("%d of 40 votes came, for which %d hosts signed, and c checked %d signatures", len(m.at("d")), len(m.records), checked)
	}
	m.Run(2 * time.Second)
	received, _, _ := m.logged("d")
	if _, _, sent := m.logged("c"); received != 40 || sent != 40 || len(m.records[m.id("c")]) > 3 {
		t.Errorf("d logged %d votes, and c %d in %d blocks", received, sent, len(m.records[m.id("c")]))
	}
}

func TestABurstOfVotesOutlastsWhatMayGoAhead(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	for range 5 * block.MaxAhead {
		m.send("a b c", core.ClassRound, "")
	}
	m.Run(2 * time.Second)
	if _, _, sent := m.logged("b"); sent != 5*block.MaxAhead || len(m.at("c")) != sent {
		t.Errorf("b logged %d votes, and c got %d", sent, len(m.at("c")))
	}
}

func TestForgeryThatGoesAheadIsDroppedAndThenConvicts(t *testing.T) {
	for name, forge := range map[string]func(*mesh){
		"changed": func(m *mesh) { m.send("a b c", core.ClassRound, "open") },
		"flooded": func(m *mesh) { m.flood("a", core.ClassRound, "open") },
		"invented": func(m *mesh) {
			m.enqueue("b", "c", block.NewPacket(m.path("a b c"), core.PortMail, core.ClassRound, 1, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAcquaintedMesh(t, "a-b b-c")
			m.alter(func(p *block.Packet) { rewrite(p, "open", "shut") })
			forge(m)
			m.Run(510 * time.Millisecond)
			m.wantConvicted("b", blame.ProofForgedRelay)
			m.wantPayloads("c")
		})
	}
}

func TestVoteWithASpoiltStampComesOnceWithItsInclusionProof(t *testing.T) {
	for _, stamps := range [][]byte{{1}, {0, 1}, {1, 1}} {
		m := newAcquaintedMesh(t, "a-b b-c c-d")
		var vote block.Packet
		m.alter(func(p *block.Packet) {
			vote = *p
			p.Stamp.MAC[0] ^= stamps[0]
			stamps = stamps[1:]
		})
		m.send("a b c d", core.ClassRound, "vote")
		if m.Run(10 * time.Millisecond); len(stamps) > 0 {
			m.enqueue("b", "c", vote)
		}
		m.Run(time.Second)
		m.wantNoProof()
		m.wantPayloads("d", "vote")
	}
}

func TestHostThatNeverSignsLosesItsLinkAndFramesNobody(t *testing.T) {
	for name, fail := range map[string]func(*mesh){"dead": func(m *mesh) { m.Host("a").Crash() }, "alive": func(m *mesh) { m.neverSign("a") }} {
		t.Run(name, func(t *testing.T) {
			m := newAcquaintedMesh(t, "a-b b-c")
			m.alter(func(p *block.Packet) { p.Stamp.MAC[0] ^= p.Raw[len(p.Raw)-1] & 1 })
			cuts := 0
			m.Host("b").Node.Env.LinkDown.Watch(func(core.HostID) { cuts++ })
			m.send("a b c", core.ClassRound, "0")
			m.send("a b c", core.ClassRound, "1")
			m.send("a b", core.ClassRound, "own")
			m.Run(10 * time.Millisecond)
			fail(m)
			m.Run(31 * time.Second)
			m.wantNoProof()
			if _, unsigned, sent := m.logged("b"); cuts != 1 || unsigned != 1 || sent != 2 {
				t.Errorf("b lost %d connections, and logged %d packets as unsigned and %d as sent", cuts, unsigned, sent)
			}
		})
	}
}

func TestVoteIsReadBeforeTheMessagesThatCameWithIt(t *testing.T) {
	m := newAcquaintedMesh(t, "a-d")
	m.atOnce(func() {
		for range 60 {
			m.send("a d", core.ClassMessage, strings.Repeat("x", 1000))
		}
		m.Run(100 * time.Millisecond)
		m.send("a d", core.ClassRound, "vote")
	})
	if got := m.at("d"); len(got) != 61 || got[0].Class != core.ClassRound {
		t.Errorf("%d of 61 packets came, the first of class %d", len(got), got[0].Class)
	}
}

func TestCallIsPassedOnBeforeItIsRead(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	var passed []uint64
	m.Host("b").Node.Env.Ports[core.PortGather] = func(core.Packet) {
		passed = append(passed, m.relay("b").Stats().Sent[core.ClassRound].Packets)
	}
	m.flood("a", core.ClassRound, "call")
	if m.Run(5 * time.Millisecond); !slices.Equal(passed, []uint64{1}) {
		t.Errorf("on reading the call, b had passed on %v", passed)
	}
}

func TestStrayFramesCostNoVoteAndNoConnection(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b")
	m.Host("b").Node.Env.LinkDown.Watch(func(core.HostID) { t.Error("the connection ended") })
	for _, stray := range []string{"\x00\x00..", "\x01.."} {
		m.send("a b", core.ClassRound, "before")
		m.Run(time.Millisecond)
		m.Host("a").Node.Env.Links.Write(m.id("b"), []byte(stray), false)
		m.send("a b", core.ClassRound, "after")
		m.Run(time.Second)
	}
	m.wantPayloads("b", "before", "after", "before", "after")
}
