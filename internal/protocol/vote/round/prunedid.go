package round

import (
	"fmt"
	"time"
)

const (
	// maxRecalled bounds the pruned rounds that are kept for their proposers, and those that are being read. Other proposals wait.
	maxRecalled = 64
	// recalledFor is how long a read's answer is kept, even if no archiver gave the round.
	recalledFor = 5 * time.Second
)

// ErrIDPruned is ErrIDInUse where the question may be the very same, so that a new id could give its order twice.
var ErrIDPruned = fmt.Errorf("%w in a round that has been pruned", ErrIDInUse)

// recall returns an id's pruned round with its motion, once an archiver has given that.
func (a *authority) recall(id string, pruned Result) (Result, error) {
	slot := pruned.Slot
	read, asked := a.recalled[slot]
	switch {
	case read.State == Saved && read.Motion.ID == id:
		return read, nil
	case read.Record != nil || read.Unheld || len(a.env.Manifest().Archivers) == 0 || !a.history.Archived(slot):
		return pruned, fmt.Errorf("%w: look up slot %d in the operator's archive before you ask again under any id", ErrIDPruned, slot)
	case !asked:
		a.readPruned(slot)
	}
	return pruned, &BusyError{Reason: fmt.Errorf("%w, and this host is asking the archivers for slot %d", ErrIDPruned, slot), RetryAfter: recheckAfter, OnlyThis: true}
}

func (a *authority) readPruned(slot uint64) {
	if len(a.recalled) >= maxRecalled {
		return
	}
	keep := func(read Result) {
		a.recalled[slot] = read
		a.env.After(recalledFor, func() { delete(a.recalled, slot) })
	}
	a.recalled[slot] = Result{}
	if a.Read(a.id, slot, keep) != nil {
		keep(Result{})
	}
}
