package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// An origin may send twice the bundles that core.BundleGap lets it, or these KiB, whichever runs out first.
const allowedKiBPerPeriod, allowedKiBPerSlot = 16, 0.5

// way is a path from this host that crosses no junction. Bundles come and go by it.
type way struct {
	path       core.Path
	toJunction bool
	queue      []*bundle
	// spent is each origin's allowance on this way alone, so that no liar elsewhere can use it up.
	spent     map[core.HostID]pace.Allowance
	forgeries pace.Allowance
}

func newWay(path core.Path, toJunction bool) *way {
	return &way{path: path, toJunction: toJunction, spent: map[core.HostID]pace.Allowance{}}
}

func (w *way) end() core.HostID { return w.path[len(w.path)-1] }

// mesh is what one manifest means for this host.
type mesh struct {
	manifest   *manifest.Manifest
	isJunction bool
	// ways holds those to each host, and chains those that end at another junction.
	ways   map[core.HostID][]*way
	chains []*way
	// strays stands, for each neighbour, for all the other paths through it.
	strays            map[core.HostID]*way
	perBundle, perKiB time.Duration
}

// fit returns the mesh of the newest manifest.
func (f *Flooder) fit() *mesh {
	m := f.env.Manifest()
	if f.mesh.manifest == m {
		return &f.mesh
	}
	junctions, slots := m.Junctions(m.Graph()), core.SlotsPerSecond(m, func(*manifest.Authority) bool { return true })
	kiB := allowedKiBPerPeriod/core.ShortestPeriod(m).Seconds() + allowedKiBPerSlot*slots
	f.mesh = mesh{
		manifest: m, isJunction: junctions.Has(int(f.env.Self)), ways: map[core.HostID][]*way{}, strays: map[core.HostID]*way{},
		perBundle: core.BundleGap(m) / 2, perKiB: time.Duration(float64(time.Second) / kiB),
	}
	// Without its junctions the mesh has no cycle, so this visits each path once.
	var explore func(path core.Path)
	explore = func(path core.Path) {
		for _, next := range m.Neighbours(path[len(path)-1]) {
			if len(path) == block.MaxRoute || slices.Contains(path, next) {
				continue
			}
			w := newWay(append(slices.Clip(path), next), junctions.Has(int(next)))
			f.mesh.ways[next] = append(f.mesh.ways[next], w)
			if w.toJunction {
				f.mesh.chains = append(f.mesh.chains, w)
			} else {
				explore(w.path)
			}
		}
	}
	explore(core.Path{f.env.Self})
	return &f.mesh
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
		m.strays[back[1]] = newWay(nil, false)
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
	return order < 0 || order == 0 && (o.seen.Has(b.Sequence) || o.seen.Behind(b.Sequence) > uint64(allowanceDepth/(2*m.perBundle)))
}

// spread queues a verified bundle for the nearest junction in each direction, and for the hosts on the way that it is for.
func (f *Flooder) spread(b *bundle, hosts []core.HostID) {
	m := f.fit()
	for _, w := range m.chains {
		f.enqueue(w, b)
	}
	for i, host := range hosts {
		for _, w := range m.ways[host] {
			if !w.toJunction && !slices.Contains(hosts[:i], host) {
				f.enqueue(w, b)
			}
		}
	}
	if b.queued > 0 {
		f.held[b.name()] = b
	}
}

func (f *Flooder) enqueue(w *way, b *bundle) {
	if slices.Contains(b.came, w) {
		return
	}
	if len(w.queue) == 0 {
		f.backlog = append(f.backlog, w)
	}
	w.queue = append(w.queue, b)
	b.queued++
}

func (f *Flooder) sendAll() {
	now := f.env.Now()
	f.backlog = slices.DeleteFunc(f.backlog, func(w *way) bool { return f.send(w, now) })
}

// send fills packets for a way, no faster than its link takes them, and reports whether nothing is left.
func (f *Flooder) send(w *way, now time.Duration) bool {
	closed := slices.ContainsFunc(w.path, func(host core.HostID) bool { return f.env.Standing.Carriage(host) == core.Removed })
	room, oldest, taken := f.env.Net.Room(w.path[1]), now-core.ShortestPeriod(f.env.Manifest()), 0
	for _, b := range w.queue {
		if !closed && b.at > oldest && f.isWanted(b, w, now) {
			if room <= 0 {
				break
			}
			if len(f.packet)+len(b.Raw) > block.MaxBundles {
				f.sendPacket(w)
			}
			f.packet, room = append(f.packet, b.Raw...), room-len(b.Raw)
		}
		taken++
		b.queued--
		f.release(b)
	}
	f.sendPacket(w)
	w.queue = slices.Delete(w.queue, 0, taken)
	return len(w.queue) == 0
}

// isWanted looks again at a bundle that has waited for a slow link.
func (f *Flooder) isWanted(b *bundle, w *way, now time.Duration) bool {
	if now-b.at > 2*batchGap {
		f.hosts = f.reader.For(b.Payload, f.hosts[:0])
		if len(f.hosts) == 0 {
			return false
		}
	}
	return !slices.Contains(b.came, w)
}

func (f *Flooder) sendPacket(w *way) {
	if len(f.packet) > 0 {
		f.env.Net.Send(w.path, core.PortBundles, core.ClassRound, f.packet)
		f.packet = f.packet[:0]
	}
}
