package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// A voter signs no stop before a slot in which it has endorsed or committed. If its own clock could take it to such
// a slot, one fast clock and a lying opener would hold up a handover. So it first makes sure that a quorum has got that far.

// farAhead is how far past a quorum's last known slot a voter takes an opener's word, and so how long such a lie can hold up a stop.
// It is long beside the turns of a mesh that is short of processor time, which can least afford the check.
const farAhead = 30 * time.Second

// reachedByQuorum reports whether a quorum is known to have voted in this slot, or shortly before. If not, it checks the tally's sums, and calls again if they are true.
func (sl *slot) reachedByQuorum(req request, v *tally.Value, again func()) bool {
	a := sl.auth
	if sl.Start().Sub(sl.SlotStart(a.reached)) <= farAhead {
		return true
	}
	sl.voting.onceChecked = again
	if sl.voting.checking || !v.Saved() {
		return false
	}
	sl.voting.checking = true
	electorate, sound := sl.Agreement, false
	sl.env.Work(core.Urgent, func() {
		sound = electorate.Manifest.Suite.Check(electorate.SumClaims(v.Motion.Hash, v.Tally.Sums)...)
	}, func() {
		if !sound {
			a.desk.Spend(req.Caller, quorum.WasteCost)
			return
		}
		a.reached = max(a.reached, sl.Slot.Number)
		sl.voting.onceChecked()
	})
	return false
}
