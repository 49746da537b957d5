package junction_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTrueBundleBesideAForgeryInOneParcelIsHeard(t *testing.T) {
	m := newMesh(star)
	m.send("liar j", block.Docketed(m.author("v", "v"), 1, m.bundle("v", "v", 1)), m.docket("liar", m.bundle("x", "liar", 1)))
	if m.Run(time.Second); m.heard("v") != 1 || !m.onlyConvicts("liar") {
		t.Errorf("a heard %v, and there are %d proofs", m.got[m.id("a")], len(m.Proofs))
	}
}

// Nobody is quarantined here, so j3 goes on covering for x2 after the proof, far over its allowance.
func TestForgersThatGoOnAfterTheirProofCostFewChecksAndShutNothingOut(t *testing.T) {
	const waves = 100
	for _, to := range []string{"a", "z"} {
		m := newRow()
		for i := range uint64(waves) {
			m.send("j3 j4", m.docket("x2", m.forgeries(to, 2+i)...))
			m.Run(10 * time.Millisecond)
		}
		checked := m.checked("a")
		for range 20 {
			m.vote()
		}
		if got := len(m.got[m.id("a")]); got != 21*rowVoters || !m.onlyConvicts("x2") || checked > waves*rowVoters/10 {
			t.Errorf("for %s: a heard %d bundles, after %d checks and %d proofs", to, got, checked, len(m.Proofs))
		}
	}
}

// A junction checks only a sample of the bodies that it passes on.
func TestSealerOfAnothersFalseDocketCannotBeFramed(t *testing.T) {
	m := newMesh(star)
	_, p := m.sealed("j k", block.NewParcel(m.docket("liar", m.bundle("v", "liar", 1))))
	if finding, err := proof.Verify(m.Chain, block.FalseParcel(p.Raw, p.Seal, 0)); err == nil {
		t.Errorf("it proves %+v", finding)
	}
}

func TestNoParcelOrItsProofHasAJunctionLookUpAnOldManifest(t *testing.T) {
	m := newMesh(star)
	var items []block.Item
	chain := m.Chain
	for i := range uint64(4) {
		voter, forger, liar := m.author("v", "v"), m.author("x", "liar"), m.author("liar", "liar")
		voter.Manifest, forger.Manifest, liar.Manifest = chain.Latest(), chain.Latest(), chain.Latest()
		payload := []byte{byte(m.id("a"))}
		items = append(items, block.Docketed(voter, 1+i, block.NewBundle(voter, 1+i, nil, payload)), block.Docketed(forger, 1+i, payload),
			block.Docketed(liar, 1+i, block.NewBundle(forger, 1+i, nil, payload)))
		draft := chain.Latest().Next(sim.Epoch.Add(time.Duration(1+i)*time.Hour), "later")
		draft.Sign(chain.Latest().Suite.NewSigner(m.Operator.Signing))
		chain = tooltest.Must(chain.Extend(draft.Encode()))
	}
	chain = tooltest.Must(manifest.Shelf(chain.Kept).Open(sim.Cheap, 5))
	for _, h := range m.Hosts {
		h.Install(chain)
	}
	m.Run(time.Second)
	inMemory := func() (count int) {
		for number := range uint64(5) {
			if !chain.MustRebuild(1 + number) {
				count++
			}
		}
		return count
	}
	before := inMemory()
	m.send("liar j", items...)
	m.Run(time.Second)
	for _, p := range append(m.Proofs, block.FalseDocket(items[2].Docket.Raw, items[2].Bodies[0])) {
		tooltest.Must(proof.Verify(chain, p))
	}
	if before > 2 || inMemory() > before || m.heard("v") != 4 || len(m.Proofs) == 0 {
		t.Errorf("%d manifests were in memory, and then %d; a heard %d bundles, and there are %d proofs", before, inMemory(), m.heard("v"), len(m.Proofs))
	}
}
