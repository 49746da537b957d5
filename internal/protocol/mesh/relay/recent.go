package relay

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// generation is about as many packets as a link's queue can hold.
const generation = 7000

// recent remembers at least the last generation of hashes, by their first 64 bits. The zero value is empty.
type recent struct{ young, old marks }

// mark is never 0, which stands for an empty slot.
func mark(hash *keys.Hash) uint64 { return max(1, binary.LittleEndian.Uint64(hash[:])) }

func (r *recent) has(hash *keys.Hash) bool { return r.young.has(mark(hash)) || r.old.has(mark(hash)) }

func (r *recent) forget() {
	r.young.clear()
	r.old.clear()
}

// add reports whether it had to forget a generation first.
func (r *recent) add(hash *keys.Hash) (forgot bool) {
	forgot = r.young.count >= generation
	if forgot {
		r.young, r.old = r.old, r.young
		r.young.clear()
	}
	r.young.add(mark(hash))
	return forgot
}

// marks is a set in one array, which is at most half full. It is mostly out of the processor's cache when
// a packet comes, and a map would fetch several lines where this fetches one.
type marks struct {
	slots []uint64
	count int
}

// slotSeed keeps a neighbour from choosing packets that crowd into one place. No answer depends on it.
var slotSeed = maphash.MakeSeed()

// slot returns where a mark is, or belongs.
func (m *marks) slot(mark uint64) *uint64 {
	for at := maphash.Comparable(slotSeed, mark); ; at++ {
		if slot := &m.slots[at&uint64(len(m.slots)-1)]; *slot == 0 || *slot == mark {
			return slot
		}
	}
}

func (m *marks) has(mark uint64) bool { return m.count > 0 && *m.slot(mark) == mark }

func (m *marks) add(mark uint64) {
	if full := m.slots; 2*m.count >= len(full) {
		m.slots = make([]uint64, max(16, 2*len(full)))
		for _, held := range full {
			*m.slot(held) = held
		}
	}
	if slot := m.slot(mark); *slot == 0 {
		*slot = mark
		m.count++
	}
}

func (m *marks) clear() {
	if m.count > 0 {
		clear(m.slots)
		m.count = 0
	}
}
