package history

import "slices"

// A slot that cannot close must hold up no pruning, and must never be forced shut. So a mark lists such slots as exceptions. They keep
// their locks, and close as any other does. A slot is archived once any mark covers it, and no voter signs a mark that would take that back.

// maxExceptions bounds the spans that a mark excepts. It ends before the next.
const maxExceptions = 64

// covers returns the slots that a mark calls archived, as far as a given one.
func (m *Mark) covers(below uint64) Spans { return Spans{{From: 0, Below: below}}.Minus(m.Except) }

// except returns the exceptions that are left of some, which reached to a slot, once a mark has been taken as far as below.
func (m *Mark) except(earlier Spans, reached, below uint64) Spans {
	return earlier.With(m.Except.Within(Span{From: reached, Below: endOfTime})...).Minus(m.covers(below))
}

// archived returns all the slots that this host knows to be archived.
func (l *Log) archived() Spans {
	return Spans{{From: 0, Below: l.archivedBelow()}}.Minus(l.marks.excepted)
}

// reopens reports whether a mark excepts a slot that is archived already.
func (l *Log) reopens(m *Mark) bool { return len(m.Except.Within(l.archived()...)) > 0 }

// closable returns this host's slots of a span that have no outcome, and may yet get one or may have had one.
func (l *Log) closable(within Span) Spans {
	spans := l.locked().Within(within)
	for run := range l.openSlots().Parts(within) {
		if l.debt.comparison != nil || !l.Stranded(run.From) && !l.Stranded(run.Below-1) {
			spans = append(spans, run)
			continue
		}
		for slot := run.From; slot < run.Below; slot++ {
			// A pruned slot keeps only one id.
			if !l.Stranded(slot) || l.mayBeSaved(slot) || slot >= l.RememberedFrom() && len(l.rounds.IDs(slot)) > 1 {
				spans = append(spans, Span{From: slot, Below: slot + 1})
			}
		}
	}
	return spans.With()
}

// unvouched returns the slots below a given one of which this host has no reason to say that they are archived.
func (l *Log) unvouched(below uint64) Spans {
	m, byArchivers := &l.marks, Spans{}
	if archivers := l.trustedArchivers(); len(archivers) >= MinArchivers {
		byArchivers = Spans{{From: 0, Below: endOfTime}}
		for _, archiver := range archivers {
			byArchivers = byArchivers.Within(m.receipts[archiver].covers...)
		}
	}
	vouched := byArchivers.With(Span{From: 0, Below: max(m.shown, m.dropped)}).Minus(l.closable(Span{Below: below}))
	return Spans{{From: 0, Below: below}}.Minus(vouched).Minus(l.archived())
}

// receipt is an archiver's word that it holds every outcome of some slots, which lie below a given one.
type receipt struct {
	below  uint64
	covers Spans
}

// newMark returns the highest mark up to a slot that this host can ask for, by its own reasons or as an archiver.
func (l *Log) newMark(term, below uint64, asArchiver bool) *Mark {
	except := l.unvouched(below)
	if asArchiver {
		except = l.unsettled().With(l.closable(Span{Below: below})...).Within(Span{From: 0, Below: below}).Minus(l.archived())
	}
	if len(except) > maxExceptions {
		below, except = except[maxExceptions].From, except[:maxExceptions]
	}
	mark := &Mark{Except: except, Unnamed: l.marks.unnamed.Within(Span{From: 0, Below: below}).JoinOldest(maxUnnamed)}
	mark.Slot.Authority, mark.Slot.Term, mark.Slot.Number = l.id, term, below
	return mark
}

// forgetArchived drops the open slots that have been archived, and returns the oldest, or 0.
func (l *Log) forgetArchived() (oldest uint64) {
	for _, span := range slices.Backward(l.archived()) {
		if open := slices.Collect(l.openSlots().Numbers(span)); len(open) > 0 {
			oldest = open[0]
			for _, slot := range slices.Backward(open) {
				l.keepLockedID(slot)
			}
			l.rounds.Forget(span)
		}
	}
	return oldest
}

// needsFrom returns the first slot of which this host must know what its peers do.
func (l *Log) needsFrom() uint64 {
	return min(l.keepsFrom(), append(slices.Clip(l.marks.excepted), Span{From: endOfTime})[0].From)
}
