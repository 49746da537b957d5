package tally

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Undecided stands in place of an option's index where the votes give none.
const Undecided = -1

// Count is what a tally says.
type Count struct {
	// Choices holds each seat's option, Abstain, Silent or Absent. Agreement.SeatAgents names the agents.
	Choices           []int
	Votes             []int // For each option.
	Abstained, Silent int
	// Members holds the hosts whose ballots count, as positions in the electorate's Members.
	Members wire.Bits
	Verdict
	// Median is set in an ordered Legacy motion, if over two thirds of all agents cast a vote.
	Median *Median
}

// Verdict is what some votes show, whatever the absent and the silent agents would say.
type Verdict struct {
	// Winner is an option's index, or Undecided.
	Winner int
	// Inconclusive is set if there is no winner, and the absent and the silent could have made one.
	Inconclusive bool
	// AtLeast is the highest step of an amount that the winning share of all agents asked for or exceeded. AtMost is the
	// same, had all the absent and the silent chosen the top. Each is Undecided if there is no such step.
	AtLeast, AtMost int
}

var noVerdict = Verdict{Winner: Undecided, AtLeast: Undecided, AtMost: Undecided}

// Counted returns the number of agents in the tally.
func (c *Count) Counted() int { return c.Abstained + c.Silent + total(c.Votes) }

// Add counts one seat's choice, and leaves the Verdict as it is.
func (c *Count) Add(choice int) {
	switch choice {
	case Absent:
	case Silent:
		c.Silent++
	case Abstain:
		c.Abstained++
	default:
		c.Votes[choice]++
	}
}

// Count counts a tally of a motion. Its Choices are nil if the sums do not fit the motion.
func (a Agreement) Count(t *Tally, m *Motion) Count {
	c := Count{Votes: make([]int, len(m.Options)), Verdict: noVerdict}
	choices, ok := m.Choices(t.Sums, len(a.Voters))
	if !ok || m.Legacy && slices.Contains(choices, Silent) {
		return c
	}
	c.Choices = choices
	for at, member := range a.Members {
		for _, choice := range choices[member.FirstSeat:][:len(member.Agents)] {
			c.Add(choice)
			if choice != Absent {
				c.Members.Add(at)
			}
		}
	}
	a.judgeCount(m, &c)
	return c
}

func (a Agreement) judgeCount(m *Motion, c *Count) {
	if m.Legacy {
		a.judgeLegacy(&m.Question, c)
	} else {
		c.Verdict = a.judge(&m.Question, c.Votes, c.Abstained)
	}
}

// judge takes the number of votes for each option. Agents that neither voted nor abstained could have said anything.
func (a Agreement) judge(q *Question, votes []int, abstained int) Verdict {
	v, unknown := noVerdict, len(a.Voters)-total(votes)-abstained
	if !q.Ordered {
		v.Winner = slices.IndexFunc(votes, a.Wins)
		v.Inconclusive = v.Winner == Undecided && a.Wins(slices.Max(votes)+unknown)
		return v
	}
	v.AtLeast, v.AtMost = a.highestBacked(votes, 0), a.highestBacked(votes, unknown)
	if v.AtLeast != Undecided && v.AtMost-v.AtLeast <= a.Tolerance {
		v.Winner = v.AtLeast
	}
	v.Inconclusive = v.Winner == Undecided && v.AtMost != Undecided
	return v
}

// highestBacked returns the highest step that the winning share asks for or exceeds, with so many more votes for the top.
func (a Agreement) highestBacked(votes []int, backers int) int {
	for step, more := range slices.Backward(votes) {
		backers += more
		if a.Wins(backers) {
			return step
		}
	}
	return Undecided
}

// HasWinner reports whether a count gives a winner already.
func (a Agreement) HasWinner(q *Question, c *Count) bool {
	return a.judge(q, c.Votes, c.Abstained).Winner != Undecided
}

// CouldChange reports whether the ballots of so many more agents could change what a count allows, or show that it is
// undecided. No mix of choices can do that unless all of them can by abstaining, or by backing the leader or the top step.
func (a Agreement) CouldChange(q *Question, c *Count, awaited int) bool {
	backed, best := slices.Clone(c.Votes), len(c.Votes)-1
	if !q.Ordered {
		best = slices.Index(backed, slices.Max(backed))
	}
	backed[best] += awaited
	present := a.judge(q, c.Votes, c.Abstained)
	return slices.ContainsFunc([]Verdict{a.judge(q, backed, c.Abstained), a.judge(q, c.Votes, c.Abstained+awaited)}, func(then Verdict) bool {
		return !then.sameResult(present)
	})
}

func total(votes []int) (sum int) {
	for _, n := range votes {
		sum += n
	}
	return sum
}

// Explain says in plain words why a count gives its winner, or none.
func (a Agreement) Explain(c *Count, m *Motion) string {
	all := len(a.Voters)
	unheard := fmt.Sprintf("%d absent or silent", all-total(c.Votes)-c.Abstained)
	switch {
	case m.Ordered && m.Legacy:
		return a.explainMedian(c, &m.Question)
	case c.Winner == Undecided && !c.Inconclusive:
		return fmt.Sprintf("undecided: no option has the winning share of all %d agents", all)
	case c.Inconclusive && c.AtLeast == Undecided:
		return fmt.Sprintf("inconclusive: no option has the winning share of all %d agents, and the %s could have given it to one", all, unheard)
	case !m.Ordered:
		return fmt.Sprintf("%q won, with %d of the %d agents counted; the electorate has %d", m.Options[c.Winner], c.Votes[c.Winner], c.Counted(), all)
	}
	span := fmt.Sprintf("the winning share of all %d agents asked for at least %q", all, m.Options[c.AtLeast])
	if c.AtMost != c.AtLeast {
		span += fmt.Sprintf(", and the %s could have made that %q", unheard, m.Options[c.AtMost])
	}
	if c.Inconclusive {
		return fmt.Sprintf("inconclusive: %s; those are %d steps apart, and the authority tolerates %d", span, c.AtMost-c.AtLeast, a.Tolerance)
	}
	return fmt.Sprintf("the amount is %q: %s", m.Options[c.Winner], span)
}

// SeatAgents returns the agent in each seat, in the order of Count.Choices.
func (a Agreement) SeatAgents() []manifest.AgentID {
	agents := make([]manifest.AgentID, 0, len(a.Voters))
	for _, member := range a.Members {
		agents = append(agents, member.Agents...)
	}
	return agents
}
