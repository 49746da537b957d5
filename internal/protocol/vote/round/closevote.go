package round

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An opener that has a quorum waits for the ballots that could change the result, until the time that is left is what
// its later steps need. For a ballot that is due, it reckons with steps as they usually go. For any other it keeps
// the time for a timeout and floods. Only the first wave of ballots is not cut short, while each lull's worth of it
// could decide: those are sure to come, and a forecast is not. Once a winner has come just too late for that, the next close votes wait for
// all that is due, or each retry would end the same way. journal/close-votes.md has what else was tried.

const (
	// One part in graceShare of the deadline covers the way between an agent and its host, for a vote and for a result.
	graceShare = 40
	// Hosts wait for their agents through the round's first half. Where steps take no time, they wait for longestVotePercent of it.
	longestVotePercent = 60
	// Steps that were timed get one part in slackShare more. A forecast has its own slack.
	slackShare = 16
	// They may outlast that by as much as they lately have, and by one part in leastSlackShare of the deadline.
	leastSlackShare = 12
	// A wave is over once no ballot has come for one part in lullShare of a step.
	lullShare = 3
	// luckPercent of their usual time is the least that steps may take.
	luckPercent = 66
	// patientRounds is how many close votes wait past their time, after a winner that came only then.
	patientRounds = 4
	// absenceHolds is for how long after its opening a round shows who is absent. A host that has been back for that long is owed its say.
	absenceHolds = 5 * time.Second
)

// castBy returns the age at which a host casts its ballot, if it heard the motion at another. However late that is, its agents get half of the time that is left.
func castBy(m *tally.Motion, deadline, heard time.Duration) time.Duration {
	return max(m.VoteWithin, (deadline+heard)/2)
}

// recentRounds is what an opener remembers of an authority's last rounds.
type recentRounds struct {
	// steps holds the time from the end of the wait to the saving, in the last two that were saved. It is 0 where unknown.
	steps [2]time.Duration
	// overrun is by how much those steps have lately outlasted what was expected of them.
	overrun time.Duration
	// heard holds the hosts that replied in its last round, in time or not. It is nil before the first.
	heard    *wire.Bits
	openedAt time.Duration
	// refused is set from when a voter refuses a tally for its culprits, until a quorum endorses one.
	refused bool
	// patience is how many more close votes wait for the ballots that are due, though that makes them late.
	patience int
}

func (r *recentRounds) missed(host core.HostID) bool {
	return r.heard != nil && !r.heard.Has(int(host))
}

// noteSteps counts a stall for no more than half of the expected time, and forgets an overrun within some twenty rounds.
func (r *recentRounds) noteSteps(took, expected time.Duration) {
	r.overrun = max(min(took-expected, expected/2), r.overrun*7/8)
	r.steps = [...]time.Duration{took + took/slackShare, r.steps[0]}
}

// voteWithin returns how long hosts are to wait for their agents in the next round.
func (r *recentRounds) voteWithin(deadline time.Duration) time.Duration {
	return max(deadline/2+deadline/graceShare, deadline*longestVotePercent/100-cmp.Or(r.steps[0], deadline))
}

// usualSteps returns the median of a forecast and the last two rounds, so that one stall of the opener counts for nothing.
func (r *recentRounds) usualSteps(forecast time.Duration) time.Duration {
	if r.steps[0] == 0 {
		return forecast
	}
	if r.steps[1] == 0 {
		return min(forecast, r.steps[0])
	}
	all := []time.Duration{forecast, r.steps[0], r.steps[1]}
	slices.Sort(all)
	return all[1]
}

// ballotWait is an opener's wait for the ballots that could change the result.
type ballotWait struct {
	openedAt time.Duration
	// putOff is how long the opening waited for the authority's other hosts to yield.
	putOff time.Duration
	// quorumAfter is the round's age when it had a quorum's ballots, or 0.
	quorumAfter time.Duration
	// endedAfter is its age when the wait ended.
	endedAfter time.Duration
	// came holds the round's age at each agent's ballot, in order.
	came []time.Duration
	// step and flooded are the forecasts of one more step: as this one went, and by floods.
	step, flooded time.Duration
	alarm         *core.Alarm
	// sparesBy is the age at which the wait for spare ballots ends, or 0 before it begins.
	sparesBy time.Duration
	// patient says that the round may wait past its time, and overran that its time has run out with the result still open.
	patient, overran bool
}

func (o *opening) age() time.Duration { return o.env.Now() - o.wait.openedAt }

// noteQuorum runs for a quorum's ballots, and for each after. Hosts that were slow
// to vote may be quick in the next step, so more ballots can only shorten a forecast.
func (o *opening) noteQuorum() {
	w, step, flooded := &o.wait, o.ballots.Call.NextStep(), o.ballots.Call.FloodedStep()
	if w.quorumAfter == 0 {
		w.quorumAfter, w.step, w.flooded = o.age(), step, flooded
	}
	w.step, w.flooded = min(w.step, step), min(w.flooded, flooded)
}

// stepsLeft returns how many steps follow the tally.
func (o *opening) stepsLeft() int {
	if needsKeeping(o.Agreement) {
		return 3
	}
	return 2
}

// laterSteps returns how long those usually take, and how long if relays turn on the tree. A timeout is as long as a step.
func (o *opening) laterSteps() (usual, ambushed time.Duration) {
	w := &o.wait
	forecast, flooded := time.Duration(o.stepsLeft())*w.step, time.Duration(o.stepsLeft())*w.flooded
	usual = o.auth.lately.usualSteps(forecast)
	if forecast == flooded { // The last rounds may have had a tree. And a step that is a little slower than they were misses a beat.
		usual = max(usual, flooded) + core.BundleGap(o.env.Manifest())
	}
	return usual, max(usual, w.step+flooded)
}

// leaving returns the age at which the tally must be signed, to leave so long for the later steps.
// The proposer counts the deadline from its proposal. That is met too, if it takes none of the agents' time.
func (o *opening) leaving(steps time.Duration) time.Duration {
	latest := o.Deadline - o.Deadline/graceShare - steps
	if punctual := latest - o.wait.putOff; punctual >= o.motion.VoteWithin {
		return punctual
	}
	return latest
}

// lastCalls returns until what age a ballot is waited for: from a host that replied in the last round, and from one that did not.
// The first leaves the later steps their time, and is put off to patient if that has cost a winner. All allow for some delay of the call and of the reply.
func (o *opening) lastCalls(needed int, delay time.Duration) (living, patient, absent time.Duration) {
	w, heard := &o.wait, o.ballots.Call.HeardBy()
	usual, ambushed := o.laterSteps()
	// By then a host has cast its ballot, and a flood has brought it if the tree did not.
	due := max(castBy(o.motion, o.Deadline, heard), w.quorumAfter) + w.flooded + 2*delay
	// Those who vote at once are seldom twice as far as the quorum. What comes over a step after a list has leaked past a dropper.
	// A wave only ebbs, so it is over once a lull has brought fewer votes than are still needed.
	wave := min(w.came[max(0, len(w.came)-needed)]+w.step/lullShare, max(2*w.step, heard+w.step))
	absent = max(wave, min(due, o.leaving(ambushed)))
	if w.quorumAfter+usual*luckPercent/100 > o.Deadline { // The round is late in any case, and is of more use with a winner.
		return max(wave, due), 0, absent
	}
	// Ballots that are streaming in get the steps' slack too.
	streaming := min(w.came[len(w.came)-1]+o.Deadline/graceShare, o.leaving(usual-usual/(slackShare+1))+o.Deadline/graceShare/2)
	// The steps keep their slack, unless a ballot that was cast at its last moment may still be on the way that the others came by.
	inTime := min(o.leaving(usual), max(o.leaving(usual+max(o.auth.lately.overrun, o.Deadline/leastSlackShare)), castBy(o.motion, o.Deadline, heard)+w.step))
	return max(wave, min(due, max(inTime, streaming)), o.leaving(ambushed)), min(due, o.Deadline-w.step), absent
}

func (o *opening) countOf(members wire.Bits) *tally.Count {
	count := &tally.Count{Votes: make([]int, len(o.motion.Options))}
	for member := range members.All() {
		for _, choice := range o.choices[member] {
			count.Add(choice)
		}
	}
	return count
}

// leastToChange returns the fewest more votes that could change a count's result, if so many are missing.
func (o *opening) leastToChange(count *tally.Count, missing int) int {
	return 1 + sort.Search(missing-1, func(more int) bool { return o.CouldChange(&o.motion.Question, count, more+1) })
}

// noteOverrun runs when only a late tally could count the ballots that may decide.
func (o *opening) noteOverrun() {
	if w, lately := &o.wait, &o.auth.lately; !w.overran {
		w.overran, w.patient, lately.patience = true, lately.patience > 0, max(0, lately.patience-1)
	}
}

// noteLateBallot follows each ballot, whether or not the tally is signed.
func (o *opening) noteLateBallot() {
	if o.wait.overran && o.HasWinner(&o.motion.Question, o.countOf(o.valid)) {
		o.auth.lately.patience = patientRounds
	}
}

// awaitsDeciders reports whether to put off a tally of a quorum's ballots, for missing ones that could change its result.
func (o *opening) awaitsDeciders(members, missing wire.Bits) bool {
	count, age := o.countOf(members), o.age()
	if len(missing) == 0 || !o.CouldChange(&o.motion.Question, count, o.Agents(missing)) {
		return false
	}
	if o.ballots.Checking { // More have come, and their check ends with another look.
		return true
	}
	needed := o.leastToChange(count, o.Agents(missing))
	living, patient, absent := o.lastCalls(needed, o.env.Overload())
	cutOff, _, _ := o.lastCalls(needed, 0) // Lost links explain such a host's silence better than overload does.
	if age >= living && !o.HasWinner(&o.motion.Question, count) {
		if o.noteOverrun(); o.wait.patient {
			living = max(living, patient)
		}
	}
	votes, unexplained, next := 0, 0, living
	for member := range missing.All() {
		host, until := o.Members[member].Host, living
		if o.auth.lately.missed(host) {
			until = absent
		}
		if o.ballots.Call.SeemsCutOff(host) {
			until = min(until, cutOff)
		} else {
			unexplained += len(o.Members[member].Agents)
		}
		if age < until && !o.isDown(host) {
			votes, next = votes+len(o.Members[member].Agents), min(next, until)
		}
	}
	if o.CouldChange(&o.motion.Question, count, votes) {
		o.wait.alarm.By(o.wait.openedAt + next)
		return true
	}
	// The wait may have left no time for a timeout. But the dead are no sign of an attack.
	if o.CouldChange(&o.motion.Question, count, unexplained) {
		o.ballots.Call.Brace(o.ballots.Call.IfAmbushed(o.stepsLeft()))
	}
	return false
}

// isDown reports whether a host has just missed a round, and its neighbours say why. A relay could cause the first, and the second may be stale.
func (o *opening) isDown(host core.HostID) bool {
	lately := &o.auth.lately
	return o.env.Outages.CutOff(host) && lately.missed(host) && o.wait.openedAt-lately.openedAt < absenceHolds
}

// noteVoters remembers at the deadline who took part.
func (o *opening) noteVoters() {
	o.auth.lately.heard, o.auth.lately.openedAt = o.calls.Heard, o.wait.openedAt
}
