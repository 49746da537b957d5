// Package spare keeps small buffers for their next use, so that a steady flow of messages allocates none.
package spare

import "math/bits"

const (
	// Sizes go up in quarters of a power of two, so a buffer is at most a quarter too large. Larger ones than these are rare enough to allocate.
	leastBits, mostBits = 6, 14
	// maxBytes bounds what waits for a use.
	maxBytes = 1 << 20
)

// Buffers is for one goroutine. The zero value is empty.
type Buffers struct {
	free  [4*(mostBits-leastBits) + 1][][]byte
	bytes int
}

func classOf(size int) (class, rounded int) {
	below := max(size, 1<<leastBits) - 1
	shift := bits.Len(uint(below)) - 3
	quarters := below>>shift + 1
	return 4*(shift+1-leastBits) + quarters, quarters << shift
}

// Clone returns a copy of data, or nil for none.
func (b *Buffers) Clone(data []byte) []byte {
	class, size := classOf(len(data))
	if len(data) == 0 || class >= len(b.free) {
		return append([]byte(nil), data...)
	}
	last := len(b.free[class]) - 1
	if last < 0 {
		return append(make([]byte, 0, size), data...)
	}
	buffer := b.free[class][last]
	b.free[class][last], b.free[class], b.bytes = nil, b.free[class][:last], b.bytes-size
	return append(buffer, data...)
}

// Keep takes back what Clone returned. Nothing may refer to it any more.
func (b *Buffers) Keep(buffer []byte) {
	if class, size := classOf(cap(buffer)); size == cap(buffer) && class < len(b.free) && b.bytes+size <= maxBytes {
		b.free[class], b.bytes = append(b.free[class], buffer[:0]), b.bytes+size
	}
}
