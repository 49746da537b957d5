package check

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// requests is what the proposers of one authority asked for.
type requests struct {
	// firstSlot is the mesh's number for the slot of round 0.
	firstSlot uint64
	proposed  map[proposal]history.Proposal
}

type proposal struct{ host, round int }

func (j *judge) noteRequests() {
	for range j.plan.Authorities {
		j.requests = append(j.requests, requests{proposed: map[proposal]history.Proposal{}})
	}
	for _, p := range j.record.Proposals {
		r := &j.requests[p.Round.Authority]
		r.firstSlot, r.proposed[proposal{p.Host, p.Round.Number}] = p.Slot-uint64(p.Round.Number), p
	}
}

func (j *judge) proposed(host int, round plan.Round) bool {
	_, ok := j.requests[round.Authority].proposed[proposal{host, round.Number}]
	return ok
}

// gaveWay reports whether a standby was refused a slot that another host had asked for too. One whose
// last round found no quorum leaves its turn to the next that has asked.
func (j *judge) gaveWay(holder int, round plan.Round, acting int) bool {
	rival := func(host int) bool { return host != holder && j.asked(host, round, host == acting) }
	return j.requests[round.Authority].proposed[proposal{holder, round.Number}].Error != "" &&
		slices.ContainsFunc(j.plan.Authorities[round.Authority].Hosts, rival)
}

// turnOf returns the host whose turn a round's slot is. The slot's number names its owner among the authority's
// hosts that are not revoked. It goes to the first host, from the owner on, that has asked for it, or else to the acting host.
func (j *judge) turnOf(round plan.Round, acting int) int {
	opens := j.plan.Opens(round)
	hosts, slot := j.plan.Authorities[round.Authority].Hosts, j.requests[round.Authority].firstSlot+uint64(round.Number)
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return j.truth.revoked[host].touch(opens, opens) })
	for i := range uint64(len(hosts)) {
		if host := hosts[(slot+i)%uint64(len(hosts))]; j.asked(host, round, host == acting) {
			return host
		}
	}
	return acting
}

// asked reports whether a host that was entitled to a round's slot asked for it: by proposing the round ahead of
// time, or by squatting. A standby also asks for the first slot that it can claim when it refuses a proposal at once,
// since the proposer may come again.
func (j *judge) asked(host int, round plan.Round, acting bool) bool {
	opens, proposed := j.plan.Opens(round), j.requests[round.Authority].proposed
	if c := j.proved[host]; c != nil && c.holders[0].At+settleTime < opens && j.truth.nextReadmission(host, c.holders[0].At) > opens {
		return false
	}
	if p, ok := proposed[proposal{host, round.Number}]; ok && p.At < opens {
		return true
	}
	spec := manifest.Authority{Period: j.plan.Scenario.Voting.Period, Deadline: j.plan.Scenario.Voting.Deadline}
	lead := int(standby.FirstClaimable(&spec, spec.SlotStart(0)))
	for _, ago := range []int{lead, lead + 1} {
		p, began := proposed[proposal{host, round.Number - ago}], opens-time.Duration(ago)*spec.Period
		// A host that was paused gets a proposal at any time in its slot, however early it was sent. So does one whose clock is wrong.
		untimely := j.truth.under(scenario.Pause, host, began, began) || j.truth.under(scenario.ShiftClock, host, began, began)
		if !acting && p.Error != "" && (ago == lead && p.At >= began || untimely) {
			return true
		}
	}
	since := opens - time.Duration(2*len(j.plan.Authorities[round.Authority].Hosts))*j.plan.Scenario.Voting.Period
	return j.truth.under(scenario.Squat, host, since, opens)
}

// checkStarvation catches a host that was kept from its authority for more than two turns of the rota.
func (j *judge) checkStarvation(authority int, rounds []Round) {
	hosts := j.plan.Authorities[authority].Hosts
	for _, host := range hosts {
		waited, since := 0, history.Time(0)
		for number, round := range rounds {
			if j.excuseForRefusal(round) != nil { // checkShares judges those.
				continue
			}
			if !j.waitedInVain(host, rounds, number) {
				waited = 0
				continue
			}
			if waited++; waited == 1 {
				since = round.Opens
			}
			if waited == 2*len(hosts)+1 {
				j.result.overrun("L1", "rounds.starved", "%s: host %s was healthy, joined to a quorum and had a proposal waiting, and saved none in the %d slots from %s to %s",
					j.plan.Authorities[authority].Name, j.plan.Hosts[host], waited, clock(since), clock(round.Opens))
			}
		}
	}
}

// waitedInVain reports whether the host had a round to propose and could have won it, and no honest host saved it.
// A proposer has one if it tried, and also if the schedule's rounds have gone unsaved for longer than a deadline.
func (j *judge) waitedInVain(host int, rounds []Round, number int) bool {
	round, voting := rounds[number], j.plan.Scenario.Voting
	if s := round.savedIn; s != nil && s.saved.Verdict.Motion.Opener >= 0 && j.truth.honest(s.saved.Verdict.Motion.Opener, s.saved.known) {
		return false
	}
	inFlight := int((voting.Deadline + voting.Period - 1) / voting.Period)
	neglected := !slices.ContainsFunc(rounds[max(0, number-inFlight):number+1], func(r Round) bool { return r.savedIn != nil })
	if !neglected && !j.proposed(host, round.Round) {
		return false
	}
	_, winnable := j.winnable(round.Round, host)
	return winnable && !j.truth.unrecorded[host]
}
