package tally

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Amount is what the votes on an ordered motion show. Its fields are indexes of the motion's options.
// Of two middle votes, the median is the lower.
type Amount struct {
	// Median is that of the votes cast.
	Median int
	// The median of all agents lies from Low to High, whatever the missing and the abstaining would say.
	Low, High int
}

// amount takes the number of votes for each step. It returns nil unless over two thirds of all agents cast one.
func (a Agreement) amount(votes []int) *Amount {
	cast, all := total(votes), len(a.Voters)
	if !manifest.Supermajority(cast, all) {
		return nil
	}
	middle := (all + 1) / 2
	return &Amount{Median: nth(votes, (cast+1)/2), Low: nth(votes, middle-(all-cast)), High: nth(votes, middle)}
}

// nth returns the step of the n-th lowest vote, counted from 1.
func nth(votes []int, n int) (step int) {
	for n > votes[step] {
		n -= votes[step]
		step++
	}
	return step
}

func total(votes []int) (sum int) {
	for _, n := range votes {
		sum += n
	}
	return sum
}

// winner takes the number of votes for each option, and returns an option's index or Undecided.
func (a Agreement) winner(q *Question, votes []int) int {
	if !q.Ordered {
		return slices.IndexFunc(votes, a.Wins)
	}
	if amount := a.amount(votes); amount != nil && amount.High-amount.Low <= a.Tolerance {
		return amount.Median
	}
	return Undecided
}

// CouldChange reports whether the ballots of so many more agents could change the winner that
// votes give. No mix of choices can do that unless one choice by all of them can.
func (a Agreement) CouldChange(q *Question, votes []int, awaited int) bool {
	present, trial := a.winner(q, votes), slices.Clone(votes)
	for option := range trial {
		trial[option] += awaited
		if a.winner(q, trial) != present {
			return true
		}
		trial[option] -= awaited
	}
	return false
}
