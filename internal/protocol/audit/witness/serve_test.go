package witness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// answers sends packets along a path, and returns how many bytes of answers come back, and by which path.
func (w *world) answers(path core.Path, packets ...[]byte) (size int, by core.Path) {
	w.Hosts[path[0]].Do(func(n *node.Node) {
		n.Env.Ports[core.PortWitness] = func(p core.Packet) {
			if p.Payload[0] == witness.PacketAnswer && p.Origin == path[len(path)-1] {
				size, by = size+len(p.Payload), p.Path
			}
		}
		for _, packet := range packets {
			n.Env.Net.Send(path, core.PortWitness, core.ClassMessage, packet)
		}
	})
	w.Run(3 * time.Second)
	return size, by
}

func TestFetchReturnsOnlyAsMuchAsItsSenderHasPaidFor(t *testing.T) {
	w := newWorld(t, sim.Layout(ring), 1)
	far := w.Hosts[3].Node.Witness
	far.Log = paged{far.Log, make([]byte, 1<<20)}
	for _, length := range []int{17, 1000} {
		if size, _ := w.answers(core.Path{0, 1, 2, 3}, witness.EncodeFetch(1, 0)[:length]); size == 0 || size > 4*length+32 {
			t.Errorf("a fetch of %d bytes got %d", length, size)
		}
	}
}

func TestWholeBlocksGoOnceToAWitnessThatSignsForThemAndByAShortPath(t *testing.T) {
	w := newWorld(t, sim.Layout("0-1 1-2 2-3 3-4 4-5 5-6 6-7 7-8 8-9 9-x x-y y-0"), 1)
	w.chatter(100*time.Millisecond, 0)
	w.Run(time.Second)
	ward, asker := w.Hosts[0].Node.Env, w.Hosts[2].Node.Env
	challenge := witness.Challenge{Incarnation: ward.Incarnation, Heights: []uint64{3}}
	forger := &core.Env{Self: asker.Self, Signer: w.Hosts[1].Signer, Chain: asker.Chain}
	short, tour := core.Path{2, 1, 0}, core.Path{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 0}
	if size, _ := w.answers(short, challenge.Encode(), challenge.Sign(forger, 0, 1), challenge.Sign(asker, 1, 1)); size > 0 {
		t.Error("a challenge that the witness did not sign for this host was answered")
	}
	if size, by := w.answers(tour, challenge.Sign(asker, 0, 1)); size == 0 || len(by) != len(short) {
		t.Errorf("%d bytes came by %v", size, by)
	}
	if size, _ := w.answers(short, challenge.Sign(asker, 0, 1)); size > 0 {
		t.Error("a replayed challenge was answered")
	}
}

func TestNeighbourThatChallengesWithoutEndGetsOnlyItsOwnShare(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b b-c"), 1)
	challenge := witness.Challenge{Incarnation: w.Hosts[1].Node.Env.Incarnation, Brief: true, Heights: []uint64{1}}
	one, _ := w.answers(core.Path{2, 1}, challenge.Encode())
	w.Hosts[2].Do(func(n *node.Node) {
		n.Env.Net.Send(core.Path{2, 1}, core.PortWitness, core.ClassMessage, challenge.Encode())
	})
	before := w.Link(1, 2).Bytes
	if size, _ := w.answers(core.Path{0, 1}, slices.Repeat([][]byte{challenge.Encode()}, 1000)...); size == 0 || size > 64*one {
		t.Errorf("1000 challenges got %d bytes, and one gets %d", size, one)
	}
	if w.Link(1, 2).Bytes-before < one {
		t.Error("the other neighbour's challenge went unanswered")
	}
}
