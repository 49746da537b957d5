package judge

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// mayBePruned reports whether, at some time, the operator or the archivers could have had a slot deleted.
func (r *run) mayBePruned(slot record.Slot, at time.Duration) bool {
	return len(r.site.Archivers) > 0 && r.beganBy(slot, at-site.ArchiverKeep) || r.operatorMayHavePruned(slot, at)
}

// operatorMayHavePruned is mayBePruned for the operator alone, whose pruning leaves no copy on any host.
func (r *run) operatorMayHavePruned(slot record.Slot, at time.Duration) bool {
	return slot.Authority == site.Pruned && slot.Number < r.Archive.Below &&
		slices.ContainsFunc(r.Prunes, func(p record.Interval) bool { return p.From < at && r.beganBy(slot, min(at, p.To)-site.Keep) })
}

func (r *run) beganBy(slot record.Slot, at time.Duration) bool {
	return slot.Number <= r.site.Authority(slot.Authority).SlotAt(r.Start.Add(at))
}

// archivedForGood reports whether "archived" is a right answer even in a healthy mesh. That takes the operator's pruning,
// since archivers still give what they hold.
func (r *run) archivedForGood(result record.Result) bool {
	return result.State == client.Archived && result.Authority == site.Pruned && r.mayBePruned(result.Slot, result.At)
}

// archivedForNow is archivedForGood, or the same answer from a host that is not joined to both archivers.
func (r *run) archivedForNow(result record.Result) bool {
	healthy := r.partsDuring(result.Called, result.At)
	return r.archivedForGood(result) || result.State == client.Archived && r.mayBePruned(result.Slot, result.At) &&
		!slices.ContainsFunc(r.site.Archivers, func(archiver int) bool { return healthy.joined(result.Host, archiver) })
}

// mayMiss reports whether a follower is not owed a tally, which may have been pruned before its host was joined to a quorum again.
func (r *run) mayMiss(voter int, slot record.Slot) bool {
	a, saved := r.site.Authority(slot.Authority), r.firstSave[slot]
	return r.mayBePruned(slot, r.LoadEnded) && !r.reachesQuorum(r.partsDuring(saved-a.Deadline, saved+a.Deadline+tallySpread), voter, a)
}

// archiveWhole: the operator's archive verifies, and holds the same outcome as the hosts gave for each slot that it covers.
func (r *run) archiveWhole(v *Verdict) {
	held := map[record.Slot]*verify.Outcome{}
	for _, place := range r.Archive.Outcomes {
		e := r.evidence(place)
		v.want(e.Outcome != nil, "an outcome in the archive does not verify: %s", e.Error)
		if e.Outcome != nil {
			held[record.Slot{Authority: e.Outcome.Authority, Number: e.Outcome.Slot}] = e.Outcome
		}
	}
	for slot, o := range r.tallies {
		if slot.Authority == site.Pruned && slot.Number < r.Archive.Below {
			v.want(held[slot] != nil && sameOutcome(o, held[slot]), "%v was saved at %v, and the archive has no such tally", slot, r.firstSave[slot])
		}
	}
}

// archivedIsTrue: a host calls a slot archived only if it could have been pruned, and its tally has expired. Pruning that has no effect leaves this untested.
func (r *run) archivedIsTrue(v *Verdict) {
	for _, result := range r.Results {
		if result.State == client.Archived {
			v.want(r.mayBePruned(result.Slot, result.At), "%v is in no archive or was to be kept, but %s said %v", result.Slot, r.name(result.Host), what(result))
			if o := r.tallies[result.Slot]; o != nil {
				v.want(o.Expires.Sub(r.Start) <= result.At, "%v is in force until %v, but %s said %v", result.Slot, o.Expires.Sub(r.Start), r.name(result.Host), what(result))
			}
		}
	}
}
