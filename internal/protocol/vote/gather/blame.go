package gather

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A call's losses are explained by the fewest faulty relays that make them likely. Judging each loss
// alone would condemn the sound relays around a dropper, and clear one that passes every other reply.

// passRates are the shares of replies that may reach the caller from a place in its tree. The first is that of a sound way.
var passRates = [...]float64{0.995, 0.75, 0.5, 0.2, 0.02}

const (
	// faultPrice is the negative logarithm of the chance that a relay is faulty.
	faultPrice = 4
	// aliveShare is the chance that a voter that has given no sign did send a reply.
	aliveShare = 0.95
	// nearlyAll is how many voters more or less a relay may carry, and still be as likely a cause as the next.
	nearlyAll = 2
	// maxCharges is how many of its losses are held against a stretch. That many make it a suspect.
	maxCharges = 4
)

// doubt is a stretch of a route on which a reply was lost. Unless endCleared, the host at its end may be the cause.
type doubt struct {
	path       core.Path
	endCleared bool
}

// branch is what a call has shown of the voters whose replies cross one relay.
type branch struct {
	voters int
	// surprise is the negative log-likelihood of their fate, by the pass rate from that relay's input on.
	surprise [len(passRates)]float64
}

// explain returns the likeliest pass rate at that relay's input, given the one at its output, and its surprise.
func (b *branch) explain(above int) (rate int, surprise float64) {
	rate, surprise = above, b.surprise[above]
	for lower := above + 1; lower < len(passRates); lower++ {
		if s := b.surprise[lower] + faultPrice; s < surprise {
			rate, surprise = lower, s
		}
	}
	return rate, surprise
}

func (c *Call) branches(lost wire.Bits) []branch {
	tree := c.tree
	branches := make([]branch, len(tree.Parent))
	for _, v := range slices.Backward(tree.Order[1:]) {
		own, parent := c.passed.Has(v) || lost.Has(v), &branches[tree.Parent[v]]
		if own {
			parent.voters++
		} else if branches[v].voters == 0 {
			continue
		}
		parent.voters += branches[v].voters
		for i, rate := range passRates {
			_, below := branches[v].explain(i)
			switch parent.surprise[i] += below; {
			case !own:
			case !lost.Has(v):
				parent.surprise[i] -= math.Log(rate)
			case c.heard.Has(v):
				parent.surprise[i] -= math.Log(1 - rate)
			default:
				parent.surprise[i] -= math.Log(1 - rate*aliveShare)
			}
		}
	}
	return branches
}

// doubts returns the stretches of the tree that the lost replies put in doubt.
func (c *Call) doubts(lost wire.Bits) (doubts []doubt) {
	if len(lost) == 0 {
		return nil
	}
	branches, charges := c.branches(lost), map[core.HostID]int{}
	for voter := range lost.All() {
		path, rate := c.tree.route(voter), 0
		if path == nil {
			continue
		}
		for at := 1; at < len(path)-1; at++ {
			above := rate
			if rate, _ = branches[path[at]].explain(above); rate > above && charges[path[at]] < maxCharges {
				charges[path[at]]++
				doubts = append(doubts, doubt{stretch(path, at, branches), true})
			}
		}
		if rate == 0 {
			doubts = append(doubts, doubt{path[len(path)-2:], c.heard.Has(voter)})
		}
	}
	return doubts
}

// stretch returns the relays of a route that carry nearly the same voters as path[at], with a host before and after.
func stretch(path core.Path, at int, branches []branch) core.Path {
	first, last, voters := at, at, branches[path[at]].voters
	for first > 1 && branches[path[first-1]].voters <= voters+min(nearlyAll, voters/4) {
		first--
	}
	for last < len(path)-2 && branches[path[last+1]].voters >= voters-min(nearlyAll, voters/4) {
		last++
	}
	return path[first-1 : last+2]
}
