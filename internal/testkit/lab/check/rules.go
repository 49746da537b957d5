package check

import "github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"

// isQuorum reports whether the agents are more than two thirds of the electorate,
// and sit on more than two thirds of its hosts.
func isQuorum(p *plan.Plan, agents, electorate []int) bool {
	return overTwoThirds(len(agents), len(electorate)) && overTwoThirds(countHosts(p, agents), countHosts(p, electorate))
}

func overTwoThirds(part, whole int) bool { return 3*part > 2*whole }

func countHosts(p *plan.Plan, agents []int) int {
	seen, count := make([]bool, len(p.Hosts)), 0
	for _, agent := range agents {
		if host := p.Agents[agent].Host; !seen[host] {
			seen[host] = true
			count++
		}
	}
	return count
}

// votes counts the agents for each of plan.Options.
type votes [2]int

func (v *votes) add(choice plan.Choice) {
	if choice != plan.Silent {
		v[choice]++
	}
}

// winner returns the option with more than half of all the electorate's agents, or "".
func (v votes) winner(electorate int) string {
	for option, count := range v {
		if 2*count > electorate {
			return plan.Options[option]
		}
	}
	return ""
}

// settle reports whether the result is the same however the rest of the electorate votes.
func (v votes) settle(electorate int) bool {
	missing := electorate - v[plan.Yes] - v[plan.No]
	return v.winner(electorate) != "" || 2*(max(v[plan.Yes], v[plan.No])+missing) <= electorate
}
