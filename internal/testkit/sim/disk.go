package sim

import (
	"math/rand/v2"
	"syscall"

	"github.com/tidwall/btree"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Disk is a host's store in memory. A crash takes back a random suffix of the unsynced writes.
type Disk struct {
	// Full makes syncs fail.
	Full bool

	rows     *btree.BTreeG[row]
	written  int
	unsynced []undo
}

type row struct {
	table core.Table
	key   string
	value []byte
}

// undo holds the row that a write replaced; its value is nil if there was none.
type undo struct {
	row
	endsEvent bool
}

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return &Disk{rows: btree.NewBTreeGOptions(func(a, b row) bool { return a.table < b.table || (a.table == b.table && a.key < b.key) }, btree.Options{Degree: 8, NoLocks: true})}
}

// Copy returns a backup of the disk, to give to a stopped host later.
func (d *Disk) Copy() *Disk { return &Disk{rows: d.rows.Copy()} }

// Get implements core.Disk.
func (d *Disk) Get(table core.Table, key []byte) []byte {
	found, _ := d.rows.Get(row{table: table, key: string(key)})
	return found.value
}

// Scan implements core.Disk.
func (d *Disk) Scan(table core.Table, from []byte, visit func(key, value []byte) bool) {
	d.rows.Ascend(row{table: table, key: string(from)}, func(r row) bool {
		return r.table == table && visit([]byte(r.key), r.value)
	})
}

// Last implements core.Disk.
func (d *Disk) Last(table core.Table, below []byte) (key, value []byte) {
	d.rows.Descend(row{table: table, key: string(below)}, func(r row) bool {
		if r.table == table && r.key != string(below) {
			key, value = []byte(r.key), r.value
		}
		return r.table == table && value == nil
	})
	return key, value
}

// Put implements core.Disk.
func (d *Disk) Put(table core.Table, key, value []byte) {
	old := row{table, string(key), d.Get(table, key)}
	d.set(row{table, old.key, value})
	d.unsynced = append(d.unsynced, undo{row: old})
	d.written++
}

// Delete implements core.Disk.
func (d *Disk) Delete(table core.Table, key []byte) { d.Put(table, key, nil) }

// Err implements core.Disk.
func (d *Disk) Err() error {
	if d.Full {
		return syscall.ENOSPC
	}
	return nil
}

func (d *Disk) set(r row) {
	if r.value == nil {
		d.rows.Delete(r)
	} else {
		d.rows.Set(r)
	}
}

func (d *Disk) endEvent() {
	if n := len(d.unsynced); n > 0 {
		d.unsynced[n-1].endsEvent = true
	}
}

// sync makes the first covers writes durable, with the rest of the event that the last belongs to.
func (d *Disk) sync(covers int) error {
	if d.Full {
		return d.Err()
	}
	d.unsynced = d.unsynced[d.eventEnd(len(d.unsynced)-(d.written-covers)):]
	return nil
}

// eventEnd rounds a number of unsynced writes up to whole events.
func (d *Disk) eventEnd(n int) int {
	for n > 0 && n < len(d.unsynced) && !d.unsynced[n-1].endsEvent {
		n++
	}
	return max(n, 0)
}

func (d *Disk) crash(random *rand.Rand) {
	keep := 0
	if !d.Full && random.IntN(2) == 0 {
		keep = d.eventEnd(random.IntN(len(d.unsynced) + 1))
	}
	for i := len(d.unsynced) - 1; i >= keep; i-- {
		d.set(d.unsynced[i].row)
	}
	d.unsynced = nil
}
