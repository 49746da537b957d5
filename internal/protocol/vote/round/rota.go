package round

import (
	"fmt"
	"maps"
	"slices"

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

const waitsForOwnSlot = "this host's last round was not saved, so it waits for a slot that it owns"

// claimsPerDeadline is how often a claim on the next slot is sent.
const claimsPerDeadline = 8

// rota is this host's part in the turns of an authority's hosts. Package standby has the rules.
type rota struct {
	claims standby.Claims
	// actingFrom is the first slot by which the other hosts have heard that this one took over.
	actingFrom uint64
	repeater   core.Timer
	// waiting is set while a proposal here waits for a slot.
	waiting bool
	// named is the last slot for which a proposal here has waited by name.
	named uint64
	// opened is this host's newest round, and saved the newest that any host has saved. Each may be nil.
	opened, saved *tally.Motion
	// lostIn, unless 0, is a slot in which a rival cost this host its round, and savedIn the last in which it saved one.
	lostIn, savedIn uint64
}

func (s *Service) watchTurns() {
	s.env.Ports[core.PortClaim] = s.onClaim
	s.Motions.Watch(func(open Open) {
		s.authorities[open.Motion.Slot.Authority].omissions.noteShown(open.Motion.Slot.Number)
	})
	s.Results.Watch(func(r Result) {
		if a := s.authorities[r.Authority]; a != nil {
			a.noteResult(&r)
			a.omissions.noteResult(&r, s.env.Self)
			a.sawAbstention = a.sawAbstention || r.State == Saved && r.Count.Abstained > 0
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

// acting returns the host that needs no claim for a slot: the one that opened the newest round, unless that found no quorum
// or has a rival, and then the one that saved last. Failing those, it is the first in good standing.
func (a *authority) acting(number uint64) core.HostID {
	newest, _ := a.held(a.id, a.history.LastUsed(a.currentSlot()+1))
	motion := newest.Motion
	if a.foundNoQuorum(motion, number) || a.contested(motion) {
		motion = a.rota.saved
	}
	if motion != nil && a.hasTurns(motion.Opener()) {
		return motion.Opener()
	}
	openers := a.spec().Openers
	return openers[max(0, slices.IndexFunc(openers, a.hasTurns))]
}

// needsOwnSlot reports whether this host's view of the claims is in doubt, so that it may open a slot only if it owns it.
// A rival has cost it a round, as a late or hidden claim can. Or it is a standby whose round found no quorum: it may be cut
// off from a host with a better claim, and would open against that when the mesh is whole again.
func (a *authority) needsOwnSlot(number uint64) bool {
	return len(a.spec().Openers) > 1 && (a.rota.lostIn > a.rota.savedIn || a.stranded(number))
}

func (a *authority) stranded(number uint64) bool {
	return a.foundNoQuorum(a.rota.opened, number) && a.rota.saved.Opener() != a.env.Self
}

// sitsOut reports whether a stranded host must let even its own slot go by. It does for one turn, unless the closing of its round shows
// that it has a quorum in reach. Its claim may have reached nobody, and a mesh that heals as the slot begins would hear two motions.
func (a *authority) sitsOut(number uint64) bool {
	hosts := uint64(len(a.spec().Openers))
	return hosts > 1 && a.stranded(number) && number <= a.rota.opened.Slot.Number+hosts && !a.decided(a.rota.opened.Slot.Number)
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

// contested reports whether an unfinished round, which may be nil, has a rival and no tally. Each opener would take itself for the acting host.
func (a *authority) contested(m *tally.Motion) bool {
	if m == nil || a.rota.saved == nil {
		return false
	}
	sl := a.slots[m.Slot.Number]
	return sl != nil && len(sl.seen) > 1 && !sl.cause.Saved()
}

// notMyTurn says why a slot is not this host's to open, or returns "".
func (a *authority) notMyTurn(number uint64) string {
	self, order := a.env.Self, a.order(number)
	holder, claimed := a.rota.claims.Holder(order, number)
	switch {
	case claimed && holder != self:
		return fmt.Sprintf("host %s has claimed slot %d", a.hostName(holder), number)
	case a.needsOwnSlot(number) && (!claimed || a.sitsOut(number) || standby.NextOwned(a.spec().Openers, number, self) != number):
		return waitsForOwnSlot
	case !claimed && (a.acting(number) != self || number < a.rota.actingFrom):
		return "this host is a standby, and must claim a slot ahead"
	}
	return ""
}

// awaitTurn claims what a proposal needs that cannot open yet: the one slot that it names, or with 0 the
// slots up to this host's own. The latter needs no claim while this host has the authority to itself.
func (a *authority) awaitTurn(wanted uint64) {
	present, first := a.currentSlot(), standby.FirstClaimable(a.spec(), a.env.Wall())
	a.rota.waiting, a.rota.named = true, max(a.rota.named, wanted)
	if wanted == 0 && a.notMyTurn(present) == "" && a.notMyTurn(present+1) == "" && len(a.rota.claims[a.env.Self].Slots) == 0 {
		return
	}
	from := max(wanted, first)
	own := standby.NextOwned(a.spec().Openers, from, a.env.Self)
	last := own
	if wanted != 0 {
		last = wanted
	}
	if a.needsOwnSlot(from) {
		from = own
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
	a.repeatClaimSoon()
}

// repeatClaim sends this host's claim again in the period before each slot that it names, since a partition
// may have kept it from a rival. At the last moment for that, it gives back a slot that it will not open.
func (a *authority) repeatClaim() {
	a.rota.repeater = nil
	slots, next := a.rota.claims[a.env.Self].Slots, a.currentSlot()+1
	switch {
	case !slices.Contains(slots, next):
		a.repeatClaimSoon()
	case standby.FirstClaimable(a.spec(), a.env.Wall()) > next && a.notMyTurn(next) == waitsForOwnSlot:
		a.claim(slices.DeleteFunc(slices.Clone(slots), func(number uint64) bool { return number == next }))
	default:
		a.claim(slots)
	}
}

func (a *authority) repeatClaimSoon() {
	if a.rota.repeater == nil && a.claimsAhead() {
		a.rota.repeater = a.env.After(a.spec().Deadline/claimsPerDeadline, a.repeatClaim)
	}
}

func (a *authority) claimsAhead() bool {
	present := a.currentSlot()
	return slices.ContainsFunc(a.rota.claims[a.env.Self].Slots, func(number uint64) bool { return number > present })
}

// takeTurn notes that this host is about to open the present slot.
func (a *authority) takeTurn() {
	if a.acting(a.currentSlot()) != a.env.Self {
		a.rota.actingFrom = standby.FirstClaimable(a.spec(), a.env.Wall())
	}
	a.rota.waiting, a.rota.lostIn = false, 0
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

func (s *Service) onClaim(p core.Packet) {
	c, err := standby.Decode(p.Payload)
	if a := s.authorities[c.Authority]; err == nil && p.Flooded && a != nil && a.mayOpen(p.Origin) && p.Origin != s.env.Self {
		a.rota.claims.Note(p.Origin, c)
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
		a.rota.lostIn = r.Slot
	case sl != nil && sl.opening != nil:
		refusals := slices.Collect(maps.Values(sl.opening.refusals))
		if slices.Contains(refusals, refusedForClaim) || slices.Contains(refusals, refusedForRival) {
			a.rota.lostIn = r.Slot
		}
	}
}
