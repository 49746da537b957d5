package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxLulls bounds how often late ballots put off a tally, since faulty voters can send theirs one by one.
const maxLulls = 4

// absenceHolds is for how long after its opening a round shows who is absent. A host that has been back for that long is owed its say.
const absenceHolds = 5 * time.Second

// recentRounds is what an opener remembers of an authority's last rounds.
type recentRounds struct {
	// steps is how long its two steps after the tally take, or 0 if that is unknown.
	steps time.Duration
	// heard holds the hosts that replied in its last round, in time or not. It is nil before the first.
	heard    *wire.Bits
	openedAt time.Duration
	// silent is set if an agent was silent in that round, or in a tally since.
	silent bool
}

func (r *recentRounds) missed(host core.HostID) bool {
	return r.heard != nil && !r.heard.Has(int(host))
}

// noteSteps takes no more than leaves the next round's agents their half of the deadline. The opener may only have been paused.
func (r *recentRounds) noteSteps(took, deadline time.Duration) {
	took = min(took, deadline*3/8)
	r.steps = (cmp.Or(r.steps, took) + took) / 2
}

// ballotWait is an opener's wait for the ballots that could change the result, once it has a quorum's.
type ballotWait struct {
	// quorumAfter is the round's age when the wait began. It is over at the age within, or at latest if the last two steps need the time.
	quorumAfter, within, latest time.Duration
	over                        bool
	// lastCall and waveIsOver are what those methods last said.
	lastCall   time.Duration
	waveIsOver bool
	// ballotAt is when the last ballot with a vote came.
	openedAt, ballotAt time.Duration
	// putOff is how long the opening waited for the authority's other hosts to yield.
	putOff time.Duration
}

// latestClose returns when the opener must sign, for two more steps to end in time.
func latestClose(deadline, step time.Duration) time.Duration { return deadline*39/40 - 2*step }

// lull is how long no ballot must have come before the opener closes without some that could change the result.
func lull(deadline time.Duration) time.Duration { return deadline / 32 }

// schedule splits a round's time, given how long its last two steps took lately, or 0 if that is unknown. Hosts
// wait voteWithin for their agents, and the opener waits closeWithin for ballots that could change the result.
func schedule(deadline, lastSteps time.Duration) (voteWithin, closeWithin time.Duration) {
	closeWithin = max(deadline*7/10-lastSteps, deadline*13/20)
	return max(closeWithin-deadline/10-cmp.Or(lastSteps, deadline)/2, deadline*21/40), closeWithin
}

// awaitRest runs once a quorum's ballots leave the result open.
func (o *opening) awaitRest() {
	if o.wait.quorumAfter > 0 {
		return
	}
	o.wait.quorumAfter = max(o.age(), 1)
	o.env.After(0, o.keepWaiting)
}

func (o *opening) age() time.Duration { return o.env.Now() - o.wait.openedAt }

// firstHalfIn returns when the votes that were cast in the first half of the round have had time to come. That is
// later where steps are too slow to end in time anyway. The round may then fail, which is never wrong.
func (o *opening) firstHalfIn() time.Duration {
	return o.Deadline*5/8 + 2*max(0, o.ballots.Call.NextStep()-o.Deadline/5)
}

// lastCall returns the age after which no ballot is waited for. Where floods carry them, some voters are most likely
// cut off, so it gives up in time for two more flooded steps, unless those are sure to come too late.
func (o *opening) lastCall() time.Duration {
	_, trip := o.ballots.Call.Wave()
	if trip == 0 || o.wait.quorumAfter > latestClose(o.Deadline, trip*2/3) {
		return o.firstHalfIn()
	}
	return min(o.firstHalfIn(), max(latestClose(o.Deadline, trip), o.wait.quorumAfter+lull(o.Deadline)))
}

// waveIsOver reports whether floods have brought the ballots that were ready. What comes later has leaked past a dropper, or was slow.
func (o *opening) waveIsOver() bool {
	began, trip := o.ballots.Call.Wave()
	quiet, tail := o.env.Now()-o.wait.ballotAt, max(o.wait.quorumAfter-began, trip)/2
	return trip > 0 && (quiet > max(trip/3, lull(o.Deadline)) || o.age() > o.wait.quorumAfter+tail)
}

// awaitsTheLiving reports whether a ballot is missing from a host that replied in the last round.
func (o *opening) awaitsTheLiving() bool {
	for at, member := range o.Members {
		if !o.ballots.Answered.Has(at) && o.eligible(at) && !o.auth.lately.missed(member.Host) {
			return true
		}
	}
	return false
}

// keepWaiting waits for all ballots for a fixed time. For hosts that were alive a round ago it goes on while the last
// two steps would still survive a timeout and floods. They are then only slow, and a tally without them would be inconclusive.
// If the wait has left no time for that timeout, those steps use floods from the start.
func (o *opening) keepWaiting() {
	w, age, lull := &o.wait, o.age(), lull(o.Deadline)
	if o.signed || o.gone {
		return
	}
	// Hosts that were slow to vote may be quick in the next step, so each ballot can only shorten the guess.
	step := max(o.ballots.Call.NextStep(), o.auth.lately.steps/2)
	w.latest = max(w.latest, latestClose(o.Deadline, step))
	w.lastCall, w.waveIsOver = o.lastCall(), o.waveIsOver()
	until, ambushed := min(w.within, w.latest), o.ballots.Call.IfAmbushed(2)+o.auth.lately.steps
	if o.awaitsTheLiving() {
		until = max(until, latestClose(o.Deadline, ambushed/2))
		until = max(until, min(w.quorumAfter+lull, w.latest)) // They may be just behind a quorum that was itself late.
		// A host that got the motion late gives its agents half of what was left. The steps after such a wait are flooded, and so slower.
		if late := o.ballots.Call.HeardBy(); late > 0 {
			until = max(until, min((o.Deadline+late)/2+o.ballots.Call.NextStep(), w.latest-step/4))
		}
	} else { // Those who are missing were so a round ago. They get no time that slow steps may need.
		until = min(until, latestClose(o.Deadline, step*3/2))
	}
	// The proposer counts the deadline from its proposal. That can be met too if it takes none of the agents' time.
	if punctual := latestClose(o.Deadline-w.putOff, step); w.putOff > 0 && punctual > o.motion.VoteWithin {
		until = min(until, max(punctual, o.motion.VoteWithin+step/2))
	}
	if o.env.Now()-w.ballotAt < lull || o.ballots.Checking {
		bound := w.latest
		if !w.waveIsOver {
			bound = max(bound, w.lastCall)
		}
		until = max(until, min(bound, w.within+maxLulls*lull))
	}
	w.over = w.over || age >= until
	if w.over {
		until = w.lastCall
		o.ballots.Call.Brace(ambushed)
		o.tryToClose()
	}
	if age < until {
		o.env.After(min(lull/2, until-age), o.keepWaiting)
	}
}

// awaited returns how many votes of a member that has not replied are still waited for. Once time is
// short, those are only the first half's votes that are likely to come: a right answer matters more than a punctual one.
func (o *opening) awaited(member manifest.Member) int {
	lately := &o.auth.lately
	switch {
	case o.isDown(member.Host):
		return 0
	case !o.wait.over:
		return len(member.Agents)
	case o.age() >= o.wait.lastCall || lately.missed(member.Host):
		return 0
	case o.age() < 2*o.wait.quorumAfter && !o.wait.waveIsOver: // It may be twice as far or as slow as the quorum.
		return len(member.Agents)
	case lately.silent || o.sawSilence(): // It may be holding its other agents' votes for a silent one.
		return len(member.Agents) - 1
	}
	return 0
}

// isDown reports whether a host has just missed a round, and its neighbours say why. A relay could cause the first, and the second may be stale.
func (o *opening) isDown(host core.HostID) bool {
	lately := &o.auth.lately
	return o.env.Outages.CutOff(host) && lately.missed(host) && o.wait.openedAt-lately.openedAt < absenceHolds
}

// noteBallot notes that votes are still coming. A ballot of silent agents shows only that its host's time was up.
func (o *opening) noteBallot(choices []int) {
	if slices.ContainsFunc(choices, func(choice int) bool { return choice != tally.Silent }) {
		o.wait.ballotAt = o.env.Now()
	}
}

// noteVoters remembers at the deadline who took part, and whether any agent was silent.
func (o *opening) noteVoters() {
	lately := &o.auth.lately
	lately.heard, lately.openedAt, lately.silent = o.calls.Heard, o.wait.openedAt, o.sawSilence()
}

// sawSilence reports whether a ballot of this round has a silent agent.
func (o *opening) sawSilence() bool {
	for _, choices := range o.choices {
		if slices.Contains(choices, tally.Silent) {
			return true
		}
	}
	return false
}
