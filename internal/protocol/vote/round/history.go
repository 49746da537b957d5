package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// openSlots shows history an authority's slots that have no outcome. It implements history.Rounds.
type openSlots struct{ a *authority }

func (o openSlots) OpenSlots() history.Spans { return *o.a.pendingSlots(o.a.id) }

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

func (o openSlots) Contested(slots history.Span) bool {
	for number := range o.a.rivalIDs {
		if slots.Has(number) {
			return true
		}
	}
	return false
}

func (o openSlots) Share(number uint64) *history.OpenRound {
	state := o.state(number)
	switch sl := o.a.slots[number]; {
	case state == nil:
		return nil
	case sl != nil && sl.opening.unannounced():
		sl.unlisted = o.a.history.Listed(number)
		return nil
	case state.Lock == nil:
		return &history.OpenRound{Value: &state.cause}
	}
	return &history.OpenRound{Value: &state.Lock.Value, Lock: state.Lock, Evidence: state.Evidence}
}

func (o openSlots) Wants(round *history.OpenRound) bool {
	if o.a.terms.Next(round.Slot.Term) != 0 && !slices.Contains(o.a.idsIn(round.Slot.Number), round.Motion.ID) {
		return true
	}
	if sl := o.a.slots[round.Slot.Number]; sl != nil {
		return sl.Wants(round.Lock)
	}
	stored := o.state(round.Slot.Number)
	return stored == nil || round.Lock.Rank() > stored.Lock.Rank()
}

func (o openSlots) Hear(from core.HostID, round *history.OpenRound) {
	if round.Lock != nil {
		o.a.part.LockedIn(round.Slot)
	}
	sl, _ := o.a.hear(from, round.Value)
	if sl != nil && sl.Slot == round.Slot && sl.Wants(round.Lock) {
		sl.Keep(round.Lock, round.Evidence)
		sl.store()
	}
}

func (o openSlots) IDs(number uint64) []string { return o.a.idsIn(number) }

func (o openSlots) Decide(record *tally.Record) { o.a.decide(record) }

func (o openSlots) PromiseNoStop(slot tally.Slot, done func()) { o.a.part.PromiseNoStop(slot, done) }

func (o openSlots) GoesOn(slot tally.Slot) bool {
	return o.a.part.TakesPartIn(slot) && !o.a.part.Overridden(slot)
}

func (o openSlots) SoundFrom() uint64 { return o.a.vouchedFrom() }

func (o openSlots) Forget(slots history.Span) {
	for number := o.OpenSlots().Last(slots.Below); number >= max(slots.From, 1); number = o.OpenSlots().Last(number) {
		cause := &tally.Value{Slot: tally.Slot{Number: number}, Motion: &tally.Motion{}} // The row may be damaged.
		if state := o.state(number); state != nil {
			cause = &state.cause
		}
		if sl := o.a.slots[number]; sl != nil {
			sl.drop()
		}
		o.a.forgetPending(cause)
		o.a.doubtBelow(number + 1)
	}
}
