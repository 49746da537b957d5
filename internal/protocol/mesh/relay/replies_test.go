package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// takeForReplies makes a host treat every flood as replies, which are of use while wanted says so.
func (m *mesh) takeForReplies(name string, wanted func() bool) {
	m.Host(name).Node.Env.Steer = func(core.HostID, []byte) (wire.Bits, bool) {
		if wanted() {
			return wire.Bits{0xff}, true
		}
		return nil, true
	}
}

func always() bool { return true }

func TestStaleRepliesAreDroppedBeforeTheirSignatureIsChecked(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.takeForReplies("b", func() bool { return false })
	m.flood("a", core.ClassRound, "late")
	m.Run(time.Second)
	if s := m.relay("b").Stats(); len(m.at("b"))+len(m.at("c")) > 0 || s.Signatures != s.FramesReceived {
		t.Errorf("b and c got %d and %d packets; b counts %+v", len(m.at("b")), len(m.at("c")), s)
	}
}

func TestOnASlowLinkTreeRepliesOvertakeFloodsAndStaleFloodsNeverLeave(t *testing.T) {
	m, wanted := newMesh(t, "a-b b-c"), true
	m.Link(m.id("b"), m.id("c")).BytesPerSecond = 20_000
	m.takeForReplies("b", func() bool { return wanted })
	for range 14 {
		m.flood("a", core.ClassRound, strings.Repeat("x", 1000))
		m.flood("b", core.ClassRound, strings.Repeat("y", 1000))
		m.Run(time.Millisecond)
	}
	m.Run(20 * time.Millisecond)
	wanted = false
	m.send("a b c", core.ClassRound, "by the tree")
	m.Run(5 * time.Second)
	got := m.at("c")
	if last := got[len(got)-1]; len(got) > 20 || last.Flooded {
		t.Errorf("c got %d packets of 29, and the last was flooded: %v", len(got), last.Flooded)
	}
}

func TestBusyRelayPacesFloodedRepliesAndSparesANeighbourThoseThatItHas(t *testing.T) {
	m := newMesh(t, "a-b a-c b-c")
	m.takeForReplies("b", always)
	m.every(200*time.Microsecond, 3*time.Millisecond, func() { m.flood("a", core.ClassRound, "reply") })
	m.Run(time.Second)
	if s := m.relay("b").Stats(); len(m.at("b")) != 15 || s.Relayed[core.ClassRound].Packets > 7 {
		t.Errorf("b got %d floods, and passed %d to c, which had them from a", len(m.at("b")), s.Relayed[core.ClassRound].Packets)
	}
}
