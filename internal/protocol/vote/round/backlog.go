package round

import "slices"

// maxLive bounds the overdue slots of one term that a host takes up, and twice that those of all terms in memory. Others wait on disk.
// The bound is by term, so that slots which a lost electorate can never close crowd out none of its successor's.
// Rounds that are still running do not count: there is one a period at most, and each ends by its deadline.
const maxLive = 64

// overdue returns the slots in memory whose time is up, oldest first.
func (a *authority) overdue() []*slot {
	now := a.env.Wall()
	return slices.DeleteFunc(a.live(), func(sl *slot) bool {
		return !sl.closing.left && now.Before(sl.cause.Motion.Opened.Add(sl.Deadline))
	})
}

// due counts a term's overdue slots that have begun. The others were opened under a clock that was ahead, and must not crowd them out.
func (a *authority) due(term uint64) (count int) {
	present := a.currentSlot()
	for _, sl := range a.overdue() {
		if sl.Slot.Term == term && sl.Slot.Number <= present {
			count++
		}
	}
	return count
}

// reload takes up each term's newest slots that wait on disk, those that have begun first.
// Before all come those with a kept record, which may have been called saved, and can end though no other can.
func (a *authority) reload() {
	for number := a.lastKept(a.currentSlot() + 1); number > 0 && a.keptInMemory() < maxLive/4; number = a.lastKept(number) {
		a.slot(number)
	}
	for number := a.lastPending(a.id, a.currentSlot()+1); number > 0 && len(a.overdue()) < 3*maxLive/2; number = a.lastPending(a.id, number) {
		if a.due(a.terms.At(number)) < maxLive/2 {
			a.slot(number)
		} else {
			start, _ := a.terms.Starts().Start(a.terms.From(number))
			number = min(number, start)
		}
	}
	for number := a.lastPending(a.id, endOfTime); number > 0 && len(a.slots) < maxLive/2; number = a.lastPending(a.id, number) {
		a.slot(number)
	}
}

func (a *authority) lastKept(below uint64) uint64 {
	number, _, _ := a.env.LastRow(keptTable, a.id, below)
	return number
}

func (sl *slot) keepsRecord() bool { return sl.keeping.record != nil }

func (a *authority) keptInMemory() int {
	return len(a.slots) - len(slices.DeleteFunc(a.live(), (*slot).keepsRecord))
}

// makeRoom drops an overdue slot if there are too many: the one furthest ahead of the clock, or else the oldest.
func (a *authority) makeRoom() {
	if len(a.slots) < 2*maxLive {
		return
	}
	switch overdue := a.overdue(); {
	case len(overdue) < 2*maxLive:
	case overdue[len(overdue)-1].Slot.Number > a.currentSlot():
		overdue[len(overdue)-1].drop()
	default:
		overdue[0].drop()
	}
}
