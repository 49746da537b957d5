package rows

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// These fields have one form in rows and in the records between hosts.

// MaxTags bounds a list of lives.
const MaxTags = 1 << 10

// ReadNumber reads the number of a message.
func ReadNumber(r *wire.Reader) uint64 {
	number := r.Uint()
	if number > MaxNumber {
		r.Fail("message number %d is too high", number)
	}
	return number
}

// PutRanges appends ranges of numbers.
func PutRanges(w *wire.Writer, ranges []mark.Range) {
	wire.PutList(w, ranges, func(w *wire.Writer, each mark.Range) {
		w.Uint(each.First)
		w.Uint(each.Last)
	})
}

// ReadRanges reads up to so many.
func ReadRanges(r *wire.Reader, most int) []mark.Range {
	return wire.List(r, most, func(r *wire.Reader) mark.Range { return mark.Range{First: r.Uint(), Last: r.Uint()} })
}

// PutMark appends a mark.
func PutMark(w *wire.Writer, m mark.Mark) {
	w.Uint(m.Sequence)
	PutRanges(w, m.Gaps)
}

// ReadMark reads one.
func ReadMark(r *wire.Reader) mark.Mark { return mark.New(ReadNumber(r), ReadRanges(r, mark.MaxGaps)) }

// PutTags appends the last MaxTags of a list of lives.
func PutTags(w *wire.Writer, tags []uint32) {
	wire.PutList(w, tags[max(len(tags)-MaxTags, 0):], func(w *wire.Writer, tag uint32) { w.Uint(uint64(tag)) })
}

// ReadTags reads such a list.
func ReadTags(r *wire.Reader) []uint32 {
	return wire.List(r, MaxTags, func(r *wire.Reader) uint32 { return uint32(r.Uint()) })
}

// PutMillis rounds up, so that no deadline comes early by being passed on.
func PutMillis(w *wire.Writer, d time.Duration) {
	w.Uint(uint64((max(d, 0) + time.Millisecond - 1).Milliseconds()))
}

// ReadMillis reads what PutMillis wrote.
func ReadMillis(r *wire.Reader) time.Duration {
	return time.Duration(min(r.Uint(), maxMillis)) * time.Millisecond
}

// PutDate appends a moment by wall clocks.
func PutDate(w *wire.Writer, date core.Date) {
	w.Int(date.Own)
	w.Int(date.Near)
	w.Int(date.Far)
	w.Bool(date.Heard)
}

// ReadDate reads a moment by wall clocks.
func ReadDate(r *wire.Reader) core.Date {
	return core.Date{Own: r.Int(), Near: r.Int(), Far: r.Int(), Heard: r.Bool()}
}
