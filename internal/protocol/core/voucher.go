package core

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Nothing on a disk can show that it is no old copy. The machine's memory can, for as long as the machine stays on: it holds
// a voucher with the number of the last sync on which a vote rested. A start that finds that sync on its disk has forgotten no promise.

// Memory holds a few bytes for the host's next process on this machine. No backup has them.
type Memory interface {
	// Read returns what was last written, or nil.
	Read() []byte
	// Write replaces that at once. If it fails, Read gives nil.
	Write(voucher []byte)
}

const (
	// VouchedFor is how long a voucher outlives its process. After that the host's folder may have run on another machine.
	VouchedFor = time.Minute
	renewEvery = 10 * time.Second
	// maxFalseStarts is how many incarnations in a row may end before their first sync, and leave the voucher good.
	maxFalseStarts = 24

	// syncTable has one row: the incarnation's nonce, and its count of syncs. Without it the next start doubts the disk.
	syncTable Table  = "vouched-syncs"
	syncRow   string = "last"
)

// voucher names an incarnation, and the count of its last sync.
type voucher struct {
	Incarnation
	synced uint64
	// later holds the nonces of the starts since. None of them has made a promise, since each rests on a sync.
	later []uint64
}

type vouching struct {
	on      bool
	asked   uint64
	putBack bool
	// taken is the voucher that this start found, if that was good, and held the one that it renews.
	taken, held voucher
}

// TakeVoucher sets Continues, if the disk has all the vouched syncs of the host's earlier incarnations. Then it begins to vouch for this one's.
// A start with no store can promise nothing, and passes the voucher on unused.
func (e *Env) TakeVoucher(last Incarnation) {
	if e.Memory == nil {
		return
	}
	v := &e.vouching
	found, age, sound := e.readVoucher()
	e.OldDisk = sound && !e.NoStore && !e.holdsAllOf(found, last)
	v.putBack = e.OldDisk && e.Disk.Get(syncTable, []byte(syncRow)) != nil
	if sound && age <= VouchedFor && !e.OldDisk {
		if !e.NoStore {
			e.Continues = found.Number
		}
		found.later = append(found.later, e.Incarnation.Nonce)
		v.taken, v.held = found, found
	}
	if v.on = e.Boot.ID != 0; !v.on || v.held.synced == 0 {
		e.Memory.Write(nil)
	}
	e.writeVoucher()
	e.RowsLost.Watch(func(Table) { e.DoubtDisk() })
	e.Started.Watch(e.renewVoucher)
}

func (e *Env) readVoucher() (v voucher, age time.Duration, sound bool) {
	r := wire.NewReader(e.Memory.Read())
	boot, renewed := r.Fixed64(), time.Duration(r.Fixed64())
	v.Number, v.Nonce, v.synced = r.Fixed64(), r.Fixed64(), r.Fixed64()
	for r.Err() == nil && r.Left() > 0 && len(v.later) < maxFalseStarts {
		v.later = append(v.later, r.Fixed64())
	}
	return v, e.uptime() - renewed, r.Finish() == nil && boot == e.Boot.ID && renewed <= e.uptime()
}

// holdsAllOf reports whether the disk has a voucher's last sync, and no start that it does not name. A later start wrote only to a disk that had.
func (e *Env) holdsAllOf(v voucher, last Incarnation) bool {
	row := wire.NewReader(e.Disk.Get(syncTable, []byte(syncRow)))
	writer, count := row.Fixed64(), row.Fixed64()
	reached := (writer == v.Nonce && count >= v.synced) || slices.Contains(v.later, writer)
	return row.Finish() == nil && reached && (last.Nonce == v.Nonce || slices.Contains(v.later, last.Nonce))
}

// PromisedNothing reports whether the voucher names an earlier incarnation as one that ended on this machine before its first sync.
func (e *Env) PromisedNothing(earlier Incarnation) bool {
	return slices.Contains(e.vouching.taken.later, earlier.Nonce)
}

// PutBack is OldDisk, but for a disk that has only been through Unvouch.
func (e *Env) PutBack() bool { return e.vouching.putBack }

// DoubtDisk withdraws the word of this incarnation's voucher, and of the last one's.
func (e *Env) DoubtDisk() {
	e.Continues, e.vouching.on = 0, false
	if e.Memory != nil {
		e.Memory.Write(nil)
	}
}

// Unvouch makes the next start doubt a disk that has been changed while its host was stopped.
func Unvouch(disk Disk) { disk.Delete(syncTable, []byte(syncRow)) }

// SyncVouched is Disk.Sync for all that a voter promises.
func (e *Env) SyncVouched(done func(error)) {
	v := &e.vouching
	if !v.on {
		e.Disk.Sync(done)
		return
	}
	v.asked++
	count := v.asked
	e.Disk.Put(syncTable, []byte(syncRow), fixed(e.Incarnation.Nonce, count))
	e.Disk.Sync(func(err error) {
		if err == nil {
			v.held = voucher{Incarnation: e.Incarnation, synced: count}
			e.writeVoucher()
		}
		done(err)
	})
}

func (e *Env) renewVoucher() {
	e.writeVoucher()
	e.After(renewEvery, e.renewVoucher)
}

func (e *Env) writeVoucher() {
	if v := e.vouching.held; e.vouching.on && v.synced > 0 {
		e.Memory.Write(append(fixed(e.Boot.ID, uint64(e.uptime()), v.Number, v.Nonce, v.synced), fixed(v.later...)...))
	}
}

func (e *Env) uptime() time.Duration { return e.Boot.Uptime + e.Now() }

func fixed(numbers ...uint64) []byte {
	var w wire.Writer
	for _, number := range numbers {
		w.Fixed64(number)
	}
	return w
}
