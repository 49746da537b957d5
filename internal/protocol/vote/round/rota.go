package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// rivalry is for how many slots an opener counts as a rival after it last opened.
const rivalry = 3

// rota decides which of an authority's hosts a voter follows. Safety does not rest on it.
type rota struct {
	// acting saved last, in lastSaved. Both mean nothing while lastSaved is 0.
	acting    core.HostID
	lastSaved uint64
	opened    map[core.HostID][2]uint64 // The last two slots in which each opener was heard.
}

func (a *authority) loadRota() {
	const lookBack = 256
	a.rota.opened = map[core.HostID][2]uint64{}
	number := a.currentSlot() + 1
	for range lookBack {
		if number = a.history.LastDecided(number); number == 0 {
			return
		}
		if record := a.history.Record(number); record != nil && record.Saved() {
			a.rota.saved(record.Motion, number)
			return
		}
	}
}

// saved notes a saved round. One from the future was saved under a wrong clock, and gives way to any other.
func (r *rota) saved(m *tally.Motion, current uint64) {
	if m.Slot.Number > r.lastSaved || r.lastSaved > current+1 {
		r.acting, r.lastSaved = m.Opener(), m.Slot.Number
	}
}

// mayOpen reports whether a host is one of the authority's, and in good standing.
func (a *authority) mayOpen(host core.HostID) bool {
	spec := a.spec()
	return !spec.Retired && slices.Contains(spec.Openers, host) && a.env.Manifest().Active(host) && !a.env.Standing.Quarantined(host)
}

// acting returns the host that saved last, or else the first that may open.
func (a *authority) acting() core.HostID {
	if a.rota.lastSaved > 0 && a.mayOpen(a.rota.acting) {
		return a.rota.acting
	}
	openers := a.spec().Openers
	return openers[max(0, slices.IndexFunc(openers, a.mayOpen))]
}

// reserved reports whether a slot belongs to another host than this one, because that host saved the slot before.
func (a *authority) reserved(number uint64, opener core.HostID) bool {
	return a.rota.lastSaved+1 == number && a.rota.acting != opener && a.mayOpen(a.rota.acting)
}

// heard notes that an opener has opened in a slot.
func (r *rota) heard(opener core.HostID, number uint64) {
	if last := r.opened[opener]; last[0] != number {
		r.opened[opener] = [2]uint64{number, last[0]}
	}
}

// place returns where an opener stands in the queue for a slot: the one at 0 is followed at once. Hosts
// that opened lately take turns at that, or else it is the acting host, so that an idle authority need not
// wait. Only earlier slots count, because voters hear this one's motions in different orders and must not split.
// expected says that the first in the queue opened in the last slot, and so is likely to come.
func (a *authority) place(number uint64, opener core.HostID) (place int, expected bool) {
	openers := a.spec().Openers
	rivals := slices.DeleteFunc(slices.Clone(openers), func(host core.HostID) bool {
		last := a.rota.opened[host]
		return !a.mayOpen(host) || !slices.ContainsFunc(last[:], func(n uint64) bool { return n < number && n+rivalry >= number })
	})
	first := a.acting()
	// The acting host keeps every other turn, however many rivals it has.
	others := slices.DeleteFunc(slices.Clone(rivals), func(host core.HostID) bool { return host == first })
	if len(others) > 0 && a.rota.lastSaved+1 != number && (number%2 == 1 || len(others) == len(rivals)) {
		first = others[number/2%uint64(len(others))]
	}
	if opener == first {
		return 0, true
	}
	last := a.rota.opened[first]
	return 1 + int((uint64(slices.Index(openers, opener))+number)%uint64(len(openers))), slices.Contains(last[:], number-1)
}
