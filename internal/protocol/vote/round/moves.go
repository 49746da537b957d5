package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// moveSlots gives open slots to the new terms that will close them.
func (a *authority) moveSlots() {
	for _, sl := range a.live() {
		electorate, err := a.terms.Agreement(sl.Slot.Number)
		if err != nil || electorate.Slot.Term <= sl.Slot.Term {
			continue
		}
		if sl.opening != nil {
			sl.leave()
		}
		if sl.gone {
			continue
		}
		// The slot stays on this host's books, so it is not marked as dropped.
		sl.release()
		moved := a.newSlot(electorate, *sl.under(electorate.Slot), false)
		// The agents may have been shown a motion, by an earlier incarnation too, and must see no other under the new term.
		moved.voting = voting{followed: sl.voting.followed, newest: sl.voting.newest, ballotCast: sl.voting.followed != nil || sl.restarted || sl.View > 0}
	}
}

// cedeStoppedSlots moves the overdue slots that lie between a term's stop and a later start of the next.
func (a *authority) cedeStoppedSlots() {
	for _, sl := range a.live() {
		number := sl.Slot.Number
		if stop := a.terms.FirstStop(a.terms.Next(a.terms.At(number))); sl.closing.left && a.terms.Cedes(stop, number) {
			a.terms.Cede(stop, number)
		}
	}
}

// termSlots shows package term an authority's open slots and its lease. It implements term.Slots.
type termSlots struct{ a *authority }

func (t termSlots) Move() { t.a.moveSlots() }

func (t termSlots) Witnessed(record *tally.Record) bool {
	sl := t.a.slots[record.Slot.Number]
	return sl != nil && sl.witnessed(record)
}

func (t termSlots) Sync(done func(error)) { t.a.lease.sync(done) }
