package round

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

func TestEveryMemberClosesInTurnAndNoDeadThirdHoldsThreeTurnsRunning(t *testing.T) {
	for n := 1; n <= 1000; n++ {
		a := tally.Agreement{Electorate: &manifest.Electorate{Members: make([]manifest.Member, n)}}
		closed, dead := map[int]bool{}, 0
		for turn := range uint64(2 * n) {
			closer := closerOf(a, turn)
			closed[closer] = true
			if closer >= (n-1)/3 {
				dead = 0
			} else if dead++; dead == 3 {
				t.Fatalf("of %d members, three running closers are among the first third", n)
			}
		}
		if len(closed) != n {
			t.Fatalf("only %d of %d members close", len(closed), n)
		}
	}
}
