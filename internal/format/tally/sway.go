package tally

import "slices"

// Otherwise returns each other result that a count would have had, if some members' agents had all chosen something else.
// Results are the same if they have one winner and one lower bound. No mix of choices changes those unless one of these does.
func (a Agreement) Otherwise(c *Count, m *Motion, members ...int) (others []Verdict) {
	rest, own := Count{Votes: make([]int, len(c.Votes)), Verdict: noVerdict}, 0
	for seat, choice := range c.Choices {
		holds := func(at int) bool {
			return seat >= a.Members[at].FirstSeat && seat < a.Members[at].FirstSeat+len(a.Members[at].Agents)
		}
		if slices.ContainsFunc(members, holds) {
			own++
		} else {
			rest.Add(choice)
		}
	}
	try := func(choice int) {
		then := rest
		then.Votes = slices.Clone(rest.Votes)
		for range own {
			then.Add(choice)
		}
		a.judgeCount(m, &then)
		same := func(v Verdict) bool { return v.Winner == then.Winner && v.AtLeast == then.AtLeast }
		if !same(c.Verdict) && !slices.ContainsFunc(others, same) {
			others = append(others, then.Verdict)
		}
	}
	for option := range m.Options {
		try(option)
	}
	try(Abstain)
	return others
}
