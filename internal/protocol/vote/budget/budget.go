// Package budget says how many of its slots a host can afford to open. If a mesh with too little processor time opened
// every round, all would miss their deadlines together, and closing them would cost more than they did.
//
//  1. A host's capacity is the share of the demand for rounds that it can carry. It reviews that just before each deadline.
//  2. While its processors have idle time the capacity is not cut, however late rounds are. So neither an attack nor a slow disk cuts it.
//  3. With no idle time it falls to what the rounds' progress shows, once some miss and the rest are slow.
//  4. The rounds that missed then, or in a pause, are a debt. New rounds get the capacity less the debt.
//  5. Authorities take turns in that share, by places that every host works out from the manifest.
//
// Nothing is sent, and no other host's word counts. Safety rests on none of this.
package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A review comes at reviewAt of a deadline, so that it precedes a slot which begins at that deadline.
	// A round that is unfinished at judgedAt of its own has missed.
	reviewAt, judgedAt = 0.97, 0.87
	// A debt is forgotten if the processors are busy for under idleUse of the time, or if none of its slots
	// has moved for debtDeadlines. Nobody is working on them, or they cannot close.
	idleUse, debtDeadlines = 0.5, 5
	// A host stays short of time for calmTurns of an authority after it last had to leave slots out.
	calmTurns = 3
)

// Budget is one host's. Only the loop may call it.
type Budget struct {
	env        *core.Env
	demand     demand
	capacity   float64
	precedence map[manifest.AuthorityID]precedence
	// saved is the cost of all the rounds that it has seen end in time.
	saved float64
	// running holds the rounds that no review has judged, and owed those of the debt.
	running, owed []*Round
	// The time under review is from began to due. busy is what the loop's Busy said at its beginning.
	began, due, busy time.Duration
	// leeway is how much sooner a proposal may bring the review. Rounds that opened late have their deadline after the next slot's start.
	leeway time.Duration
	timer  core.Timer
}

// New returns the budget of a host that has time for everything. It uses env's loop, and sets its ShortUntil.
func New(env *core.Env) *Budget {
	return &Budget{env: env, capacity: ample, precedence: map[manifest.AuthorityID]precedence{}}
}

// Follow counts a round that opened at a time on the loop's clock. own says that this host opened it. Call it once a slot.
func (b *Budget) Follow(id manifest.AuthorityID, authority *manifest.Authority, opened time.Duration, own bool) *Round {
	b.reviewIfDue(0)
	now := b.env.Now()
	r := &Round{clock: b.env, authority: authority, opened: opened, own: own, since: mark{opened, b.saved}, movedAt: now}
	overdue := now >= r.at(1)
	if overdue && !b.env.ShortOfCPU() {
		return nil
	}
	if b.timer == nil || len(b.running) == 0 && !overdue {
		b.began, b.busy = now, b.env.Busy()
	}
	if r.before = r.since; b.demand.last(id) != nil {
		r.before = b.demand.last(id).lastInTime()
	}
	b.demand.note(id, r)
	if overdue {
		b.owed = append(b.owed, r)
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
	return min(max(b.capacity-b.debt(), 0)/max(b.demand.share(aboutNow), leastShare), 1)
}

// debt returns what the overdue slots cost to close, as a share of the demand.
func (b *Budget) debt() (cost float64) {
	for _, r := range b.owed {
		if !r.ended() {
			cost += r.cost() * closingCost[r.stage]
		}
	}
	return cost / b.demand.unit()
}

// schedule sets the review for the first deadline that leaves enough time to judge by.
func (b *Budget) schedule() {
	rounds, due := b.running, func(r *Round) time.Duration {
		if r.carried { // A few stragglers by themselves would mislead.
			return max(r.at(reviewAt), b.began+r.authority.Deadline)
		}
		return max(r.at(reviewAt), b.began+r.authority.Deadline/4)
	}
	if len(rounds) == 0 {
		rounds, due = b.owed, func(r *Round) time.Duration { return b.began + r.authority.Deadline }
	}
	if len(rounds) == 0 && b.env.ShortOfCPU() {
		rounds = slices.DeleteFunc(slices.Clone(b.demand), func(r *Round) bool { return r == nil })
	}
	if b.timer != nil {
		b.timer.Stop()
		b.timer = nil
	}
	if len(rounds) > 0 {
		first := slices.MinFunc(rounds, func(x, y *Round) int { return cmp.Compare(due(x), due(y)) })
		b.due, b.leeway = due(first), first.at(reviewAt)-first.at(judgedAt)
		b.timer = b.env.After(b.due-b.env.Now(), func() { b.reviewIfDue(0) })
	}
}

// reviewIfDue does not wait for the timer, since after a pause a proposal may be handled first.
func (b *Budget) reviewIfDue(leeway time.Duration) {
	now := b.env.Now()
	if b.timer == nil || now < b.due-leeway {
		return
	}
	judged := slices.DeleteFunc(slices.Clone(b.running), func(r *Round) bool { return !r.ripe() })
	b.running = slices.DeleteFunc(b.running, (*Round).ripe)
	for _, r := range b.running {
		r.carried = true
	}
	for _, r := range judged {
		if r.needs() <= 1 {
			b.saved += r.cost()
		}
	}
	busy := b.env.Busy()
	use := float64(busy-b.busy) / float64(now-b.began)
	if b.env.Overload() == 0 { // Whatever filled the processors has given way.
		use = min(use, wantedUse)
	}
	paused := use < fullUse && now-b.due > (b.due-b.began)/3
	if !paused {
		b.forgetDebt(use)
	}
	switch {
	case paused: // That says nothing of the capacity.
		b.owed = append(b.owed, judged...)
	case len(judged) > 0:
		b.estimate(judged, use)
	case use < idleUse && b.env.Overload() == 0: // With no round to go by, it must not wait for one.
		b.capacity = min(b.capacity*mostGrowth*mostGrowth, ample)
	}
	if (len(b.owed) > 0 || b.env.ShortOfCPU()) && b.capacity-b.debt() < 1 {
		for _, r := range slices.Concat(judged, b.owed) {
			b.env.ShortUntil = max(b.env.ShortUntil, now+time.Duration(calmTurns/min(b.capacity, 1))*r.authority.Period)
		}
	}
	b.env.Log.Debug("budget is reviewed", "use", use, "paused", paused, "rounds", len(judged), "capacity", b.capacity, "debt", b.debt())
	b.began, b.busy = now, busy
	b.schedule()
}

func (b *Budget) forgetDebt(use float64) {
	moving := slices.ContainsFunc(b.owed, func(r *Round) bool { return b.env.Now() < r.movedAt+debtDeadlines*r.authority.Deadline })
	b.owed = slices.DeleteFunc(b.owed, func(r *Round) bool { return r.ended() || !moving || use < idleUse })
}
