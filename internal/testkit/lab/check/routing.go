package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// relayLoad is what an honest host says that it relayed in one period.
type relayLoad struct{ voteBytes, ballots int64 }

// measureRouting compares the busiest relay's load before and after the events, and with shortest paths.
func (j *judge) measureRouting() {
	if !slices.ContainsFunc(j.record.Counters, func(c history.Counters) bool { return c.VoteBytes > 0 }) {
		return
	}
	r, period := j.result, j.plan.Scenario.Voting.Period
	loads := j.relayLoads()
	calm := len(loads) // The periods that ended before the first event.
	if len(j.truth.effects) > 0 {
		calm = min(calm, int(max(0, j.truth.effects[0].From)/period))
	}
	before := make([]int64, len(j.plan.Hosts))
	var after int64
	for k, hosts := range loads {
		for host, load := range hosts {
			if k < calm {
				before[host] += load.voteBytes
			} else {
				after = max(after, load.voteBytes)
			}
		}
	}
	r.ratio("routing.busiest_before", float64(slices.Max(before)), float64(calm))
	if calm < len(loads) {
		r.Figures["routing.busiest_after"] = float64(after)
		r.ratio("routing.pile_up", float64(after), r.Figures["routing.busiest_before"])
	}
	if last := len(loads) - 1; last >= 0 {
		busiest := slices.MaxFunc(loads[last], func(a, b relayLoad) int { return cmp.Compare(a.ballots, b.ballots) })
		if busiest.ballots > 0 { // A mesh that has stopped voting has not routed well.
			r.ratio("routing.vs_shortest", float64(busiest.ballots), float64(j.busiestOnShortestPaths(time.Duration(last)*period)))
		}
	}
}

// relayLoads returns each host's load in each whole period of the measured run.
func (j *judge) relayLoads() [][]relayLoad {
	period := j.plan.Scenario.Voting.Period
	loads := make([][]relayLoad, j.plan.Scenario.Duration/period)
	for k := range loads {
		loads[k] = make([]relayLoad, len(j.plan.Hosts))
	}
	for _, samples := range byProcess(j.record.Counters, counterOrigin) {
		for i := 1; i < len(samples); i++ {
			a, b := samples[i-1], samples[i]
			// A missed sample joins two periods, and then neither one's load is known.
			k := int(math.Floor(float64(a.At+b.At) / 2 / float64(period)))
			if k >= 0 && k < len(loads) && b.At-a.At < period*3/2 && j.truth.honest(b.Host, a.At+(b.At-a.At)/2) {
				loads[k][b.Host].voteBytes += b.VoteBytes - a.VoteBytes
				loads[k][b.Host].ballots += b.Ballots - a.Ballots
			}
		}
	}
	return loads
}

// busiestOnShortestPaths returns the most ballots that an honest host would relay in the period that
// starts at the given time, if all took shortest paths that cross a quarantined host only where they must.
func (j *judge) busiestOnShortestPaths(at history.Time) int {
	quarantined := func(host int) bool { return j.proved[host] != nil && j.proved[host].holders[0].At <= at }
	cost := func(from, to int) int {
		switch {
		case j.truth.faulty[to].touch(at, at) || j.truth.linkDown[j.truth.link(from, to)].touch(at, at):
			return graph.Impassable
		case quarantined(to):
			return len(j.plan.Hosts)
		default:
			return 1
		}
	}
	relayed := make([]int, len(j.plan.Hosts))
	for a, authority := range j.plan.Authorities {
		acting := j.acting(a, at+j.plan.Scenario.Voting.Period)
		tree := j.plan.Graph.Cheapest(acting, cost)
		for _, voter := range authority.Electorate {
			if path := tree.Path(voter); len(path) > 2 && !quarantined(voter) {
				for _, relay := range path[1 : len(path)-1] {
					if j.truth.honest(relay, at) {
						relayed[relay]++
					}
				}
			}
		}
	}
	return slices.Max(relayed)
}
