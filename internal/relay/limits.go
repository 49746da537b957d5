package relay

import (
	"encoding/binary"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/keys"
)

// meter is a leaky bucket, kept as the time at which it will be empty. The zero value is empty.
type meter time.Duration

// debt returns how long the bucket needs to run empty.
func (m meter) debt(now time.Duration) time.Duration { return max(0, time.Duration(m)-now) }

func (m *meter) spend(now, cost time.Duration) { *m = meter(now + m.debt(now) + cost) }

// fingerprints remembers recent hashes in a table of fixed size, where a new one
// may push out an old one. It can forget, but in practice never mistakes a new hash for an old one.
type fingerprints struct{ slots []uint64 }

const fingerprintSlots = 1 << 13

func split(hash *keys.Hash) (slot int, mark uint64) {
	return int(binary.LittleEndian.Uint32(hash[8:]) % fingerprintSlots), binary.LittleEndian.Uint64(hash[:]) | 1
}

func (f *fingerprints) has(hash *keys.Hash) bool {
	slot, mark := split(hash)
	return f.slots != nil && f.slots[slot] == mark
}

func (f *fingerprints) add(hash *keys.Hash) {
	if f.slots == nil {
		f.slots = make([]uint64, fingerprintSlots)
	}
	slot, mark := split(hash)
	f.slots[slot] = mark
}

const windowSize = 1024

// window knows exactly which of the newest sequence numbers have been seen, and
// takes all older ones as seen. Numbers never wrap. The zero value has seen none.
type window struct {
	top  uint64
	bits [windowSize / 64]uint64
}

func (w *window) tooOld(n uint64) bool { return n < w.top && w.top-n >= windowSize }

// add returns false if the number has been seen.
func (w *window) add(n uint64) bool {
	if w.tooOld(n) {
		return false
	}
	if n > w.top {
		for passed := range min(n-w.top, windowSize) {
			at := (n - passed) % windowSize
			w.bits[at/64] &^= 1 << (at % 64)
		}
		w.top = n
	}
	word, bit := &w.bits[n%windowSize/64], uint64(1)<<(n%64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}
