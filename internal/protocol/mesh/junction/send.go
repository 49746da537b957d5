package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// spread queues a bundle for the nearest junction in each direction, and for the hosts on the way that it is for.
func (f *Flooder) spread(b *bundle) {
	m := f.fit()
	for _, w := range m.chains {
		f.enqueue(w, b)
	}
	for i, host := range b.hosts {
		for _, w := range m.ways[host] {
			if !w.toJunction && !slices.Contains(b.hosts[:i], host) {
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
	f.shipment.send(f.env)
}

// send fills parcels for a way, no faster than its link takes them, and reports whether nothing is left.
func (f *Flooder) send(w *way, now time.Duration) bool {
	closed := slices.ContainsFunc(w.path, func(host core.HostID) bool { return f.env.Standing.Carriage(host) == core.Removed })
	room, oldest, taken := f.env.Net.Room(w.path[1]), now-core.ShortestPeriod(f.env.Manifest()), 0
	// A vote may have to wait behind a parcel, so a slow link gets small ones.
	limit := min(max(room/2, block.MaxBundle), block.MaxLoad)
	for _, b := range w.queue {
		if !closed && b.at > oldest && f.isWanted(b, w, now) {
			if room <= 0 {
				break
			}
			room -= f.shipment.add(f.env, w, b, limit)
		}
		taken++
		b.queued--
		f.release(b)
	}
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
