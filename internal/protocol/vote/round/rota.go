package round

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// The refusals that tell an opener of a rival.
const (
	refusedForClaim = "another host has claimed the slot"
	refusedForRival = "it follows another round in this slot"
)

// rota is this host's part in the turns of an authority's hosts. Package standby has the rules.
type rota struct {
	claims standby.Claims
	// actingFrom is the first slot by which the other hosts have heard that this one took over.
	actingFrom uint64
	// waiting is set while a proposal here waits for a slot.
	waiting bool
	// lostIn, unless 0, is a slot in which a rival cost this host its round. A late or hidden claim can do that in
	// any slot but this host's own, so that is where it opens next, unless it has saved a later round meanwhile.
	lostIn, savedIn uint64
}

func (s *Service) watchTurns() {
	s.env.Ports[core.PortClaim] = s.onClaim
	s.Motions.Watch(func(open Open) {
		s.authorities[open.Motion.Slot.Authority].omissions.noteShown(open.Motion.Slot.Number)
	})
	s.Results.Watch(func(r Result) {
		if a := s.authorities[r.Authority]; a != nil {
			a.noteOwnResult(&r)
			a.omissions.noteResult(&r, s.env.Self)
		}
	})
}

// mayOpen reports whether a host is one of the authority's, and in good standing.
func (a *authority) mayOpen(host core.HostID) bool {
	spec := a.spec()
	return !spec.Retired && slices.Contains(spec.Openers, host) && a.env.Manifest().Active(host) && !a.env.Standing.Quarantined(host)
}

// hasTurns is mayOpen, except for a host whose key keeps running twice.
func (a *authority) hasTurns(host core.HostID) bool {
	return a.mayOpen(host) && !a.env.Presence.RepeatedTwin(host)
}

// order returns the hosts that may open a slot, those with the better right first.
func (a *authority) order(number uint64) []core.HostID {
	var ahead, behind []core.HostID
	for _, host := range standby.Order(a.spec().Openers, number) {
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
	return a.rota.claims.Outranked(a.order(number), number, opener)
}

// acting returns the host that opened the newest round, or else the first in good standing. It needs no claim.
func (a *authority) acting() core.HostID {
	newest, held := a.held(a.id, a.history.LastUsed(a.currentSlot()+1))
	if held && newest.Motion != nil && a.hasTurns(newest.Motion.Opener()) {
		return newest.Motion.Opener()
	}
	openers := a.spec().Openers
	return openers[max(0, slices.IndexFunc(openers, a.hasTurns))]
}

// notMyTurn says why a slot is not this host's to open, or returns "".
func (a *authority) notMyTurn(number uint64) string {
	self, order := a.env.Self, a.order(number)
	holder, claimed := a.rota.claims.Holder(order, number)
	switch {
	case claimed && holder != self:
		return fmt.Sprintf("host %s has claimed slot %d", a.hostName(holder), number)
	case a.rota.lostIn > a.rota.savedIn && len(order) > 1 && (!claimed || standby.NextOwned(a.spec().Openers, number, self) != number):
		return "another host cost this one its last round, so it waits for a slot that it owns"
	case !claimed && (a.acting() != self || number < a.rota.actingFrom):
		return "this host is a standby, and must claim a slot ahead"
	}
	return ""
}

// awaitTurn claims what a proposal needs that cannot open yet: the one slot that it names, or with 0 the
// slots up to this host's own. A host that has the authority to itself claims nothing.
func (a *authority) awaitTurn(wanted uint64) {
	present, first := a.currentSlot(), standby.FirstClaimable(a.spec(), a.env.Wall())
	a.rota.waiting = wanted == 0 || wanted > present
	if a.notMyTurn(present) == "" && a.notMyTurn(max(wanted, present+1)) == "" && len(a.rota.claims[a.env.Self].Slots) == 0 {
		return
	}
	from, last := first, standby.NextOwned(a.spec().Openers, first, a.env.Self)
	if wanted != 0 {
		from, last = max(wanted, first), max(wanted, first)
	}
	held := a.rota.claims[a.env.Self].Slots
	slots := slices.DeleteFunc(slices.Clone(held), func(number uint64) bool {
		return number < present || number > present+standby.MaxAhead+manifest.MaxOpeners
	})
	for number := from; number <= last; number++ {
		slots = append(slots, number)
	}
	slots = slices.Compact(slices.Sorted(slices.Values(slots)))
	if !slices.Equal(slots, held) {
		a.claim(slots)
	}
}

func (a *authority) claim(slots []uint64) {
	self := a.env.Self
	c := standby.Claim{Authority: a.id, Incarnation: a.env.Incarnation, Serial: a.rota.claims[self].Serial + 1, Slots: slots}
	// A claim that the others were not told would start a contest.
	sent := a.env.Net.Flood(nil, core.PortClaim, core.ClassRound, c.Encode())
	if sent || len(slots) == 0 {
		a.rota.claims[self] = c
	}
}

// takeTurn notes that this host is about to open the present slot.
func (a *authority) takeTurn() {
	if a.acting() != a.env.Self {
		a.rota.actingFrom = standby.FirstClaimable(a.spec(), a.env.Wall())
	}
	a.rota.waiting, a.rota.lostIn = false, 0
}

// ClaimNext claims the next slot that can be claimed, for a proposer that was refused the present one and may come again.
func (s *Service) ClaimNext(id manifest.AuthorityID) {
	a := s.authorities[id]
	a.awaitTurn(a.currentSlot())
}

// Release gives back the slots that this host has claimed ahead. Call it when no proposal waits any longer.
func (s *Service) Release(id manifest.AuthorityID) {
	if a := s.authorities[id]; a != nil {
		a.release()
	}
}

func (a *authority) release() {
	a.rota.waiting = false
	present, own := a.currentSlot(), a.rota.claims[a.env.Self]
	switch {
	case !slices.ContainsFunc(own.Slots, func(number uint64) bool { return number > present }):
		own.Slots = nil
		a.rota.claims[a.env.Self] = own
	case slices.Contains(own.Slots, present):
		a.claim([]uint64{present})
	default:
		a.claim(nil)
	}
}

func (s *Service) onClaim(p core.Packet) {
	c, err := standby.Decode(p.Payload)
	if a := s.authorities[c.Authority]; err == nil && p.Flooded && a != nil && a.mayOpen(p.Origin) && p.Origin != s.env.Self {
		a.rota.claims.Note(p.Origin, c)
	}
}

// noteOwnResult releases this host's claims once they have served, and notices when a rival has cost it a round.
func (a *authority) noteOwnResult(r *Result) {
	self, sl := a.env.Self, a.slots[r.Slot]
	switch {
	case r.Slot+standby.MaxAhead < a.spec().SlotAt(a.env.Wall().Add(-a.spec().Deadline)): // It is history.
	case r.State == Saved && r.Motion.Opener() == self:
		a.rota.savedIn = r.Slot
		if !a.rota.waiting {
			a.release()
		}
	case r.State == Saved && r.Rival != nil && r.Rival.Opener() == self:
		a.rota.lostIn = r.Slot
	case sl != nil && sl.opening != nil:
		refusals := slices.Collect(maps.Values(sl.opening.refusals))
		if slices.Contains(refusals, refusedForClaim) || slices.Contains(refusals, refusedForRival) {
			a.rota.lostIn = r.Slot
		}
	}
}
