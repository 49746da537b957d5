package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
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

// Asked returns the Asked of a view-change certificate that answers these nonces.
func Asked(nonces []uint64) keys.Hash { return agreement.Asked(nonces) }
