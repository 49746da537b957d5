package draw

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// leastOwed is a little over half, since witnesses and the times of events that wait are known only in the run.
	leastOwed = 0.6
	// The manifest, which only the run makes, draws so many witnesses from a pool of each host's nearest.
	witnesses, witnessPool = 5, 15
)

// fair reports whether the plan is within what the mesh promises to bear, and will owe enough rounds.
func fair(p *plan.Plan) bool {
	farthest := p.Graph.BFS(0).Order[len(p.Hosts)-1]
	if 2*slices.Max(p.Graph.BFS(farthest).Distance) > block.MaxRoute {
		return false
	}
	rehearsals := 1
	if slices.ContainsFunc(p.Scenario.Events, func(e scenario.Event) bool { return e.Pick == scenario.PickWitnesses }) {
		rehearsals = witnessPool
	}
	for turn := range rehearsals {
		effects := rehearse(p, turn)
		// A pick that finds its hosts taken would find them free after a takeover, and cost rounds that nobody counted.
		if slices.ContainsFunc(effects, func(e history.Effect) bool { return len(e.Hosts)+len(e.Links) < p.Scenario.Events[e.Event].Count }) {
			return false
		}
		if slices.ContainsFunc(p.Authorities, func(a plan.Authority) bool { return !underAThird(p, a, effects) }) || check.OwedShare(p, effects) < leastOwed {
			return false
		}
	}
	return true
}

// rehearse returns the effects that the events will have if no standby takes over.
// One that waits is taken to last from its earliest start until a period past its earliest end.
// Each turn takes other hosts of the pool for witnesses.
func rehearse(p *plan.Plan, turn int) (effects []history.Effect) {
	picker := p.NewPicker(func(host int) []int {
		pool := p.Graph.BFS(host).Order[1 : 1+witnessPool]
		return slices.Concat(pool, pool)[turn : turn+witnesses]
	})
	var acting []int
	for _, a := range p.Authorities {
		acting = append(acting, a.Hosts[0])
	}
	for i, e := range p.Scenario.Events {
		effect := history.Effect{Event: i, Targets: picker.Pick(i, acting), From: e.At, Until: e.At + e.For}
		if e.For == 0 {
			effect.Until = history.Never
		} else if e.On != "" {
			effect.Until += p.Scenario.Voting.Period
		}
		effects = append(effects, effect)
	}
	return effects
}

// underAThird reports whether all hosts that any event befalls are under a third of an electorate, by hosts and by agents.
// A pick that only the run can settle is counted as falling on the electorate, on top of what it took in the rehearsal.
func underAThird(p *plan.Plan, a plan.Authority, effects []history.Effect) bool {
	struck, unsure := map[int]bool{}, 0
	for _, effect := range effects {
		if e := p.Scenario.Events[effect.Event]; e.Pick == scenario.PickWitnesses || e.Pick == scenario.PickAuthorities || e.Pick == scenario.PickNeighbours {
			unsure += e.Count
		}
		for _, host := range effect.Hosts {
			struck[host] = true
		}
	}
	hosts := unsure
	for _, host := range a.Electorate {
		if struck[host] {
			hosts++
		}
	}
	mostAgents := (len(a.Voters) + len(a.Electorate) - 1) / len(a.Electorate)
	return 3*hosts*mostAgents < len(a.Voters)
}
