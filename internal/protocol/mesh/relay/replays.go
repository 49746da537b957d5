package relay

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// generation is about as many packets as a link's queue can hold.
const generation = 7000

// marks is a set of the first 64 bits of hashes. A look into it misses the cache once, where one into a map does so four times.
type marks struct {
	slots []uint64 // 0 is free.
	count int
}

// scatter keeps a neighbour from choosing hashes that crowd into one place. It changes no answer.
var scatter = maphash.MakeSeed()

func markOf(hash *keys.Hash) uint64 { return max(1, binary.LittleEndian.Uint64(hash[:])) }

// slot returns where a mark is, or would be.
func (m *marks) slot(mark uint64) *uint64 {
	for at := maphash.Comparable(scatter, mark); ; at++ {
		if slot := &m.slots[at&uint64(len(m.slots)-1)]; *slot == mark || *slot == 0 {
			return slot
		}
	}
}

func (m *marks) has(mark uint64) bool { return m.count > 0 && *m.slot(mark) == mark }

func (m *marks) add(mark uint64) {
	if before := m.slots; 2*m.count >= len(before) {
		m.slots = make([]uint64, max(64, 2*len(before)))
		for _, kept := range before {
			*m.slot(kept) = kept
		}
	}
	if slot := m.slot(mark); *slot == 0 {
		*slot, m.count = mark, m.count+1
	}
}

// recent remembers at least the last generation of hashes. The zero value is empty.
type recent struct{ young, old marks }

func (r *recent) has(hash *keys.Hash) bool {
	return r.young.has(markOf(hash)) || r.old.has(markOf(hash))
}

func (r *recent) forget() { *r = recent{} }

// add reports whether it had to forget a generation first.
func (r *recent) add(hash *keys.Hash) (forgot bool) {
	forgot = r.young.count >= generation
	if forgot {
		clear(r.old.slots)
		r.young, r.old = marks{slots: r.old.slots}, r.young
	}
	r.young.add(markOf(hash))
	return forgot
}

// forwarded lets one neighbour pass on each routed packet once. The route is
// under a packet's hash, so a replay must come from the same neighbour. Recent
// packets are known by hash, and all others by the age of their inclusion proofs or seals.
type forwarded struct {
	recent
	behind []horizon
}

// horizon is of a host behind the neighbour: its newest block among all packets, among
// those before the young generation, and among those that have been forgotten.
type horizon struct {
	host                           core.HostID
	newest, beforeYoung, forgotten block.Position
}

// fresh reports whether a packet is new, and notes it.
func (f *forwarded) fresh(from core.HostID, sent block.Position, hash *keys.Hash) bool {
	at := slices.IndexFunc(f.behind, func(h horizon) bool { return h.host == from })
	if at < 0 {
		at, f.behind = len(f.behind), append(f.behind, horizon{host: from})
	}
	h := &f.behind[at]
	if sent.Compare(h.forgotten) <= 0 || f.has(hash) {
		return false
	}
	if f.add(hash) {
		for i := range f.behind {
			other := &f.behind[i]
			other.forgotten, other.beforeYoung = other.beforeYoung, other.newest
		}
	}
	if sent.Compare(h.newest) > 0 {
		h.newest = sent
	}
	return true
}

// forget is for a host whose key was replaced, and which may count its incarnations afresh.
func (f *forwarded) forget(host core.HostID) {
	f.behind = slices.DeleteFunc(f.behind, func(h horizon) bool { return h.host == host })
}
