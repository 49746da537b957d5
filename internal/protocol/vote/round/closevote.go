package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxLulls bounds how often late ballots put off a tally, since faulty voters can send theirs one by one.
const maxLulls = 4

// recentRounds is what an opener remembers of an authority's last rounds.
type recentRounds struct {
	// steps is how long its two steps after the tally take, or 0 if that is unknown.
	steps time.Duration
	// heard holds the hosts that replied in its last round.
	heard wire.Bits
	// abstained is set if an agent abstained in that round, or in a tally since.
	abstained bool
}

func (r *recentRounds) noteSteps(took time.Duration) { r.steps = (cmp.Or(r.steps, took) + took) / 2 }

// ballotWait is an opener's wait for the ballots that could change the result, once it has a quorum's.
type ballotWait struct {
	begun, over bool
	// It usually ends within so long of openedAt. ballotAt is when the last ballot with a vote came.
	within, openedAt, ballotAt time.Duration
}

// latestClose returns when the opener must sign, for two more steps to end in time.
func latestClose(deadline, step time.Duration) time.Duration { return deadline*39/40 - 2*step }

// firstHalfIn returns when the ballots that were cast in the first half of a round have had time to come.
func firstHalfIn(deadline time.Duration) time.Duration { return deadline * 5 / 8 }

// lull is how long no ballot must have come before the opener closes without some that could change the result.
func lull(deadline time.Duration) time.Duration { return deadline / 32 }

// schedule splits a round's time, given how long its last two steps took lately, or 0 if that is unknown. Hosts
// wait voteWithin for their agents, and the opener waits closeWithin for ballots that could change the result.
func schedule(deadline, lastSteps time.Duration) (voteWithin, closeWithin time.Duration) {
	closeWithin = max(deadline*7/10-lastSteps, deadline*13/20)
	return max(closeWithin-deadline/10-cmp.Or(lastSteps, deadline)/2, deadline*21/40), closeWithin
}

// awaitRest runs once a quorum's ballots leave the result open. It waits for more as long as the last two steps allow.
func (o *opening) awaitRest() {
	if o.wait.begun {
		return
	}
	o.wait.begun = true
	latest := max(latestClose(o.Deadline, max(o.ballots.call.NextStep(), o.auth.lately.steps/2)), o.expectedBy())
	limit := o.wait.openedAt + min(max(latest, firstHalfIn(o.Deadline)), o.wait.within+maxLulls*lull(o.Deadline))
	o.env.After(o.wait.openedAt+min(o.wait.within, latest)-lull(o.Deadline)-o.env.Now(), func() { o.awaitLull(limit) })
}

// expectedBy returns how long the missing voters must be waited for, however slow this round has been so far. A right answer matters more than a punctual one.
func (o *opening) expectedBy() (wait time.Duration) {
	lately := &o.auth.lately
	for at, member := range o.Members {
		switch {
		case o.ballots.answered.Has(at) || !o.eligible(at):
		case lately.abstained && len(member.Agents) > 1: // It may be holding its agents' votes for a silent one.
			return firstHalfIn(o.Deadline)
		case lately.heard.Has(int(member.Host)) && lately.steps > 0: // It is alive, and what has slowed the others may pass.
			wait = min(firstHalfIn(o.Deadline), latestClose(o.Deadline, lately.steps/2))
		}
	}
	return wait
}

// noteBallot notes that votes are still coming. A ballot of abstentions shows only that its host's time was up.
func (o *opening) noteBallot(choices []int) {
	if slices.ContainsFunc(choices, func(choice int) bool { return choice != tally.Abstain }) {
		o.wait.ballotAt = o.env.Now()
	}
}

// awaitLull ends the wait for ballots once none has come for a moment, or at limit. While they stream in, the mesh or this
// host is only slow, and a tally without them would say "undecided" of a vote that has a winner.
func (o *opening) awaitLull(limit time.Duration) {
	began := o.env.Now()
	o.env.After(min(lull(o.Deadline), limit-began), func() {
		if o.env.Now() < limit && (o.wait.ballotAt > began || o.ballots.checking) {
			o.awaitLull(limit)
			return
		}
		o.wait.over = true
		o.tryToClose()
	})
}

// noteVoters remembers at the deadline who took part, and whether any agent abstained.
func (o *opening) noteVoters() {
	o.auth.lately.heard, o.auth.lately.abstained = *o.calls.heard, false
	for _, choices := range o.choices {
		o.auth.lately.abstained = o.auth.lately.abstained || slices.Contains(choices, tally.Abstain)
	}
}
