package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// waiting lets a replaced term go on while the next one waits, even if its voters restart, and so may have forgotten a stop.
type waiting struct {
	// asked is the last slot at which this host could have signed that stop. The others are asked about it until stopAsking.
	asked      tally.Slot
	stopAsking func()
	// released is the term in which their answers have shown that no such stop can be certified.
	released uint64
}

func (a *authority) mayHaveStopped(term uint64) bool {
	return term < a.promises.atStart && term != a.waiting.released
}

// voteOn notes the term in force on disk, or after a restart asks to be released. Only a host whose disk has seen that term
// in force does so. With an empty one it cannot tell the wait from a term that ended long ago, and whose hosts are now a thief's.
func (a *authority) voteOn() {
	if now := a.env.DateIn(0); now.Near > 0 { // This clock is behind, so its correction will be no jump.
		a.firstReading = time.UnixMilli(now.Own + now.Near).Add(-a.env.Now())
	}
	if earliest := a.env.Manifest().Issued.Add(-a.env.Now()); a.firstReading.Before(earliest) { // So is one that reads before the manifest's date.
		a.firstReading = earliest
	}
	w, key := &a.waiting, core.RowKey(a.id, markWaiting)
	term := max(a.terms.first(), a.terms.starts.Last().Term)
	old, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term, Number: a.horizon(a.startedAt())})
	if w.stopAsking != nil && w.asked != old.Slot {
		w.stopAsking()
		w.asked = tally.Slot{}
	}
	if err != nil || !a.env.CatchUp.Complete() {
		return
	}
	switch waited, _ := a.env.GetNumber(markTable, key); {
	case waited != term && !a.mayHaveStopped(term):
		a.env.PutNumber(markTable, key, term)
		a.lease.sync(func(error) {})
	case waited == term && a.mayHaveStopped(term) && w.asked != old.Slot && old.Slot.Number < a.currentSlot():
		w.asked, w.stopAsking = old.Slot, a.history.AskUnstopped(old, func() { w.released = term })
	}
}

// promiseNoStop answers such a host. The slot must have passed, or a liar could put off every stop for ever.
// Nor may the clock have only jumped over it, or be ahead of half of the neighbours'.
func (a *authority) promiseNoStop(slot tally.Slot, done func()) {
	now := a.env.DateIn(0)
	present := min(a.spec().SlotAt(time.UnixMilli(now.Own+min(now.Near, now.Far, 0))), a.spec().SlotAt(a.firstReading.Add(a.env.Now())))
	if a.hasStopped(slot) || slot.Term < a.terms.from(endOfTime) || a.terms.next(slot.Term) == 0 || slot.Number >= present {
		return
	}
	a.promises.noStop = max(a.promises.noStop, slot.Number)
	a.env.PutNumber(markTable, core.RowKey(a.id, markNoStop), a.promises.noStop)
	a.lease.sync(func(err error) {
		if err == nil {
			done()
		}
	})
}
