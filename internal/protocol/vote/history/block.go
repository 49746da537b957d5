package history

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An outcome is first stored in a row of its own. Once its block of slots has passed, the block's rows are compressed
// into one. That saves the store's overhead for each row, and what one round repeats of the last.
const (
	blockSlots = 64
	// A block with fewer outcomes than minPacked, or more bytes than maxPacked, stays as it is.
	minPacked, maxPacked = 4, 128 << 10
	// packAfter is the least time for which outcomes gather before they are packed.
	packAfter = 5 * time.Second
)

// packer keeps the blocks of one authority.
type packer struct {
	// next is the first block that may have rows to pack.
	next    uint64
	running bool
	// removals counts the outcomes that have been deleted.
	removals int
	// first is the oldest slot with an outcome, or 0 if that must be looked up. Each vote needs it until there is a mark.
	first uint64
	// open holds the rows of the block that was read last, by slot.
	open       map[uint64][]byte
	openNumber uint64
}

func blockOf(number uint64) Span {
	return Span{From: number * blockSlots, Below: (number + 1) * blockSlots}
}

// slotsIn returns the slots of a stored block, which begins with their bitmap.
func slotsIn(block []byte) uint64 {
	if len(block) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(block)
}

// packed returns a block's rows by slot, which the caller must not change. A block that is damaged has none.
func (l *Log) packed(number uint64) map[uint64][]byte {
	p := &l.packer
	if p.open != nil && p.openNumber == number {
		return p.open
	}
	block := l.env.Disk.Get(blockTable, l.key(number))
	if slotsIn(block) == 0 {
		return nil
	}
	data, _ := io.ReadAll(flate.NewReader(bytes.NewReader(block[8:]))) // The store's checksum has passed.
	r := wire.NewReader(data)
	p.open, p.openNumber = map[uint64][]byte{}, number
	for left := slotsIn(block); left != 0; left &= left - 1 {
		p.open[number*blockSlots+uint64(bits.TrailingZeros64(left))] = r.Bytes(maxPacked)
	}
	return p.open
}

func (l *Log) putBlock(number uint64, block []byte) {
	l.packer.open = nil
	if block == nil {
		l.env.Disk.Delete(blockTable, l.key(number))
	} else {
		l.env.Disk.Put(blockTable, l.key(number), block)
	}
}

// compress returns the block that holds some rows, or nil for none.
func compress(rows map[uint64][]byte) []byte {
	if len(rows) == 0 {
		return nil
	}
	var slots uint64
	var data wire.Writer
	for _, slot := range slices.Sorted(maps.Keys(rows)) {
		slots |= 1 << (slot % blockSlots)
		data.Bytes(rows[slot])
	}
	block := bytes.NewBuffer(binary.BigEndian.AppendUint64(nil, slots))
	// A valid level, and writes to memory, cannot fail.
	w, _ := flate.NewWriter(block, flate.DefaultCompression)
	_, _ = w.Write(data)
	_ = w.Close()
	return block.Bytes()
}

// row returns a slot's stored outcome, or nil.
func (l *Log) row(slot uint64) []byte {
	if data := l.env.Disk.Get(outcomeTable, l.key(slot)); data != nil {
		return data
	}
	return l.packed(slot / blockSlots)[slot]
}

// LastDecided returns the highest slot below the given one that has an outcome on this host, or 0.
func (l *Log) LastDecided(below uint64) uint64 {
	last, _, _ := l.env.LastRow(outcomeTable, l.id, below)
	if last+1 == below {
		return last
	}
	for end := below/blockSlots + 1; end > last/blockSlots; {
		number, block, ok := l.env.LastRow(blockTable, l.id, end)
		if !ok {
			break
		}
		slots := slotsIn(block)
		if number == below/blockSlots {
			slots &= 1<<(below%blockSlots) - 1
		}
		if slots != 0 {
			return max(last, number*blockSlots+uint64(bits.Len64(slots))-1)
		}
		end = number
	}
	return last
}

// decided returns the lowest slots of a span that have an outcome on this host, up to limit.
func (l *Log) decided(span Span, limit int) (slots []uint64) {
	if span.Empty() {
		return nil
	}
	l.env.ScanRows(outcomeTable, l.id, span.From, func(slot uint64, value []byte) bool {
		if slot < span.Below && value != nil { // A damaged row has a key and no value.
			slots = append(slots, slot)
		}
		return slot < span.Below && len(slots) < limit
	})
	single := len(slots)
	l.env.ScanRows(blockTable, l.id, span.From/blockSlots, func(number uint64, block []byte) bool {
		for left := slotsIn(block); left != 0; left &= left - 1 {
			if slot := number*blockSlots + uint64(bits.TrailingZeros64(left)); span.From <= slot && slot < span.Below {
				slots = append(slots, slot)
			}
		}
		return blockOf(number).Below < span.Below && len(slots)-single < limit
	})
	slices.Sort(slots)
	slots = slices.Compact(slots)
	return slots[:max(0, min(limit, len(slots)))]
}

// remove deletes the outcomes of some slots. The caller sees that they are few.
func (l *Log) remove(slots []uint64) {
	l.packer.removals, l.packer.first = l.packer.removals+len(slots), 0
	l.sizes = slices.DeleteFunc(l.sizes, func(s sized) bool { return slices.Contains(slots, s.slot) })
	for len(slots) > 0 {
		number := slots[0] / blockSlots
		all := l.packed(number)
		kept := maps.Clone(all)
		for ; len(slots) > 0 && slots[0]/blockSlots == number; slots = slots[1:] {
			l.env.Disk.Delete(outcomeTable, l.key(slots[0]))
			delete(kept, slots[0])
		}
		if len(kept) < len(all) {
			l.putBlock(number, compress(kept))
		}
	}
}

// removeDamaged deletes a batch of the rows that lie wholly below a slot, of which nothing can be read.
func (l *Log) removeDamaged(below uint64) {
	sweep := func(table core.Table, end uint64) {
		for _, number := range l.numbers(table, Span{From: 0, Below: end}, batch) {
			if l.env.Disk.Get(table, l.key(number)) == nil {
				l.env.Disk.Delete(table, l.key(number))
			}
		}
	}
	sweep(outcomeTable, below)
	sweep(blockTable, below/blockSlots)
}
