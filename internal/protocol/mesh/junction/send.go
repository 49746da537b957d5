package junction

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// spread queues a bundle for the nearest junction in each direction, and for the hosts on the way that it is for.
func (s *sorter) spread(b *bundle) {
	for _, w := range s.mesh.chains {
		s.enqueue(w, b)
	}
	for _, host := range b.near {
		for _, w := range s.mesh.ways[host] {
			s.enqueue(w, b)
		}
	}
	if b.queued > 0 {
		b.origin.held[b.Sequence%maxHeld] = b
	}
}

func (s *sorter) enqueue(w *way, b *bundle) {
	if b.came&w.bit != 0 {
		return
	}
	if len(w.queue) == 0 {
		s.backlog = append(s.backlog, w)
	}
	w.queue = append(w.queue, b)
	b.queued++
}

func (s *sorter) sendAll() {
	s.sent = append(s.sent[:0], make([]int, len(s.rooms))...)
	s.backlog = slices.DeleteFunc(s.backlog, s.send)
	s.shipment.seal(s.author)
}

// send fills parcels for a way, no faster than its link takes them, and reports whether nothing is left.
func (s *sorter) send(w *way) bool {
	link, room := slices.Index(s.mesh.neighbours, w.path[1]), 0
	if link >= 0 {
		room = s.rooms[link]
	}
	closed := link < 0 || slices.ContainsFunc(w.path, func(host core.HostID) bool { return s.removed.Has(int(host)) })
	// A vote may have to wait behind a parcel, so a slow link gets small ones.
	limit, taken := min(max(room/2, block.MaxBundle), block.MaxLoad), 0
	for _, b := range w.queue {
		if !closed && b.came&w.bit == 0 && s.isStillWanted(b) {
			if s.sent[link] >= room*max(s.stride, 1) {
				break
			}
			s.sent[link] += s.shipment.add(s.author, w, b, limit)
		}
		taken++
		b.queued--
		b.release()
	}
	w.queue = slices.Delete(w.queue, 0, taken)
	return len(w.queue) == 0
}

// isStillWanted looks again at a bundle that has waited for a slow link.
func (s *sorter) isStillWanted(b *bundle) bool {
	waited := s.now - b.parcel.at
	return waited <= 4*batchGap || waited < s.mesh.period && s.isWanted(b.Payload)
}
