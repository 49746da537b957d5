package junction

import (
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// way is a path from this host that crosses no junction. Parcels come and go by it.
type way struct {
	path       core.Path
	toJunction bool
	// bit is its own, if it is a chain. From any other way, a liar could have rushed a docket past the far end.
	bit uint64
	// waiting counts its bytes for the next batch. It is the loop's, and all that follows is the sorter's.
	waiting int

	queue []*item
	// shelf has the bodies that a chain has lately brought under dockets that were not admitted. At lostAt its link last refused a parcel.
	shelf  recent
	lostAt time.Duration
	// spent is each signer's allowance on this way alone, so that no liar elsewhere can use it up. None is used up after limitsUntil.
	spent       pace.Allowances[*stream]
	limitsUntil time.Duration
	forgeries   pace.Allowance
}

func (m *mesh) newWay(path core.Path, toJunction bool) *way {
	return &way{path: path, toJunction: toJunction, spent: pace.Allowances[*stream]{}}
}

func (w *way) end() core.HostID { return w.path[len(w.path)-1] }

func (w *way) isMuted(now time.Duration) bool { return w.forgeries.Debt(now) > forgeryDepth }

// spend charges a true item to its signer's allowance on this way.
func (w *way) spend(it *item, now time.Duration) {
	w.spent.Spend(it.stream, now, it.price)
	w.limitsUntil = max(w.limitsUntil, now+w.spent[it.stream].Debt(now)-allowanceDepth)
}

func (w *way) liesIn(reach Reach) bool {
	for i := 1; reach != nil && i < len(w.path); i++ {
		if !reach.Crosses(w.path[i-1], w.path[i]) {
			return false
		}
	}
	return true
}

// mesh is what one manifest means for this host.
type mesh struct {
	manifest   *manifest.Manifest
	junctions  wire.Bits
	isJunction bool
	neighbours []core.HostID
	// flock holds the hosts that send on this junction's beat. This host's own beat leads the wall clock's.
	flock   wire.Bits
	lead    time.Duration
	hasBeat bool
	// ways holds those to each host, and chains those that end at another junction. near holds the ends of the others.
	ways   map[core.HostID][]*way
	chains []*way
	near   wire.Bits
	// strays stands, for each neighbour, for all the other paths through it.
	strays map[core.HostID]*way
	// reached has the bits of the chains that lie in each reach. It is the sorter's.
	reached                              map[Reach]uint64
	period, bundleGap, docketGap, linger time.Duration
}

func newMesh(m *manifest.Manifest, self core.HostID) *mesh {
	junctions := m.Junctions(m.Mesh().Graph)
	fit := &mesh{
		manifest: m, junctions: junctions, isJunction: junctions.Has(int(self)), neighbours: m.Neighbours(self),
		ways: map[core.HostID][]*way{}, strays: map[core.HostID]*way{}, reached: map[Reach]uint64{},
		period: core.ShortestPeriod(m), bundleGap: core.BundleGap(m), docketGap: core.DocketGap(m), linger: core.DocketLinger(m), hasBeat: core.FloodsAreLarge(m),
	}
	fit.flock, fit.lead = flocks(m.Mesh().Graph, junctions, self, fit.bundleGap)
	// Without its junctions the mesh has no cycle, so this visits each path once.
	var explore func(path core.Path)
	explore = func(path core.Path) {
		for _, next := range m.Neighbours(path[len(path)-1]) {
			if len(path) == block.MaxRoute || slices.Contains(path, next) {
				continue
			}
			w := fit.newWay(append(slices.Clip(path), next), junctions.Has(int(next)))
			fit.ways[next] = append(fit.ways[next], w)
			if w.toJunction {
				w.bit, fit.chains = 1<<len(fit.chains), append(fit.chains, w)
			} else {
				fit.near.Add(int(next))
				explore(w.path)
			}
		}
	}
	explore(core.Path{self})
	return fit
}

// wayOf returns the way by which a packet came.
func (m *mesh) wayOf(came core.Path) *way {
	back := came.Reversed()
	for _, w := range m.ways[came[0]] {
		if slices.Equal(w.path, back) {
			return w
		}
	}
	if m.strays[back[1]] == nil {
		m.strays[back[1]] = m.newWay(nil, false)
	}
	return m.strays[back[1]]
}

// maxReaches bounds those that are remembered, since any call can make a new one.
const maxReaches = 1024

// chainsIn returns the bits of the chains that lie in a reach.
func (m *mesh) chainsIn(reach Reach) uint64 {
	if reach == nil {
		return math.MaxUint64
	}
	bits, known := m.reached[reach]
	if !known {
		if len(m.reached) == maxReaches {
			clear(m.reached)
		}
		for _, w := range m.chains {
			if w.liesIn(reach) {
				bits |= w.bit
			}
		}
		m.reached[reach] = bits
	}
	return bits
}
