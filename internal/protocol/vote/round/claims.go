package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// asksPerWait is how often a host asks the others to yield a slot.
const asksPerWait = 8

// claim floods the slots that this host wants, and those that it yields.
func (a *authority) claim(slots []uint64) {
	self := a.env.Self
	c := standby.Claim{Authority: a.id, Incarnation: a.env.Incarnation, Serial: a.rota.claims[self].Serial + 1, Slots: slots}
	c.Yields = a.yields(slots)
	a.env.Log.Debug("slots are claimed", "authority", a.spec().Name, "slots", slots, "yields", c.Yields)
	// A claim that the others were not told would start a contest.
	sent := a.env.Net.Flood(nil, core.PortClaim, core.ClassRound, c.Encode())
	a.rota.yielded = a.lastYielded(a.currentSlot())
	if sent || len(slots) == 0 {
		a.noteClaim(self, c)
	}
	a.repeatClaimSoon()
}

// yields returns the slots that go to another host even if this one claims the given ones.
func (a *authority) yields(claimed []uint64) (slots []uint64) {
	present, self := a.currentSlot(), a.env.Self
	for number := present; number <= present+standby.Reach; number++ {
		order := a.order(number)
		if slices.Contains(claimed, number) {
			order = order[:max(0, slices.Index(order, self))]
		}
		rival := slices.ContainsFunc(order, func(host core.HostID) bool {
			return host != self && slices.Contains(a.rota.claims[host].Slots, number)
		})
		// A slot stays yielded when its claim is withdrawn, or a rogue could have it answered again and again.
		rival = rival || (!slices.Contains(claimed, number) && slices.Contains(a.rota.claims[self].Yields, number))
		if sl := a.slots[number]; rival && (sl == nil || sl.opening == nil) {
			slots = append(slots, number)
		}
	}
	return slots
}

func (a *authority) noteClaim(host core.HostID, c standby.Claim) {
	a.rota.claims.Note(host, c)
	c.Slots = slices.DeleteFunc(slices.Clone(c.Slots), func(number uint64) bool {
		return !standby.InTime(a.spec(), number, a.env.Wall()) && !slices.Contains(a.rota.timely[host].Slots, number)
	})
	a.rota.timely.Note(host, c)
}

// onClaim keeps a claim. An opener answers one that takes a further slot from it, so at most once for each slot.
func (s *Service) onClaim(p core.Packet) {
	c, err := standby.Decode(p.Payload)
	a := s.authorities[c.Authority]
	if err != nil || !p.Flooded || a == nil || !a.mayOpen(p.Origin) || p.Origin == s.env.Self {
		return
	}
	a.noteClaim(p.Origin, c)
	if !a.mayOpen(s.env.Self) {
		return
	}
	own := a.rota.claims[s.env.Self]
	if slices.ContainsFunc(a.yields(own.Slots), func(number uint64) bool { return !slices.Contains(own.Yields, number) }) {
		a.claim(own.Slots)
	}
}

// repeatClaim sends this host's claim again in the period before each slot that it names, since a partition may have kept it from a rival.
func (a *authority) repeatClaim() {
	a.rota.repeater = nil
	if slots := a.rota.claims[a.env.Self].Slots; slices.Contains(slots, a.currentSlot()+1) {
		a.claim(slots)
	}
	a.repeatClaimSoon()
}

func (a *authority) repeatClaimSoon() {
	if a.rota.repeater == nil && a.claimsAhead() {
		a.rota.repeater = a.env.After(standby.Crossing(a.spec()), a.repeatClaim)
	}
}

func (a *authority) claimsAhead() bool {
	present := a.currentSlot()
	return slices.ContainsFunc(a.rota.claims[a.env.Self].Slots, func(number uint64) bool { return number > present })
}

// unopposed reports whether no other honest host can be opening a slot unheard, since this one is in charge or all others have yielded.
func (a *authority) unopposed(number uint64) bool {
	return a.inCharge(number) || !slices.ContainsFunc(a.order(number), func(host core.HostID) bool {
		return host != a.env.Self && !slices.Contains(a.rota.claims[host].Yields, number)
	})
}

// inCharge reports whether this host is acting, and a quorum has lately followed it. Two hosts that are cut off from each other cannot both think so.
func (a *authority) inCharge(number uint64) bool {
	self, first := a.env.Self, a.rota.unsaved
	switch {
	case a.acting(number) != self || a.lastYielded(number) > a.rota.savedIn:
		return false
	case first == nil:
		return true
	}
	sl := a.slots[first.Slot.Number]
	followed := a.rota.saved == nil || a.rota.saved.Opener() == self || (sl != nil && sl.cause.Saved())
	return followed && !a.hadItsTime(first, number)
}

// lastYielded returns the last slot before a given one that this host left to another, which may have saved a round there.
func (a *authority) lastYielded(before uint64) uint64 {
	last := a.rota.yielded
	for _, number := range a.rota.claims[a.env.Self].Yields {
		if number < before {
			last = max(last, number)
		}
	}
	return last
}

// askToYield claims the present slot again and again, since links may only be coming back, and returns how long the
// other openers still have to answer. By then a rival's motion or better claim has arrived, if the mesh is whole.
func (a *authority) askToYield(number uint64, now time.Time) time.Duration {
	r := &a.rota
	if r.askedIn != number {
		r.askedIn, r.firstAsked, r.lastAsked = number, now, time.Time{}
	}
	wait := standby.YieldWait(a.spec()) - now.Sub(r.firstAsked)
	if wait > 0 && now.Sub(r.lastAsked) >= standby.YieldWait(a.spec())/asksPerWait {
		r.lastAsked = now
		later := slices.DeleteFunc(slices.Clone(r.claims[a.env.Self].Slots), func(held uint64) bool { return held <= number })
		a.claim(append([]uint64{number}, later...))
	}
	return wait
}
