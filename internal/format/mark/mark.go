// Package mark says how far a receiver has come in a stream, and what it missed on the way.
//
// The agent and both hosts each keep a Mark. Marks only grow, so they can be merged in any order,
// whoever has lost a disk, and no merge ever turns a missed message into a consumed one.
package mark

import (
	"cmp"
	"slices"
)

// MaxGaps is how many gaps a Mark tells apart. Beyond it the two oldest are joined, which puts the
// messages between them in doubt.
const MaxGaps = 8

// Range is the numbers First to Last.
type Range struct{ First, Last uint64 }

// Mark is a value: its methods never change Gaps in place. The zero value is the start of a stream.
type Mark struct {
	// Sequence is the number up to which the receiver has dealt with everything.
	Sequence uint64
	// Gaps cover all that it did not get up to there. They are in order, and none touches the next.
	Gaps []Range
}

// New returns the mark for any list of gaps, leaving out what lies beyond sequence.
func New(sequence uint64, gaps []Range) Mark {
	if len(gaps) == 0 {
		return Mark{Sequence: sequence}
	}
	var joined []Range
	for _, gap := range slices.SortedFunc(slices.Values(gaps), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		gap = Range{max(gap.First, 1), min(gap.Last, sequence)}
		if n := len(joined) - 1; n >= 0 && gap.First-1 <= joined[n].Last {
			joined[n].Last = max(joined[n].Last, gap.Last)
		} else if gap.First <= gap.Last {
			joined = append(joined, gap)
		}
	}
	if excess := len(joined) - MaxGaps; excess > 0 {
		joined[excess].First = joined[0].First
		joined = slices.Clone(joined[excess:])
	}
	return Mark{sequence, joined}
}

// Merge returns what m and other know together.
func (m Mark) Merge(other Mark) Mark {
	if len(other.Gaps) == 0 || slices.Equal(m.Gaps, other.Gaps) {
		return Mark{max(m.Sequence, other.Sequence), m.Gaps}
	}
	return New(max(m.Sequence, other.Sequence), slices.Concat(m.Gaps, other.Gaps))
}

// Miss returns m moved on to through, over messages that the receiver did not get.
func (m Mark) Miss(through uint64) Mark {
	if through <= m.Sequence {
		return m
	}
	return m.Merge(Mark{through, []Range{{m.Sequence + 1, through}}})
}

// Through returns m as it stood at an earlier number.
func (m Mark) Through(sequence uint64) Mark {
	if n := len(m.Gaps); n == 0 || m.Gaps[n-1].Last <= sequence {
		return Mark{sequence, m.Gaps}
	}
	return New(sequence, m.Gaps)
}

// Equal reports whether two marks say the same.
func (m Mark) Equal(other Mark) bool {
	return m.Sequence == other.Sequence && slices.Equal(m.Gaps, other.Gaps)
}
