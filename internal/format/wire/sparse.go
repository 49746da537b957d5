package wire

import (
	"bytes"
	"math/bits"
)

// Set appends a set as its bitmap, or as the gaps between its members if that is shorter. So a few hosts of a large mesh take a few bytes.
// A number comes first: twice the bitmap's length, or twice the count of members less one.
func (w *Writer) Set(b Bits) {
	b = bytes.TrimRight(b, "\x00")
	if !b.isSparse() {
		w.Count(2 * len(b))
		w.Raw(b)
		return
	}
	w.Count(2*b.Count() - 1)
	next := 0
	for member := range b.All() {
		w.Count(member - next)
		next = member + 1
	}
}

func (b Bits) isSparse() bool {
	size, next := 0, 0
	for member := range b.All() {
		if size, next = size+(bits.Len(uint(member-next)|1)+6)/7, member+1; size >= len(b) {
			break
		}
	}
	return size < len(b)
}

// Set reads what Writer.Set wrote, if its members are all below limit. It refuses any other encoding of the same set.
func (r *Reader) Set(limit int) (b Bits) {
	head := r.Below(2*limit + 1)
	listed := head%2 == 1
	if !listed && head > 0 {
		b = r.Raw(head / 2)
	}
	for left, next := (head+1)/2, 0; listed && left > 0 && r.Err() == nil; left-- {
		next += r.Below(limit - next)
		b.Add(next)
		next++
	}
	if r.Err() == nil && len(b) > 0 && (b[len(b)-1] == 0 || !b.Within(limit) || b.isSparse() != listed) {
		r.Fail("bad set of numbers below %d", limit)
	}
	if r.Err() != nil {
		return nil
	}
	return b
}
