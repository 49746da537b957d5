package term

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

// lastBegun returns the newest term that has a start. A forced start is certified long before it is due, and the term before votes on until then.
func (t *Terms) lastBegun() uint64 {
	for i := 0; t.starts != nil && i < len(t.starts.Starts); i++ {
		start := t.starts.Starts[len(t.starts.Starts)-1-i]
		if start.Start <= t.Present() {
			return start.Term
		}
		if a, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: start.Term}); err != nil || a.ForcedFrom == 0 {
			return start.Term
		}
	}
	return t.First()
}

// waits reports whether the newest term lacks its certificate, or is forced and not yet due.
func (t *Terms) waits() bool { return t.Uncertified() || t.Next(t.lastBegun()) != 0 }

// VotesOn reports whether this host has a vote in a term that goes on while the next one waits.
func (t *Terms) VotesOn() bool {
	if !t.TookPart() || !t.waits() {
		return false
	}
	old, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: t.lastBegun()})
	return err == nil && old.Manifest.VotesIn(t.env.Self, t.id)
}

func (p *Part) mayHaveStopped(term uint64) bool {
	return term < p.promises.atStart && term != p.waiting.released
}

// AwaitsRelease reports whether only a restart stops this host at a slot, and the others may yet release it.
// Were the slot ceded meanwhile, it would stay open for as long as the next term waits.
func (p *Part) AwaitsRelease(slot tally.Slot) bool {
	if !p.StoppedAt(slot) || p.HasStopped(slot) || p.hasStartedLater(slot) || p.Overridden(slot) {
		return false
	}
	return p.terms.lastBegun() == slot.Term && p.hasSeen(slot.Term)
}

// hasSeen reports whether this host's disk has seen the last begun term in force, or the forced start that will end it.
func (p *Part) hasSeen(term uint64) bool {
	waited, marked := p.env.GetNumber(MarkTable, core.RowKey(p.id, markWaiting))
	return marked && (waited == term || waited == p.terms.starts.Last().Term)
}

// voteOn notes the term in force on disk, or after a restart asks to be released. Only a host whose disk has seen that term
// in force does so. With an empty one it cannot tell the wait from a term that ended long ago, and whose hosts are now a thief's.
func (p *Part) voteOn() {
	if now := p.env.DateIn(0); now.Near > 0 { // This clock is behind, so its correction will be no jump.
		p.book.firstReading = time.UnixMilli(now.Own + now.Near).Add(-p.env.Now())
	}
	if earliest := p.env.Manifest().Issued.Add(-p.env.Now()); p.book.firstReading.Before(earliest) { // So is one that reads before the manifest's date.
		p.book.firstReading = earliest
	}
	w, key := &p.waiting, core.RowKey(p.id, markWaiting)
	term, certified := p.terms.lastBegun(), max(p.terms.First(), p.terms.starts.Last().Term)
	old, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: term, Number: p.horizon(p.startedAt())})
	if w.stopAsking != nil && w.asked != old.Slot {
		w.stopAsking()
		w.asked = tally.Slot{}
	}
	if err != nil || !p.env.CatchUp.Complete() {
		return
	}
	if waited, _ := p.env.GetNumber(MarkTable, key); waited != certified && !p.mayHaveStopped(certified) {
		p.env.PutNumber(MarkTable, key, certified)
		p.slots.Sync(func(error) {})
	}
	if p.mayHaveStopped(term) && p.hasSeen(term) && w.asked != old.Slot && old.Slot.Number < p.terms.Present() {
		w.asked, w.stopAsking = old.Slot, p.history.AskUnstopped(old, func() {
			w.released = term
			p.bequeath(markReleased, term)
		})
	}
}

// PromiseNoStop answers such a host. The slot must have passed, or a liar could put off every stop for ever.
// Nor may the clock have only jumped over it, or be ahead of half of the neighbours'.
func (p *Part) PromiseNoStop(slot tally.Slot, done func()) {
	now := p.env.DateIn(0)
	present := min(p.terms.Spec().SlotAt(time.UnixMilli(now.Own+min(now.Near, now.Far, 0))), p.terms.Spec().SlotAt(p.book.firstReading.Add(p.env.Now())))
	if p.HasStopped(slot) || slot.Term < p.terms.lastBegun() || p.terms.Next(slot.Term) == 0 || slot.Number >= present {
		return
	}
	p.promises.noStop = max(p.promises.noStop, slot.Number)
	p.env.PutNumber(MarkTable, core.RowKey(p.id, markNoStop), p.promises.noStop)
	p.slots.Sync(func(err error) {
		if err == nil {
			done()
		}
	})
}
