package manifest

import "slices"

// Spare returns how many more members could be lost, those with most agents first, and still
// leave a quorum of those that are present. It is negative if they are no quorum as it is.
func (e *Electorate) Spare(present func(member int) bool) int {
	var held []int // Each present member's agents.
	agents := 0
	for at, member := range e.Members {
		if present(at) {
			held, agents = append(held, len(member.Agents)), agents+len(member.Agents)
		}
	}
	slices.Sort(held)
	spare := min(-1, len(held)-(2*len(e.Members)/3+1))
	for lost := 0; e.Quorum(len(held), agents); lost++ {
		spare = lost
		held, agents = held[:len(held)-1], agents-held[len(held)-1]
	}
	return spare
}
