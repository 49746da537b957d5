package junction_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// newFlocks returns a mesh that is large enough for a beat. The voter u is nearer to j, and w to k. Both junctions have their own ways to a.
func newFlocks() (m *mesh, gap time.Duration) {
	edges := "a-j a-k j-u u-x x-w w-k j-v k-idle0 j-k"
	for i := range 64 {
		edges += fmt.Sprintf(" idle%d-idle%d", i/4, i+1)
	}
	m = newMesh(edges)
	return m, core.BundleGap(m.Chain.Latest())
}

// timeToHear returns how long it is until a has so many more bundles.
func (m *mesh) timeToHear(count int) time.Duration {
	began, before := m.Now(), len(m.got[m.id("a")])
	for len(m.got[m.id("a")]) < before+count && m.Now() < began+time.Second {
		m.Run(time.Millisecond)
	}
	return m.Now() - began
}

func TestJunctionSignsAsSoonAsThoseOfTheLastBeatHaveSent(t *testing.T) {
	m, gap := newFlocks()
	var took []time.Duration
	for range 3 {
		m.flood(m.id("v"), m.id("a"), 1)
		took = append(took, m.timeToHear(1))
		m.Run(gap - took[len(took)-1])
	}
	if linger := core.DocketLinger(m.Chain.Latest()); took[2] > took[0]-linger/2 {
		t.Errorf("the bundles took %v, and a docket lingers for %v", took, linger)
	}
}

func TestVoterThatIsALittleLateForTheBeatWaitsForNoSecondDocket(t *testing.T) {
	m, gap := newFlocks()
	linger := core.DocketLinger(m.Chain.Latest())
	for beat := range 3 {
		late := time.Duration(beat) * linger * 3 / 4
		m.flood(m.id("j"), m.id("a"), 1)
		m.Run(late)
		m.flood(m.id("v"), m.id("a"), 1)
		m.Run(2 * linger)
		if m.heard("v") != beat+1 {
			t.Fatalf("a bundle that was %v late has not come", late)
		}
		m.Run(gap - late - 2*linger)
	}
}

func TestBundleThatHasPassedUnderAnotherDocketWaitsForTheNextBeat(t *testing.T) {
	const beats = 10
	m, gap := newFlocks()
	for range beats {
		m.flood(m.id("k"), m.id("a"), 1)
		m.Run(gap / 4)
		m.flood(m.id("u"), m.id("a"), 1)
		m.Run(gap * 3 / 4)
	}
	// The caller checks two bundles a beat, and a docket of each junction.
	if m.Run(time.Second); m.heard("u") != beats || m.checked("a") > 4*beats+2 {
		t.Errorf("a has heard u %d times, for %d checks", m.heard("u"), m.checked("a"))
	}
}

func TestVoterWhoseOwnJunctionDropsWaitsForLessThanABeat(t *testing.T) {
	m, gap := newFlocks()
	m.Conduct[m.id("j")] = drop
	m.flood(m.id("u"), m.id("a"), 1)
	if took := m.timeToHear(1); took > gap*2/3 {
		t.Errorf("its bundle took %v, with beats %v apart", took, gap)
	}
}
