package gather

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/core"
)

// failuresToExplain is how many lost replies, with none passed, make a relay the whole explanation of their loss.
const failuresToExplain = 8

// doubt is a stretch of a route on which a reply was lost. Unless endCleared, the host at its end may be the cause.
type doubt struct {
	path       core.Path
	endCleared bool
}

// takeFailures returns the part of each newly failed route that is in doubt:
// from the last relay that passed on a good share of its replies in this call.
// Without that, the trunk of the tree would be blamed for every branch.
func (c *Call) takeFailures() (doubts []doubt) {
	failed := c.failed
	if c.failed = nil; c.tree.Parent == nil {
		return nil
	}
	lost, passed := c.relayed(c.blamed.Has), c.relayed(func(v int) bool { return c.named.Has(v) && !c.blamed.Has(v) })
	for _, voter := range failed {
		path := c.namedRoute(voter)
		if path == nil {
			continue
		}
		from := len(path) - 2
		for from > 0 && 2*passed[path[from]] <= lost[path[from]] {
			from--
		}
		d := doubt{path[from:], c.heard.Has(int(voter))}
		// Hundreds of losses at one dropper would also condemn the sound relays above and below it, which the detours need.
		if top := 1 + slices.IndexFunc(d.path[1:], func(relay core.HostID) bool { return !c.detours.Has(int(relay)) }); top > 0 && lost[d.path[top]] >= failuresToExplain {
			d.path = d.path[top-1:]
			if end := 1 + slices.IndexFunc(d.path[1:], func(relay core.HostID) bool { return c.detours.Has(int(relay)) }); end > 0 {
				d = doubt{d.path[:end+1], true}
			}
		}
		doubts = append(doubts, d)
	}
	return doubts
}

// relayed counts, for each relay, the chosen voters whose named routes cross it.
func (c *Call) relayed(chosen func(voter int) bool) []int {
	counts := make([]int, len(c.tree.Parent))
	for _, voter := range c.voters {
		if parent := c.tree.Parent[voter]; parent >= 0 && chosen(int(voter)) {
			counts[parent]++
		}
	}
	for _, v := range slices.Backward(c.tree.Order[1:]) {
		counts[c.tree.Parent[v]] += counts[v]
	}
	return counts
}
