package history

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxSpans bounds the spans in a set that is stored or sent.
const maxSpans = 512

// Span is the numbers from From up to, and not including, Below.
type Span struct{ From, Below uint64 }

// Has reports whether n is in the span.
func (s Span) Has(n uint64) bool { return s.From <= n && n < s.Below }

// ReadSpan reads one span of what Spans.Put wrote.
func ReadSpan(r *wire.Reader) Span { return Span{r.Uint(), r.Uint() + 1} }

// Spans is an exact set of numbers, as spans in rising order that do not touch. Its methods return new sets.
type Spans []Span

// Has reports whether n is in the set.
func (s Spans) Has(n uint64) bool {
	_, has := s.find(n)
	return has
}

// find returns the position of the span that holds n, if one does.
func (s Spans) find(n uint64) (at int, has bool) {
	at, has = slices.BinarySearchFunc(s, n, func(s Span, n uint64) int { return cmp.Compare(s.From, n) })
	if !has && at > 0 && n < s[at-1].Below {
		return at - 1, true
	}
	return at, has
}

// skip returns the first number from n on that is not in the set.
func (s Spans) skip(n uint64) uint64 {
	if at, has := s.find(n); has {
		return s[at].Below
	}
	return n
}

// With returns the set with more spans, which may be empty or overlap.
func (s Spans) With(more ...Span) (union Spans) {
	all := slices.Concat(s, more)
	union = all[:0]
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range all {
		switch last := len(union) - 1; {
		case span.Below <= span.From:
		case last >= 0 && span.From <= union[last].Below:
			union[last].Below = max(union[last].Below, span.Below)
		default:
			union = append(union, span)
		}
	}
	return union
}

// Overstated returns the set with one more span, for sets that may hold too much. If it is full, its narrowest gap is closed.
func (s Spans) Overstated(more Span) Spans {
	s = s.With(more)
	if len(s) <= maxSpans {
		return s
	}
	narrowest := Span{0, endOfTime}
	for i := 1; i < len(s); i++ {
		if s[i].From-s[i-1].Below < narrowest.Below-narrowest.From {
			narrowest = Span{s[i-1].Below, s[i].From}
		}
	}
	return s.With(narrowest)
}

// joinOldest returns the set with its oldest spans joined, so that it has no more than limit.
func (s Spans) joinOldest(limit int) Spans {
	if len(s) <= limit {
		return s
	}
	return s.With(Span{s[0].From, s[len(s)-limit].Below})
}

// newest returns the set less its oldest spans, for sets that may hold too little.
func (s Spans) newest() Spans { return s[max(0, len(s)-maxSpans):] }

// without returns the set less one span.
func (s Spans) without(hole Span) (rest Spans) {
	for _, span := range s {
		rest = append(rest, Span{span.From, min(span.Below, hole.From)}, Span{max(span.From, hole.Below), span.Below})
	}
	return rest.With()
}

// minus returns the set less another.
func (s Spans) minus(other Spans) Spans {
	s = s.With()
	for _, hole := range other {
		s = s.without(hole)
	}
	return s
}

// within returns the part of the set that lies in another.
func (s Spans) within(other ...Span) (common Spans) {
	for _, a := range s {
		for _, b := range other {
			if both := (Span{max(a.From, b.From), min(a.Below, b.Below)}); both.From < both.Below {
				common = append(common, both)
			}
		}
	}
	return common
}

// Put appends the set. Each span is written as its first and its last number.
func (s Spans) Put(w *wire.Writer) {
	wire.PutList(w, s, func(w *wire.Writer, s Span) {
		w.Uint(s.From)
		w.Uint(s.Below - 1)
	})
}

func readSpans(r *wire.Reader) Spans {
	return Spans(wire.List(r, maxSpans, ReadSpan)).With()
}
