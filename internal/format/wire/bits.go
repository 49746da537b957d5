package wire

import (
	"iter"
	"math/bits"
)

// Bits is a set of small numbers that is its own encoding: number i is bit i%8
// of byte i/8. The zero value is the empty set. Write it with Writer.Bytes.
type Bits []byte

// Has reports whether i is in the set.
func (b Bits) Has(i int) bool { return i >= 0 && i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// Add puts i in the set.
func (b *Bits) Add(i int) {
	for len(*b) <= i/8 {
		*b = append(*b, 0)
	}
	(*b)[i/8] |= 1 << (i % 8)
}

// AddAll puts the members of another set in this one.
func (b *Bits) AddAll(other Bits) {
	*b = append(*b, make(Bits, max(0, len(other)-len(*b)))...)
	for i, octet := range other {
		(*b)[i] |= octet
	}
}

// Remove takes i out of the set.
func (b *Bits) Remove(i int) {
	if !b.Has(i) {
		return
	}
	(*b)[i/8] &^= 1 << (i % 8)
	for len(*b) > 0 && (*b)[len(*b)-1] == 0 {
		*b = (*b)[:len(*b)-1]
	}
}

// Count returns the size of the set.
func (b Bits) Count() (n int) {
	for _, octet := range b {
		n += bits.OnesCount8(octet)
	}
	return n
}

// Holds reports whether every member of other is in the set.
func (b Bits) Holds(other Bits) bool {
	for i, octet := range other {
		if octet != 0 && (i >= len(b) || octet&^b[i] != 0) {
			return false
		}
	}
	return true
}

// Distance returns how many numbers are in just one of two sets.
func (b Bits) Distance(other Bits) (n int) {
	if len(b) < len(other) {
		b, other = other, b
	}
	for i, octet := range other {
		n += bits.OnesCount8(octet ^ b[i])
	}
	return n + b[len(other):].Count()
}

// All yields the members in rising order.
func (b Bits) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, octet := range b {
			for ; octet != 0; octet &= octet - 1 {
				if !yield(8*i + bits.TrailingZeros8(octet)) {
					return
				}
			}
		}
	}
}

// Within reports whether every member is below limit.
func (b Bits) Within(limit int) bool {
	return len(b) == 0 || 8*(len(b)-1)+bits.Len8(b[len(b)-1]) <= limit
}

// Bits reads a set whose members are all below limit, and which has no trailing zero byte.
func (r *Reader) Bits(limit int) Bits {
	b := Bits(r.Bytes((limit + 7) / 8))
	if len(b) > 0 && (b[len(b)-1] == 0 || !b.Within(limit)) {
		r.Fail("bad set of numbers below %d", limit)
		return nil
	}
	return b
}
