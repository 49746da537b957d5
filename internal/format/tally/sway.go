package tally

import "slices"

// Otherwise returns each other result that a count would have had, if one member's agents had all chosen something else.
// Results are the same if they have one winner and one lower bound. No mix of choices changes those unless one of these does.
func (a Agreement) Otherwise(c *Count, m *Motion, member int) (others []Verdict) {
	rest, own := Count{Votes: make([]int, len(c.Votes)), Verdict: noVerdict}, a.Members[member]
	for seat, choice := range c.Choices {
		if seat < own.FirstSeat || seat >= own.FirstSeat+len(own.Agents) {
			rest.Add(choice)
		}
	}
	try := func(choice int) {
		then := rest
		then.Votes = slices.Clone(rest.Votes)
		for range own.Agents {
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
