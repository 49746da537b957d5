package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// Ending is how a round ended. Each is also the last part of a figure's key.
type Ending string

// The endings. A round has exactly one.
const (
	Saved      Ending = "saved"
	Late       Ending = "late"
	Failed     Ending = "failed"
	Unopened   Ending = "unopened"
	CutOff     Ending = "cut_off"
	Unresolved Ending = "unresolved"
)

// Round is the judgement of one round of the schedule.
type Round struct {
	plan.Round
	Opens  history.Time
	Ending Ending
	Owed   bool
	// Refused says that it is Unopened because its host told the proposer that the mesh is overloaded.
	Refused bool
	// Acting is the authority's acting host at the opening.
	Acting int
	// Took is the time from the opening to the saved tally in the proposer's hands, or zero if it never got one.
	Took time.Duration

	// savedIn is the slot that holds its tally, or nil.
	savedIn *slot
}

// attempt is one slot in which a round's motion was put.
type attempt struct {
	*slot
	motion history.Motion
}

// roundSamples holds the measured rounds' times, in milliseconds.
type roundSamples struct{ latency, closeLatency, saved, floor, learned, tallySpread, failureLearned []float64 }

func (j *judge) checkRounds() {
	if len(j.slots) == 0 {
		return
	}
	r := j.result
	r.measured("rounds.due", "rounds.owed", "rounds.owed_missed", "rounds.warmup_missed", "rounds.starved", "rounds.voters_ignored", "rounds.refused", "rounds.spoiled")
	for _, ending := range []Ending{Saved, Late, Failed, Unopened, CutOff, Unresolved} {
		r.measured("rounds." + string(ending))
	}
	var samples roundSamples
	for authority := range j.plan.Authorities {
		attempts := j.attempts(authority)
		first := len(r.Rounds)
		for number := range j.plan.RoundCount(authority) {
			r.Rounds = append(r.Rounds, j.checkRound(plan.Round{Authority: authority, Number: number}, attempts, &samples))
		}
		j.checkStarvation(authority, r.Rounds[first:])
		j.checkVoters(authority, r.Rounds[first:])
	}
	j.judgeOverload()
	r.ratio("rounds.saved_share", r.Figures["rounds.saved"], r.Figures["rounds.due"])
	r.ratio("rounds.owed_share", r.Figures["rounds.owed"], r.Figures["rounds.due"])
	r.count("rounds.clear", len(samples.latency))
	r.count("rounds.close", len(samples.closeLatency))
	r.distribution("rounds.latency_ms", samples.latency)
	r.distribution("rounds.close_latency_ms", samples.closeLatency)
	r.distribution("rounds.saved_latency_ms", samples.saved)
	r.distribution("rounds.floor_ms", samples.floor)
	r.distribution("rounds.learned_ms", samples.learned)
	r.distribution("rounds.tally_spread_ms", samples.tallySpread)
	r.distribution("rounds.failure_learned_ms", samples.failureLearned)
}

// attempts sorts an authority's slots by the number of the round that was put in them.
// It judges on the spot a slot whose motions the schedule never called for.
func (j *judge) attempts(authority int) map[int][]attempt {
	attempts := map[int][]attempt{}
	for _, s := range j.slots[authority] {
		var motions []history.Motion
		for _, h := range s.heard {
			motions = append(motions, h.Motion)
		}
		for _, o := range s.outcomes {
			motions = append(motions, o.Verdict.Motion)
		}
		scheduled := false
		for _, motion := range motions {
			round, ok := j.plan.RoundOf(authority, motion.ID)
			if ok && !slices.Contains(attempts[round.Number], attempt{s, motion}) {
				attempts[round.Number] = append(attempts[round.Number], attempt{s, motion})
			}
			scheduled = scheduled || ok
		}
		if !scheduled && len(s.heard) > 0 && len(s.outcomes) == 0 {
			j.withoutOutcome(s)
		}
	}
	return attempts
}

func (j *judge) checkRound(round plan.Round, attempts map[int][]attempt, samples *roundSamples) Round {
	deadline := j.plan.Scenario.Voting.Deadline
	judged := Round{Round: round, Opens: j.plan.Opens(round)}
	spoiled := j.spoiled(round)
	var repeat *slot
	if spoiled {
		repeat = j.passOn(round, attempts)
	}
	ending, decided := j.ending(judged, attempts[round.Number])
	judged.Ending = ending
	if ending == Saved || ending == Late {
		judged.Took, judged.savedIn = j.proposerTime(decided.saved, judged.Opens), decided
		j.checkSavedOnce(round, repeat, decided)
	}
	debt, owed := j.owed(round)
	if owed && ending != Failed && j.winsOutOfReach(decided, debt, judged) {
		owed, debt.excuse = false, winnerOutOfReach
	}
	if owed && ending == Failed && repeat != nil {
		owed, debt.excuse = false, savedInNextSlot
	}
	judged.Refused = ending == Unopened && (j.refusedOpenly(round, debt.acting) || j.refusedOpenly(round, j.acting(round.Authority, judged.Opens)))
	if excuse := j.excuseForRefusal(judged); excuse != nil && (owed || debt.excuse == othersTurn) {
		owed, debt.excuse = false, excuse
	}
	if !owed && ending != Saved {
		j.excuse(debt.excuse, 1)
	}
	judged.Owed, judged.Acting = owed, debt.acting
	if owed && ending != Saved {
		j.result.overrun("L1", missedFigure(judged.Opens), "%s, which was to open at %s, %s. It was owed: %s",
			j.roundName(round), clock(judged.Opens), j.whatHappened(judged, decided), j.whyOwed(debt))
	}
	if owed && ending == Saved && decided.saved.Verdict.Inconclusive {
		j.checkInconclusive(decided, debt, judged)
	}
	if judged.Opens < 0 {
		return judged
	}

	j.result.count("rounds.due", 1)
	if ending != Unresolved { // That is counted as a violation, in the warm-up too.
		j.result.count("rounds."+string(ending), 1)
	}
	if spoiled && ending == Failed {
		j.result.count("rounds.spoiled", 1)
	}
	if judged.Refused {
		j.result.count("rounds.refused", 1)
	}
	if judged.Took > 0 {
		samples.saved = append(samples.saved, ms(judged.Took))
	}
	if decided != nil {
		if last, ok := j.lastLearned(decided, judged.Opens); ok {
			samples.learned = append(samples.learned, ms(last-judged.Opens))
			if judged.savedIn != nil {
				samples.tallySpread = append(samples.tallySpread, ms(last-decided.saved.known))
			} else {
				samples.failureLearned = append(samples.failureLearned, ms(last-judged.Opens))
			}
		}
	}
	if owed {
		j.result.count("rounds.owed", 1)
		took := judged.Took
		if ending == Saved && j.truth.unrecorded[debt.acting] {
			took = decided.saved.known - judged.Opens // The nearest thing to the proposer's time that was recorded.
		} else if ending != Saved || took == 0 {
			took = deadline
		}
		if debt.settled {
			samples.latency = append(samples.latency, ms(took))
		} else {
			samples.closeLatency = append(samples.closeLatency, ms(took))
		}
		samples.floor = append(samples.floor, ms(debt.floor))
	}
	return judged
}

// missedFigure keeps the warm-up out of owed_missed, which is a part of owed. A miss breaks the promise in either.
func missedFigure(opens history.Time) string {
	if opens < 0 {
		return "rounds.warmup_missed"
	}
	return "rounds.owed_missed"
}

func (j *judge) roundName(round plan.Round) string {
	return j.plan.Authorities[round.Authority].Name + " " + round.MotionID()
}

// ending returns how the round ended, and the slot that gave its outcome if it has one.
func (j *judge) ending(round Round, attempts []attempt) (Ending, *slot) {
	var saved, failed *slot
	var open []*slot
	for _, a := range attempts {
		fails := func(o *outcome) bool {
			// Only its opener may call a round failed without a certificate, and a certificate fails the slot's rivals too.
			certified := o.Verdict.Motion.Opener >= 0 &&
				slices.ContainsFunc(o.Got, func(r history.Receipt) bool { return j.hostOf(r.Agent) != o.Verdict.Motion.Opener })
			return o.Verdict.State == history.Saved || certified || sameMotion(o.Verdict.Motion, a.motion)
		}
		switch {
		case a.saved != nil && a.saved.Verdict.Motion.ID == a.motion.ID:
			j.checkSavedOnce(round.Round, saved, a.slot)
			if saved == nil {
				saved = a.slot
			}
		case slices.ContainsFunc(a.outcomes, fails):
			failed = a.slot
		case !slices.Contains(open, a.slot):
			open = append(open, a.slot)
		}
	}
	ending := Unopened
	for _, s := range open {
		if e := j.withoutOutcome(s); ending != Unresolved {
			ending = e
		}
	}
	switch {
	case saved != nil && saved.saved.known <= round.Opens+j.plan.Scenario.Voting.Deadline:
		return Saved, saved
	case saved != nil:
		return Late, saved
	case failed != nil && len(open) == 0:
		return Failed, failed
	default:
		return ending, nil
	}
}

// checkSavedOnce catches a motion that was put again before it had failed, so that agents would act on it twice.
func (j *judge) checkSavedOnce(round plan.Round, first, second *slot) {
	if first == nil || first == second {
		return
	}
	for _, s := range []*slot{first, second} {
		if opener := s.saved.Verdict.Motion.Opener; opener < 0 || !j.truth.honest(opener, s.saved.known) {
			return
		}
	}
	j.result.violate("T3", "", 1, "%s was saved twice, in slots %d and %d", j.roundName(round), first.ID.Number, second.ID.Number)
}

// withoutOutcome judges a slot that honest voters heard of, and that has no outcome.
func (j *judge) withoutOutcome(s *slot) Ending {
	for _, h := range s.heard {
		for _, from := range j.truth.changesIn(h.First+j.plan.Scenario.Voting.Deadline, j.record.End-settleTime) {
			v := j.truth.healthy(from, from+settleTime)
			asks := func(host int32) bool {
				return v.reachesQuorum(int(host), s.ID.Authority) && j.truth.remembers(int(host), h.First, from)
			}
			if i := slices.IndexFunc(h.Hosts, asks); i >= 0 {
				j.result.overrun("T3", "rounds.unresolved",
					"%s (%s) has no outcome, although host %s heard of it and was joined to a healthy quorum from %s to %s",
					j.slotName(s), h.Motion.ID, j.plan.Hosts[h.Hosts[i]], clock(from), clock(from+settleTime))
				return Unresolved
			}
		}
	}
	j.excuse(noOutcome, 1)
	return CutOff
}

func (j *judge) proposerTime(saved *outcome, opens history.Time) time.Duration {
	first := history.Never
	for _, got := range saved.Got {
		if j.plan.Agents[got.Agent].Role == plan.Proposer {
			first = min(first, got.At)
		}
	}
	if first == history.Never {
		return 0
	}
	return max(1, first-opens)
}

func (j *judge) whatHappened(round Round, decided *slot) string {
	switch round.Ending {
	case Late:
		return fmt.Sprintf("was first known to be saved after %.0f ms", ms(decided.saved.known-round.Opens))
	case Failed:
		if decided.saved != nil {
			return fmt.Sprintf("lost its slot to %q", decided.saved.Verdict.Motion.ID)
		}
		return fmt.Sprintf("failed (%s)", decided.outcomes[0].Reason)
	case Unopened:
		for _, p := range slices.Backward(j.record.Proposals) {
			if p.Round == round.Round && p.Host == round.Acting && p.Error != "" {
				return fmt.Sprintf("reached no voter (host %s said: %s)", j.plan.Hosts[p.Host], p.Error)
			}
		}
		return "reached no voter"
	default:
		return "has no outcome"
	}
}

// lastLearned returns when the slot's outcome reached the last voter that was healthy, and joined
// to the others, until it did. A voter that never learned it counts as learning when the run ended.
func (j *judge) lastLearned(s *slot, opens history.Time) (last history.Time, ok bool) {
	learned := map[int]history.Time{}
	first := s.outcomes[0].Got[0]
	for _, o := range s.outcomes {
		for _, got := range o.Got {
			if at, seen := learned[int(got.Agent)]; !seen || got.At < at {
				learned[int(got.Agent)] = got.At
			}
			if got.At < first.At {
				first = got
			}
		}
	}
	for _, agent := range j.plan.Authorities[s.ID.Authority].Voters {
		at, seen := learned[agent]
		if !seen {
			at = j.record.End
		}
		if ok && at <= last || j.truth.unrecorded[j.plan.Agents[agent].Host] {
			continue
		}
		v, host := j.truth.healthy(opens, at), j.plan.Agents[agent].Host
		if v.reachesQuorum(host, s.ID.Authority) || v.joins(host, j.hostOf(first.Agent)) {
			last, ok = at, true
		}
	}
	return last, ok
}
