package junction_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	m.cite(author, bundles, listed)
}

func (m *mesh) cite(author signing.Author, bundles, listed [][]byte) {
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

func TestEveryJunctionChecksEachBundleOnce(t *testing.T) {
	const waves = 8
	m := newRow()
	for range waves - 1 {
		m.vote()
	}
	if got := len(m.got[m.id("a")]); got != waves*rowVoters || m.checked("a") != waves*rowVoters || m.checked("j5") != waves*rowVoters {
		t.Errorf("a heard %d bundles for %d checks, and j5 made %d", got, m.checked("a"), m.checked("j5"))
	}
}

func TestAForgeryUnderAWaybillGoesNoFurtherAndAFalseWaybillConvicts(t *testing.T) {
	for i, cites := range []string{"j2 j2", "j3 j3", "j2 j3", "j1 j1"} {
		m, by := newRow(), strings.Fields(cites)
		next := m.checked("j5")
		m.passOff(m.forgeries("a", 2), m.forgeries("a", 2), by[0], by[1])
		if m.Run(time.Second); m.checked("j5") != next || m.convicts("j3") != (i > 0) {
			t.Errorf("%s: j5 made %d checks, and convicted is %v", cites, m.checked("j5")-next, m.convicts("j3"))
		}
		if m.vote(); len(m.got[m.id("a")]) != 2*rowVoters {
			t.Errorf("%s: a heard %d bundles", cites, len(m.got[m.id("a")]))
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
		if got := len(m.got[m.id("a")]); got != 41*rowVoters || len(m.Proofs) > 0 || next.Forged == 0 {
			t.Errorf("for %s: a heard %d bundles, there are %d proofs, and j4 has %+v", to, got, len(m.Proofs), next)
		}
	}
}

func (m *mesh) convicts(name string) bool {
	return slices.ContainsFunc(m.Proofs, func(p core.Proof) bool {
		finding, err := proof.Verify(m.Host(name).Node.Env.Chain, p)
		return err == nil && finding.Host == m.id(name)
	})
}

func (m *mesh) changeManifest() {
	draft := m.Chain.Latest().Next(sim.Epoch.Add(time.Hour), "later")
	draft.Sign(m.Chain.Latest().Suite.NewSigner(m.Operator.Signing))
	longer := tooltest.Must(m.Chain.Extend(draft.Encode()))
	for _, h := range m.Hosts {
		h.Install(longer)
	}
	m.Run(time.Second)
}

func TestAWaybillOfAnOlderManifestExcusesNothing(t *testing.T) {
	m := newRow()
	then := m.Host("j2").Node.Env.Author()
	m.changeManifest()
	m.cite(then, m.forgeries("a", 2), m.forgeries("a", 2))
	if m.Run(time.Second); !m.convicts("j3") {
		t.Error("j3 is not convicted")
	}
}

func TestNoParcelHasAJunctionLookUpAnOldManifest(t *testing.T) {
	m := newRow()
	then, forged := m.Host("j3").Node.Env.Author(), m.forgeries("a", 2)
	m.changeManifest()
	m.cite(then, forged, forged)
	if m.Run(time.Second); len(m.Proofs) > 0 || m.flooders[m.id("j4")].Stats().Forged == 0 {
		t.Errorf("j4 had %d proofs checked, after %+v", len(m.Proofs), m.flooders[m.id("j4")].Stats())
	}
}

// Honest junctions of version 5 have signed parcels like the first.
func TestOnlyATrueWaybillOfTheJunctionBeforeExcusesAForgery(t *testing.T) {
	for i, cites := range []string{"j2 j2", "j3 j3", "j2 j3", "j1 j1", "j2 j2 for other bundles"} {
		m, by, convicted := newRow(), strings.Fields(cites), false
		var parcel []byte
		m.Host("j4").Node.Env.Ports[core.PortBundles] = func(p core.Packet) { parcel = p.Payload }
		m.passOff(m.forgeries("a", 2)[:2], m.forgeries("a", uint64(len(by)))[:2], by[0], by[1])
		m.Run(time.Second)
		for offset := range parcel {
			finding, err := proof.Verify(m.Chain, block.ForgedParcel(parcel, offset))
			convicted = convicted || err == nil && finding.Host == m.id("j3")
		}
		if parcel == nil || convicted != (i > 0) {
			t.Errorf("%s: convicted is %v, by a parcel of %d bytes", cites, convicted, len(parcel))
		}
	}
}
