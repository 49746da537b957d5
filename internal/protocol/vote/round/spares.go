package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// An opener signs one tally, and voters refuse it if it needs a host that is convicted before they endorse.
// So the opener waits a moment for ballots that it does not need. journal/spare-ballots.md has the gain and the cost.
const (
	spareBallots = 3
	// The wait takes one part in spareShare of the pace at most, or in waryShare after such a refusal.
	spareShare, waryShare = 128, 8
)

// awaitsSpares reports whether to put off a tally of some members' ballots, which settle the round.
// Once a conviction has cost a round, the next waits for every voter that is alive, so that colluders cannot do the same to it.
func (o *opening) awaitsSpares(members, missing wire.Bits) bool {
	age, spare, wait := o.age(), spareBallots, quorum.Pace(o.Agreement)/spareShare
	if o.auth.lately.refused {
		spare, wait = len(o.Members), quorum.Pace(o.Agreement)/waryShare
	}
	if (o.wait.sparesBy > 0 && age >= o.wait.sparesBy) || !o.anyLiving(missing) {
		return false
	}
	var ballots [][]int
	for member := range members.All() {
		ballots = append(ballots, o.choices[member])
	}
	if o.Spares(&o.motion.Question, ballots, spare) {
		return false
	}
	if o.wait.sparesBy == 0 {
		// The later steps keep the time for a timeout and floods.
		_, ambushed := o.laterSteps()
		wait = min(wait, o.leaving(ambushed)-age)
		if wait <= 0 {
			return false
		}
		o.wait.sparesBy = age + wait
		o.env.After(wait, o.tryToClose)
	}
	return true
}

// anyLiving reports whether one of some members replied in the last round.
func (o *opening) anyLiving(members wire.Bits) bool {
	for member := range members.All() {
		if !o.auth.lately.missed(o.Members[member].Host) {
			return true
		}
	}
	return false
}
