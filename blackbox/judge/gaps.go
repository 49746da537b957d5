package judge

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
)

// tripMemory is how long a host may go by a round trip that has ended.
const tripMemory = 10 * time.Second

// pruningExplains reports whether a follower's gap names only slots that may have been pruned, and no tally that an archiver must hold.
func (r *run) pruningExplains(gap record.Gap) bool {
	if !gap.Pruned || !r.mayBePruned(gap.Last, gap.At) {
		return false
	}
	for slot := range r.firstSave {
		named := slot.Authority == gap.Last.Authority && gap.First <= slot.Number && slot.Number <= gap.Last.Number
		if named && !r.operatorMayHavePruned(slot, gap.At) {
			return false
		}
	}
	return true
}

// failuresExplain reports whether a follower's gap names a round that has failed, behind more failures than its cursor lists.
// That is no excuse for a voter that has run all along, which knows when each failure came.
func (r *run) failuresExplain(gap record.Gap) bool {
	const listed = 64
	named, failed := false, map[uint64]bool{}
	for _, result := range r.Results {
		if result.State == client.Failed && result.Authority == gap.Last.Authority && result.Number >= gap.First && r.beganBy(result.Slot, gap.At) {
			named, failed[result.Number] = named || result.Number <= gap.Last.Number, true
		}
	}
	if !gap.LateFailures || !named || len(failed) <= listed {
		return false
	}
	a := r.site.Authority(gap.Last.Authority)
	votes := slices.Contains(a.Voters, gap.Host) && slices.Contains(r.site.Under(a, r.site.Newest()).Voters, gap.Host)
	return !votes || !r.running(gap.Host, 0, gap.At)
}

// trips holds, for each message of a pair that was consumed, the time from its sending to that receipt.
type trips []record.Interval

// explain reports whether, around a message's life, some round trip took as long as that life was cut short by.
// Only then can the receiver's host doubt that the message is still alive.
func (all trips) explain(life record.Interval, expiry time.Duration) bool {
	return slices.ContainsFunc(all, func(trip record.Interval) bool {
		return trip.From < life.To && trip.To > life.From-tripMemory && trip.To-trip.From >= life.From+expiry-life.To
	})
}
