package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// asksPerCrossing is how often a host asks the others to yield a slot, in the time that a message may take.
const asksPerCrossing = 3

// claim floods the slots that this host wants, and those that it yields.
func (a *authority) claim(slots []uint64) {
	self := a.env.Self
	c := standby.Claim{Authority: a.id, Incarnation: a.env.Incarnation, Serial: a.rota.claims[self].Serial + 1, Slots: slots}
	c.Yields = a.yields(slots)
	a.env.Log.Debug("slots are claimed", "authority", a.spec().Name, "slots", slots, "yields", c.Yields)
	// A claim that the others were not told would start a contest, unless this host needs none of them for a round.
	sent := a.env.Net.Flood(a.gatherer.Scope(route.SetOf(a.concerned(a.terms.at(a.currentSlot()))), false), core.PortClaim, core.ClassRound, c.Encode())
	a.rota.yielded = a.lastYielded(a.currentSlot())
	if sent || len(slots) == 0 || a.isOnlyVoter() {
		a.noteClaim(self, c)
	}
	a.repeatClaimSoon()
}

func (a *authority) isOnlyVoter() bool {
	electorate, err := a.agreement(a.currentSlot())
	if err != nil {
		return false
	}
	_, votes := electorate.Member(a.env.Self)
	return votes && len(electorate.Members) == 1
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

// onClaim keeps a claim. An opener answers one that takes a further slot from it, and once more in that slot, in case the answer was lost.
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
	own, present := a.rota.claims[s.env.Self], a.currentSlot()
	yields := a.yields(own.Slots)
	asksAgain := slices.Contains(c.Slots, present) && slices.Contains(yields, present) && a.rota.answeredIn != present
	if asksAgain {
		a.rota.answeredIn = present
	}
	if asksAgain || slices.ContainsFunc(yields, func(number uint64) bool { return !slices.Contains(own.Yields, number) }) {
		a.claim(own.Slots)
	}
}

// repeatClaim sends this host's claim again in the period before each slot that it names, since a partition
// may have kept it from a rival.
func (a *authority) repeatClaim() {
	a.rota.repeater = nil
	own, next := a.rota.claims[a.env.Self], a.currentSlot()+1
	if slices.Contains(own.Slots, next) && !a.allAnswered(next) {
		a.claim(own.Slots)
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

// answered reports whether a host has shown that it will not open a slot unheard: it has yielded it, or claimed it too.
func (a *authority) answered(host core.HostID, number uint64) bool {
	c := a.rota.claims[host]
	return slices.Contains(c.Yields, number) || slices.Contains(c.Slots, number)
}

func (a *authority) allAnswered(number uint64) bool {
	return !slices.ContainsFunc(a.order(number), func(host core.HostID) bool { return host != a.env.Self && !a.answered(host, number) })
}

// unopposed reports whether no other honest host can be opening a slot unheard. While rounds find their quorums, only
// the opener of the last tally opens without asking, so its word is enough. Otherwise the mesh may be split, and all must answer.
func (a *authority) unopposed(number uint64) bool {
	if a.allAnswered(number) {
		return true
	}
	if a.quorumInDoubt(number) {
		return false
	}
	leader, since := a.firstInGoodStanding(), uint64(0)
	if last := a.lastTallied(); last != nil && a.hasTurns(last.Opener()) {
		leader, since = last.Opener(), last.Slot.Number
	}
	if leader == a.env.Self {
		// Once it has asked it must wait for the answers, since the others take its claim for a promise to listen.
		return a.lastYielded(number) <= since && !a.sawRival(since, number) && a.rota.askedIn != number
	}
	return a.answered(leader, number)
}

// sawRival reports whether another host has opened a round between two slots. If that has a tally, its opener asks nobody.
func (a *authority) sawRival(after, before uint64) bool {
	rival := func(v *tally.Value) bool { return v.Motion.Opener() != a.env.Self && a.hasTurns(v.Motion.Opener()) }
	return slices.ContainsFunc(a.live(), func(sl *slot) bool {
		return after < sl.Slot.Number && sl.Slot.Number < before && slices.ContainsFunc(sl.seen, rival)
	})
}

// lastTallied returns the newest round that is saved or has a tally, or nil.
func (a *authority) lastTallied() *tally.Motion {
	last := a.rota.saved
	for number, sl := range a.slots {
		if sl.cause.Saved() && (last == nil || number > last.Slot.Number) {
			last = sl.cause.Motion
		}
	}
	return last
}

// quorumInDoubt reports whether a round that found no quorum has not been closed either.
func (a *authority) quorumInDoubt(number uint64) bool {
	return slices.ContainsFunc(a.live(), func(sl *slot) bool { return a.foundNoQuorum(sl.cause.Motion, number) })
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
// other openers still have to answer. By then a rival's motion or better claim has arrived, if the mesh is whole. A host that has
// lacked a quorum allows as long again for links to connect, and so does one that asks out of turn, for the acting host's answer.
func (a *authority) askToYield(number uint64, now time.Time) time.Duration {
	r := &a.rota
	if r.askedIn != number {
		r.askedIn, r.firstAsked, r.lastAsked = number, now, time.Time{}
	}
	crossing := standby.Crossing(a.spec())
	wait := crossing - now.Sub(r.firstAsked)
	if a.quorumInDoubt(number) || (a.acting(number) != a.env.Self && !slices.Contains(r.timely[a.env.Self].Slots, number)) {
		wait += crossing
	}
	if wait > 0 && now.Sub(r.lastAsked) >= crossing/asksPerCrossing {
		r.lastAsked = now
		later := slices.DeleteFunc(slices.Clone(r.claims[a.env.Self].Slots), func(held uint64) bool { return held <= number })
		a.claim(append([]uint64{number}, later...))
	}
	return wait
}
