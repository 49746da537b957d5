package gather

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

// Where voters think long, the ballots of the others hide a dropper until it is too late for floods. But thinkers lie all
// over the tree, and a dropper's victims lie behind it.

// byChance is how likely a branch's silence must be, to be put down to its voters' thinking.
const byChance = 1e-3

// watchBranches lists the missing before the cutoff, if a whole branch of the tree is silent.
func (c *Call) watchBranches() {
	age := c.age()
	if c.stopped || c.tree == nil || c.message.Attempt == maxLists || c.message.FloodAll || age >= c.cutoff || c.isQuorum(c.heard) || c.series.expectsLateness() {
		return
	}
	silent := float64(c.largestSilentBranch())
	stillThinking := 1 - float64(c.routed.Count())/(float64(len(c.voters))-silent)
	if 2*c.thought <= age || math.Pow(stillThinking, silent) >= byChance {
		c.g.env.After(timeoutMargin, c.watchBranches)
		return
	}
	c.cutoff = age
	c.timer.Stop()
	c.sendList(c.missing())
}

// largestSilentBranch returns the most voters behind one relay, if it has brought none of those. It leaves out those that the last tree missed too.
func (c *Call) largestSilentBranch() (most int) {
	t := c.tree
	voters, heard := make([]int, len(t.Parent)), make([]bool, len(t.Parent))
	for _, voter := range c.voters {
		if v := int(voter); c.routed.Has(v) {
			heard[v] = true
		} else if !c.series.electorate.missed.Has(v) && !c.g.env.Outages.CutOff(voter) {
			voters[v] = 1
		}
	}
	for _, v := range slices.Backward(t.Order) {
		if parent := t.Parent[v]; parent != v && parent != graph.Unreachable {
			voters[parent] += voters[v]
			heard[parent] = heard[parent] || heard[v]
			if !heard[v] {
				most = max(most, voters[v])
			}
		}
	}
	return most
}
