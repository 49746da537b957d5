package junction_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

const rowVoters = 20

// newRow returns the junctions j1 to j6 and a in a row, with two ways between each and the next. Voters hang on j1, and each has been heard once.
func newRow() *mesh {
	edges := "a-j6 a-x6 x6-j6 j1-y y-z z-j1"
	for i := 1; i < 6; i++ {
		edges += fmt.Sprintf(" j%d-j%d j%[1]d-x%[1]d x%[1]d-j%[2]d", i, i+1)
	}
	for i := range rowVoters {
		edges += fmt.Sprint(" j1-v", i)
	}
	m := newMesh(edges)
	m.vote()
	return m
}

func (m *mesh) vote() {
	for i := range rowVoters {
		m.flood(m.id(fmt.Sprint("v", i)), m.id("a"), 1)
	}
	m.Run(time.Second)
}

// forgeries returns a bundle in each voter's name, for a host.
func (m *mesh) forgeries(to string, sequence uint64) (bundles [][]byte) {
	for i := range rowVoters {
		author := m.Host(fmt.Sprint("v", i)).Node.Env.Author()
		author.Signer = m.Host("j3").Signer
		bundles = append(bundles, block.NewBundle(author, sequence, nil, []byte{byte(m.id(to))}))
	}
	return bundles
}

// passOff has j3 send bundles to j4, and cite a waybill for them. Its statement is for the listed ones, and signer has signed it in a host's name.
func (m *mesh) passOff(bundles, listed [][]byte, name, signer string) {
	author := m.Host(name).Node.Env.Author()
	author.Signer = m.Host(signer).Signer
	var earlier block.Parcel
	earlier.Read(block.NewParcel(author, nil, listed...))
	var sums []keys.Hash
	for _, bundle := range bundles {
		sums = append(sums, keys.Sum(bundle))
	}
	earlier.Complete(sums)
	m.Host("j3").Do(func(n *node.Node) {
		n.Relay.Send(m.IDs("j3", "j4"), core.PortBundles, core.ClassRound, block.NewParcel(n.Env.Author(), []*block.Waybill{&earlier.Own}, bundles...))
	})
}

func TestBusyJunctionChecksFewBundlesAndTheCallerAll(t *testing.T) {
	const waves = 3 * 32
	m := newRow()
	for range waves - 1 {
		m.vote()
	}
	relay := m.flooders[m.id("j5")].Stats()
	if got := len(m.got[m.id("a")]); got != waves*rowVoters || m.checked("a") != waves*rowVoters || relay.Checked+relay.Waybills > waves*rowVoters/5 {
		t.Errorf("a heard %d bundles for %d checks, and j5 has %+v", got, m.checked("a"), relay)
	}
}

func TestLoneForgerIsStoppedAndConvictedByTheNextJunctionWhateverItCites(t *testing.T) {
	for _, cites := range []string{"j3 j3", "j2 j3", "j1 j1", "j2 j2 for other bundles"} {
		m, by := newRow(), strings.Fields(cites)
		forged := m.forgeries("z", 2)
		listed := forged
		if len(by) > 2 {
			listed = m.forgeries("z", 3)
		}
		before := m.flooders[m.id("j4")].Stats().Trusted
		m.passOff(forged, listed, by[0], by[1])
		m.Run(time.Second)
		if passed := m.flooders[m.id("j4")].Stats().Trusted - before; passed > 0 || len(m.Proofs) == 0 {
			t.Fatalf("%s: j4 passed on %d forgeries, and there are %d proofs", cites, passed, len(m.Proofs))
		}
		if finding, err := proof.Verify(m.Chain, m.Proofs[0]); err != nil || finding.Host != m.id("j3") {
			t.Errorf("%s: the proof shows %+v, %v", cites, finding, err)
		}
	}
}

// The forgeries have the numbers of the voters' next bundles, and are more than their allowances.
func TestTwoForgersInARowShutNothingOutAndFrameNobody(t *testing.T) {
	const waves = 100
	for _, to := range []string{"a", "z"} {
		m := newRow()
		for i := range uint64(waves) {
			forged := m.forgeries(to, 2+i)
			m.passOff(forged, forged, "j2", "j2")
			m.Run(10 * time.Millisecond)
		}
		for range 40 {
			m.vote()
		}
		next := m.flooders[m.id("j4")].Stats()
		if got := len(m.got[m.id("a")]); got != 41*rowVoters || len(m.Proofs) > 0 || next.Trusted == 0 || next.Trusted > 400 {
			t.Errorf("for %s: a heard %d bundles, there are %d proofs, and j4 has %+v", to, got, len(m.Proofs), next)
		}
	}
}

func TestJunctionThatPassesOnAForgeryUncheckedCannotBeConvicted(t *testing.T) {
	var parcels [][]byte
	var m *mesh
	for earlier := range uint64(5) { // A sample may stop them.
		m = newRow()
		for range earlier {
			m.vote()
		}
		m.Host("a").Node.Env.Ports[core.PortBundles] = func(p core.Packet) { parcels = append(parcels, p.Payload) }
		forged := m.forgeries("a", 2+earlier)[:6]
		m.passOff(forged, forged, "j2", "j2")
		m.Run(time.Second)
	}
	if len(parcels) == 0 {
		t.Fatal("no forgery came through")
	}
	for _, parcel := range parcels {
		for offset := range parcel {
			if finding, err := proof.Verify(m.Chain, block.ForgedParcel(parcel, offset)); err == nil {
				t.Fatalf("offset %d shows %+v", offset, finding)
			}
		}
	}
}
