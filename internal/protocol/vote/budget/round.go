package budget

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Stage is how far a round has got, as one host sees it.
type Stage int

// Closing is for an overdue slot whose closer has polled the voters.
const (
	Asked Stage = iota
	Tallied
	Locked
	Closing
)

// progress is the part of its time that a round in each stage has had, and closingCost what it costs to close, in rounds.
// Both are from runs of real hosts: see journal/budget.md.
var (
	progress    = [...]float64{Asked: 0.25, Tallied: 0.5, Locked: 0.7, Closing: 0.3}
	closingCost = [...]float64{Asked: 2, Tallied: 2, Locked: 0.75, Closing: 1}
)

// Round is one that a host takes part in. Its methods do nothing on nil.
type Round struct {
	clock     core.Loop
	id        manifest.AuthorityID
	authority *manifest.Authority
	opened    time.Duration
	// carried is set once it has been too young for a review, and punctual if it was proposed for its slot's start.
	own, carried, punctual bool
	// load is the share of the demand that the host had taken on when the round opened, and debt the part of that which was owed.
	load, debt float64
	// since is its opening, and before that of the authority's last round in time before it.
	since, before mark
	stage         Stage
	// took is 0 until the round has its outcome. movedAt is when it last got further.
	took, movedAt time.Duration
	// presumed says that took rests on a record which is being checked, and deceived that one has been false.
	presumed, deceived bool
}

// Reach notes a round's progress.
func (r *Round) Reach(stage Stage) {
	if r != nil && stage > r.stage {
		r.stage, r.movedAt = stage, r.clock.Now()
	}
}

// End notes that a round's record has come, or that the host has no more to do for it.
func (r *Round) End() { r.EndedAgo(0) }

// EndedAgo is End for a record that has waited for its check.
func (r *Round) EndedAgo(ago time.Duration) {
	if r != nil && (!r.ended() || r.presumed) {
		r.took, r.movedAt, r.presumed = max(r.age()-ago, 1), r.clock.Now()-ago, false
	}
}

// Presume ends a round until its record has been checked, so that a review meanwhile takes it for no miss.
func (r *Round) Presume() {
	if r != nil && !r.ended() && !r.deceived {
		r.End()
		r.presumed = true
	}
}

// Refute notes that a record was false.
func (r *Round) Refute() {
	if r != nil && r.presumed {
		r.took, r.presumed, r.deceived = 0, false, true
	}
}

func (r *Round) ended() bool        { return r.took > 0 }
func (r *Round) age() time.Duration { return r.clock.Now() - r.opened }
func (r *Round) cost() float64      { return cost(r.authority) }

// lastInTime returns the opening of the authority's last round that has not missed.
func (r *Round) lastInTime() mark {
	if r.ripe() && r.needs() > 1 {
		return r.before
	}
	return r.since
}

// ripe reports whether a round can be judged.
func (r *Round) ripe() bool { return r.ended() || r.clock.Now() >= r.at(judgedAt) }

// at returns when the round has had a part of its time.
func (r *Round) at(part float64) time.Duration {
	return r.opened + time.Duration(part*float64(r.authority.Deadline))
}

// needs returns the time that a round took or would take, in deadlines.
func (r *Round) needs() float64 {
	if r.ended() {
		return float64(r.took) / float64(r.authority.Deadline)
	}
	return 1 / progress[r.stage]
}

// cost is what an authority's round costs, in no particular unit.
func cost(a *manifest.Authority) float64 { return float64(len(a.Voters)) }

// mark is a moment, and what the budget had counted as saved by then.
type mark struct {
	at    time.Duration
	saved float64
}
