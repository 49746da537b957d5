package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Each motion names the round before it, so a follower can tell that it lacks one, even once that is pruned. But an opener that was cut
// off names an older round. Hosts note the rounds that are left unnamed so, and each mark lists all those below it.

// maxUnnamed bounds the spans of that list. The oldest are joined.
const maxUnnamed = 32

// noteKept looks for an unnamed round on both sides of a record that has just been stored.
func (l *Log) noteKept(record *tally.Record) {
	slot := record.Slot.Number
	l.noteBefore(record)
	if l.marks.excepted.Has(slot) { // The next round may have been pruned.
		l.addUnnamed(Span{From: slot, Below: slot + 1})
	}
	for _, next := range l.decided(Span{From: slot + 1, Below: endOfTime}, 1) {
		l.noteBefore(l.Record(next))
	}
}

// noteBefore notes the last outcome before a record, which may be nil, if the record's motion passes over it.
func (l *Log) noteBefore(record *tally.Record) {
	if record == nil || record.Motion.Previous+1 >= record.Slot.Number {
		return
	}
	last := l.LastDecided(record.Slot.Number)
	if floor := l.floor(); floor <= record.Slot.Number {
		last = max(last+1, floor) - 1 // A mark lies just after a round.
	}
	if last > record.Motion.Previous {
		l.addUnnamed(Span{From: last, Below: last + 1})
	}
}

func (l *Log) addUnnamed(spans ...Span) {
	m := &l.marks
	if all := m.unnamed.With(spans...).JoinOldest(interval.MaxSpans); !slices.Equal(all, m.unnamed) {
		m.unnamed = all
		l.env.Disk.Put(stateTable, l.key(rowUnnamed), tally.Encode(all))
	}
}

// hidesUnnamed reports whether a mark would archive a round that this host knows to be unnamed, and does not list it.
func (l *Log) hidesUnnamed(mark *Mark) bool {
	return len(l.marks.unnamed.Within(mark.covers(mark.Slot.Number)...).Minus(l.archived()).Minus(mark.Unnamed)) > 0
}

// Unnamed returns the archived slots of a span that may have held a round which the next does not name. Those at the ends of each run surely did.
func (l *Log) Unnamed(span Span) (maybe, surely Spans) {
	if maybe = l.marks.unnamed.Within(span); len(maybe) == 0 {
		return nil, nil
	}
	for _, run := range l.marks.unnamed {
		surely = append(surely, Span{From: run.From, Below: run.From + 1}, Span{From: run.Below - 1, Below: run.Below})
	}
	maybe = maybe.Within(l.archived()...)
	return maybe, surely.With().Within(maybe...)
}

// Joined returns the span in which the next mark may list empty slots among the unnamed ones.
func (l *Log) Joined() Span {
	if unnamed := l.marks.unnamed; len(unnamed) > maxUnnamed {
		return Span{From: unnamed[0].From, Below: unnamed[len(unnamed)-maxUnnamed].Below}
	}
	return Span{}
}

// LastUnnamed returns the last archived slot below a given one that surely held an unnamed round, or 0.
func (l *Log) LastUnnamed(below uint64) uint64 {
	if _, surely := l.Unnamed(Span{From: 0, Below: below}); len(surely) > 0 {
		return surely[len(surely)-1].Below - 1
	}
	return 0
}

// MayHide reports whether a slot that has been read without an outcome may have had one, whatever the next motion names.
func (l *Log) MayHide(r *Result) bool {
	if r.Record != nil || r.State == Empty {
		return false
	}
	maybe, surely := l.Unnamed(Span{From: r.Slot, Below: r.Slot + 1})
	// No mark says yet whether the last pruned round is named.
	suspect := len(maybe) > 0 || r.Slot+1 == l.ArchivedBelow()
	return l.lost(r.Slot) || len(surely) > 0 || (suspect && !r.Unheld)
}
