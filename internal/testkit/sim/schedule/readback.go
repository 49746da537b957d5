package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// readable returns the listed slots up to the last whose tallies any healthy host must now be able to read.
func (a authority) readable(healthy []core.HostID, last uint64) (slots []uint64) {
	first := a.spec().SlotAt(sim.Epoch)
	for slot := first; slot <= last && slot < first+listedSlots; slot++ {
		v := a.outcomes.decided[place{a.id, slot}]
		if v != nil && v.Saved() && (len(a.holders(healthy, slot)) > 0 || v.Slot.Term >= a.since && a.closable(healthy, slot)) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// demandTallies is T2. A listing owes the tallies that were saved when it began, so one that is saved meanwhile is demanded of another.
func (a authority) demandTallies(reader core.HostID, healthy []core.HostID, last uint64) {
	for again := true; again; {
		owed := a.readable(healthy, last)
		for _, r := range a.demandListing(reader) {
			if !slices.Contains(owed, r.Slot) {
				continue
			}
			a.count("tallies read back")
			if r.State != round.Saved && r.State != round.Archived {
				a.broke("T2", "slot %d of authority %d saved a tally, which hosts %v hold, but host %d lists it as %v: %s", r.Slot, a.id, a.holders(healthy, r.Slot), reader, r.State, r.Reason)
			}
		}
		again = slices.ContainsFunc(a.readable(healthy, last), func(slot uint64) bool { return !slices.Contains(owed, slot) })
	}
}
