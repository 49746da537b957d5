package round

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// The refusals that tell an opener of a rival.
const (
	refusedForClaim = "another host has claimed the slot"
	refusedForRival = "it follows another round in this slot"
)

const waitsForOwnSlot = "this host's last round lost to a rival, so it waits for a slot that it owns"

// rota is this host's part in the turns of an authority's hosts. Package standby has the rules.
type rota struct {
	// claims are those that openers go by. Voters go by timely, which leaves out each slot that was claimed too late.
	claims, timely standby.Claims
	repeater       core.Timer
	// waiting is set while a proposal here waits for a slot.
	waiting bool
	// named is the last slot for which a proposal here has waited by name.
	named uint64
	// yielded is the last slot that this host has yielded, among those that its claim no longer lists.
	yielded uint64
	// answeredIn is the last slot in which this host has answered a claim on that same slot.
	answeredIn uint64
	// askedIn is the last slot that this host has asked the other openers to yield, from firstAsked to lastAsked.
	askedIn               uint64
	firstAsked, lastAsked time.Time
	// saved is the newest round that any host has saved, or nil.
	saved *tally.Motion
	// lostIn, unless 0, is a slot in which a rival cost this host its round, and savedIn the last in which it saved one.
	lostIn, savedIn uint64
	// stillSince, unless 0, is the slot since which this standby has claimed nothing for lack of processor time.
	stillSince uint64
}

func (s *Service) watchTurns() {
	s.env.Ports[core.PortClaim] = s.onClaim
	s.Motions.Watch(func(open Open) {
		s.authorities[open.Motion.Slot.Authority].omissions.noteShown(open.Motion.Slot.Number)
	})
	s.Results.Watch(func(r Result) {
		if a := s.authorities[r.Authority]; a != nil {
			a.noteResult(&r)
			a.noteOmission(&r)
			a.lately.silent = a.lately.silent || r.State == Saved && r.Count.Silent > 0
		}
	})
}

// mayOpen reports whether a host opens for the term in force or for the newest, and is in good standing.
func (a *authority) mayOpen(host core.HostID) bool {
	return !a.spec().Retired && slices.Contains(a.terms.openers(), host) && a.env.Manifest().Active(host) && !a.env.Standing.Quarantined(host)
}

// hasTurns is mayOpen, except for a host whose key keeps running twice.
func (a *authority) hasTurns(host core.HostID) bool {
	return a.mayOpen(host) && !a.env.Presence.RepeatedTwin(host)
}

// order returns the hosts that may open a slot, those with the better right first.
func (a *authority) order(number uint64) []core.HostID {
	var ahead, behind []core.HostID
	for _, host := range standby.Order(a.terms.openers(), number) {
		if a.hasTurns(host) {
			ahead = append(ahead, host)
		} else if a.mayOpen(host) {
			behind = append(behind, host)
		}
	}
	return append(ahead, behind...)
}

// outranked is all that a voter asks about turns.
func (a *authority) outranked(number uint64, opener core.HostID) bool {
	return a.rota.timely.Outranked(a.order(number), number, opener)
}

// acting returns the host that needs no claim for a slot: the one that opened the newest round, unless that found no
// quorum, and then the one that saved last. Failing those, it is the first in good standing.
func (a *authority) acting(number uint64) core.HostID {
	newest, _ := a.history.Held(a.history.LastUsed(a.currentSlot() + 1))
	motion := newest.Motion
	if a.foundNoQuorum(motion, number) {
		motion = a.rota.saved
	}
	if motion != nil && a.hasTurns(motion.Opener()) {
		return motion.Opener()
	}
	return a.firstInGoodStanding()
}

func (a *authority) firstInGoodStanding() core.HostID {
	openers := a.terms.openers()
	return openers[max(0, slices.IndexFunc(openers, a.hasTurns))]
}

// needsOwnSlot reports whether a rival has cost this host a round, as a late or hidden claim can. It then opens only a slot that it owns.
func (a *authority) needsOwnSlot() bool {
	return len(a.terms.openers()) > 1 && a.rota.lostIn > a.rota.savedIn
}

func (a *authority) owns(number uint64) bool {
	return standby.NextOwned(a.terms.openers(), number, a.env.Self) == number
}

// foundNoQuorum reports whether a round, which may be nil, is newer than the last saved one and will have had its time to gather
// ballots when a given slot begins, and has no tally. One with a tally is only slow.
func (a *authority) foundNoQuorum(m *tally.Motion, number uint64) bool {
	if m == nil || a.rota.saved == nil || m.Slot.Number <= a.rota.saved.Slot.Number {
		return false
	}
	sl := a.slots[m.Slot.Number]
	return a.spec().SlotStart(number).Sub(m.Opened) > a.spec().Deadline*3/4 && (sl == nil || !sl.cause.Saved())
}

// savedLast reports whether this host saved the last round. It may ask for a slot even while another is acting, since that one may be stalling.
func (a *authority) savedLast() bool {
	return a.rota.saved != nil && a.rota.saved.Opener() == a.env.Self
}

// notMyTurn says why a slot is not this host's to open, or returns "".
func (a *authority) notMyTurn(number uint64) string {
	self, order := a.env.Self, a.order(number)
	holder, claimed := a.rota.claims.Holder(order, number)
	switch {
	case claimed && holder != self:
		return fmt.Sprintf("host %s has claimed slot %d", a.hostName(holder), number)
	case a.needsOwnSlot() && (!claimed || !a.owns(number)):
		return waitsForOwnSlot
	case !claimed && a.acting(number) != self && !a.savedLast():
		return "this host is a standby, and must claim a slot ahead"
	}
	return ""
}

// awaitTurn claims what a proposal needs that cannot open yet: the one slot that it names, or with 0 the
// slots up to this host's own. The latter needs no claim while this host has the authority to itself.
func (a *authority) awaitTurn(wanted uint64) {
	present, first := a.currentSlot(), standby.FirstClaimable(a.spec(), a.env.Wall())
	a.rota.waiting, a.rota.named = true, max(a.rota.named, wanted)
	if wanted == 0 && a.acting(present) == a.env.Self && a.notMyTurn(present) == "" && a.notMyTurn(present+1) == "" && len(a.rota.claims[a.env.Self].Slots) == 0 {
		return
	}
	from := max(wanted, first)
	own := standby.NextOwned(a.terms.openers(), from, a.env.Self)
	last := own
	if wanted != 0 {
		last = wanted
	}
	if a.needsOwnSlot() {
		from = own
	}
	held := a.rota.claims[a.env.Self].Slots
	slots := slices.DeleteFunc(slices.Clone(held), func(number uint64) bool {
		return number < present || number > present+standby.Reach
	})
	for number := from; number <= last; number++ {
		slots = append(slots, number)
	}
	slots = slices.Compact(slices.Sorted(slices.Values(slots)))
	if !slices.Equal(slots, held) {
		a.claim(slots)
	}
}

// takeTurn notes that this host has opened the present slot.
func (a *authority) takeTurn(m *tally.Motion) {
	a.rota.waiting, a.rota.lostIn = false, 0
	a.giveBackAfter(max(m.Slot.Number, a.rota.named))
}

// giveBackAfter gives back the claimed slots after a given one, but not this host's own, which it will need if its round is lost.
func (a *authority) giveBackAfter(last uint64) {
	held := a.rota.claims[a.env.Self].Slots
	kept := slices.DeleteFunc(slices.Clone(held), func(number uint64) bool { return number > last && !a.owns(number) })
	if len(kept) < len(held) {
		a.claim(kept)
	}
}

// ClaimNext claims the next slot that can be claimed, for a proposer that was refused the present one and may come again.
func (s *Service) ClaimNext(id manifest.AuthorityID) {
	a := s.authorities[id]
	a.awaitTurn(standby.FirstClaimable(a.spec(), s.env.Wall()))
	a.rota.waiting = false
}

// Release gives back the slots that this host has claimed ahead. Call it when no proposal waits any longer.
func (s *Service) Release(id manifest.AuthorityID) {
	if a := s.authorities[id]; a != nil {
		a.release()
	}
}

func (a *authority) release() {
	a.rota.waiting, a.rota.named = false, 0
	present, own := a.currentSlot(), a.rota.claims[a.env.Self]
	switch {
	case !a.claimsAhead():
		own.Slots = nil
		a.rota.claims[a.env.Self] = own
	case slices.Contains(own.Slots, present):
		a.claim([]uint64{present})
	default:
		a.claim(nil)
	}
}

// noteResult releases this host's claims once they have served, and notices when a rival has cost it a round.
func (a *authority) noteResult(r *Result) {
	self, sl := a.env.Self, a.slots[r.Slot]
	if r.State == Saved && r.Slot <= a.currentSlot()+1 && (a.rota.saved == nil || r.Slot > a.rota.saved.Slot.Number) {
		a.rota.saved = r.Motion
	}
	switch {
	case r.Slot+standby.MaxAhead < a.spec().SlotAt(a.env.Wall().Add(-a.spec().Deadline)): // It is history.
	case r.State == Saved && r.Motion.Opener() == self:
		a.rota.savedIn = r.Slot
		if !a.rota.waiting && a.rota.named <= a.currentSlot() {
			a.release()
		}
	case r.State == Saved && r.Rival != nil && r.Rival.Opener() == self:
		a.lose(r.Slot)
	case sl != nil && sl.opening != nil:
		refusals := slices.Collect(maps.Values(sl.opening.refusals))
		if slices.Contains(refusals, refusedForClaim) || slices.Contains(refusals, refusedForRival) {
			a.lose(r.Slot)
		}
	}
}

// lose notes that a rival has cost this host a slot, and gives back those that it will therefore not open.
func (a *authority) lose(number uint64) {
	a.rota.lostIn = number
	if a.needsOwnSlot() {
		a.giveBackAfter(number)
	}
}
