// Package mark says how far a receiver has come in a stream, and what it missed on the way.
//
// The agent and both hosts each keep a Mark. To stay short a mark may join its oldest gaps, which puts the messages
// between them in doubt. Nothing turns a missed message into a consumed one, and nothing doubts what a mark already says.
package mark

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// FewGaps is how many gaps a mark tells apart in any case.
	FewGaps = 8
	// MaxGaps is how many it does at most.
	MaxGaps = 1 << 14
	// cursorGaps is how many one entry of a cursor has at most. It is well above what a reader is given ahead of its confirms.
	cursorGaps = 1 << 11
	// MaxCursor is how many entries a cursor has at most.
	MaxCursor = 3 << 14
	// maxCursorGaps is how many gaps they have in all.
	maxCursorGaps = 2 * MaxCursor
)

// Range is the numbers First to Last.
type Range struct{ First, Last uint64 }

// Mark is a value: its methods never change Gaps in place. The zero value is the start of a stream.
type Mark struct {
	// Sequence is the number up to which the receiver has dealt with everything.
	Sequence uint64
	// Gaps cover all that it did not get up to there. They are in order, and none touches the next. Only the first can be a joined one.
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
	return Mark{sequence, joined}.Keep(MaxGaps)
}

// endingBy counts the gaps that end at or before a number.
func (m Mark) endingBy(number uint64) int {
	return sort.Search(len(m.Gaps), func(i int) bool { return m.Gaps[i].Last > number })
}

// Keep returns m with its oldest gaps joined, so that it has no more than so many.
func (m Mark) Keep(gaps int) Mark {
	excess := len(m.Gaps) - gaps
	if excess <= 0 {
		return m
	}
	kept := slices.Clone(m.Gaps[excess:])
	kept[0].First = m.Gaps[0].First
	return Mark{m.Sequence, kept}
}

// Settle returns m with only a few of the gaps up to some number, for a reader that knows those already.
func (m Mark) Settle(through uint64) Mark { return m.Keep(len(m.Gaps) - m.endingBy(through) + FewGaps) }

// After returns m without what it says of the messages up to some number.
func (m Mark) After(number uint64) Mark {
	m.Gaps = m.Gaps[m.endingBy(number):]
	if len(m.Gaps) > 0 && m.Gaps[0].First <= number {
		m.Gaps = slices.Concat([]Range{{number + 1, m.Gaps[0].Last}}, m.Gaps[1:])
	}
	return m
}

// Extend returns m, and beyond it what other says.
func (m Mark) Extend(other Mark) Mark {
	if other.Sequence <= m.Sequence {
		return m
	}
	more := other.After(m.Sequence).Gaps
	if len(more) == 0 {
		return Mark{other.Sequence, m.Gaps}
	}
	gaps := slices.Concat(m.Gaps, more)
	if n := len(m.Gaps); n > 0 && gaps[n-1].Last+1 == gaps[n].First {
		gaps[n-1].Last = gaps[n].Last
		gaps = slices.Delete(gaps, n, n+1)
	}
	return Mark{other.Sequence, gaps}.Keep(MaxGaps)
}

// Miss returns m moved on to through, over messages that the receiver did not get.
func (m Mark) Miss(through uint64) Mark { return m.Extend(Mark{through, []Range{{1, through}}}) }

// Lose returns m with a gap at a number that it has passed.
func (m Mark) Lose(number uint64) Mark { return m.Through(number - 1).Miss(number).Extend(m) }

// Through returns m as it stood at an earlier number.
func (m Mark) Through(sequence uint64) Mark {
	n := m.endingBy(sequence)
	if n < len(m.Gaps) && m.Gaps[n].First <= sequence {
		return Mark{sequence, slices.Concat(m.Gaps[:n], []Range{{m.Gaps[n].First, sequence}})}
	}
	return Mark{sequence, m.Gaps[:n:n]}
}

// Stretch reports whether a gap covers some number, and up to where that stays so.
func (m Mark) Stretch(number uint64) (last uint64, missed bool) {
	switch n := m.endingBy(number - 1); {
	case n == len(m.Gaps):
		return m.Sequence, false
	case m.Gaps[n].First > number:
		return m.Gaps[n].First - 1, false
	default:
		return m.Gaps[n].Last, true
	}
}

// CursorRoom is how many gaps each entry of a cursor may have, if so many have more than a few.
func CursorRoom(long int) int { return min(FewGaps+MaxGaps/max(long, 1), cursorGaps) }

// CursorKeeps returns how many gaps each entry of a cursor may keep, given how many each has.
func CursorKeeps(gaps []int) int {
	kept := func(most int) (all int) {
		for _, each := range gaps {
			all += min(each, most)
		}
		return all
	}
	most := CursorRoom(kept(FewGaps+1) - kept(FewGaps))
	if kept(most) <= maxCursorGaps {
		return most
	}
	return sort.Search(most, func(n int) bool { return kept(n+1) > maxCursorGaps })
}

// Equal reports whether two marks say the same.
func (m Mark) Equal(other Mark) bool {
	return m.Sequence == other.Sequence && slices.Equal(m.Gaps, other.Gaps)
}

// Reconcile returns the gaps that the host or the agent knows of, beyond those of before. The agent's
// first may be several joined, if it begins with one of the host's. It then says nothing against fresh messages.
func Reconcile(before, seen, told Mark, fresh []Range) Mark {
	if len(told.Gaps) == 0 {
		return seen
	}
	first, gaps := told.Gaps[0], slices.Concat(seen.Gaps, told.Gaps[1:])
	_, missedBefore := before.Stretch(first.First)
	if _, missed := seen.Stretch(first.First); missed || missedBefore {
		for _, had := range fresh {
			if first.First < had.First {
				gaps = append(gaps, Range{First: first.First, Last: min(first.Last, had.First-1)})
			}
			first.First = max(first.First, had.Last+1)
		}
	}
	return New(seen.Sequence, slices.DeleteFunc(append(gaps, first), func(gap Range) bool { return gap.First > gap.Last }))
}
