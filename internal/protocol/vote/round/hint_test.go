package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// hintCounter counts the hints that fit, and can spoil them all.
type hintCounter struct {
	keys.Suite
	spoil bool
	taken int
}

func (c *hintCounter) Hint(shares ...keys.Share) []byte {
	hint := c.Suite.Hint(shares...)
	if c.spoil {
		hint[len(hint)-1]++
	}
	return hint
}

func (c *hintCounter) TakeHint(hint []byte, shares ...keys.Share) bool {
	fits := c.Suite.TakeHint(hint, shares...)
	if fits {
		c.taken++
	}
	return fits
}

func TestRoutedSharesComeWithHintsAndFalseOnesCostNoRound(t *testing.T) {
	for spoil, want := range map[bool]int{false: 6, true: 0} { // Two voters reply to three steps.
		suite := &hintCounter{Suite: keys.Standard, spoil: spoil}
		w := worldOf(t, sim.Options{Body: sim.Layout("a-b b-c"), Seed: 1, Suite: suite})
		w.want(round.Saved, w.propose(0), period)
		if suite.taken != want {
			t.Errorf("the opener took %d hints, want %d", suite.taken, want)
		}
	}
}
