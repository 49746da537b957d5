package interval

import (
	"iter"
	"slices"
)

// These are for sets that may grow with a backlog. None of them sorts a set, or looks at more of it than it must.

// Add puts n into a set that nobody else holds.
func (s *Set) Add(n uint64) {
	at, has := s.Find(n)
	if has {
		return
	}
	from, below, span := at, at, Span{n, n + 1}
	if at > 0 && (*s)[at-1].Below == n {
		from, span.From = at-1, (*s)[at-1].From
	}
	if at < len(*s) && (*s)[at].From == n+1 {
		below, span.Below = at+1, (*s)[at].Below
	}
	*s = slices.Replace(*s, from, below, span)
}

// Remove takes n out of a set that nobody else holds.
func (s *Set) Remove(n uint64) {
	if at, has := s.Find(n); has {
		*s = slices.Replace(*s, at, at+1, slices.DeleteFunc([]Span{{(*s)[at].From, n}, {n + 1, (*s)[at].Below}}, Span.Empty)...)
	}
}

// Last returns the highest number of the set below a given one, or 0.
func (s Set) Last(below uint64) uint64 {
	switch at, has := s.Find(below - 1); {
	case below == 0, !has && at == 0:
		return 0
	case has:
		return below - 1
	default:
		return s[at-1].Below - 1
	}
}

// Parts yields, in rising order, the parts of the set that lie in a span.
func (s Set) Parts(within Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for at, _ := s.Find(within.From); at < len(s) && s[at].From < within.Below && !within.Empty(); at++ {
			if !yield(Span{max(s[at].From, within.From), min(s[at].Below, within.Below)}) {
				return
			}
		}
	}
}

// Numbers yields, in rising order, the numbers of the set that lie in a span.
func (s Set) Numbers(within Span) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for part := range s.Parts(within) {
			for n := part.From; n < part.Below; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// First returns the lowest number of the set in a span, or else the span's end.
func (s Set) First(within Span) uint64 {
	for part := range s.Parts(within) {
		return part.From
	}
	return within.Below
}

// Count returns how many numbers of the set lie in a span.
func (s Set) Count(within Span) (count uint64) {
	for part := range s.Parts(within) {
		count += part.Below - part.From
	}
	return count
}
