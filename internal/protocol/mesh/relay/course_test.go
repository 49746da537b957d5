package relay_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Calls that kept to their tree are news to all other hosts, and under a new manifest they have no tree to keep to.
func TestCallsKeptFromAnOldManifestUseUpNoneOfTheOpenersAllowance(t *testing.T) {
	m := newMesh(t, "a-liar a-n liar-n n-v a-spur")
	var kept []block.Packet
	for range 900 {
		kept = append(kept, m.relay("a").SignFlood(block.Course{Tree: []byte{1}, Beside: block.Never}, core.PortGather, core.ClassRound, nil))
	}
	m.Rekey(m.Host("spur"), m.Host("a"), false)
	m.Run(time.Second)
	for i, call := range kept {
		if i%30 == 0 {
			m.flood("a", core.ClassRound, "list")
		}
		call.Trail = call.Trail.Append(m.id("liar"))
		m.enqueue("liar", "n", call)
		m.Run(10 * time.Millisecond)
	}
	lists := 0
	for _, p := range m.at("v") {
		if string(p.Payload) == "list" {
			lists++
		}
	}
	if lists != len(kept)/30 {
		t.Errorf("v got %d of %d lists", lists, len(kept)/30)
	}
}

func TestFloodThatIsToGoSoonWaitsAMomentForAnotherFrameAndHoldsNoneUp(t *testing.T) {
	for others, want := range map[int][2]int{0: {0, 1}, 1: {2, 2}} {
		m := newMesh(t, "a-b b-c")
		m.Host("a").Do(func(n *node.Node) {
			for range others {
				n.Env.Net.Flood(nil, core.PortGather, core.ClassRound, []byte("call"))
			}
			n.Env.Net.Cast(block.Course{Beside: block.Soon}, core.PortGather, core.ClassRound, []byte("outcome"))
		})
		var got [2]int
		for i, wait := range []time.Duration{15 * time.Millisecond, 35 * time.Millisecond} {
			m.Run(wait)
			got[i] = len(m.at("c"))
		}
		if got != want {
			t.Errorf("with %d other floods, so many had come after 15 and 50 ms: %v", others, got)
		}
	}
}
