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

// Contrary returns what a liar would choose instead.
func (c Choice) Contrary() Choice {
	switch {
	case c >= firstStep:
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
}

// Add counts one agent.
func (c *Count) Add(choice Choice) {
	if choice >= firstStep {
		c.Amounts = append(c.Amounts, int(choice-firstStep))
	} else if choice != Silent {
		c.Options[choice]++
	}
}

// median is that of the amounts, with so many more votes for one step.
func (c *Count) median(step, more int) int {
	sorted := slices.Sorted(slices.Values(slices.Concat(c.Amounts, slices.Repeat([]int{step}, more))))
	return sorted[(len(sorted)-1)/2]
}

// spread returns how far the rest of the electorate could move the median of all.
func (c *Count) spread(electorate int) int {
	missing := electorate - len(c.Amounts)
	return c.median(scenario.MaxAmount, missing) - c.median(0, missing)
}

// Winner returns the option with more than half of all the electorate's agents, or the amount that they fix, or "".
func (p *Plan) Winner(c *Count, electorate int) string {
	if 3*len(c.Amounts) > 2*electorate && c.spread(electorate) <= p.Scenario.Voting.Tolerance {
		return strconv.Itoa(c.median(0, 0))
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
	return p.Winner(c, electorate) != "" || 2*(electorate-min(c.Options[Yes], c.Options[No])) <= electorate
}
