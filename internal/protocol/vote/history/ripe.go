package history

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// passedUntil returns the time up to which all has really passed since this host's oldest
// outcome above the mark. A mark over slots that the clocks had only jumped over would bar them for good.
func (l *Log) passedUntil() time.Time {
	from := l.floor()
	if from == 0 {
		if l.packer.first == 0 {
			l.packer.first = l.oldest()
		}
		from = min(l.packer.first, l.present()-1)
	}
	return l.passedSince(from)
}

// passedSince returns the time up to which all has really passed since a slot. A step of the wall clock ages nothing.
func (l *Log) passedSince(from uint64) time.Time {
	times := l.clock.passed()
	if at, has := times.Find(millis(l.spec().SlotStart(from + 1))); has {
		return time.UnixMilli(int64(times[at].Below))
	}
	return l.spec().SlotStart(from)
}

// ripeBelow returns the slot below which all rounds had been kept long enough at some time,
// and are no longer in force. An actuator that starts must still find such a tally.
// It reads one batch of outcomes at most, and sets pruner.scanning if a further call would get further.
func (l *Log) ripeBelow(now time.Time) uint64 {
	p, below := &l.pruner, l.spec().SlotAt(now.Add(-l.keep()))
	span := Span{From: max(p.expiredBelow, l.floor()), Below: below}
	if p.scanning = !span.Empty() && !l.warmedToScan(span); p.scanning {
		return span.From
	}
	slots := l.decided(span, batch)
	for _, slot := range slots {
		record := l.Record(slot)
		l.noteBefore(record) // An earlier release may have stored it.
		if l.inForce(record) {
			return slot
		}
		if !l.CatchingUp() || l.rounds == nil {
			p.expiredBelow = slot + 1
		}
	}
	if len(slots) < batch {
		return below
	}
	p.scanning = p.expiredBelow > slots[0]
	return slots[batch-1] + 1
}

// staysWarm is how long rows that have been read are taken to be in memory.
const staysWarm = 2 * time.Second

// warmedToScan reports whether the first batch of a span has lately been read beside the loop, and else has that done.
func (l *Log) warmedToScan(span Span) bool {
	p := &l.pruner
	if !p.warming && (p.warmFrom != span.From || l.env.Now() >= p.warmUntil) {
		p.warming = true
		l.env.WhenWarm(l.rowsIn(Span{From: span.From, Below: l.present()}, batch), func() { p.warming, p.warmFrom, p.warmUntil = false, span.From, l.env.Now()+staysWarm })
	}
	return !p.warming
}

func (l *Log) inForce(record *tally.Record) bool {
	return record != nil && record.Saved() && record.Motion.Expires(l.env.Chain).After(l.passedSince(record.Slot.Number))
}

// markBefore returns where a mark goes that may reach to a slot: just after the last round of the last whole step.
func (l *Log) markBefore(slot uint64) uint64 {
	last := l.LastDecided(l.spec().SlotAt(l.spec().SlotStart(slot).Truncate(l.step(markEvery))))
	if last == 0 {
		return 0
	}
	return last + 1
}

// Stranded reports whether a slot lies in a term that has ended, and has lost so many voters that nobody may ever
// know more of it, or its only voter has lost it. Archiving and pruning go past such a slot, or one bad day would stop both for good.
func (l *Log) Stranded(slot uint64) bool {
	return (l.lost(slot) && l.debt.comparison == nil) || l.votersLost(slot)
}

// votersLost is Stranded by the slot's term alone. Within one term, it holds from some slot on.
func (l *Log) votersLost(slot uint64) bool {
	term := l.judge.TermAt(l.id, slot)
	if _, ended := l.judge.End(l.id, term); !ended && !l.spec().Retired {
		return false
	}
	for next := l.successor(term); l.passedOver(next); next = l.successor(next) {
		if a, err := l.term(next); err == nil && !l.beginsAfter(a, slot) && l.depleted(a) {
			return true
		}
	}
	a, err := l.term(term)
	return err == nil && l.depleted(a)
}

// depleted reports whether some of an electorate's voters have been revoked, quarantined or readmitted, and the rest are
// too few to be each other's referees. A voter that has rotated its key keeps the old one.
func (h *History) depleted(a tally.Agreement) bool {
	left := h.survivors(a)
	if left.Count() == len(a.Members) {
		return false
	}
	for member := range left.All() {
		if !agreement.Referees(a, left, nil, member) {
			return true
		}
	}
	return left.Count() == 0
}

// survivors returns the voters that have not been revoked, quarantined or readmitted.
func (h *History) survivors(a tally.Agreement) wire.Bits {
	return membersWhere(a, func(host core.HostID) bool {
		return h.inMesh(host) && h.env.Chain.Continues(host, a.Manifest.Hosts[host].Key)
	})
}
