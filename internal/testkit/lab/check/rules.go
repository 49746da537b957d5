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
