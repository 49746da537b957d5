package history

import (
	"cmp"
	"slices"
	"time"
)

// Nothing tells a host that its disk is an old one, so after a start with no voucher it doubts that disk until its referees have answered.

// doubtedIn returns the last slot in which this host may have signed something that it has forgotten.
func (l *Log) doubtedIn() uint64 {
	return max(l.startedIn(), l.slotThen(l.debt.doubtedAt, l.debt.doubtedBy))
}

// slotThen returns the slot of an earlier moment, by what the clock read then or by what it reads now, whichever is later.
// Rounds may have run under either, so a clock that is put back ends no doubt.
func (l *Log) slotThen(at time.Duration, read time.Time) uint64 {
	return l.spec().SlotAt(slices.MaxFunc([]time.Time{read, l.env.Wall().Add(at - l.env.Now())}, time.Time.Compare))
}

// doubt makes this host as unsure of its disk as a restart does.
func (l *Log) doubt() {
	l.debt.doubtedAt, l.debt.doubtedBy = l.env.Now(), l.env.Wall()
	l.forgetReferees()
}

func (l *Log) forgetReferees() {
	d := &l.debt
	d.heardFrom, d.refereed, d.copiedIn = 0, false, 0
	l.env.Disk.Delete(stateTable, l.key(rowRefereed))
}

// heardFrom returns the slot from which this host has forgotten nothing that it signed, however old its disk was.
func (l *Log) heardFrom() uint64 { return cmp.Or(l.debt.heardFrom, l.doubtedIn()+1) }

// noteRefereed ends the doubt about the slots from a given one on. The note on disk serves only a start that knows its disk.
func (l *Log) noteRefereed(from uint64) {
	l.debt.refereed, l.debt.heardFrom = true, from
	l.env.Bequeath(stateTable, l.key(rowRefereed), from)
}

// loadRefereed spares a host the doubt if it had none before, and its disk is known to be no old one.
func (l *Log) loadRefereed() {
	if from, ok := l.env.Bequest(stateTable, l.key(rowRefereed)); ok {
		l.noteRefereed(from)
	}
}
