package history

import (
	"bytes"
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The tables, and what losing each costs. Keys begin with the authority.
const (
	// outcomeTable holds each slot's record. Peers copy lost ones back.
	outcomeTable core.Table = "outcomes"
	// blockTable holds older ones, many to a row.
	blockTable core.Table = "outcome-blocks"
	// idTable gives the slot of each motion id. It is rebuilt as outcomes come back.
	idTable core.Table = "motion-ids"
	// prunedIDTable gives, by slot, the ids that are remembered for longer than their rounds.
	prunedIDTable core.Table = "pruned-ids"
	// stateTable holds the rows below, and the steady clock. Peers show lost marks again, and readers allow for one voter's loss of its pledges.
	stateTable core.Table = "round-marks"
)

// An authority's rows in stateTable. The agreement has the others.
const (
	rowGap       uint64 = 0 // History may be incomplete from this slot on.
	rowFloor     uint64 = 1
	rowPledged   uint64 = 3
	rowRenounced uint64 = 4
	rowMarks     uint64 = 16
	rowIndexed   uint64 = 17 // Rounds below this slot may be missing from idTable.
	rowArchived  uint64 = 18
	rowPacked    uint64 = 19
	rowIDGap     uint64 = 20 // The ids of pruned rounds may be missing from this slot on.
	rowMarkTerms uint64 = 21
	rowRefill    uint64 = 22 // An archiver may lack pruned outcomes from this slot on.
	rowUnsettled uint64 = 24 // An archiver has gone past these slots.
	rowUnnamed   uint64 = 27
	rowLocked    uint64 = 28
	rowLost      uint64 = 29
	rowNewIn     uint64 = 30 // A disk that is not intact yet was first used by this slot.
	rowCustody   uint64 = 31
	rowRefereed  uint64 = 32
	rowUnvouched uint64 = 33
	rowUnnoted   uint64 = 34
	rowConflict  uint64 = 35
	rowLate      uint64 = 40
	rowAwaited   uint64 = 47
	rowReleased  uint64 = 71
	rowShared    uint64 = 70 // How far this host has copied its share, and for which layout.

	rowOnlyLocked uint64 = 60
)

// endOfTime is above every slot.
const endOfTime = math.MaxUint64

func (l *Log) key(number uint64) []byte { return core.RowKey(l.id, number) }

// numbers returns the lowest numbers of a span that a table has, up to limit.
func (l *Log) numbers(table core.Table, span Span, limit int) (numbers []uint64) {
	l.env.ScanRows(table, l.id, span.From, func(number uint64, _ []byte) bool {
		if number >= span.Below || len(numbers) >= limit {
			return false
		}
		numbers = append(numbers, number)
		return true
	})
	return numbers
}

// LastUsed returns the highest slot below the given one in which this host knows of a round, or 0.
func (l *Log) LastUsed(below uint64) uint64 { return max(l.LastDecided(below), l.lastOpen(below)) }

// Previous is LastUsed, with the rounds that have been pruned: a mark lies just after the last of them. A motion that
// named none would pass for the authority's first, and a listing or an archive without the others for complete.
func (l *Log) Previous(slot uint64) uint64 {
	return max(l.LastUsed(slot), l.lostTally(slot), max(min(l.ArchivedBelow(), slot), 1)-1)
}

func (l *Log) lastOpen(below uint64) uint64 { return l.openSlots().Last(below) }

// openSlots returns the slots that have a round and no outcome. They may be a day's, so callers look at no more than they need, and keep only a copy.
func (l *Log) openSlots() Spans {
	if l.rounds == nil {
		return nil
	}
	return l.rounds.OpenSlots()
}

// drawOpen returns one of the open slots of a span, or 0.
func (l *Log) drawOpen(open Spans, span Span) uint64 {
	count := open.Count(span)
	if count == 0 {
		return 0
	}
	place := count - 1 - uint64(l.env.Rand.IntN(int(count)))
	for part := range open.Parts(span) {
		if part.Has(part.From + place) {
			return part.From + place
		}
		place -= part.Below - part.From
	}
	return 0
}

// state returns the number in one of the authority's rows of stateTable.
func (l *Log) state(row uint64) (uint64, bool) {
	return l.env.GetNumber(stateTable, l.key(row))
}

func (l *Log) setState(row, number uint64) {
	l.env.PutNumber(stateTable, l.key(row), number)
}

// outcome is an entry of outcomeTable.
type outcome struct {
	record  *tally.Record
	learned time.Time
	// rival is the motion that this host opened or followed, if that is not the record's.
	rival *tally.Motion
}

// compactMark begins a row in the compact layout. A row of the first layout begins with a whole record, which never begins so.
var compactMark = []byte{0x80, 0}

func (l *Log) encode(o *outcome) []byte {
	w := append(make(wire.Writer, 0, 384), compactMark...)
	start := l.spec().SlotStart(o.record.Slot.Number)
	o.record.PutCompact(&w, start)
	tally.PutDuration(&w, o.learned.Sub(start))
	tally.PutOptional(&w, o.rival)
	return w
}

func (l *Log) decode(slot uint64, data []byte) (*outcome, error) {
	compact, isCompact := bytes.CutPrefix(data, compactMark)
	return tally.Decode(compact, func(r *wire.Reader) *outcome {
		if !isCompact {
			return &outcome{tally.ReadRecord(r), time.Unix(0, r.Int()), tally.ReadOptional(r, tally.ReadMotion)}
		}
		start := l.spec().SlotStart(slot)
		return &outcome{tally.ReadCompact(r, l.id, slot, start), start.Add(tally.ReadDuration(r)), tally.ReadOptional(r, tally.ReadMotion)}
	})
}

func (l *Log) outcome(slot uint64) *outcome {
	data := l.row(slot)
	if data == nil {
		return nil
	}
	o, err := l.decode(slot, data)
	if err != nil {
		l.env.Log.Error("stored outcome is damaged, and will be fetched again", "authority", l.id, "slot", slot, "error", err)
	}
	return o
}

// Record returns a slot's stored record, or nil.
func (l *Log) Record(slot uint64) *tally.Record {
	if o := l.outcome(slot); o != nil {
		return o.record
	}
	return nil
}

// Decided reports whether a slot's outcome is stored.
func (l *Log) Decided(slot uint64) bool { return l.row(slot) != nil }

// Wants reports whether this host should keep a record of a slot.
func (l *Log) Wants(slot uint64) bool {
	return (l.keeps(slot) || l.inShare(slot)) && !l.Decided(slot)
}

// keeps reports whether this host needs a slot's outcome, whatever its share is.
func (l *Log) keeps(slot uint64) bool { return slot >= l.keepsFrom() || l.marks.excepted.Has(slot) }

// Keep stores a verified record. rival is the other motion that this host opened or followed in the slot, or nil.
// It needs no sync: a quorum holds the lock, from which closers would reach the record again.
func (l *Log) Keep(record *tally.Record, rival *tally.Motion) Result {
	if record.Slot.Number < l.marks.shown { // The operator's archive was compared only with what this host held then.
		l.marks.shown, l.marks.released = record.Slot.Number, min(l.marks.released, record.Slot.Number)
		l.storeMarks()
	}
	o := &outcome{record, l.env.Wall(), rival}
	row := l.encode(o)
	l.env.Disk.Put(outcomeTable, l.key(record.Slot.Number), row)
	l.noteSize(l.sizeOf(record, row))
	l.packer.first = min(l.packer.first, record.Slot.Number)
	l.packSoon(record.Slot.Number / blockSlots)
	l.indexRecord(record)
	l.noteKept(record)
	l.clock.storeAt = 0
	l.noteLate(record)
	if record.View > 0 {
		l.closingUntil = l.env.Now() + closersFirst
	}
	if record.Saved() {
		l.leaveTrace(record.Slot.Number)
	}
	result := l.outcomeResult(o)
	l.noteAwaited(&result)
	return result
}

// learn takes a verified record that came from a peer's history.
func (l *Log) learn(record *tally.Record) {
	switch {
	case record.Slot.Authority != l.id || !l.Wants(record.Slot.Number) || l.env.Disk.Err() != nil:
	case l.rounds != nil:
		l.rounds.Decide(record)
	case l.archives() || l.inShare(record.Slot.Number):
		l.Copied.Fire(l.Keep(record, nil))
	}
}
