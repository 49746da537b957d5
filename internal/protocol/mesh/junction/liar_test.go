package junction_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// star has three chains between the junctions j and k, and two dead ends at j.
const star = "a-k k-j j-x x-k j-y y-k j-v j-liar"

func (m *mesh) heard(origin string) (times int) {
	for _, host := range m.got[m.id("a")] {
		if host == m.id(origin) {
			times++
		}
	}
	return times
}

// hand gives the last host of a path a packet of bundles, all at once and whatever the links would take.
func (m *mesh) hand(path string, items ...block.Item) {
	hosts, p := m.sealed(path, block.NewParcel(items...))
	m.Hosts[hosts[len(hosts)-1]].Do(func(n *node.Node) {
		n.Env.Ports[core.PortBundles](core.Packet{Origin: hosts[0], Path: hosts, Payload: p.Payload(), Raw: p.Raw, Seal: p.Seal})
	})
}

func TestBundleThatALiarSendsFirstBehindForgeriesStillArrives(t *testing.T) {
	m := newMesh(star)
	m.Quarantine(core.Confined, m.id("liar"))
	m.hand("x j", bare(m.bundle("x", "x", 1))) // What follows at once shares the next batch.
	m.Run(time.Millisecond)
	var forgeries [][]byte
	for i := range uint64(20) {
		forgeries = append(forgeries, m.bundle("x", "liar", 2+i))
	}
	signed := m.bundle("v", "v", 1)
	m.hand("liar j", m.docket("liar", append(forgeries, signed)...))
	m.hand("v j", bare(signed))
	m.Run(time.Second)
	if m.heard("v") != 1 {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

func TestBurstOfOneOriginHoldsUpNoOtherOnASlowLink(t *testing.T) {
	for name, paths := range map[string][]string{
		"by one way": {"liar j"}, "by many": {"liar j", "k j", "x j", "v j", "a k j", "k x j", "k y j"},
	} {
		m := newMesh(star)
		for _, next := range m.IDs("k", "x", "y") {
			m.Link(m.id("j"), next).BytesPerSecond = 100_000
		}
		for i := range 120 {
			large := m.bundle("liar", "liar", uint64(1+i), make([]byte, block.MaxBundlePayload-1)...)
			if path := paths[i%len(paths)]; path == "liar j" {
				m.hand(path, bare(large))
			} else {
				m.hand(path, m.docket("liar", large))
			}
		}
		m.Run(10 * time.Millisecond)
		m.flood(m.id("v"), m.id("a"), 1)
		if !m.RunUntil(300*time.Millisecond, func() bool { return m.heard("v") == 1 }) {
			t.Errorf("%s: v's bundle is late", name)
		}
	}
}

// The liar has kept what nobody wanted when it was new, so that no junction has seen it: v's bundles, or its dockets.
func TestOldBundlesAndDocketsUseUpNoneOfTheirSignersAllowance(t *testing.T) {
	const kept, fresh = 900, 20
	for _, dockets := range []bool{false, true} {
		m := newMesh(star)
		if !dockets {
			m.Quarantine(core.Confined, m.id("liar")) // Or its dockets would not be taken apart.
		}
		signed := func(sequence uint64) block.Item {
			if dockets {
				return block.Docketed(m.author("v", "v"), sequence, m.bundle("v", "v", sequence))
			}
			return bare(m.bundle("v", "v", sequence))
		}
		for i := range uint64(kept) {
			if every := uint64(kept / fresh); i%every == 0 {
				m.send("v j", signed(kept+1+i/every))
			}
			if old := signed(1 + i); dockets {
				m.send("liar j", old)
			} else {
				m.send("liar j", m.docket("liar", old.Bodies...))
			}
			m.Run(5 * time.Millisecond)
		}
		m.Run(time.Second)
		if limited := m.flooders[m.id("j")].Stats().Limited + m.flooders[m.id("k")].Stats().Limited; limited > 0 || m.heard("v") < fresh {
			t.Errorf("with dockets %v, %d were over an allowance, and a heard %d", dockets, limited, m.heard("v"))
		}
	}
}

func TestLiarThatFillsAChainStarvesNoVoterOnIt(t *testing.T) {
	m := newMesh(theta)
	m.Conduct[m.id("j")] = drop
	m.Link(m.id("p1"), m.id("a")).BytesPerSecond = 100_000
	for i := range 1000 {
		m.sendBytes("liar p2 p1 a", make([]byte, block.MaxBundle))
		if i%100 == 50 {
			m.flood(m.id("p1"), m.id("a"), 1)
		}
		m.Run(5 * time.Millisecond)
	}
	if m.heard("p1") != 10 {
		t.Errorf("a heard %d of 10 bundles", m.heard("p1"))
	}
}

func TestConfinedHostsPacketsCrossNoJunction(t *testing.T) {
	m := newMesh(theta)
	m.Quarantine(core.Confined, m.id("v"))
	m.sendBytes("v j r1 a", make([]byte, block.MaxBundle))
	m.Run(time.Second)
	if relayed := m.Host("j").Node.Relay.Stats().Relayed[core.ClassRound]; relayed.Packets > 0 {
		t.Errorf("j passed on %+v", relayed)
	}
}

func TestBundleOfAnEndedIncarnationIsCheckedAtMostOnce(t *testing.T) {
	m := newMesh(star)
	m.Quarantine(core.Confined, m.id("liar"))
	author := m.Host("v").Node.Env.Author()
	ended := block.NewBundle(author, 1, nil, []byte{byte(m.id("a"))})
	author.Incarnation.Number++
	m.send("v j", bare(block.NewBundle(author, 1, nil, []byte{byte(m.id("a"))})))
	for range 100 {
		m.Run(20 * time.Millisecond)
		m.send("liar j", m.docket("liar", ended))
	}
	if m.heard("v") != 1 || m.checked("j") != 1 {
		t.Errorf("a heard %d bundles, and j made %d checks", m.heard("v"), m.checked("j"))
	}
}

func TestBundleThatALiarSendsFirstDuringALargeCheckStillArrives(t *testing.T) {
	m := newMesh(star)
	m.Quarantine(core.Confined, m.id("liar"))
	m.Host("j").WorkTime = time.Second
	var large []block.Item
	var forgeries [][]byte
	m.hand("x j", bare(m.bundle("x", "x", 1))) // What follows at once shares the next batch.
	m.Run(time.Millisecond)
	for i := range uint64(25) {
		large = append(large, bare(m.bundle("x", "x", 2+i)))
		forgeries = append(forgeries, m.bundle("x", "liar", 100+i))
	}
	m.hand("x j", large...)
	for i := range uint64(25) {
		m.hand("y j", bare(m.bundle("y", "y", 1+i)))
	}
	m.Run(10 * time.Millisecond)
	if m.checked("j") != 1 {
		t.Fatal("the large batch was checked on the loop")
	}
	signed := m.bundle("v", "v", 1)
	m.hand("liar j", m.docket("liar", append(forgeries, signed)...))
	m.hand("v j", bare(signed))
	m.Run(2 * time.Second)
	if m.heard("v") != 1 || m.heard("x") != 26 || m.heard("y") != 25 {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

// No allowance would be charged for them, so a thief could have them checked without end.
func TestBundlesAndDocketsUnderARetiredKeyCostNoCheck(t *testing.T) {
	m := newMesh(star)
	m.Quarantine(core.Confined, m.id("liar"))
	thief := m.Host("v").Node.Env.Author()
	thief.Incarnation.Number += 100
	m.Rekey(m.Host("v"), m.Host("j"), false)
	m.Run(time.Second)
	for i := range uint64(100) {
		stolen := block.NewBundle(thief, 1+i, nil, []byte{byte(m.id("a"))})
		m.hand("liar j", m.docket("liar", stolen), block.Docketed(thief, 1+i, stolen))
		m.Run(10 * time.Millisecond)
	}
	if m.checked("j") > 0 || m.heard("v") > 0 {
		t.Errorf("j made %d checks, and a heard %d bundles", m.checked("j"), m.heard("v"))
	}
}
