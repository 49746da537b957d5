package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// besideMessages returns the blocks and frames of host b in 10 s of a's messages to c, once something that happens every 50 ms has gone on for as long.
func besideMessages(t *testing.T, edges string, happen func(m *mesh, turn int)) (spent relay.Stats) {
	m, turn := newMesh(t, edges), 0
	for range 2 {
		before := m.relay("b").Stats()
		m.every(10*time.Millisecond, 10*time.Second, func() {
			if m.send("a b c", core.ClassMessage, "reading"); turn%5 == 0 {
				happen(m, turn/5)
			}
			turn++
		})
		after := m.relay("b").Stats()
		spent = relay.Stats{Blocks: after.Blocks - before.Blocks, FramesSent: after.FramesSent - before.FramesSent, Relayed: after.Relayed}
	}
	return spent
}

func TestJunkInTheProofsClassMakesARelaySignNoMore(t *testing.T) {
	const edges = "x-b a-b b-c"
	calm := besideMessages(t, edges, func(*mesh, int) {})
	for name, junk := range map[string]func(*mesh, int){
		"routed": func(m *mesh, _ int) { m.send("x b c", core.ClassProof, "junk") },
		"flooded": func(m *mesh, turn int) {
			if turn%6 == 0 {
				m.flood("x", core.ClassProof, "junk")
			}
		},
	} {
		if got := besideMessages(t, edges, junk); got.Blocks > calm.Blocks+2 || got.Relayed[core.ClassProof].Packets < 60 {
			t.Errorf("b signed %d blocks beside %d %s packets, and %d without", got.Blocks, got.Relayed[core.ClassProof].Packets, name, calm.Blocks)
		}
	}
}

func TestAFewQuestionsForProofsWaitForNoTick(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.Host("b").Overload = 300 * time.Millisecond
	m.every(10*time.Millisecond, 300*time.Millisecond, func() { m.send("a b c", core.ClassProof, "question") })
	if len(m.at("c")) != 30 {
		t.Errorf("%d of 30 have come", len(m.at("c")))
	}
}

func TestFloodsGainNoHasteByComingOverEachLinkInTurn(t *testing.T) {
	const edges = "a-b b-c c-d b-p b-q p-x q-x"
	calm := besideMessages(t, edges, func(*mesh, int) {})
	got := besideMessages(t, edges, func(m *mesh, _ int) {
		m.Host("x").Do(func(n *node.Node) {
			for _, by := range m.path("p q") {
				n.Relay.Enqueue(by, n.Relay.SignFlood(block.Course{}, core.PortGather, core.ClassRound, nil))
			}
		})
	})
	// Each tick now has a frame for all four links, and not only for c's.
	if floods := got.Relayed[core.ClassRound].Packets; got.FramesSent > 4*calm.FramesSent+8 || floods < 1500 {
		t.Errorf("b sent %d frames beside %d copies of floods, and %d without", got.FramesSent, floods, calm.FramesSent)
	}
}

func FuzzStrayFrameFramesNoRelay(f *testing.F) {
	const edges = "w-x x-b b-c c-d a-b"
	m := newAcquaintedMesh(f, edges)
	r := m.relay("x")
	r.Build = func(draft *block.Draft) block.Built {
		built := r.Builder.Build(draft)
		for _, frame := range built.Frames {
			f.Add(slices.Clone(frame))
		}
		return built
	}
	m.send("x b c d", core.ClassRound, "own")
	m.send("w x b c d", core.ClassRound, "relayed")
	m.Run(time.Second)
	m.flood("x", core.ClassRound, "call")
	m.parcel("w x b c d", "parcel")
	m.Run(time.Second)
	f.Fuzz(func(t *testing.T, frame []byte) {
		m := newAcquaintedMesh(t, edges)
		m.relay("x").WriteFrame(m.id("b"), slices.Clone(frame))
		m.send("x b", core.ClassMessage, "its next frame")
		m.Run(time.Second)
		m.send("a b c d", core.ClassRound, "vote")
		m.Run(time.Second)
		if got := m.at("d"); len(got) == 0 || string(got[len(got)-1].Payload) != "vote" {
			t.Error("another host's vote has not come")
		}
		m.logged("b")
		for _, p := range m.proofs {
			if finding, err := proof.Verify(m.Chain, p); err == nil && finding.Host != m.id("x") {
				t.Errorf("%+v", finding)
			}
		}
	})
}
