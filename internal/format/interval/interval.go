// Package interval holds half-open ranges of numbers, such as slots, and sets of them.
package interval

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxSpans bounds the spans in a set that is stored or sent.
const MaxSpans = 512

// Span is the numbers from From up to, and not including, Below.
type Span struct {
	From  uint64 `json:"from"`
	Below uint64 `json:"below"`
}

// Has reports whether n is in the span.
func (s Span) Has(n uint64) bool { return s.From <= n && n < s.Below }

// Empty reports whether the span holds no number.
func (s Span) Empty() bool { return s.From >= s.Below }

// Hull returns the least span that holds both.
func (s Span) Hull(other Span) Span {
	switch {
	case s.Empty():
		return other
	case other.Empty():
		return s
	}
	return Span{min(s.From, other.From), max(s.Below, other.Below)}
}

// ReadSpan reads one span of what Set.Put wrote.
func ReadSpan(r *wire.Reader) Span { return Span{r.Uint(), r.Uint() + 1} }

// Set is an exact set of numbers, as spans in rising order that do not touch. But for Add and Remove, its methods return new sets.
type Set []Span

// Has reports whether n is in the set.
func (s Set) Has(n uint64) bool {
	_, has := s.Find(n)
	return has
}

// Find returns the position of the span that holds n, if one does.
func (s Set) Find(n uint64) (at int, has bool) {
	at, has = slices.BinarySearchFunc(s, n, func(s Span, n uint64) int { return cmp.Compare(s.From, n) })
	if !has && at > 0 && n < s[at-1].Below {
		return at - 1, true
	}
	return at, has
}

// Skip returns the first number from n on that is not in the set.
func (s Set) Skip(n uint64) uint64 {
	if at, has := s.Find(n); has {
		return s[at].Below
	}
	return n
}

// With returns the set with more spans, which may be empty or overlap.
func (s Set) With(more ...Span) (union Set) {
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
func (s Set) Overstated(more Span) Set {
	s = s.With(more)
	if len(s) <= MaxSpans {
		return s
	}
	narrowest := Span{0, math.MaxUint64}
	for i := 1; i < len(s); i++ {
		if s[i].From-s[i-1].Below < narrowest.Below-narrowest.From {
			narrowest = Span{s[i-1].Below, s[i].From}
		}
	}
	return s.With(narrowest)
}

// JoinOldest returns the set with its oldest spans joined, so that it has no more than limit.
func (s Set) JoinOldest(limit int) Set {
	if len(s) <= limit {
		return s
	}
	return s.With(Span{s[0].From, s[len(s)-limit].Below})
}

// Newest returns the set less its oldest spans, for sets that may hold too little.
func (s Set) Newest() Set { return s[max(0, len(s)-MaxSpans):] }

// Without returns the set less one span.
func (s Set) Without(hole Span) (rest Set) {
	for _, span := range s {
		rest = append(rest, Span{span.From, min(span.Below, hole.From)}, Span{max(span.From, hole.Below), span.Below})
	}
	return rest.With()
}

// Minus returns the set less another.
func (s Set) Minus(other Set) Set {
	holes, rest := other.With(), Set(nil)
	for _, span := range s.With() {
		for hole := range holes.Parts(span) {
			rest, span.From = append(rest, Span{span.From, hole.From}), hole.Below
		}
		rest = append(rest, span)
	}
	return rest.With()
}

// Within returns the part of the set that lies in another.
func (s Set) Within(other ...Span) (common Set) {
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
func (s Set) Put(w *wire.Writer) {
	wire.PutList(w, s, func(w *wire.Writer, s Span) {
		w.Uint(s.From)
		w.Uint(s.Below - 1)
	})
}

// ReadSet reads what Put wrote.
func ReadSet(r *wire.Reader) Set {
	return Set(wire.List(r, MaxSpans, ReadSpan)).With()
}
