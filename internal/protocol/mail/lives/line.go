package lives

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Line is what a receiver's host knows of the order of one sender's lives. It holds however many there are, and after their messages have expired.
type Line struct{ entries []entry }

// entry is a life. One that is ranked is later than all before it. Of another it is known only that the ranked ones behind it are later.
type entry struct {
	tag    uint32
	ranked bool
}

func (l *Line) index(tag uint32) int {
	return slices.IndexFunc(l.entries, func(e entry) bool { return e.tag == tag })
}

// Len counts the lives.
func (l *Line) Len() int { return len(l.entries) }

// Has reports whether a life is among them.
func (l *Line) Has(tag uint32) bool { return slices.Contains(l.Last(), tag) || l.index(tag) >= 0 }

// Last returns the latest, if there is one.
func (l *Line) Last() []uint32 {
	if len(l.entries) == 0 {
		return nil
	}
	return []uint32{l.entries[len(l.entries)-1].tag}
}

// Follows reports whether one life is known to be later than another.
func (l *Line) Follows(later, earlier uint32) bool {
	at, before := l.index(later), l.index(earlier)
	return 0 <= before && before < at && l.entries[at].ranked
}

// Add appends a new life, which must be later than the last, and than some others.
func (l *Line) Add(tag uint32, earlier []uint32) {
	for _, other := range earlier {
		if other != tag && !l.Has(other) {
			l.entries = append(l.entries, entry{tag: other})
		}
	}
	l.entries = append(l.entries, entry{tag, true})
}

// DropBefore forgets the lives that are known to be earlier than one.
func (l *Line) DropBefore(tag uint32) {
	if at := l.index(tag); at > 0 && l.entries[at].ranked {
		l.entries = slices.Delete(l.entries, 0, at)
	}
}

// Encode returns the line's row.
func (l *Line) Encode() []byte {
	var w wire.Writer
	wire.PutList(&w, l.entries, func(w *wire.Writer, e entry) {
		w.Uint(uint64(e.tag))
		w.Bool(e.ranked)
	})
	return w
}

// ReadLine reads that row.
func ReadLine(r *wire.Reader) Line {
	return Line{wire.List(r, r.Left(), func(r *wire.Reader) entry { return entry{uint32(r.Uint()), r.Bool()} })}
}
