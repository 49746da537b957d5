package junction_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// handInParts gives a junction a docket as one that is too large for a parcel comes: again and again, each time with some of its bodies.
func (m *mesh) handInParts(path string, whole block.Item) {
	for i := range whole.Bodies {
		part := block.Item{Docket: whole.Docket, Bodies: make([][]byte, len(whole.Bodies))}
		part.Bodies[i] = whole.Bodies[i]
		m.hand(path, part)
	}
}

func (m *mesh) largeBundles(name, to string, count int) (bundles [][]byte) {
	for i := range count {
		payload := make([]byte, 3750+i)
		payload[0] = byte(m.id(to))
		bundles = append(bundles, block.NewBundle(m.author(name, name), uint64(1+i), nil, payload))
	}
	return bundles
}

// A call may have a host on a chain as its caller, and a docket goes there in one piece.
func TestDocketThatListsMoreThanAParcelHoldsHarmsNoJunction(t *testing.T) {
	m := newMesh(star)
	m.handInParts("k j", m.docket("k", m.largeBundles("k", "v", block.MaxListed)...))
	m.Run(time.Second)
	if m.flood(m.id("v"), m.id("a"), 1); !m.RunUntil(time.Second, func() bool { return m.heard("v") == 1 }) {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

// k lists v's bundle first, with so much else that m's parcel for a would be too large, and m would take the bundle for sent.
func TestBodyInADocketThatIsTooLargeStillArrivesUnderItsOwn(t *testing.T) {
	for fill := 2900; fill < 3900; fill += 50 {
		m := newMesh(twoEnds)
		body := m.bundle("v", "v", 1)
		bodies := append([][]byte{body, m.bundle("k", "k", 99, make([]byte, fill)...)}, m.largeBundles("k", "a", 40)...)
		m.handInParts("k m", m.docket("k", bodies...))
		m.Run(20 * time.Millisecond)
		m.send("j m", m.docket("j", body))
		if m.Run(time.Second); m.heard("v") != 1 {
			t.Fatalf("with a filling of %d, a heard %v", fill, m.got[m.id("a")])
		}
	}
}

// refusing is a relay whose queues are full, and whose links are thin.
type refusing struct {
	core.Net
	offered *int
}

func (refusing) Room(core.HostID) int { return block.MaxBundle }

func (r refusing) SendPacket(core.Path, block.Packet) bool {
	*r.offered++
	return false
}

// The first docket of an incarnation is sent on by a batch that follows at once, and the clock may not have moved.
func TestDocketInPartsLeavesThoughItsLinkHasJustRefusedAParcel(t *testing.T) {
	m, offered := newMesh(twoEnds), 0
	m.hand("j m", m.docket("j", m.bundle("j", "j", 1)))
	m.Run(time.Second)
	m.Host("m").Do(func(n *node.Node) { n.Env.Net = refusing{n.Env.Net, &offered} })
	m.hand("j m", m.docket("j", m.bundle("j", "j", 2)), m.docket("k", m.largeBundles("k", "a", 2)...))
	if m.Run(time.Second); offered == 0 || offered > 10 {
		t.Errorf("it has offered %d parcels", offered)
	}
}
