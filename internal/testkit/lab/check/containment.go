package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// checkContainment looks for honest hosts that lost the mesh because others were quarantined.
// It takes both what hosts say that they have cut, and what agents behind a culprit still heard.
func (j *judge) checkContainment() {
	if len(j.proved) == 0 || len(j.record.Containments) > 0 {
		j.result.measured("quarantine.stranded")
	}
	stranded := j.silencedVoters()
	seen := map[string]bool{}
	for _, c := range j.record.Containments {
		removed := slices.Sorted(slices.Values(c.Removed))
		if key := fmt.Sprint(removed); j.truth.honest(c.Host, j.record.End) && !seen[key] {
			seen[key] = true
			for i := range j.result.Quarantines {
				q := &j.result.Quarantines[i]
				q.Removed = q.Removed || slices.Contains(removed, q.Host)
			}
			for _, host := range j.plan.Graph.CutOff(removed...) {
				if !slices.Contains(removed, host) && j.truth.honest(host, j.record.End) {
					stranded[host] = fmt.Sprintf("every path to it crosses a host that %s has removed", j.plan.Hosts[c.Host])
				}
			}
		}
	}
	for _, host := range slices.Sorted(maps.Keys(stranded)) {
		j.result.violate("L1", "quarantine.stranded", 1, "honest host %s is cut off: %s", j.plan.Hosts[host], stranded[host])
	}
}

// silencedVoters finds healthy voters whose only paths to their authority cross a quarantined host
// that still relays faithfully, and that heard nothing of several rounds saved after the quarantine.
func (j *judge) silencedVoters() map[int]string {
	const enoughRounds = 3
	silenced := map[int]string{}
	if len(j.proved) == 0 {
		return silenced
	}
	from, carriers := -history.Never, j.faithfulCarriers()
	for _, c := range j.proved {
		from = max(from, c.holders[0].At+settleTime)
	}
	healthy := j.truth.healthy(from, j.record.End)
	carried := j.truth.newView(j.plan.Graph.
		Without(func(host int) bool { return !healthy.has(host) && !carriers[host] }).
		WithoutEdges(func(a, b int) bool { return j.truth.linkDown[j.truth.link(a, b)].touch(from, j.record.End) }))

	for a, authority := range j.plan.Authorities {
		rounds, informed := 0, map[int]bool{}
		for _, s := range j.slots[a] {
			if s.saved != nil && s.saved.known > from {
				rounds++
				for _, got := range s.saved.Got {
					informed[j.hostOf(got.Agent)] = true
				}
			}
		}
		acting := j.acting(a, j.record.End)
		for _, host := range authority.Electorate {
			behind := healthy.has(host) && healthy.has(acting) && !healthy.joins(host, acting) && carried.joins(host, acting)
			if rounds >= enoughRounds && behind && !informed[host] {
				silenced[host] = fmt.Sprintf("it is behind a quarantined host that still relays, and learned none of %s's last %d tallies", authority.Name, rounds)
			}
		}
	}
	return silenced
}

// faithfulCarriers returns the quarantined hosts whose attacks leave the traffic of others alone.
func (j *judge) faithfulCarriers() map[int]bool {
	carriers := map[int]bool{}
	for host := range j.proved {
		carriers[host] = true
	}
	harmless := []scenario.Action{scenario.EquivocateBallot, scenario.EquivocateTally, scenario.ForgeVote, scenario.ExposeSelf, scenario.CensorBallots, scenario.StallRound}
	for _, e := range j.truth.effects {
		for _, host := range e.Hosts {
			if !slices.Contains(harmless, j.truth.event(e).Do) {
				delete(carriers, host)
			}
		}
	}
	return carriers
}
