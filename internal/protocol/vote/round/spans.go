package round

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// span is a range of numbers, both ends included.
type span struct{ from, to uint64 }

func (s span) has(n uint64) bool { return s.from <= n && n <= s.to && s != span{} }

// maxSpans bounds a spans.
const maxSpans = 256

// spans is a set of slots that may overstate: when full, it closes its narrowest gap.
type spans []span

func (s spans) has(n uint64) bool {
	at, found := s.search(n)
	return found || (at > 0 && s[at-1].to >= n)
}

func (s spans) search(n uint64) (int, bool) {
	return slices.BinarySearchFunc(s, n, func(s span, n uint64) int { return cmp.Compare(s.from, n) })
}

// add puts n in the set. The gap that holds spared is never closed to make room.
func (s *spans) add(n, spared uint64) {
	if s.has(n) {
		return
	}
	at, _ := s.search(n)
	if at > 0 && (*s)[at-1].to+1 == n {
		(*s)[at-1].to = n
		return
	}
	all := slices.Insert(*s, at, span{n, n})
	if len(all) > maxSpans {
		narrowest, least := 0, uint64(math.MaxUint64)
		for i := 1; i < len(all); i++ {
			if gap := (span{all[i-1].to, all[i].from}); gap.to-gap.from < least && !gap.has(spared) {
				narrowest, least = i, gap.to-gap.from
			}
		}
		all[narrowest-1].to = all[narrowest].to
		all = slices.Delete(all, narrowest, narrowest+1)
	}
	*s = all
}

func (s span) Put(w *wire.Writer) {
	w.Uint(s.from)
	w.Uint(s.to)
}

func readSpan(r *wire.Reader) span { return span{r.Uint(), r.Uint()} }

func (s spans) Put(w *wire.Writer) {
	wire.PutList(w, s, func(w *wire.Writer, s span) { s.Put(w) })
}

func readSpans(r *wire.Reader) spans { return wire.List(r, maxSpans, readSpan) }
