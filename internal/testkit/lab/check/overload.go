package check

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// periodsAfterStall is how long hosts may refuse rounds while they close those that a stall left open.
	periodsAfterStall = 2
	// fairGaps bounds an authority's wait under overload, in the gaps that it would have if all took turns.
	fairGaps = 3
)

// refusedOpenly reports whether the host told its proposer that the mesh could not afford the round.
func (j *judge) refusedOpenly(round plan.Round, host int) bool {
	return j.requests[round.Authority].proposed[proposal{host, round.Number}].Overloaded
}

// excuseForRefusal returns nil unless the round was refused openly, and might be.
func (j *judge) excuseForRefusal(round Round) *excuse {
	justBefore := func(end history.Time) bool {
		return end <= round.Opens && round.Opens < end+periodsAfterStall*j.plan.Scenario.Voting.Period
	}
	switch {
	case !round.Refused:
		return nil
	case slices.ContainsFunc(j.stallEnds(), justBefore):
		return refusedAfterStall
	case j.plan.Scenario.Overload == scenario.OverloadLasting && j.openersShortOfCPU(round):
		return refusedInOverload
	}
	return nil
}

// openersShortOfCPU reports whether the system showed one of an authority's hosts to be out of CPU, in a round's period or just before.
// A played run has no system to ask, so it is judged by its saved rounds alone.
func (j *judge) openersShortOfCPU(round Round) bool {
	return j.record.Played || slices.ContainsFunc(j.plan.Authorities[round.Authority].Hosts, func(host int) bool {
		return j.shortOfCPU(host, round.Opens) || j.shortOfCPU(host, max(round.Opens+j.plan.Scenario.Voting.Period, settleTime)) // The warm-up is not measured.
	})
}

// stallEnds returns when each pause of over a third of the hosts ended.
func (j *judge) stallEnds() (ends []history.Time) {
	for _, e := range j.truth.effects {
		if j.truth.event(e).Do == scenario.Pause && 3*len(e.Hosts) > len(j.plan.Hosts) && e.Until != history.Never {
			ends = append(ends, e.Until)
		}
	}
	return ends
}

// judgeOverload goes by the rounds that were saved, since refusing them all would miss none that is owed.
func (j *judge) judgeOverload() {
	r, period := j.result, j.plan.Scenario.Voting.Period
	r.ratio("rounds.saved_per_period", r.Figures["rounds.saved"]*float64(len(j.plan.Authorities)), r.Figures["rounds.due"])
	if ends := j.stallEnds(); len(ends) > 0 {
		end, periods := slices.Max(ends), 0
		for _, round := range r.Rounds {
			if round.Opens >= end && round.Ending != Saved {
				periods = max(periods, 1+int((round.Opens-end)/period))
			}
		}
		r.count("rounds.periods_to_resume", periods)
	}
	if r.Figures["rounds.saved"] > 0 {
		j.checkShares(fairGaps * int(math.Ceil(r.Figures["rounds.due"]/r.Figures["rounds.saved"])))
	}
}

// checkShares catches an authority that was refused more than so many rounds, with none saved between them.
func (j *judge) checkShares(most int) {
	refused := make([]int, len(j.plan.Authorities))
	for _, round := range j.result.Rounds {
		if round.Ending == Saved {
			refused[round.Authority] = 0
		}
		if j.excuseForRefusal(round) != refusedInOverload {
			continue
		}
		if refused[round.Authority]++; refused[round.Authority] == most+1 {
			j.result.overrun("L1", "rounds.starved", "%s was refused %d rounds up to %s and saved none, while the mesh saved %.1f a period",
				j.plan.Authorities[round.Authority].Name, most+1, clock(round.Opens), j.result.Figures["rounds.saved_per_period"])
		}
	}
}
