package dnp3

import (
	"encoding/binary"
	"fmt"
	"math"
)

// MaxIndex is the highest index of a point.
const MaxIndex = math.MaxUint16

// ErrUnknownObject is an ErrMalformed for an object whose size is not known, so that nothing after it can be found.
var ErrUnknownObject = fmt.Errorf("%w: unknown object", ErrMalformed)

// UnknownObjectError is an ErrUnknownObject, with the bytes from that object on.
type UnknownObjectError struct {
	object Type
	rest   []byte
}

func (e UnknownObjectError) Error() string { return fmt.Sprintf("%v: %v", ErrUnknownObject, e.object) }
func (e UnknownObjectError) Unwrap() error { return ErrUnknownObject }

// MayHideChanges reports whether any of the unread bytes look like the header of a state's events.
func (e UnknownObjectError) MayHideChanges() bool {
	for i := range e.rest {
		b, err := (&cursor{rest: e.rest[i:]}).header()
		if kind, events, _ := b.Holds(); err == nil && events && kind.IsState() && b.Scope == Indexed {
			return true
		}
	}
	return false
}

// ClassGroup asks for a class of data. Variation 1 is class 0, the present values, and 2 to 4 are the events of classes 1 to 3.
const ClassGroup = 60

// Objects that are always the same.
const (
	// EventClasses names classes 1, 2 and 3, PresentValues class 0, and AllClasses both.
	EventClasses  = "\x3c\x02\x06\x3c\x03\x06\x3c\x04\x06"
	PresentValues = "\x3c\x01\x06"
	AllClasses    = EventClasses + PresentValues
	// ClearRestart is written to clear the indication Restarted.
	ClearRestart = "\x50\x01\x00\x07\x07\x00"
)

// The qualifiers that are sent. Their numbers have two bytes.
const rangeQualifier, indexedQualifier = 0x01, 0x28

// Type is a kind of object, in one of its encodings.
type Type struct{ Group, Variation byte }

func (t Type) String() string { return fmt.Sprintf("group %d variation %d", t.Group, t.Variation) }

// objectBits has each group's sizes, from variation 1 on. Objects that the subset does not use are here so that they can be passed over.
var objectBits = map[byte][]int{
	1: {1, 8}, 2: {8, 56, 24}, 3: {2, 8}, 4: {8, 56, 24}, 10: {1, 8}, 11: {8, 56}, 12: {88, 88, 1}, 13: {8, 56},
	20: {40, 24, 40, 24, 32, 16, 32, 16}, 21: {40, 24, 40, 24, 88, 72, 88, 72, 32, 16, 32, 16}, 22: counterEventBits, 23: counterEventBits,
	30: {40, 24, 32, 16, 40, 72}, 31: {40, 24, 88, 72, 32, 16, 40, 72}, 32: analogEventBits, 33: analogEventBits, 34: {16, 32, 32},
	40: {40, 24, 40, 72}, 41: {40, 24, 40, 72}, 42: analogEventBits, 43: analogEventBits,
	50: {48, 80, 48, 88}, 51: {48, 48}, 52: {16, 16}, 80: {1}, 101: {16, 32, 64}, 102: {8}, 121: {56}, 122: {56, 104},
}

var counterEventBits, analogEventBits = []int{40, 24, 40, 24, 88, 72, 88, 72}, []int{40, 24, 88, 72, 40, 72, 88, 120}

// bits returns the size of one object, or 0 if it is not known.
func (t Type) bits() int {
	const firstStringGroup, lastStringGroup = 110, 113
	if t.Group >= firstStringGroup && t.Group <= lastStringGroup {
		return 8 * int(t.Variation)
	}
	if sizes := objectBits[t.Group]; t.Variation >= 1 && int(t.Variation) <= len(sizes) {
		return sizes[t.Variation-1]
	}
	return 0
}

// Scope is the way in which a block names its objects.
type Scope byte

// A block names all points, a number of objects, a range of indexes, or each index.
const (
	All Scope = iota
	Counted
	Ranged
	Indexed
)

// Block is a header and the objects under it.
type Block struct {
	Type
	Scope Scope
	Count int

	first, indexBytes, objectBits int
	data                          []byte
}

// Index returns the point that the block's i-th object is about.
func (b Block) Index(i int) int {
	if b.Scope != Indexed {
		return b.first + i
	}
	return unsigned(b.data[i*(b.indexBytes+b.objectBits/8):][:b.indexBytes])
}

// object returns the i-th object. One that is packed gets a byte of its own.
func (b Block) object(i int) []byte {
	if at := i * b.objectBits; b.objectBits < 8 {
		return []byte{b.data[at/8] >> (at % 8) & (1<<b.objectBits - 1)}
	}
	size := b.indexBytes + b.objectBits/8
	return b.data[i*size+b.indexBytes : (i+1)*size]
}

// unsigned reads a number of up to four bytes. One that is far beyond any index is capped, so that sizes fit an int of 32 bits.
func unsigned(b []byte) int {
	var padded [4]byte
	copy(padded[:], b)
	return int(min(binary.LittleEndian.Uint32(padded[:]), 2*MaxIndex))
}

// ParseHeaders reads the objects of a read, which names points and gives no values.
func ParseHeaders(objects []byte) ([]Block, error) { return parseBlocks(objects, false) }

// ParseBlocks reads objects that have values. With an UnknownObjectError it returns the blocks before that object.
func ParseBlocks(objects []byte) ([]Block, error) { return parseBlocks(objects, true) }

func parseBlocks(objects []byte, withValues bool) (blocks []Block, err error) {
	for c := (cursor{rest: objects}); len(c.rest) > 0; {
		rest := c.rest
		b, err := c.header()
		if withValues && b.bits() == 0 && !c.overrun {
			return blocks, UnknownObjectError{b.Type, rest}
		} else if err != nil {
			return nil, err
		}
		if withValues {
			if b.objectBits = b.bits(); b.Scope == All || (b.Scope == Indexed && b.objectBits < 8) {
				return nil, fmt.Errorf("%w: %v cannot have its qualifier", ErrMalformed, b.Type)
			}
		}
		if b.data = c.take(b.Count*b.indexBytes + (b.Count*b.objectBits+7)/8); c.overrun {
			return nil, fmt.Errorf("%w: it ends within %d objects of %v", ErrMalformed, b.Count, b.Type)
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

type cursor struct {
	rest    []byte
	overrun bool
}

func (c *cursor) take(n int) (taken []byte) {
	if n > len(c.rest) {
		c.overrun, n = true, len(c.rest)
	}
	taken, c.rest = c.rest[:n], c.rest[n:]
	return taken
}

func (c *cursor) number(size int) int { return unsigned(c.take(size)) }

func (c *cursor) header() (Block, error) {
	b := Block{Type: Type{byte(c.number(1)), byte(c.number(1))}}
	switch qualifier := c.number(1); qualifier {
	case 0x06:
	case 0x00, 0x01, 0x02:
		b.Scope, b.first = Ranged, c.number(1<<qualifier)
		b.Count = c.number(1<<qualifier) - b.first + 1
	case 0x07, 0x08, 0x09:
		b.Scope, b.Count = Counted, c.number(1<<(qualifier-7))
	case 0x17, 0x18, 0x19, 0x27, 0x28, 0x29, 0x37, 0x38, 0x39:
		b.Scope, b.indexBytes, b.Count = Indexed, 1<<(qualifier>>4-1), c.number(1<<(qualifier&0xf-7))
	default:
		return b, fmt.Errorf("%w: %v has the unknown qualifier %#02x", ErrMalformed, b.Type, qualifier)
	}
	switch {
	case c.overrun:
		return b, fmt.Errorf("%w: it ends within an object's header", ErrMalformed)
	case b.Scope == Ranged && b.Count < 1:
		return b, fmt.Errorf("%w: a range of %v ends before it starts", ErrMalformed, b.Type)
	case b.first+b.Count-1 > MaxIndex:
		return b, fmt.Errorf("%w: %v goes past index %d", ErrMalformed, b.Type, MaxIndex)
	}
	return b, nil
}

// ClearsRestart reports whether a write of the block does what ClearRestart does.
func (b Block) ClearsRestart() bool {
	return b.Type == Type{80, 1} && b.Count == 1 && b.Index(0) == 7 && b.object(0)[0] == 0
}

// AppendRange adds a header for the points from first to last.
func AppendRange(objects []byte, t Type, first, last int) []byte {
	return AppendIndex(AppendIndex(append(objects, t.Group, t.Variation, rangeQualifier), first), last)
}

// AppendIndexed adds a header for so many objects, each of which follows an AppendIndex.
func AppendIndexed(objects []byte, t Type, count int) []byte {
	return AppendIndex(append(objects, t.Group, t.Variation, indexedQualifier), count)
}

// AppendIndex adds a number up to MaxIndex.
func AppendIndex(objects []byte, index int) []byte {
	return binary.LittleEndian.AppendUint16(objects, uint16(index))
}

// Fit returns how many objects of a type go into so many bytes, with their header. The scope is Ranged or Indexed.
func (t Type) Fit(scope Scope, room int) int {
	if scope == Ranged {
		return max(room-len(AppendRange(nil, t, 0, 0)), 0) / (t.bits() / 8)
	}
	return max(room-len(AppendIndexed(nil, t, 0)), 0) / (len(AppendIndex(nil, 0)) + t.bits()/8)
}
