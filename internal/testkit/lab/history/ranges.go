package history

import (
	"slices"
	"sort"
)

// Range holds the numbers from From up to, but without, To.
type Range struct{ From, To int }

// Ranges is a set of numbers, as ranges that rise and do not touch. The zero value is empty.
type Ranges []Range

// Add puts the range's numbers in the set. It is quickest for numbers that come in order.
func (s *Ranges) Add(r Range) {
	if r.From >= r.To {
		return
	}
	if n := len(*s); n > 0 && (*s)[n-1].To == r.From {
		(*s)[n-1].To = r.To
		return
	}
	first := s.after(r.From - 1)
	end := first
	for ; end < len(*s) && (*s)[end].From <= r.To; end++ {
		r = Range{min(r.From, (*s)[end].From), max(r.To, (*s)[end].To)}
	}
	*s = slices.Replace(*s, first, end, r)
}

// after returns the index of the first range that holds n or a higher number.
func (s Ranges) after(n int) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To > n })
}

// Has reports whether n is in the set.
func (s Ranges) Has(n int) bool {
	i := s.after(n)
	return i < len(s) && s[i].From <= n
}

// Count returns the size of the set.
func (s Ranges) Count() int {
	count := 0
	for _, r := range s {
		count += r.To - r.From
	}
	return count
}

// Union returns the numbers that are in this set or in any of the others.
func (s Ranges) Union(others ...Ranges) Ranges {
	union := slices.Clone(s)
	for _, r := range slices.Concat(others...) {
		union.Add(r)
	}
	return union
}

// Minus returns the numbers in this set that are not in the other.
func (s Ranges) Minus(other Ranges) Ranges {
	var rest Ranges
	for _, r := range s {
		for i := other.after(r.From); i < len(other) && other[i].From < r.To; i++ {
			rest.Add(Range{r.From, other[i].From})
			r.From = other[i].To
		}
		rest.Add(r)
	}
	return rest
}

// Intersect returns the numbers that are in both sets.
func (s Ranges) Intersect(other Ranges) Ranges { return s.Minus(s.Minus(other)) }
