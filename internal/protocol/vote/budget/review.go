package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A review comes at reviewAt of a deadline, so that it precedes a slot which begins at that deadline.
	// A round that is unfinished at judgedAt of its own has missed.
	reviewAt, judgedAt = 0.97, 0.87
	// A busy host whose rounds take over strainedTime of their deadline has no room for floods.
	strainedTime = 0.5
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
	if paused := use < fullUse && now-b.due > (b.due-b.began)/3; paused {
		b.pressed = true
		b.wake(judged)
	} else {
		b.weigh(judged, use)
	}
	b.noteShortage(judged)
	b.env.Log.Debug("budget is reviewed", "use", use, "rounds", len(judged), "capacity", b.capacity, "debt", b.debt())
	b.began, b.busy = now, busy
	b.schedule()
}

// weigh takes the rounds of a time in which the processors were busy for the given share.
func (b *Budget) weigh(judged []*Round, use float64) {
	hadDebt := len(b.owed) > 0
	b.forgetDebt(use)
	b.full = use >= fullUse
	b.pressed = b.full && b.env.ShortOfCPU()
	if len(judged) == 0 {
		if !hadDebt && use < idleUse && b.env.Overload() == 0 { // With no round to go by, it must not wait for one.
			b.capacity = min(b.capacity*mostGrowth*mostGrowth, ample)
		}
		return
	}
	s := b.sample(judged, use)
	b.estimate(s)
	if use > idleUse && s.needs > strainedTime && b.env.Overload() > 0 {
		b.env.LoadUntil[core.Strained] = b.env.Now() + calmTurns*s.typical.authority.Deadline
	}
}

// noteShortage keeps the host short of time for some turns of the authorities that it has just judged, or owes for.
// As many calm turns of a quicker authority end that sooner.
func (b *Budget) noteShortage(judged []*Round) {
	if b.room() >= 1 {
		for _, r := range judged {
			if r.authority.Period < b.slowestShort {
				b.env.LoadUntil[core.Short] = min(b.env.LoadUntil[core.Short], b.calmAt(r))
			}
		}
		return
	}
	b.shortAt, b.shortSlots = b.env.Now(), int(calmTurns/min(b.capacity, 1))
	for _, r := range slices.Concat(judged, b.owed) {
		b.env.LoadUntil[core.Short] = max(b.env.LoadUntil[core.Short], b.calmAt(r))
		b.slowestShort = max(b.slowestShort, r.authority.Period)
	}
	if b.capacity < 1 {
		b.limitedUntil = b.env.LoadUntil[core.Short]
	}
}

func (b *Budget) calmAt(r *Round) time.Duration {
	return b.shortAt + time.Duration(b.shortSlots)*r.authority.Period
}
