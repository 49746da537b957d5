package follow

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// A round that nobody heard in time can still fail in a slot that a cursor has passed as empty. So a host keeps the failures that came
// late, and asks the voters where others lie. A follower gets each that its cursor does not list, or an error if that list no longer reaches so far back.

// lookBack is the least that a host asks about, since a follower may have spent that long on one that was cut off.
const lookBack = 24 * time.Hour

// lateFailures is what a host knows of one authority's.
type lateFailures struct {
	found []lateFailure
	// dropped holds those for which found had no room, and droppedAt is the newest date among them.
	dropped   interval.Set
	droppedAt int64
	// unread holds the slots in which the voters have said that some lie, the last of them from unreadAt.
	unread   interval.Set
	unreadAt int64
	// The voters have been asked about the time from askedSince on, unless that is zero.
	askedSince time.Time
	// busy lasts from a question or a read to the end of the pause after it.
	busy bool
	dates
}

// lateFailure was certified by at, in Unix seconds. That is 0 until the voters have said that it came late.
type lateFailure struct {
	*round.Result
	at int64
}

func isFailure(r *round.Result) bool { return r.Record != nil && r.State == round.Failed }

func (f *Feed) lateOf(id manifest.AuthorityID) *lateFailures {
	if f.late[id] == nil {
		l := &lateFailures{}
		f.late[id] = l
		f.rounds.History.Log(id).Doubted.Watch(func(slots interval.Span) {
			l.doubt(slots, f.env.Wall().Unix())
			l.askedSince = time.Time{}
			f.env.After(0, func() { f.tellOfLate(id) })
		})
	}
	return f.late[id]
}

func (l *lateFailures) add(r round.Result, at int64) {
	if i := slices.IndexFunc(l.found, func(known lateFailure) bool { return known.Slot == r.Slot }); i >= 0 {
		if l.found[i].at == 0 {
			l.found[i].at = at
		}
		return
	}
	if l.found = append(l.found, lateFailure{&r, at}); len(l.found) > maxRemembered {
		i := max(0, slices.IndexFunc(l.found, func(known lateFailure) bool { return known.at == 0 }))
		if gone := l.found[i]; gone.at != 0 {
			l.dropped, l.droppedAt = l.dropped.Overstated(interval.Span{From: gone.Slot, Below: gone.Slot + 1}), max(l.droppedAt, gone.at)
		}
		l.found = slices.Delete(l.found, i, i+1)
	}
}

// noteLate takes an outcome that has come to this host unasked. It may be an old one that was copied, so only the voters can date it.
func (f *Feed) noteLate(r round.Result) {
	if l := f.late[r.Authority]; l != nil && isFailure(&r) && r.Slot < f.oldestRunning(r.Authority, 0) {
		l.add(r, 0)
		l.doubt(interval.Span{From: r.Slot, Below: r.Slot + 1}, f.env.Wall().Unix())
		l.askedSince = time.Time{}
		f.tellOfLate(r.Authority)
	}
}

// tellOfLate has those follow again who are owed a late failure, or an error.
func (f *Feed) tellOfLate(id manifest.AuthorityID) {
	for who := range f.each {
		p := who.cursor.place(id)
		if !who.serves(p) {
			continue
		}
		if _, missed := f.lateMissed(p); missed || f.lateOwed(p) != nil {
			f.drop(who, ErrResume)
		} else {
			f.seekLate(p, who.cursor.used)
		}
	}
}

func (p *place) passedOver(slot uint64) bool {
	_, done := p.delivered(slot)
	return done && p.failures.passed.Has(slot)
}

// lateOwed returns the oldest failure that a place has passed and surely not been given, or nil.
func (f *Feed) lateOwed(p *place) (oldest *round.Result) {
	for _, late := range f.lateOf(p.authority).found {
		if late.Slot >= p.failures.forgottenBelow && p.passedOver(late.Slot) && !p.failures.has(late.Slot) && (oldest == nil || late.Slot < oldest.Slot) {
			oldest = late.Result
		}
	}
	return oldest
}

// lateMissed returns the slots of the failures that a place may have passed, and of which it cannot tell.
func (f *Feed) lateMissed(p *place) (slots interval.Span, missed bool) {
	l, x := f.lateOf(p.authority), &p.failures
	if l.droppedAt > x.toldUntil {
		var done interval.Set
		for _, run := range p.done {
			done = append(done, run.Span)
		}
		unlisted := l.dropped.Within(x.passed).Minus(x.listed())
		for _, run := range unlisted.Minus(unlisted.Minus(done)) {
			slots = slots.Hull(run)
		}
	}
	for _, late := range l.found {
		if late.at > x.toldUntil && late.Slot < x.forgottenBelow && p.passedOver(late.Slot) && !x.has(late.Slot) {
			slots = slots.Hull(interval.Span{From: late.Slot, Below: late.Slot + 1})
		}
	}
	return slots, !slots.Empty()
}

// passLate moves a place past those, and returns their slots.
func (f *Feed) passLate(p *place) interval.Set {
	slots, missed := f.lateMissed(p)
	if !missed {
		return nil
	}
	l := f.lateOf(p.authority)
	p.failures.toldUntil = max(f.env.Wall().Unix(), l.droppedAt, l.unreadAt)
	return interval.Set{slots}
}

// seekLate asks the voters about the slots that a place has passed, and reads those that they name. Its cursor was last given out at used.
func (f *Feed) seekLate(p *place, used int64) {
	id, passed, now := p.authority, p.failures.passed, f.env.Wall()
	l := f.lateOf(id)
	if l.busy || passed.Empty() {
		return
	}
	pause := func(d time.Duration) {
		f.env.After(d, func() {
			l.busy = false
			f.tellOfLate(id)
		})
	}
	since := slices.MinFunc([]time.Time{time.Unix(used, 0), now.Add(-lookBack)}, time.Time.Compare)
	var err error
	if wanted := l.unread.Within(passed); len(wanted) > 0 {
		wanted = wanted[f.env.Rand.IntN(len(wanted)):] // A slot that stays unsettled must not hold up the rest.
		slots := interval.Span{From: wanted[0].From, Below: min(wanted[0].Below, wanted[0].From+fetchSlots)}
		l.busy, l.unread = true, l.unread.Minus(interval.Set{slots})
		err = f.rounds.Slots(id, slots.From, int(slots.Below-slots.From), func(results []round.Result) { pause(l.keep(results)) })
		if err != nil {
			l.unread = l.unread.Overstated(slots)
		}
	} else if l.askedSince.IsZero() || since.Before(l.askedSince) {
		l.busy, l.askedSince = true, since
		err = f.rounds.History.Log(id).AskLate(now.Sub(since), func(slots interval.Span, ago time.Duration, heard bool) {
			if !heard {
				l.askedSince = time.Time{}
			} else if !slots.Empty() {
				l.unread, l.unreadAt = l.unread.Overstated(slots), max(l.unreadAt, f.env.Wall().Add(-ago).Unix())
			}
			pause(fetchPause)
		})
		if err != nil {
			l.askedSince = time.Time{}
		}
	} else {
		l.settle(passed)
	}
	if err != nil {
		pause(askAgainAfter)
	}
}

// keep notes the failures of a read, and returns how long to wait for the next.
func (l *lateFailures) keep(results []round.Result) (pause time.Duration) {
	for _, r := range results {
		if isFailure(&r) {
			l.add(r, min(l.unreadAt, l.certifiedBy(&r)))
		} else if r.Record == nil && r.State != history.Empty && r.State != history.Archived {
			l.unread, pause = l.unread.Overstated(interval.Span{From: r.Slot, Below: r.Slot + 1}), askAgainAfter
		}
	}
	return pause
}
