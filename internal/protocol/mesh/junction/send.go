package junction

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// spread charges an item to its signer, and queues it for the nearest junction in each direction that wants it, and for the hosts on the way that it is for.
func (s *sorter) spread(it *item) {
	spent := s.spentBy(it)
	it.turn = s.now + spent.Debt(s.now)
	spent.Spend(s.now, it.price)
	for _, w := range s.mesh.chains {
		if it.to&w.bit != 0 {
			s.enqueue(w, it)
		}
	}
	for _, want := range it.near {
		for _, w := range s.mesh.ways[want.Host] {
			if w.liesIn(want.Reach) && (len(w.queue) == 0 || w.queue[len(w.queue)-1] != it) {
				s.enqueue(w, it)
			}
		}
	}
}

func (s *sorter) enqueue(w *way, it *item) {
	if len(w.queue) == 0 {
		s.backlog = append(s.backlog, w)
	}
	if it.queued == 0 {
		it.stream.queued = append(it.stream.queued, it)
	}
	w.queue, it.queued = append(w.queue, it), it.queued+1
}

func (it *item) dequeue() {
	if it.queued--; it.queued == 0 {
		it.stream.queued = slices.DeleteFunc(it.stream.queued, func(other *item) bool { return other == it })
	}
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
	limit, taken := min(max(room/2, block.MaxBundle), block.MaxParcel), 0
	slices.SortStableFunc(w.queue, func(a, b *item) int { return cmp.Compare(a.turn, b.turn) })
	for _, it := range w.queue {
		if !closed && !it.spoilt && (it.to&w.bit != 0 || !w.toJunction) && s.isStillWanted(it) {
			if s.sent[link] >= room*max(s.stride, 1) {
				break
			}
			for from := 0; from < len(it.bodies); {
				from = s.pack(it, from, w, limit)
				s.sent[link] += s.shipment.add(w.path, &s.next, limit)
			}
		}
		taken++
		it.dequeue()
	}
	s.shipment.close(w.path)
	w.queue = slices.Delete(w.queue, 0, taken)
	return len(w.queue) == 0
}

// pack puts an item in s.next, without the bodies that the way has just carried: a voter on a chain has two first junctions, and
// both list its bundle. It takes bodies from one on, up to the limit, and returns the first that is left. The docket must go again, with those.
func (s *sorter) pack(it *item, from int, w *way, limit int) (left int) {
	packed, size := &s.next, 0
	packed.Docket, packed.Bodies, left = block.Docket{}, packed.Bodies[:0], len(it.bodies)
	if it.docket != nil {
		packed.Docket = *it.docket
	}
	for i, b := range it.bodies {
		var raw []byte
		switch {
		case it.docket == nil || !w.toJunction:
			raw = b.Raw
		case i < from, i > left, b.hasCrossed(w, s.now):
		case size > 0 && size+len(b.Raw) > limit:
			left = i
		default:
			raw, size = b.Raw, size+len(b.Raw)
			b.cross(w, s.now)
		}
		packed.Bodies = append(packed.Bodies, raw)
	}
	return left
}

// isStillWanted looks again at an item that has waited for a slow link.
func (s *sorter) isStillWanted(it *item) bool {
	waited := s.now - it.at
	return waited <= 4*batchGap || waited < s.mesh.period && slices.ContainsFunc(it.bodies, s.isWanted)
}

// shipment is the parcels of one batch.
type shipment struct {
	packets []block.Packet
	// open is the parcel that is being filled, or empty.
	open, item  []byte
	sent, seals uint64
}

// add puts an item in a parcel of limit bytes at most, unless it is larger by itself. It returns the item's bytes.
func (s *shipment) add(path core.Path, it *block.Item, limit int) int {
	if s.item = it.AppendTo(s.item[:0]); len(s.open)+len(s.item) > limit {
		s.close(path)
	}
	if len(s.open) == 0 {
		s.open = block.BeginParcel(s.open)
	}
	s.open = append(s.open, s.item...)
	return len(s.item)
}

func (s *shipment) close(path core.Path) {
	if len(s.open) > 0 {
		s.sent++
		s.packets, s.open = append(s.packets, block.NewPacket(path, core.PortBundles, core.ClassRound, uint32(s.sent), s.open)), s.open[:0]
	}
}

func (s *shipment) seal(author signing.Author) {
	for packets := range slices.Chunk(s.packets, block.MaxSealedPackets) {
		s.seals++
		block.SealPackets(author, s.seals, packets)
	}
}

// reset follows the sending of all packets.
func (s *shipment) reset() {
	clear(s.packets)
	s.packets = s.packets[:0]
}
