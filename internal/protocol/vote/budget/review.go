package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A review comes at reviewAt of a deadline, so that it precedes a slot which begins at that deadline.
	// A round that is unfinished at judgedAt of its own has missed.
	reviewAt, judgedAt = 0.97, 0.87
	// A debt is forgotten if the processors are busy for under idleUse of the time, or if none of its slots
	// has moved for debtDeadlines. Nobody is working on them, or they cannot close.
	idleUse, debtDeadlines = 0.5, 5
	// Hosts that wait for a full one are busy for at least heldUpUse of the time. It takes leastWitnesses rounds to show that.
	heldUpUse, leastWitnesses = 0.78, 3
	// A host stays short of time for calmTurns of an authority after it last had to leave slots out.
	calmTurns = 3
)

// schedule sets the review for the first deadline that leaves enough time to judge by.
func (b *Budget) schedule() {
	rounds, due := b.running, func(r *Round) time.Duration {
		if r.carried { // A few stragglers by themselves would mislead.
			return max(r.at(reviewAt), b.began+r.authority.Deadline)
		}
		// A rogue could time a shorter look to see nothing but a burst, and its own round missing.
		return max(r.at(reviewAt), b.began+r.authority.Deadline*3/4)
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
	if !paused && b.othersAreFull(judged, use) {
		use = 1
	}
	b.pressed = paused || use >= fullUse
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

// othersAreFull reports whether this host has idle time only because fuller ones hold it up: it is busy and its timers are
// as late as can be, yet nearly all rounds have missed, and none of its own was in time. From then on, slow rounds are enough.
func (b *Budget) othersAreFull(judged []*Round, use float64) bool {
	inTime := slices.DeleteFunc(slices.Clone(judged), func(r *Round) bool { return r.needs() > 1 })
	mostMissed := 3*len(inTime) < len(judged) && !slices.ContainsFunc(inTime, func(r *Round) bool { return r.own })
	stillSlow := b.env.ShortOfCPU() && slices.ContainsFunc(inTime, func(r *Round) bool { return r.needs() > wantedTime })
	return (mostMissed || stillSlow) && len(judged) >= leastWitnesses && use >= heldUpUse && b.env.Overload() >= pace.MaxOverload*9/10
}

func (b *Budget) forgetDebt(use float64) {
	moving := slices.ContainsFunc(b.owed, func(r *Round) bool { return b.env.Now() < r.movedAt+debtDeadlines*r.authority.Deadline })
	b.owed = slices.DeleteFunc(b.owed, func(r *Round) bool { return r.ended() || !moving || use < idleUse })
}
