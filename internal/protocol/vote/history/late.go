package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A round that nobody heard in time can still fail in a slot that a quorum has called empty. Each report says where
// that has happened, and how long ago. A reader then forgets what it has been told of those slots, and asks again.

const (
	// maxLate bounds the runs that a voter lists. The oldest are joined, so none is ever left out.
	maxLate = 16
	// lateSpread is how much later than the first voters the others may get a failure.
	lateSpread = 10 * time.Second
)

// lateRun holds slots of which some have failed after a pledge. The last did so at a time in seconds: since the Unix epoch on disk, and before now in a report.
type lateRun struct {
	Span
	seconds uint64
}

// lateRuns is in order of time.
type lateRuns []lateRun

func (runs lateRuns) Put(w *wire.Writer) {
	wire.PutList(w, runs, func(w *wire.Writer, run lateRun) {
		w.Uint(run.From)
		w.Uint(run.Below - run.From)
		w.Uint(run.seconds)
	})
}

func readLateRuns(r *wire.Reader) lateRuns {
	return wire.List(r, maxLate, func(r *wire.Reader) lateRun {
		from := r.Uint()
		return lateRun{Span{From: from, Below: from + r.Uint()}, r.Uint()}
	})
}

func (run lateRun) join(earlier lateRun) lateRun {
	return lateRun{Span{From: min(run.From, earlier.From), Below: max(run.Below, earlier.Below)}, run.seconds}
}

func (l *Log) loadLate() {
	l.late, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowLate)), readLateRuns)
}

// noteLate remembers a failure in a slot that this host has pledged. A backlog of them makes one run.
func (l *Log) noteLate(record *tally.Record) {
	slot := record.Slot.Number
	if record.Saved() || !l.pledges.pledged.Has(slot) {
		return
	}
	run := lateRun{Span{From: slot, Below: slot + 1}, uint64(l.env.Wall().Unix())}
	if last := len(l.late) - 1; last >= 0 && l.late[last].From <= slot+MaxSpan && slot < l.late[last].Below+MaxSpan {
		run, l.late = run.join(l.late[last]), l.late[:last]
	}
	if l.late = append(l.late, run); len(l.late) > maxLate {
		l.late = slices.Replace(l.late, 0, 2, l.late[1].join(l.late[0]))
	}
	l.env.Disk.Put(stateTable, l.key(rowLate), tally.Encode(l.late))
}

func (l *Log) reportLate() (runs lateRuns) {
	now := uint64(l.env.Wall().Unix())
	for _, run := range l.late {
		runs = append(runs, lateRun{run.Span, now - min(now, run.seconds)})
	}
	return runs
}

// within returns a span that holds each of a report's runs up to an age. It is empty if there is none.
func (runs lateRuns) within(age time.Duration) Span {
	all := lateRun{Span: Span{From: endOfTime, Below: 0}}
	for _, run := range runs {
		if run.seconds <= uint64(age/time.Second) {
			all = all.join(run)
		}
	}
	return all.Span
}

// doubtEmpty forgets the empty slots that may have failed since the voters were last asked.
func (k *lookup) doubtEmpty() {
	age := k.env.Now() - k.emptyAsOf + lateSpread
	k.emptyAsOf = k.askedAt // It goes back if an older lookup ends later, since that one's answers have just been kept.
	for _, a := range k.electorates {
		if doubted := k.lateWithin(a, age); doubted.From < doubted.Below {
			k.empty = k.empty.Without(doubted)
			k.Doubted.Fire(doubted)
		}
	}
}

// lateWithin returns the slots in which a term's reports list late failures up to an age. Liars can neither widen nor narrow them.
func (k *lookup) lateWithin(a tally.Agreement, age time.Duration) Span {
	said := func(host core.HostID) Span {
		if report := k.reports[host]; report != nil {
			return report.late.within(age)
		}
		return Span{From: endOfTime, Below: 0}
	}
	return Span{
		From:  endOfTime - vouchedFor(a, func(host core.HostID) uint64 { return endOfTime - said(host).From }),
		Below: vouchedFor(a, func(host core.HostID) uint64 { return said(host).Below }),
	}
}

// AskLate asks the voters in which slots rounds have failed late within an age, and how long ago the last did.
// If it returns nil, it calls done once, later, with whether a quorum has answered.
func (l *Log) AskLate(age time.Duration, done func(slots Span, ago time.Duration, heard bool)) error {
	k := l.newLookup(l.present(), 1)
	k.unknown.Add(0)
	k.enough = k.heardAnyQuorum
	k.takeItsTime()
	return k.run(func() {
		all, recency := lateRun{Span: Span{From: endOfTime, Below: 0}}, uint64(0)
		for _, a := range k.electorates {
			if slots := k.lateWithin(a, age); slots.From < slots.Below {
				all = all.join(lateRun{Span: slots})
			}
			recency = max(recency, vouchedFor(a, func(host core.HostID) uint64 {
				if report := k.reports[host]; report != nil && len(report.late) > 0 {
					return endOfTime - report.late[len(report.late)-1].seconds
				}
				return 0
			}))
		}
		done(all.Span, time.Duration(min(endOfTime-recency, uint64(age/time.Second)))*time.Second, k.heardAnyQuorum())
	})
}
