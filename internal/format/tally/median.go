package tally

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Median is what the votes on an ordered Legacy motion show. Its fields are indexes of the motion's options.
type Median struct {
	// Cast is the median of the votes cast. Of two middle votes it is the lower.
	Cast int
	// The median of all agents lies from Low to High, whatever the missing and the abstaining would say.
	Low, High int
}

// judgeLegacy gives the verdict of format versions 1 and 2, which know no inconclusive tally.
func (a Agreement) judgeLegacy(q *Question, c *Count) {
	cast, all := total(c.Votes), len(a.Voters)
	if !q.Ordered {
		c.Winner = slices.IndexFunc(c.Votes, a.Wins)
	} else if manifest.Supermajority(cast, all) {
		middle := (all + 1) / 2
		c.Median = &Median{Cast: nth(c.Votes, (cast+1)/2), Low: nth(c.Votes, middle-(all-cast)), High: nth(c.Votes, middle)}
		if c.Median.High-c.Median.Low <= a.Tolerance {
			c.Winner = c.Median.Cast
		}
	}
}

// nth returns the step of the n-th lowest vote, counted from 1.
func nth(votes []int, n int) (step int) {
	for n > votes[step] {
		n -= votes[step]
		step++
	}
	return step
}

func (a Agreement) explainMedian(c *Count, q *Question) string {
	all, cast := len(a.Voters), total(c.Votes)
	if c.Median == nil {
		return fmt.Sprintf("undecided: %d of all %d agents voted for an amount, and over two thirds must", cast, all)
	}
	span := fmt.Sprintf("the median of all %d agents lies from %q to %q", all, q.Options[c.Median.Low], q.Options[c.Median.High])
	if c.Winner == Undecided {
		return fmt.Sprintf("undecided: %s, which are %d steps apart, and the authority tolerates %d", span, c.Median.High-c.Median.Low, a.Tolerance)
	}
	return fmt.Sprintf("the amount is %q, the median of %d votes; %s", q.Options[c.Winner], cast, span)
}
