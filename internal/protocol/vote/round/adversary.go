package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// NextTurn returns a member's next turn as closer, the present one included. In a
// small electorate voters heed it at once. Simulated attackers close slots with it.
func NextTurn(a tally.Agreement, member int, now time.Time) uint64 {
	turn := turnAt(a, now)
	for closerOf(a, turn) != member {
		turn++
	}
	return turn
}
