package standby

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// asksPerCrossing is how often a host asks the others to yield a slot, in the time that a message may take.
	asksPerCrossing = 3
	// A host repeats a claim once in repeatGap times the number of authorities, after a first repeatBurst.
	// So openers that an attack keeps apart add little to the floods of a large mesh.
	repeatGap, repeatBurst = 50 * time.Millisecond, 8
	// A first answer keeps within nearHops of the ways between the openers.
	nearHops = 2
	// wideSlots is how long claims go wide after a rival has taken a slot. A rogue that waits for that to end gains one turn.
	wideSlots = 1000
)

func (r *Rota) mayRepeat() bool {
	return r.repeats.Take(r.env.Now(), repeatGap*time.Duration(len(r.env.Manifest().Authorities)), repeatBurst)
}

// claim floods the slots that this host wants, and those that it yields.
func (r *Rota) claim(slots []uint64) { r.claimIn(false, slots) }

// claimIn keeps a claim to the authority's region, unless it is to go wide. One that is repeated does: the region may be cut.
// No voter answers a claim, so only a rival's round shows that they have not heard one. Claims then go wide for long.
func (r *Rota) claimIn(wide bool, slots []uint64) {
	present := r.terms.Present()
	r.untold = nil
	r.tell(r.gatherer.CourseToVoters(r.id, route.SetOf(r.terms.Concerned(r.terms.At(present))), wide || present < r.wideUntil), slots)
}

// noteUnheard follows a slot that a rival has taken from this host, and repeats a claim that the voters may lack.
func (r *Rota) noteUnheard() {
	wasWide := r.terms.Present() < r.wideUntil
	if r.wideUntil = r.terms.Present() + wideSlots; !wasWide && r.claimsAhead() {
		r.claim(r.claims[r.env.Self].Slots)
	}
}

// extend is claim for slots that add to those held. Voters go by the best claim alone, and all the hosts of a failing authority claim
// together. So while there is time, one that may be outranked tells only the openers, and leaves the voters to repeatClaim.
func (r *Rota) extend(slots []uint64) {
	spec, held := r.terms.Spec(), r.claims[r.env.Self].Slots
	added := slices.DeleteFunc(slices.Clone(slots), func(number uint64) bool { return slices.Contains(held, number) })
	canWait := len(added) > 0 && added[0] >= FirstClaimable(spec, r.env.Wall().Add(Crossing(spec)))
	if !canWait || slices.ContainsFunc(added, r.owns) {
		r.claim(slots)
		return
	}
	r.untold = append(slices.DeleteFunc(r.untold, func(number uint64) bool { return !slices.Contains(slots, number) }), added...)
	r.tell(r.nearOpeners(nil), slots)
}

// votersLackClaim reports whether this host has the best claim on a slot of which only the openers were told.
func (r *Rota) votersLackClaim() bool {
	return slices.ContainsFunc(r.untold, func(number uint64) bool {
		holder, claimed := r.claims.Holder(r.order(number), number)
		return claimed && holder == r.env.Self && number > r.terms.Present()
	})
}

// nearOpeners returns the hosts on and around the ways to the other openers, and one that a claim has just come by.
func (r *Rota) nearOpeners(came core.Path) block.Course {
	near := route.SetOf(came)
	for _, opener := range r.terms.Openers() {
		for _, host := range r.env.Routes.Path(opener) {
			near.Add(int(host))
		}
	}
	for range nearHops {
		for host := range slices.Clone(near).All() {
			for _, neighbour := range r.env.Manifest().Neighbours(core.HostID(host)) {
				if r.env.Standing.Carriage(neighbour) != core.Removed {
					near.Add(int(neighbour))
				}
			}
		}
	}
	return block.Course{Scope: near}
}

func (r *Rota) tell(course block.Course, slots []uint64) {
	self := r.env.Self
	c := Claim{Authority: r.id, Incarnation: r.env.Incarnation, Serial: r.claims[self].Serial + 1, Slots: slots}
	c.Yields = r.yields(slots)
	c.Grant = r.grant(c.Yields)
	r.env.Log.Debug("slots are claimed", "authority", r.terms.Spec().Name, "slots", slots, "yields", c.Yields)
	// A claim that the others were not told would start a contest, unless this host needs none of them for a round.
	sent := r.env.Net.Cast(course, core.PortClaim, core.ClassRound, c.Encode())
	r.yielded = r.lastYielded(r.terms.Present())
	if sent || len(slots) == 0 || r.isOnlyVoter() {
		r.noteClaim(self, c)
	}
	r.repeatClaimSoon()
}

func (r *Rota) isOnlyVoter() bool {
	electorate, err := r.terms.Agreement(r.terms.Present())
	if err != nil {
		return false
	}
	_, votes := electorate.Member(r.env.Self)
	return votes && len(electorate.Members) == 1
}

// yields returns the slots that go to another host even if this one claims the given ones.
func (r *Rota) yields(claimed []uint64) (slots []uint64) {
	present, self := r.terms.Present(), r.env.Self
	for number := present; number <= present+Reach; number++ {
		order := r.order(number)
		if slices.Contains(claimed, number) {
			order = order[:max(0, slices.Index(order, self))]
		}
		rival := slices.ContainsFunc(order, func(host core.HostID) bool {
			return host != self && slices.Contains(r.claims[host].Slots, number)
		})
		// A slot stays yielded when its claim is withdrawn, or a rogue could have it answered again and again.
		rival = rival || (!slices.Contains(claimed, number) && slices.Contains(r.claims[self].Yields, number))
		if rival && !r.rounds.In(number).Own {
			slots = append(slots, number)
		}
	}
	return slots
}

func (r *Rota) grant(yields []uint64) Grant {
	present := r.terms.Present()
	if holder, claimed := r.claims.Holder(r.order(present), present); claimed && slices.Contains(yields, present) {
		return Grant{present, holder}
	}
	return Grant{}
}

func (r *Rota) allGranted(number uint64) bool {
	self := r.env.Self
	return !slices.ContainsFunc(r.order(number), func(host core.HostID) bool { return host != self && r.claims[host].Grant != Grant{number, self} })
}

func (r *Rota) noteClaim(host core.HostID, c Claim) {
	r.claims.Note(host, c)
	c.Slots = slices.DeleteFunc(slices.Clone(c.Slots), func(number uint64) bool {
		return !InTime(r.terms.Spec(), number, r.env.Wall()) && !slices.Contains(r.timely[host].Slots, number)
	})
	r.timely.Note(host, c)
}

// OnClaim keeps a claim. An opener answers one that takes a further slot from it, and once more in that slot, in case the answer was lost.
func (r *Rota) OnClaim(p core.Packet, c Claim) {
	if !p.Flooded || !r.terms.MayOpen(p.Origin) || p.Origin == r.env.Self {
		return
	}
	known := r.claims[p.Origin]
	r.noteClaim(p.Origin, c)
	if !r.terms.MayOpen(r.env.Self) {
		return
	}
	own, present := r.claims[r.env.Self], r.terms.Present()
	yields := r.yields(own.Slots)
	asksAgain := slices.Contains(c.Slots, present) && slices.Contains(yields, present) && r.answeredIn != present
	if asksAgain && !c.addsAfter(present, known) {
		r.answeredIn = present
		r.claimIn(true, own.Slots)
	} else if slices.ContainsFunc(yields, func(number uint64) bool { return !slices.Contains(own.Yields, number) }) {
		r.tell(r.nearOpeners(p.Path), own.Slots) // No voter goes by a yield.
	}
}

// repeatClaim sends this host's claim again in the period before each slot that it names, since a partition
// may have kept it from a rival.
func (r *Rota) repeatClaim() {
	r.repeater = nil
	own, next := r.claims[r.env.Self], r.terms.Present()+1
	switch {
	case r.votersLackClaim():
		r.claim(own.Slots)
	case slices.Contains(own.Slots, next) && r.needsAnswer(next) && r.mayRepeat():
		r.claimIn(r.awaitsLiveHost(next), own.Slots)
	}
	r.repeatClaimSoon()
}

// needsAnswer reports whether this host could open a slot that it has claimed but for some host's silence.
func (r *Rota) needsAnswer(number uint64) bool {
	holder, _ := r.claims.Holder(r.order(number), number)
	return holder == r.env.Self && !r.Unopposed(number)
}

func (r *Rota) repeatClaimSoon() {
	if r.repeater == nil && r.claimsAhead() {
		r.repeater = r.env.After(Crossing(r.terms.Spec()), r.repeatClaim)
	}
}

func (r *Rota) claimsAhead() bool {
	present := r.terms.Present()
	return slices.ContainsFunc(r.claims[r.env.Self].Slots, func(number uint64) bool { return number > present })
}

// answered reports whether a host has shown that it will not open a slot unheard: it has yielded it, or claimed it too.
func (r *Rota) answered(host core.HostID, number uint64) bool {
	c := r.claims[host]
	return slices.Contains(c.Yields, number) || slices.Contains(c.Slots, number)
}

func (r *Rota) allAnswered(number uint64) bool {
	return !slices.ContainsFunc(r.order(number), func(host core.HostID) bool { return host != r.env.Self && !r.answered(host, number) })
}

// awaitsLiveHost reports whether an answer is missing from a host that is not known to be down.
func (r *Rota) awaitsLiveHost(number uint64) bool {
	return slices.ContainsFunc(r.order(number), func(host core.HostID) bool {
		return host != r.env.Self && !r.answered(host, number) && !r.env.Outages.CutOff(host)
	})
}

// Unopposed reports whether no other honest host can be opening a slot unheard. While rounds find their quorums, only
// the opener of the last tally opens without asking, so its word is enough. Otherwise the mesh may be split, and all must answer.
func (r *Rota) Unopposed(number uint64) bool {
	// Another host may be opening on this one's word. Its yield would be as old.
	if r.tookBack == number || r.hasYielded(number) {
		return !r.hasYielded(number) && r.allGranted(number)
	}
	if r.allAnswered(number) {
		return true
	}
	if r.quorumInDoubt(number) {
		return false
	}
	leader, since := r.firstInGoodStanding(), uint64(0)
	if last := r.lastTallied(); last != nil && r.hasTurns(last.Opener()) {
		leader, since = last.Opener(), last.Slot.Number
	}
	if leader == r.env.Self {
		// Once it has asked it must wait for the answers, since the others take its claim for a promise to listen.
		return r.lastYielded(number+1) <= since && !r.sawRival(since, number) && r.askedIn != number
	}
	return r.answered(leader, number)
}

func (r *Rota) hasYielded(number uint64) bool {
	return slices.Contains(r.claims[r.env.Self].Yields, number)
}

// sawRival reports whether another host has opened a round between two slots. If that has a tally, its opener asks nobody.
func (r *Rota) sawRival(after, before uint64) bool {
	rival := func(v *tally.Value) bool { return v.Motion.Opener() != r.env.Self && r.hasTurns(v.Motion.Opener()) }
	return slices.ContainsFunc(r.rounds.All(), func(open Round) bool {
		return after < open.Cause.Slot.Number && open.Cause.Slot.Number < before && slices.ContainsFunc(open.Seen, rival)
	})
}

// lastTallied returns the newest round that is saved or has a tally, or nil.
func (r *Rota) lastTallied() *tally.Motion {
	last := r.saved
	for _, open := range r.rounds.All() {
		if open.Cause.Saved() && (last == nil || open.Cause.Slot.Number > last.Slot.Number) {
			last = open.Cause.Motion
		}
	}
	return last
}

// quorumInDoubt reports whether a round that found no quorum has not been closed either.
func (r *Rota) quorumInDoubt(number uint64) bool {
	return slices.ContainsFunc(r.rounds.All(), func(open Round) bool { return r.foundNoQuorum(open.Cause.Motion, number) })
}

// lastYielded returns the last slot before a given one that this host left to another, which may have saved a round there.
func (r *Rota) lastYielded(before uint64) uint64 {
	last := r.yielded
	for _, number := range r.claims[r.env.Self].Yields {
		if number < before {
			last = max(last, number)
		}
	}
	return last
}

// AskToYield claims the present slot again and again, since links may only be coming back, and returns how long the
// other openers still have to answer. By then a rival's motion or better claim has arrived, if the mesh is whole. A host that has
// lacked a quorum allows as long again for links to connect, and so does one that asks out of turn, for the acting host's answer.
func (r *Rota) AskToYield(number uint64, now time.Time) time.Duration {
	if r.askedIn != number {
		r.askedIn, r.firstAsked, r.lastAsked = number, now, time.Time{}
	}
	if r.hasYielded(number) {
		r.tookBack = number
	}
	crossing := Crossing(r.terms.Spec())
	wait := crossing - now.Sub(r.firstAsked)
	if r.tookBack == number { // A rival may open until this claim reaches it, and its motion must then come all the way back.
		wait += 2 * crossing
	} else if r.quorumInDoubt(number) || (r.Acting(number) != r.env.Self && !slices.Contains(r.timely[r.env.Self].Slots, number)) {
		wait += crossing
	}
	if wait > 0 && now.Sub(r.lastAsked) >= crossing/asksPerCrossing && (r.lastAsked.IsZero() || r.mayRepeat()) {
		wide := !r.lastAsked.IsZero() && r.awaitsLiveHost(number)
		r.lastAsked = now
		later := slices.DeleteFunc(slices.Clone(r.claims[r.env.Self].Slots), func(held uint64) bool { return held <= number })
		r.claimIn(wide, append([]uint64{number}, later...))
	}
	return wait
}

// Asked returns for how long this host has been asking the others to yield a slot.
func (r *Rota) Asked(number uint64, now time.Time) time.Duration {
	if r.askedIn != number {
		return 0
	}
	return now.Sub(r.firstAsked)
}
