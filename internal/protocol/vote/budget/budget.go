// Package budget says how many of its slots a host can afford to open. If a mesh with too little processor time opened
// every round, all would miss their deadlines together, and closing them would cost more than they did.
//
//  1. A host's capacity is the share of the demand for rounds that it can carry. It reviews that just before each deadline.
//  2. While its processors have idle time the capacity is not cut, however late rounds are. So neither an attack nor a slow disk cuts it.
//  3. Nor is it cut while most rounds are saved. Once most miss with no idle time, it falls to what their progress shows,
//     or to two thirds of what was saved before. A load that has been easy must miss twice in a row.
//  4. The rounds that missed then, or in a pause, are a debt. New rounds get the capacity less the debt.
//  5. Authorities take turns in that share, by places that every host works out from the manifest.
//
// Nothing is sent, and no other host's word counts. Safety rests on none of this.
package budget

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Budget is one host's. Only the loop may call it.
type Budget struct {
	env        *core.Env
	demand     demand
	capacity   float64
	precedence map[manifest.AuthorityID]precedence
	// saved is the cost of all the rounds that it has seen end in time.
	saved float64
	// easy is the most demand that has been carried with time to spare twice running, and justCarried what the last review saw so.
	easy, justCarried float64
	// retried says that a cut has been undone on the strength of that, so that it counts no more until it is shown again.
	retried bool
	// proven is the largest share that has lately been saved.
	proven float64
	// steady counts the reviews since most rounds last missed.
	steady int
	// full is set if the last review found no time to spare.
	full bool
	// pressed is set if the last review came after a pause, or found no time to spare though slots are left out.
	pressed bool
	// draining is set once rounds have missed beside the debt's closers.
	draining bool
	// recoveredAt is when the mesh should have got over the last stall.
	limitedUntil, recoveredAt time.Duration
	// The last review that found too little room was at shortAt, and holds for shortSlots. slowestShort is the longest period that any has gone by.
	shortAt, slowestShort time.Duration
	shortSlots            int
	// running holds the rounds that no review has judged, and owed those of the debt. excused join them if the next miss too.
	running, owed, excused []*Round
	// The time under review is from began to due. busy is what the loop's Busy said at its beginning.
	began, due, busy time.Duration
	// leeway is how much sooner a proposal may bring the review. Rounds that opened late have their deadline after the next slot's start.
	leeway time.Duration
	timer  core.Timer
}

// New returns the budget of a host that has time for everything. It uses env's loop, and sets its Load.
func New(env *core.Env) *Budget {
	return &Budget{env: env, capacity: ample, precedence: map[manifest.AuthorityID]precedence{}}
}

// Follow counts a round. Its opening and its slot's start are on the loop's clock, and own says that this host opened it. Call it once a slot.
func (b *Budget) Follow(id manifest.AuthorityID, authority *manifest.Authority, start, opened time.Duration, own bool) *Round {
	b.reviewIfDue(0)
	now, last := b.env.Now(), b.demand.last(id)
	// Work that is left over from one period holds up the proposals of the next. That wait is the first sign of overload, so it counts.
	heldUp := b.full && last != nil && last.punctual && opened-start < authority.Deadline*3/4
	if heldUp {
		opened = start
	}
	r := &Round{clock: b.env, id: id, authority: authority, opened: opened, own: own, since: mark{opened, b.saved}, movedAt: now}
	r.punctual = opened-start < authority.Deadline/8
	overdue := now >= r.at(1)
	if overdue && !b.owesToo(id) {
		return nil
	}
	resumes, justReviewed := b.timer == nil || len(b.running) == 0 && !overdue, heldUp && b.began > r.at(judgedAt-1)
	if resumes && !justReviewed {
		b.began, b.busy = now, b.env.Busy()
	}
	if r.before = r.since; last != nil {
		r.before = last.lastInTime()
	}
	b.demand.note(id, r)
	if overdue {
		b.owed = append(b.owed, r)
		b.noteShortage(nil)
	} else {
		b.running = append(b.running, r)
	}
	// Those that opened with it came before this host knew of it.
	debt := b.debt()
	load := min(b.capacity, b.demand.share(aboutNow)+debt)
	for _, other := range b.running {
		if other == r || (other.opened-opened).Abs() < authority.Deadline/8 {
			other.load, other.debt = load, debt
		}
	}
	b.schedule()
	return r
}

// Share returns the part of the slots that may be opened now, up to 1.
func (b *Budget) Share() float64 {
	if b.reviewIfDue(b.leeway); !b.env.ShortOfCPU() {
		return 1
	}
	return min(b.room()/max(b.demand.share(aboutNow), leastShare), 1)
}

// Relieve is told that an attack has ended. What rounds have shown under it no longer holds, and its overdue slots get what new rounds leave.
func (b *Budget) Relieve() {
	b.capacity, b.retried, b.limitedUntil, b.env.LoadUntil[core.Short] = max(b.capacity, 1), false, 0, 0
	b.running, b.owed, b.excused, b.draining, b.pressed = nil, nil, nil, false, false
	b.schedule()
}

// Voting reports whether a round is running, or one is likely to open within a third of its deadline.
func (b *Budget) Voting() bool {
	return slices.ContainsFunc(b.demand, func(last *Round) bool {
		if last == nil {
			return false
		}
		untilNext := last.authority.Period - last.age()
		return !last.ripe() || untilNext.Abs() < last.authority.Deadline/3
	})
}
