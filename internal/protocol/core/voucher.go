package core

import (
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

	// syncTable has one row: the incarnation's nonce, and its count of syncs. Without it the next start doubts the disk.
	syncTable Table  = "vouched-syncs"
	syncRow   string = "last"
)

type vouching struct {
	on            bool
	asked, synced uint64
}

// TakeVoucher sets Continues, if the disk has all the vouched syncs of the host's last incarnation. Then it begins to vouch for this one's.
func (e *Env) TakeVoucher(last Incarnation) {
	if e.Memory == nil {
		return
	}
	voucher, row := wire.NewReader(e.Memory.Read()), wire.NewReader(e.Disk.Get(syncTable, []byte(syncRow)))
	boot, renewed := voucher.Fixed64(), time.Duration(voucher.Fixed64())
	fresh := boot == e.Boot.ID && renewed <= e.uptime() && e.uptime()-renewed <= VouchedFor
	whole := voucher.Fixed64() == last.Nonce && row.Fixed64() == last.Nonce && row.Fixed64() >= voucher.Fixed64()
	if fresh && whole && voucher.Finish() == nil && row.Finish() == nil {
		e.Continues = last.Number
	}
	e.Memory.Write(nil)
	e.vouching.on = e.Boot.ID != 0
	e.RowsLost.Watch(func(Table) { e.DoubtDisk() })
	e.Started.Watch(e.renewVoucher)
}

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
			v.synced = count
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
	if v := &e.vouching; v.on && v.synced > 0 {
		e.Memory.Write(fixed(e.Boot.ID, uint64(e.uptime()), e.Incarnation.Nonce, v.synced))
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
