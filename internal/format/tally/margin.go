package tally

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// sameResult reports whether two verdicts allow the same acts. Nobody acts on AtMost.
func (v Verdict) sameResult(other Verdict) bool {
	v.AtMost = other.AtMost
	return v == other
}

// StandsWithout reports whether a count has a quorum, and the same verdict and amount, if some members are taken as absent.
// One that does so also stands without any part of them.
func (a Agreement) StandsWithout(c *Count, m *Motion, absent wire.Bits) bool {
	rest := Count{Votes: make([]int, len(c.Votes)), Verdict: noVerdict}
	for at := range c.Members.All() {
		if member := a.Members[at]; !absent.Has(at) {
			rest.Members.Add(at)
			for _, choice := range c.Choices[member.FirstSeat:][:len(member.Agents)] {
				rest.Add(choice)
			}
		}
	}
	a.judgeCount(m, &rest)
	return a.IsQuorum(rest.Members) && rest.sameResult(c.Verdict)
}

// Spares reports whether some ballots would stand without any so many of them. Each is given as its seats' choices.
func (a Agreement) Spares(q *Question, ballots [][]int, spare int) bool {
	all := Count{Votes: make([]int, len(q.Options))}
	for _, choice := range slices.Concat(ballots...) {
		all.Add(choice)
	}
	// fewest returns how many seats of some kind are left, if the ballots with most of them go.
	fewest := func(kind func(choice int) bool) int {
		seats := make([]int, len(ballots))
		for at, choices := range ballots {
			for _, choice := range choices {
				if kind(choice) {
					seats[at]++
				}
			}
		}
		slices.Sort(seats)
		return total(seats[:max(0, len(seats)-spare)])
	}
	backs := func(choice, option int) bool { return choice == option || q.Ordered && choice > option }
	keeps := func(option int) bool { return a.Wins(fewest(func(choice int) bool { return backs(choice, option) })) }
	rulesOut := func(option int) bool {
		return option >= len(q.Options) || !a.Wins(len(a.Voters)-fewest(func(choice int) bool { return choice != Silent && !backs(choice, option) }))
	}
	switch v := a.judge(q, all.Votes, all.Abstained); {
	case !a.Quorum(len(ballots)-spare, fewest(func(int) bool { return true })):
		return false
	case v.Inconclusive:
		return v.AtLeast == Undecided || keeps(v.AtLeast)
	case v.Winner != Undecided:
		return keeps(v.Winner) && (!q.Ordered || rulesOut(v.Winner+a.Tolerance+1))
	}
	for option := range q.Options {
		if !rulesOut(option) {
			return false
		}
	}
	return true
}
