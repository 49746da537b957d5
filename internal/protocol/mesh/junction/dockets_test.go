package junction_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
		bundles = append(bundles, block.NewBundle(m.author(fmt.Sprint("v", i), "j3"), sequence, nil, []byte{byte(m.id(to))}))
	}
	return bundles
}

func (m *mesh) onlyConvicts(name string) bool {
	return m.convicts(name) && !slices.ContainsFunc(m.Hosts, func(h *sim.Host) bool { return h.Name != name && m.convicts(h.Name) })
}

func TestJunctionsOnTheWayCheckDocketsAndTheCallerEveryBundle(t *testing.T) {
	const waves = 8
	m := newRow()
	for range waves - 1 {
		m.vote()
	}
	if got := len(m.got[m.id("a")]); got != waves*rowVoters || m.checked("a") < waves*rowVoters || m.checked("j5") > 2*waves {
		t.Errorf("a heard %d bundles for %d checks, and j5 made %d", got, m.checked("a"), m.checked("j5"))
	}
}

// j3 covers for j2. The forgeries have the numbers of the voters' next bundles. Those for z meet no caller, so only a sample can find them.
func TestTwoForgersInARowGiveAProofShutNothingOutAndFrameNobody(t *testing.T) {
	for _, to := range []string{"a", "z"} {
		m := newRow()
		m.Conduct[m.id("x3")] = drop
		waves := uint64(0)
		for ; len(m.Proofs) == 0 && waves < 20; waves++ {
			m.send("j3 j4", m.docket("x2", m.forgeries(to, 2+waves)...))
			m.Run(200 * time.Millisecond)
		}
		for range 20 {
			m.vote()
		}
		if got := len(m.got[m.id("a")]); got != 21*rowVoters || !m.onlyConvicts("x2") || to == "a" && waves > 1 {
			t.Errorf("for %s: a heard %d bundles, and there are %d proofs after %d dockets", to, got, len(m.Proofs), waves)
		}
	}
}

func TestLoneForgerIsConvictedByItsFirstDocketWhoeverThatIsFor(t *testing.T) {
	m := newRow()
	m.send("j3 j4", m.docket("j3", m.forgeries("z", 2)[0]))
	if m.Run(time.Second); !m.onlyConvicts("j3") || m.flooders[m.id("j5")].Stats().Forged > 0 {
		t.Errorf("there are %d proofs, and j5 has %+v", len(m.Proofs), m.flooders[m.id("j5")].Stats())
	}
}

// twoEnds has a voter between the junctions j and k, and one chain from those to a.
const twoEnds = "a-c c-m m-j m-k j-v v-k j-k"

func TestBodyThatTwoJunctionsListCrossesAWayOnce(t *testing.T) {
	const size = 3000
	m := newMesh(twoEnds)
	m.Run(time.Second)
	before := m.Link(m.id("c"), m.id("a")).Bytes
	m.flood(m.id("v"), m.id("a"), size)
	m.Run(200 * time.Millisecond)
	if sent := m.Link(m.id("c"), m.id("a")).Bytes - before; m.heard("v") != 1 || m.checked("a") != 3 || sent > 2*size {
		t.Errorf("a heard %d bundles, for %d checks and %d bytes", m.heard("v"), m.checked("a"), sent)
	}
}

// The first docket is one that m has passed on, and a refuses.
func TestBodyOfARefusedDocketServesTheNext(t *testing.T) {
	for name, spoil := range map[string]func(m *mesh){
		"quarantined": func(m *mesh) { m.Quarantine(core.Confined, m.id("k")) },
		"a number that it has used": func(m *mesh) {
			m.send("m c a", m.docket("k", m.bundle("k", "k", 1)))
			m.dockets--
		},
		"over its allowance": func(m *mesh) {
			for i := range uint64(200) {
				m.hand("m c a", m.docket("k", m.bundle("k", "k", 1+i)))
			}
		},
	} {
		m := newMesh(twoEnds)
		spoil(m)
		m.Run(20 * time.Millisecond)
		body := m.bundle("v", "v", 1)
		m.send("m c a", m.docket("k", body))
		if m.Run(20 * time.Millisecond); m.heard("v") != 0 {
			t.Fatalf("%s: the docket was not refused", name)
		}
		m.send("m c a", block.Item{Docket: m.docket("j", body).Docket, Bodies: [][]byte{nil}})
		if m.Run(time.Second); m.heard("v") != 1 {
			t.Errorf("%s: a heard %v", name, m.got[m.id("a")])
		}
	}
}

func TestDocketThatIsRushedWithoutItsBodiesIsNotSeen(t *testing.T) {
	m := newMesh(star)
	m.send("v j", m.docket("v", m.bundle("v", "v", 1))) // The first of an incarnation wipes what was seen.
	m.Run(time.Second)
	whole := m.docket("v", m.bundle("v", "v", 2))
	m.send("liar j", block.Item{Docket: whole.Docket, Bodies: [][]byte{nil}})
	m.Run(time.Second)
	m.send("v j", whole)
	if m.Run(time.Second); m.heard("v") != 2 || len(m.Proofs) > 0 {
		t.Errorf("a heard %v, and there are %d proofs", m.got[m.id("a")], len(m.Proofs))
	}
}

// k has signed two dockets with one number. m passes on the one with v's bundle, and a has had the other.
func TestDocketGoesOnThoughItsBodiesHavePassedUnderAnother(t *testing.T) {
	m := newMesh(twoEnds)
	body := m.bundle("v", "v", 1)
	m.hand("m c a", m.docket("k", m.bundle("k", "k", 1)))
	m.dockets--
	m.Run(20 * time.Millisecond)
	m.hand("k m", m.docket("k", body))
	if m.Run(100 * time.Millisecond); m.heard("v") != 0 {
		t.Fatal("the docket was not refused")
	}
	m.hand("j m", m.docket("j", body))
	if m.Run(time.Second); m.heard("v") != 1 {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

func TestFalseBodiesCostTheHonestWayThatBringsThemNothing(t *testing.T) {
	m := newRow()
	m.hand("j6 a", m.docket("j3", m.forgeries("a", 2)...))
	m.Run(20 * time.Millisecond)
	m.hand("j6 a", m.docket("x2", m.bundle("v0", "v0", 2)))
	if m.Run(time.Second); m.heard("v0") != 2 || !m.onlyConvicts("j3") {
		t.Errorf("a heard v0 %d times, and there are %d proofs", m.heard("v0"), len(m.Proofs))
	}
}

// Each docket that v has numbered 1 is refused after the first, so its bodies are shelved.
func TestLiarThatFillsItsShelfPushesNothingOffAnother(t *testing.T) {
	m := newMesh(twoEnds)
	refused := func(bodies ...[]byte) block.Item { return block.Docketed(m.author("v", "v"), 1, bodies...) }
	m.hand("j m", refused(m.bundle("v", "v", 1)))
	m.Run(20 * time.Millisecond)
	body := m.bundle("j", "j", 1)
	m.hand("j m", refused(body))
	for i := range 800 {
		var noise [][]byte
		for k := range 3 {
			noise = append(noise, append(make([]byte, 4000), byte(i), byte(i>>8), byte(k)))
		}
		if m.hand("k m", refused(noise...)); i%32 == 0 {
			m.Run(15 * time.Millisecond)
		}
	}
	m.Run(15 * time.Millisecond)
	m.hand("j m", block.Item{Docket: m.docket("j", body).Docket, Bodies: [][]byte{nil}})
	if m.Run(time.Second); m.heard("j") != 1 {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

// k shows v's bundle to j first, under a docket that gets no further.
func TestFirstJunctionListsABundleThatItHasSeenUnderAnotherDocket(t *testing.T) {
	m := newMesh(twoEnds)
	body := m.bundle("v", "v", 1)
	m.send("k m", m.docket("k", m.bundle("k", "k", 1)))
	m.dockets--
	m.send("k j", m.docket("k", body))
	m.Conduct[m.id("k")] = drop
	m.Run(time.Second)
	m.send("v j", bare(body))
	if m.Run(time.Second); m.heard("v") != 1 {
		t.Errorf("a heard %v", m.got[m.id("a")])
	}
}

// The voters send half of their allowances, which is far more than j3 has for its own.
func TestNextJunctionStandsInForConfinedOnes(t *testing.T) {
	tooltest.Slow(t)
	const waves = 40
	m := newRow()
	m.Quarantine(core.Confined, m.id("j1"))
	m.Quarantine(core.Confined, m.id("j2"))
	for range waves {
		for i := range rowVoters {
			m.flood(m.id(fmt.Sprint("v", i)), m.id("a"), 800)
		}
		m.Run(200 * time.Millisecond)
	}
	if m.Run(200 * time.Millisecond); len(m.got[m.id("a")]) != (1+waves)*rowVoters {
		t.Errorf("a heard %d bundles of %d", len(m.got[m.id("a")]), (1+waves)*rowVoters)
	}
}

func TestVotersThatSendAllTheyMayHoldUpNoOtherAtTheirJunction(t *testing.T) {
	tooltest.Slow(t)
	m := newRow()
	for wave := range 60 {
		for i := 1; i < rowVoters; i++ {
			m.flood(m.id(fmt.Sprint("v", i)), m.id("a"), 2000)
		}
		m.flood(m.id("v0"), m.id("a"), 300)
		if m.Run(150 * time.Millisecond); m.heard("v0") != 2+wave {
			t.Fatalf("in wave %d, a has heard v0 %d times", wave, m.heard("v0"))
		}
	}
	if limited := m.flooders[m.id("j2")].Stats().Limited; limited > 0 {
		t.Errorf("%d dockets of an honest junction were over its allowance", limited)
	}
}

func TestJunctionThatSignsDocketsWithoutEndCostsOthersFewChecks(t *testing.T) {
	m := newRow()
	body, before := m.bundle("j3", "j3", 1), m.checked("j5")
	for range 1000 {
		m.send("j3 j4", m.docket("j3", body))
		m.Run(4 * time.Millisecond)
	}
	// It has 4 s of its allowance, and the 2 s that it had saved.
	if checks, most := m.checked("j5")-before, uint64(2*6*time.Second/core.DocketGap(m.Chain.Latest())); checks > most*102/100 { // The more that a docket holds, the less its number costs.
		t.Errorf("j5 made %d checks, and %d are allowed", checks, most)
	}
}

// without is every link but those of one host.
type without core.HostID

func (w without) Crosses(a, b core.HostID) bool { return a != core.HostID(w) && b != core.HostID(w) }

func TestDocketKeepsToTheReachOfItsReplies(t *testing.T) {
	m := newMesh(theta)
	m.reach = without(m.id("p2"))
	m.flood(m.id("v"), m.id("a"), 3000)
	m.Run(time.Second)
	if outside := m.Link(m.id("j"), m.id("p3")).Bytes; m.heard("v") != 1 || outside > 3000 {
		t.Errorf("a heard %v, and a chain outside the reach carried %d bytes", m.got[m.id("a")], outside)
	}
}
