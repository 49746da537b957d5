package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// smallBytes is the size up to which a manifest is kept and sent whole, so that its file stands alone.
	smallBytes = 16 << 10
	// anchorBytes is the shortest run that a difference copies from its base.
	anchorBytes = 32
	// maxCopies is how often, in all, a difference may copy its base. Without
	// it, a few bytes from a stranger would unfold into the largest of manifests.
	maxCopies = 2
	// maxDepth is how many differences may lie between a manifest and a whole one. See baseOf.
	maxDepth = 32
)

// ErrNotWhole marks a file that can be read only together with other manifests.
var ErrNotWhole = errors.New("the file holds only a part of a manifest, or its difference from an earlier one")

// Shelf returns the file that is kept for a manifest: the whole of it, or its difference from an earlier one.
type Shelf func(number uint64) ([]byte, error)

// baseOf returns the manifest that a kept difference starts from. Clearing the lowest bit
// puts any of 1,000 manifests at most ten differences away from the first.
func baseOf(number uint64) uint64 { return (number-1)&(number-2) + 1 }

// difference is a manifest whose content is given as steps. Each has some new bytes, and then copies a run of the base's content.
type difference struct {
	number, base      uint64
	head, tail, steps []byte
}

// readDifference returns nil for a file of another kind.
func readDifference(file []byte) (*difference, error) {
	kind, r, err := open(file)
	if err != nil || kind != kindDifference {
		return nil, err
	}
	d := &difference{number: r.Uint(), base: r.Uint(), head: r.Bytes(MaxBytes), tail: r.Bytes(MaxBytes), steps: r.Rest()}
	if d.base == 0 || d.base >= d.number || (len(d.head) == 0) == (len(d.tail) == 0) {
		r.Fail("a difference from manifest %d to %d", d.base, d.number)
	}
	err = r.Err()
	if err == nil && len(d.head) > 0 {
		_, err = readHead(d.head)
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// readHead reads the head of a manifest of a later layout than the first, with nothing after it.
func readHead(head []byte) (*header, error) {
	h, p, err := split(head)
	if err == nil && len(p.content) > 0 {
		return nil, fmt.Errorf("%w: more than a manifest's head", wire.ErrMalformed)
	}
	return h, err
}

// expand returns the parts of a file that is whole, or a difference from a manifest on the shelf.
func (s Shelf) expand(file []byte, depth int) (parts, error) {
	d, err := readDifference(file)
	if err != nil {
		return parts{}, err
	}
	if d == nil {
		_, p, err := split(file)
		return p, err
	}
	if depth == maxDepth {
		return parts{}, fmt.Errorf("%w: more than %d differences rest on each other", wire.ErrMalformed, maxDepth)
	}
	base, err := s.parts(d.base, depth+1)
	if err != nil {
		return parts{}, err
	}
	content, err := applySteps(d.steps, base.content)
	return parts{d.head, content, d.tail}, err
}

func (s Shelf) parts(number uint64, depth int) (parts, error) {
	file, err := s(number)
	if err != nil {
		return parts{}, err
	}
	return s.expand(file, depth)
}

// Whole returns the whole manifest that a file holds, or whose difference from one on the shelf it holds.
func (s Shelf) Whole(file []byte) ([]byte, error) {
	if d, err := readDifference(file); d == nil {
		return file, err
	}
	p, err := s.expand(file, 0)
	return p.join(), err
}

// Compact returns the form in which to keep a manifest: its difference from one on the shelf, unless it is small or the first.
func (s Shelf) Compact(file []byte) []byte {
	if len(file) <= smallBytes {
		return file
	}
	h, p, err := split(file)
	if err != nil || h.Number < 2 {
		return file
	}
	return s.compact(p, h.Number)
}

func (s Shelf) compact(p parts, number uint64) []byte {
	if len(p.head)+len(p.content)+len(p.tail) <= smallBytes {
		return p.join()
	}
	return s.differ(p, number, baseOf(number))
}

// differ returns p as a difference from a base, or whole if that base cannot be read.
func (s Shelf) differ(p parts, number, base uint64) []byte {
	from, err := s.parts(base, 0)
	if err != nil {
		return p.join()
	}
	w := start(kindDifference)
	w.Uint(number)
	w.Uint(base)
	w.Bytes(p.head)
	w.Bytes(p.tail)
	putSteps(&w, from.content, p.content)
	return bytes.Clone(w)
}

func putSteps(w *wire.Writer, base, next []byte) {
	seed, anchors := maphash.MakeSeed(), make(map[uint64]int, len(base)/anchorBytes)
	for at := 0; at+anchorBytes <= len(base); at += anchorBytes {
		anchors[maphash.Bytes(seed, base[at:at+anchorBytes])] = at
	}
	step := func(fresh []byte, from, length int) {
		w.Bytes(fresh)
		w.Count(from)
		w.Count(length)
	}
	done, room := 0, maxCopies*len(base)
	for at := 0; at+anchorBytes <= len(next) && room >= anchorBytes; {
		from, length := anchors[maphash.Bytes(seed, next[at:at+anchorBytes])], 0
		for length < room && from+length < len(base) && at+length < len(next) && base[from+length] == next[at+length] {
			length++
		}
		if length < anchorBytes {
			at++
			continue
		}
		step(next[done:at], from, length)
		at += length
		done, room = at, room-length
	}
	step(next[done:], 0, 0)
}

func applySteps(steps, base []byte) ([]byte, error) {
	r, next := wire.NewReader(steps), make([]byte, 0, len(base)+len(steps))
	for room := min(maxCopies*len(base), MaxBytes-len(steps)); r.Left() > 0; {
		next = append(next, r.Bytes(MaxBytes)...)
		from := r.Below(len(base) + 1)
		length := r.Below(min(len(base)-from, room) + 1)
		next = append(next, base[from:][:length]...)
		room -= length
	}
	return next, r.Finish()
}

// header returns the header of a file of any kind but a sheet. It expands only a difference of the first layout, which has no head.
func (s Shelf) header(file []byte) (*header, error) {
	kind, r, err := open(file)
	if err != nil {
		return nil, err
	}
	if kind == kindExcerpt {
		return readHead(r.Bytes(MaxBytes))
	}
	if d, _ := readDifference(file); d != nil && len(d.head) > 0 {
		return readHead(d.head)
	}
	file, err = s.Whole(file)
	if err != nil {
		return nil, err
	}
	h, _, err := split(file)
	return h, err
}

// NumberOf returns the number that a manifest's file claims, whether it is whole, a difference or an excerpt.
func NumberOf(file []byte) (uint64, error) {
	kind, r, err := open(file)
	switch {
	case err != nil:
		return 0, err
	case kind == kindSheet:
		return 0, ErrNotWhole
	case kind == kindExcerpt:
		h, err := readHead(r.Bytes(MaxBytes))
		if err != nil {
			return 0, err
		}
		return h.Number, nil
	case kind != kindDifference:
		readHash(r)
	}
	return r.Uint(), r.Err()
}
