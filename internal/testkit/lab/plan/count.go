package plan

import (
	"slices"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// firstStep is the Choice of the amount 0.
const firstStep = No + 1

// choiceNames holds Options, and then the steps of an amount.
var choiceNames = func() []string {
	names := slices.Clone(Options)
	for step := range scenario.MaxAmount + 1 {
		names = append(names, strconv.Itoa(step))
	}
	return names
}()

// Name returns the option that a choice other than Silent stands for.
func (c Choice) Name() string { return choiceNames[c] }

// ChoiceNamed returns the choice of an option, or Silent if the lab has no such option.
func ChoiceNamed(option string) Choice { return Choice(slices.Index(choiceNames, option)) }

// IsAmount reports whether the choice is a step of an amount.
func (c Choice) IsAmount() bool { return c >= firstStep }

// Contrary returns what a liar would choose instead.
func (c Choice) Contrary() Choice {
	switch {
	case c.IsAmount():
		return firstStep + scenario.MaxAmount
	case c == Yes:
		return No
	}
	return Yes
}

// MotionOptions returns the options of the scenario's motions, and whether they are the steps of an amount.
func (p *Plan) MotionOptions() (options []string, ordered bool) {
	if p.Scenario.Voting.Amounts == nil {
		return Options, false
	}
	return choiceNames[firstStep:], true
}

// Count is the lab's own reckoning of a vote. It shares no code with the product's.
type Count struct {
	// Options counts the agents for yes and for no, and Amounts lists the amounts that were asked for.
	Options [2]int
	Amounts []int
	// Abstained counts those that declined, which only an intruder's agents do. Silent ones are not counted.
	Abstained int
}

// Add counts one agent.
func (c *Count) Add(choice Choice) {
	if choice.IsAmount() {
		c.Amounts = append(c.Amounts, int(choice-firstStep))
	} else if choice != Silent {
		c.Options[choice]++
	}
}

// backed returns the highest amount that more than half of the electorate asked for or exceeded, with so many more votes for the top, or -1.
func (c *Count) backed(electorate, more int) int {
	sorted := slices.Sorted(slices.Values(slices.Concat(c.Amounts, slices.Repeat([]int{scenario.MaxAmount}, more))))
	if at := len(sorted) - 1 - electorate/2; at >= 0 {
		return sorted[at]
	}
	return -1
}

// AtLeast returns the highest amount that more than half of the electorate asked for or exceeded, or "".
func (c *Count) AtLeast(electorate int) string {
	if amount := c.backed(electorate, 0); amount >= 0 {
		return strconv.Itoa(amount)
	}
	return ""
}

// unknown counts the agents that could still say anything.
func (c *Count) unknown(electorate int) int {
	return max(0, electorate-c.Abstained-len(c.Amounts)-c.Options[Yes]-c.Options[No])
}

// spread returns how far the rest of the electorate could raise the amount.
func (c *Count) spread(electorate int) int {
	return c.backed(electorate, c.unknown(electorate)) - c.backed(electorate, 0)
}

// CouldWin reports whether an option or an amount could win, if the rest of the electorate voted for it.
func (c *Count) CouldWin(electorate int) bool {
	return 2*(max(len(c.Amounts), c.Options[Yes], c.Options[No])+c.unknown(electorate)) > electorate
}

// Winner returns the option with more than half of all the electorate's agents, or the amount that they fix, or "".
func (p *Plan) Winner(c *Count, electorate int) string {
	if len(c.Amounts) > 0 && c.spread(electorate) <= p.Scenario.Voting.Tolerance {
		return c.AtLeast(electorate)
	}
	for option, votes := range c.Options {
		if 2*votes > electorate {
			return Options[option]
		}
	}
	return ""
}

// Settles reports whether the result is the same however the rest of the electorate votes.
// Of amounts, it says so only where they fix one.
func (p *Plan) Settles(c *Count, electorate int) bool {
	if len(c.Amounts) > 0 {
		return p.Winner(c, electorate) != "" && c.spread(electorate) == 0
	}
	return p.Winner(c, electorate) != "" || !c.CouldWin(electorate)
}
