package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// An origin may send twice the bundles that core.BundleGap lets it, or these KiB, whichever runs out first.
const allowedKiBPerPeriod, allowedKiBPerSlot = 16, 0.5

// way is a path from this host that crosses no junction. Bundles come and go by it.
type way struct {
	path       core.Path
	toJunction bool
	// bit is its own, if it is one of the first chains. From any other way, a liar could have rushed a bundle past the far end.
	bit uint64
	// waiting counts its bytes for the next batch. It is the loop's, and all that follows is the sorter's.
	waiting int

	queue []*bundle
	// spent is each origin's allowance on this way alone, so that no liar elsewhere can use it up. None is used up after limitsUntil.
	spent       pace.Allowances[core.HostID]
	limitsUntil time.Duration
	forgeries   pace.Allowance
}

func (m *mesh) newWay(path core.Path, toJunction bool) *way {
	return &way{path: path, toJunction: toJunction, spent: pace.Allowances[core.HostID]{}}
}

func (w *way) end() core.HostID { return w.path[len(w.path)-1] }

func (w *way) isMuted(now time.Duration) bool { return w.forgeries.Debt(now) > forgeryDepth }

// mesh is what one manifest means for this host.
type mesh struct {
	manifest   *manifest.Manifest
	isJunction bool
	neighbours []core.HostID
	// ways holds those to each host, and chains those that end at another junction. near holds the ends of the others.
	ways   map[core.HostID][]*way
	chains []*way
	near   wire.Bits
	// strays stands, for each neighbour, for all the other paths through it.
	strays                    map[core.HostID]*way
	period, perBundle, perKiB time.Duration
}

func newMesh(m *manifest.Manifest, self core.HostID) *mesh {
	g := m.Graph()
	junctions, slots := m.Junctions(g), core.SlotsPerSecond(m, func(*manifest.Authority) bool { return true })
	kiB := allowedKiBPerPeriod/core.ShortestPeriod(m).Seconds() + allowedKiBPerSlot*slots
	fit := &mesh{
		neighbours: m.Neighbours(self), period: core.ShortestPeriod(m),
		manifest: m, isJunction: junctions.Has(int(self)), ways: map[core.HostID][]*way{}, strays: map[core.HostID]*way{},
		perBundle: core.BundleGap(m) / 2, perKiB: time.Duration(float64(time.Second) / kiB),
	}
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

func (m *mesh) price(bytes int) time.Duration {
	return max(m.perBundle, m.perKiB*time.Duration(bytes)/1024)
}

// isSpent reports whether a bundle has been seen, or its origin has since restarted or sent more than it may in
// allowanceDepth. Old bundles are of no use, and a liar that had kept enough of them could spend their origin's allowance.
func (m *mesh) isSpent(b *block.Bundle, o *origin) bool {
	order := b.Incarnation.Compare(o.incarnation)
	return order < 0 || order == 0 && (o.ended || o.seen.Has(b.Sequence) || o.seen.Behind(b.Sequence) > uint64(allowanceDepth/(2*m.perBundle)))
}
