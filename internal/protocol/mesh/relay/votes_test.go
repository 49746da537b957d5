package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newAcquaintedMesh has sent a frame each way on every link.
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
func (m *mesh) logged(name string) (received, sent int) {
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
			sent += len(out.Packets())
		}
	}
	return received, sent
}

func TestABurstOfVotesIsAllLogged(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	for range 640 {
		m.send("a b c", core.ClassRound, "")
	}
	m.Run(2 * time.Second)
	received, _ := m.logged("c")
	if _, sent := m.logged("b"); sent != 640 || received != sent || len(m.at("c")) != sent {
		t.Errorf("b logged %d votes, and c got %d", sent, len(m.at("c")))
	}
}

func TestAForgedVoteIsDroppedAndConvictsWithItsSignedFrame(t *testing.T) {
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
			if m.Run(10 * time.Millisecond); name == "flooded" {
				m.Run(relay.CoverDelay)
			}
			m.wantConvicted("b", blame.ProofForgedRelay)
			m.wantPayloads("c")
		})
	}
}

func TestARelayCanShowWhereEachVoteCameFromThoughItsSenderDies(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	m.send("a b c", core.ClassRound, "relayed")
	m.send("a b", core.ClassRound, "own")
	m.flood("a", core.ClassRound, "call")
	m.Run(10 * time.Millisecond)
	m.Host("a").Crash()
	m.Run(31 * time.Second)
	m.wantNoProof()
	if received, sent := m.logged("b"); received != 2 || sent != 2 {
		t.Errorf("b logged %d packets as received and %d as sent", received, sent)
	}
}

func TestAChangedVoteConvictsThoughItsSenderDies(t *testing.T) {
	m := newAcquaintedMesh(t, "a-b b-c")
	m.alter(func(p *block.Packet) { rewrite(p, "open", "shut") })
	m.send("a b c", core.ClassRound, "open")
	m.Run(10 * time.Millisecond)
	m.Host("a").Crash()
	m.Run(31 * time.Second)
	m.wantConvicted("b", blame.ProofForgedRelay)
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
