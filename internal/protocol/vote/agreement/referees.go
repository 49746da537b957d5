package agreement

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Referees reports whether the members that answered can speak for one that has restarted, and whose disk may be old. Without
// that one they must share an honest voter with every quorum, which takes 3 of four voters and also 3 of five. Where it has a part in
// every quorum, they are everyone else. With restarted -1 the asker has no vote, and any one of them may have an old disk.
//
// Proved liars count as having answered, since they could have given any answer at all.
// A voter that is dead or replaced does not: it may have held the only honest lock.
func Referees(a tally.Agreement, answered, liars wire.Bits, restarted int) bool {
	others := slices.Clone(answered)
	for member := range liars.All() {
		others.Add(member)
	}
	if restarted < 0 {
		return OutlastOne(a, others, answered)
	}
	// Their answers also serve as a quorum's, with the asker's own.
	if others.Add(restarted); !a.IsQuorum(others) {
		return false
	}
	others.Remove(restarted)
	return a.IsQuorum(others) || meetHonestly(a, others) || (others.Count() == len(a.Members)-1 && !outweighs(a, restarted))
}

// OutlastOne reports whether a quorum has answered, and would be enough even if any one of the doubted among it had an old disk.
func OutlastOne(a tally.Agreement, answered, doubted wire.Bits) bool {
	heaviest := -1
	for member := range doubted.All() {
		if answered.Has(member) && (heaviest < 0 || len(a.Members[member].Agents) > len(a.Members[heaviest].Agents)) {
			heaviest = member
		}
	}
	return a.IsQuorum(answered) && (heaviest < 0 || Referees(a, answered, nil, heaviest))
}

// Unrefereed returns a member for which not even all the others can speak, or -1. An only voter is one.
func Unrefereed(a tally.Agreement) int {
	for member := range a.Members {
		if len(a.Members) == 1 || !Referees(a, a.Everyone(), nil, member) {
			return member
		}
	}
	return -1
}

// EveryQuorumReferees reports whether each quorum is sure to hold the referees of all its members, so that it can close a slot though they restart.
func EveryQuorumReferees(a tally.Agreement) bool {
	hosts := len(a.Members) - leftOut(len(a.Members))
	if hosts == len(a.Members) {
		return hosts == 1 || Unrefereed(a) < 0
	}
	weights := weightsOf(a, a.Everyone())
	return meets(a, weights[:hosts-1], len(a.Voters)-leftOut(len(a.Voters))-weights[len(weights)-1])
}

// leftOut returns how many of some hosts or agents a quorum can do without.
func leftOut(all int) int { return (all - 1) / 3 }

// weightsOf returns the numbers of some members' agents, in rising order.
func weightsOf(a tally.Agreement, members wire.Bits) (weights []int) {
	for member := range members.All() {
		weights = append(weights, len(a.Members[member].Agents))
	}
	slices.Sort(weights)
	return weights
}

// meetHonestly reports whether some members share a third of the hosts, and of the agents, with every quorum.
func meetHonestly(a tally.Agreement, members wire.Bits) bool {
	return meets(a, weightsOf(a, members), a.Agents(members))
}

// meets is meetHonestly for any members that have at least these weights, and so many agents in all.
func meets(a tally.Agreement, weights []int, agents int) bool {
	hosts := len(weights) - leftOut(len(a.Members))
	if 3*hosts < len(a.Members) {
		return false
	}
	lightest := 0
	for _, weight := range weights[:hosts] {
		lightest += weight
	}
	return 3*max(lightest, agents-leftOut(len(a.Voters))) >= len(a.Voters)
}

// outweighs reports whether a member could make a quorum with others that hold under a third of the
// agents. All of those may be liars, so the whole electorate's answers need not show what it has forgotten.
func outweighs(a tally.Agreement, member int) bool {
	if len(a.Members) == 1 || 3*len(a.Members[member].Agents) <= len(a.Voters) {
		return false
	}
	// most[agents] is the most members, this one included, among which the others hold exactly so many agents. It is 0 if none do.
	most := make([]int, (len(a.Voters)+2)/3)
	most[0] = 1
	for at, other := range a.Members {
		for agents := len(most) - 1; at != member && agents >= len(other.Agents); agents-- {
			if without := most[agents-len(other.Agents)]; without > 0 {
				most[agents] = max(most[agents], without+1)
			}
		}
	}
	for agents, hosts := range most {
		if a.Quorum(hosts, agents+len(a.Members[member].Agents)) {
			return true
		}
	}
	return false
}
