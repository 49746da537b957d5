package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// openSlots shows history an authority's slots that have no outcome. It implements history.Rounds.
type openSlots struct{ a *authority }

func (o openSlots) LastOpen(below uint64) uint64 { return o.a.lastPending(o.a.id, below) }

// state returns a slot's state from memory or from disk, or nil.
func (o openSlots) state(number uint64) *pending {
	if sl := o.a.slots[number]; sl != nil {
		return &sl.pending
	}
	return o.a.pending(o.a.id, number)
}

func (o openSlots) Open(number uint64) (*tally.Value, Result) {
	if state := o.state(number); state != nil {
		return &state.cause, o.a.pendingResult(state)
	}
	return nil, Result{}
}

func (o openSlots) Share(number uint64) *history.OpenRound {
	state := o.state(number)
	switch sl := o.a.slots[number]; {
	case state == nil || (sl != nil && sl.opening.unannounced()):
		return nil
	case state.Lock == nil:
		return &history.OpenRound{Value: &state.cause}
	}
	return &history.OpenRound{Value: &state.Lock.Value, Lock: state.Lock, Evidence: state.Evidence}
}

func (o openSlots) Wants(round *history.OpenRound) bool {
	if sl := o.a.slots[round.Slot.Number]; sl != nil {
		return sl.Wants(round.Lock)
	}
	stored := o.state(round.Slot.Number)
	return stored == nil || round.Lock.Rank() > stored.Lock.Rank()
}

func (o openSlots) Hear(from core.HostID, round *history.OpenRound) {
	if round.Lock != nil {
		o.a.lockedIn(round.Slot)
	}
	sl, _ := o.a.hear(from, round.Value)
	if sl != nil && sl.Slot == round.Slot && sl.Wants(round.Lock) {
		sl.Keep(round.Lock, round.Evidence)
		sl.store()
	}
}

func (o openSlots) Decide(record *tally.Record) { o.a.decide(record) }

func (o openSlots) PromiseNoStop(slot tally.Slot, done func()) { o.a.promiseNoStop(slot, done) }

func (o openSlots) GoesOn(slot tally.Slot) bool {
	return o.a.takesPartIn(slot) && !o.a.overridden(slot)
}

func (o openSlots) Forget(slots history.Span) {
	for number := o.LastOpen(slots.Below); number >= max(slots.From, 1); number = o.LastOpen(number) {
		cause := &tally.Value{Slot: tally.Slot{Number: number}, Motion: &tally.Motion{}} // The row may be damaged.
		if state := o.state(number); state != nil {
			cause = &state.cause
		}
		if sl := o.a.slots[number]; sl != nil {
			sl.drop()
		}
		o.a.forgetPending(cause)
	}
}

// TermAt goes by the starts alone. Were a ceded slot to count, the next term's voters would wait for its ids before they began it.
func (j judgedTerms) TermAt(id manifest.AuthorityID, number uint64) uint64 {
	return j.termsOf(id).from(number)
}

func (j judgedTerms) End(id manifest.AuthorityID, term uint64) (slot uint64, known bool) {
	t := j.termsOf(id)
	for term = t.next(term); term != 0 && !known; term = t.next(term) {
		slot, known = t.certified.Start(term)
	}
	return slot, known
}

func (j judgedTerms) Start(id manifest.AuthorityID, term uint64) (slot uint64, known bool) {
	return j.termsOf(id).starts.Start(term)
}

func (j judgedTerms) StoppedForNonePassed(id manifest.AuthorityID, since uint64) (gap bool) {
	t := j.termsOf(id)
	if t.certified == nil {
		return false
	}
	last := t.first()
	for _, listed := range t.certified.Starts {
		if t.next(last) != listed.Term {
			passed, err := tally.Of(j.env.Chain, tally.Slot{Authority: id, Term: t.next(last), Number: since})
			if _, stopped := j.env.GetNumber(stopTable, core.RowKey(id, last)); stopped || err != nil || passed.Start().After(passed.Manifest.Issued) {
				return false
			}
			gap = true
		}
		last = listed.Term
	}
	return gap
}

func (j judgedTerms) TakeUp(id manifest.AuthorityID, number uint64) {
	j.called(tally.Slot{Authority: id, Term: j.TermAt(id, number)})
}

// leased returns the times at which an earlier release may have endorsed with no note on disk, those that are too old to be kept included.
func (s *Service) leased(id manifest.AuthorityID) (times history.Spans) {
	inherited := s.leaseOf(id).unnoted
	if len(inherited) == maxInherited {
		times = history.Spans{{Below: inherited[0].From}}
	}
	return times.With(inherited...)
}
