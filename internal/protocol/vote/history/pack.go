package history

import (
	"bytes"
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// sliceRows is how many outcomes background work reads in one piece on the loop.
const sliceRows = 16

// packSoon has a block packed once it has passed, and those after it.
func (l *Log) packSoon(number uint64) {
	p := &l.packer
	if number < p.next {
		p.next = number
		l.setState(rowPacked, number)
	}
	if !p.running {
		p.running = true
		l.env.After(packAfter+time.Duration(l.env.Rand.Int64N(int64(packAfter))), l.packNext)
	}
}

// packing is a block on its way into one row.
type packing struct {
	number  uint64
	singles []uint64
	rows    map[uint64][]byte
	// removals is the packer's count when it began.
	removals int
}

func (l *Log) packNext() {
	p := &l.packer
	passed := l.spec().SlotAt(l.env.Wall().Add(-l.spec().Deadline)) / blockSlots
	first := l.numbers(outcomeTable, Span{From: blockOf(p.next).From, Below: blockOf(passed).From}, 1)
	if len(first) == 0 || l.env.Disk.Err() != nil {
		p.running = false
		return
	}
	number := first[0] / blockSlots
	p.next = number + 1 // An outcome that comes meanwhile takes it back.
	k := &packing{number, l.numbers(outcomeTable, blockOf(number), blockSlots), map[uint64][]byte{}, p.removals}
	maps.Copy(k.rows, l.packed(number))
	l.gather(k, k.singles)
}

func (l *Log) gather(k *packing, slots []uint64) {
	if len(slots) == 0 {
		l.pack(k)
		return
	}
	l.env.Later(func() {
		few := min(len(slots), sliceRows)
		for _, slot := range slots[:few] {
			if row := l.row(slot); bytes.HasPrefix(row, compactMark) {
				k.rows[slot] = bytes.Clone(row)
			} else if o := l.outcome(slot); o != nil {
				k.rows[slot] = l.encode(o)
			}
		}
		l.gather(k, slots[few:])
	})
}

// pack compresses the rows beside the loop. If any outcome has been deleted meanwhile, it begins again.
func (l *Log) pack(k *packing) {
	p, size := &l.packer, 0
	goOn := func() {
		l.setState(rowPacked, p.next)
		l.env.After(batchPause, l.packNext)
	}
	for _, row := range k.rows {
		size += len(row)
	}
	if len(k.rows) < minPacked || size > maxPacked {
		goOn()
		return
	}
	var block []byte
	l.env.Work(core.Lengthy, func() { block = compress(k.rows) }, func() {
		if p.removals != k.removals {
			p.next = min(p.next, k.number)
		} else {
			l.putBlock(k.number, block)
			for _, slot := range k.singles {
				l.env.Disk.Delete(outcomeTable, l.key(slot))
			}
		}
		goOn()
	})
}
