package history

import (
	"cmp"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// DefaultKeep is the default of History.KeepFor.
	DefaultKeep = 24 * time.Hour
	// An archiver fetches an authority's new outcomes every followEvery, and marks advance in steps of markEvery. A short time to keep shortens both.
	followEvery, markEvery = time.Minute, time.Hour
	stepsPerKeep           = 4
	// passAfter is how long an archiver waits for a slot to be settled before it goes on to the next.
	passAfter = 10 * time.Minute
)

// archiver follows an authority on a host that the manifest names to keep all outcomes.
type archiver struct {
	running bool
	// refills holds what is left to copy from each host that may hold pruned outcomes.
	refills map[core.HostID]*draw
}

// archivedHere returns the slot below which this host, as an archiver, holds every outcome that no mark covered when it got there.
func (l *Log) archivedHere() uint64 {
	below, _ := l.state(rowArchived)
	return below
}

// keep returns how old a round must be before this host agrees that archivers alone may hold it.
func (h *History) keep() time.Duration { return cmp.Or(h.env.Manifest().ArchiveKeep, h.KeepFor) }

func (h *History) step(longest time.Duration) time.Duration {
	return min(longest, h.keep()/stepsPerKeep)
}

func (l *Log) archiveSoon() {
	if l.archives() && !l.archiver.running {
		l.archiver.running = true
		if l.debt.term == 0 {
			l.owe()
		}
		l.refill(l.archivedHere()) // Its disk may be new or old, and no voter may be left to show it a mark.
		l.skipToMark()
		l.env.After(time.Duration(l.env.Rand.Int64N(int64(l.step(followEvery)))), l.archive)
	}
}

// skipToMark leaves to a refill the slots that a mark has passed while this host was no archiver, or before its disk was lost.
func (l *Log) skipToMark() {
	if from := l.archivedHere(); l.archives() && from < l.archivedBelow() {
		l.refill(from)
		l.setUnsettled(l.unsettled().With(l.marks.excepted.Within(Span{From: from, Below: endOfTime})...))
		l.setState(rowArchived, l.archivedBelow())
	}
}

// archive settles the next slots: it keeps their outcomes, or learns from a quorum that they have none.
func (l *Log) archive() {
	if !l.archives() { // Another archiver's marks may pass it by from now on.
		l.archiver.running = false
		return
	}
	l.skipToMark()
	l.resumeRefill()
	from := l.archivedHere()
	later := func() { l.retryUnsettled(func() { l.env.After(l.step(followEvery), l.archive) }) }
	end := l.spec().SlotAt(l.env.Wall().Add(-l.spec().Deadline))
	switch {
	case l.env.Disk.Err() != nil || from >= end:
		later()
	case from == 0:
		l.findStart(later)
	default:
		l.archivePage(Span{From: from, Below: min(from+MaxSpan, end)}, later)
	}
}

// findStart begins the archive at this host's oldest outcome, once a quorum says that it has none older.
func (l *Log) findStart(later func()) {
	err := l.askOldest(func(oldest uint64) {
		own := l.oldest()
		if oldest == 0 { // It can give no receipt yet, but its copies already guard against a loss.
			l.copy(Span{From: 0, Below: l.present()}, 0)
		} else if own > oldest {
			l.copy(Span{From: 0, Below: own}, 0)
		}
		if own > oldest || own == endOfTime {
			later()
			return
		}
		l.setState(rowArchived, own)
		l.archive()
	})
	if err != nil {
		later()
	}
}

func (l *Log) archivePage(span Span, later func()) {
	l.settle(span, false, func(settled Spans, heardQuorum bool) {
		below := settled.Skip(span.From)
		if old := min(span.Below, l.spec().SlotAt(l.passedSince(span.From).Add(-l.step(passAfter)))); heardQuorum && old > below {
			if unsettled := l.unsettled().With(Spans{{From: below, Below: old}}.Minus(settled)...); len(unsettled) <= maxExceptions {
				l.setUnsettled(unsettled)
				below = settled.Skip(old)
			}
		}
		l.setState(rowArchived, below)
		if below == span.From+MaxSpan {
			l.env.After(max(batchPause, time.Duration(len(l.env.Manifest().Authorities))*requestGap), l.archive)
			return
		}
		l.giveReceipt(below)
		later()
	})
}

// unsettled returns the slots that this archiver has gone past, though they may yet get an outcome.
func (l *Log) unsettled() Spans {
	spans, _ := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowUnsettled)), interval.ReadSet)
	return spans
}

func (l *Log) setUnsettled(spans Spans) {
	l.env.Disk.Put(stateTable, l.key(rowUnsettled), tally.Encode(spans.Newest()))
}

// retryUnsettled asks again about a page of those slots, and about more for as long as that settles any. Then it calls done.
func (l *Log) retryUnsettled(done func()) {
	left := l.unsettled().Minus(l.archived())
	if len(left) == 0 {
		done()
		return
	}
	span := left[l.env.Rand.IntN(len(left))]
	l.settle(Span{From: span.From, Below: min(span.Below, span.From+MaxSpan)}, false, func(settled Spans, _ bool) {
		if l.setUnsettled(l.unsettled().Minus(l.archived()).Minus(settled)); len(settled) == 0 {
			done()
			return
		}
		l.env.After(batchPause, func() { l.retryUnsettled(done) })
	})
}

// giveReceipt tells the voters how far they may prune by this host's word, once that much is on its disk.
func (l *Log) giveReceipt(held uint64) {
	ripe := l.ripeBelow(l.env.Wall())
	if l.pruner.scanning {
		l.env.After(batchPause, func() { l.giveReceipt(held) })
		return
	}
	below := l.markBefore(min(held, ripe))
	if l.certified(below) {
		return
	}
	l.env.Disk.Sync(func(err error) {
		if err == nil {
			l.certify(below, true)
		}
	})
}

// Archiving is how an archiver is getting on with the authority that it is furthest behind with.
type Archiving struct {
	// Behind is the age of the oldest slot that it has not settled. Nobody prunes from there on by its word.
	Behind time.Duration
	// Refilling is set while it may lack outcomes that only other archivers hold. None of their disks should be replaced meanwhile.
	Refilling bool
}

// Archiving returns this host's progress as an archiver, and false if it is none.
func (h *History) Archiving() (a Archiving, isArchiver bool) {
	if !h.archives() {
		return a, false
	}
	for _, l := range h.logs {
		here := l.archivedHere()
		if here != 0 {
			a.Behind = max(a.Behind, h.env.Wall().Sub(l.spec().SlotStart(here)))
		}
		a.Refilling = a.Refilling || here < l.archivedBelow() || l.refilling()
	}
	return a, true
}
