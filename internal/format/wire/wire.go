// Package wire is the binary encoding of everything that is signed, stored or
// sent between hosts. A value has exactly one encoding, so equal values have
// equal hashes, and decoding never allocates more than the input's size allows.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed")

// Writer appends values to a byte slice. The zero value is ready to use.
type Writer []byte

var spareWriters = sync.Pool{New: func() any { return new(Writer) }}

// Borrow returns an empty writer for bytes that are only hashed. A writer of one's own always lives on the heap.
func Borrow() *Writer { return spareWriters.Get().(*Writer) }

// Return gives back a borrowed writer. Nothing may still refer to its bytes.
func (w *Writer) Return() {
	*w = (*w)[:0]
	spareWriters.Put(w)
}

// Byte appends one byte.
func (w *Writer) Byte(v byte) { *w = append(*w, v) }

// Bool appends 1 or 0.
func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint appends an unsigned varint.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Int appends a zigzag varint.
func (w *Writer) Int(v int64) { *w = binary.AppendVarint(*w, v) }

// Count appends the length of a list.
func (w *Writer) Count(n int) { w.Uint(uint64(n)) }

// Fixed64 appends eight bytes, most significant first, so that encodings sort as the numbers do.
func (w *Writer) Fixed64(v uint64) { *w = binary.BigEndian.AppendUint64(*w, v) }

// Raw appends bytes whose length the reader knows.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Bytes appends a length and the bytes.
func (w *Writer) Bytes(b []byte) {
	w.Count(len(b))
	w.Raw(b)
}

// Text appends a length and the string.
func (w *Writer) Text(s string) {
	w.Count(len(s))
	*w = append(*w, s...)
}

// Reader takes values off a byte slice. After its first error it returns zero
// values, so a decoder checks once, with Finish. Returned slices alias the input.
type Reader struct {
	data []byte
	at   int
	err  error
}

// NewReader reads from data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail records a decoding error at the current position, unless there is one already.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w at byte %d: %s", ErrMalformed, r.at, fmt.Sprintf(format, args...))
		r.at = len(r.data)
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or one for bytes left unread.
func (r *Reader) Finish() error {
	if r.Left() > 0 {
		r.Fail("%d bytes too many", r.Left())
	}
	return r.err
}

// Left returns the number of unread bytes.
func (r *Reader) Left() int { return len(r.data) - r.at }

// Offset returns the number of bytes read.
func (r *Reader) Offset() int { return r.at }

// Since returns the bytes read since the given Offset.
func (r *Reader) Since(offset int) []byte { return r.data[offset:r.at:r.at] }

// Raw returns the next n bytes, or nil if there are fewer.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > r.Left() {
		r.Fail("%d bytes wanted, %d left", n, r.Left())
		return nil
	}
	r.at += n
	return r.Since(r.at - n)
}

// Rest returns all unread bytes.
func (r *Reader) Rest() []byte { return r.Raw(r.Left()) }

// Fill copies the next len(dst) bytes to dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Raw(len(dst))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Bool reads 1 or 0.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// Uint reads an unsigned varint, in its shortest form only.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 || (n > 1 && r.data[r.at+n-1] == 0) {
		r.Fail("bad number")
		return 0
	}
	r.at += n
	return v
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Below reads an unsigned varint that must be less than limit.
func (r *Reader) Below(limit int) int {
	v := r.Uint()
	if limit <= 0 || v >= uint64(limit) {
		r.Fail("%d is not below the limit of %d", v, limit)
		return 0
	}
	return int(v)
}

// Count reads the length of a list of at most most items, each of a byte or more.
func (r *Reader) Count(most int) int { return r.Below(min(most, r.Left()) + 1) }

// Fixed64 reads eight bytes, most significant first.
func (r *Reader) Fixed64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Bytes reads a length of at most most, and that many bytes.
func (r *Reader) Bytes(most int) []byte { return r.Raw(r.Count(most)) }

// Text is Bytes for a string.
func (r *Reader) Text(most int) string { return string(r.Bytes(most)) }

// PutList appends a count and each item.
func PutList[T any](w *Writer, items []T, put func(*Writer, T)) {
	w.Count(len(items))
	for _, item := range items {
		put(w, item)
	}
}

// List reads what PutList wrote. An empty list is nil.
func List[T any](r *Reader, most int, read func(*Reader) T) []T {
	n := r.Count(most)
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 1024))
	for len(items) < n && r.err == nil {
		items = append(items, read(r))
	}
	return items
}

// PutID appends an index such as a host's or an agent's.
func PutID[T ~uint32](w *Writer, id T) { w.Uint(uint64(id)) }

// ID reads what PutID wrote. The caller checks it against the manifest.
func ID[T ~uint32](r *Reader) T { return T(r.Below(1<<31 - 1)) }
