package gateway

import (
	"regexp"
	"slices"
)

// direction is what a command does to the load. It decides whether one that is in doubt is sent.
type direction int

const (
	// untold: nothing shows which, and no other option may undo it.
	untold direction = iota
	shedsLoad
	closesBreaker
)

// A name can make a command wait by its first word. Only the bare verb can free one, since "shed-off" is no shed.
var (
	closingName = regexp.MustCompile(`(?i)^((re)?(close|connect|energi[sz]e)|restore)($|[^a-z])`)
	openingName = regexp.MustCompile(`(?i)^(open|trip|shed|disconnect)$`)
)

// stated returns the direction that the file gives in so many words.
func (row *write) stated(winner string) direction {
	switch {
	case row.question.restoring():
		return closesBreaker
	case row.saidToClose != nil:
		return map[bool]direction{true: closesBreaker, false: shedsLoad}[*row.saidToClose]
	case closingName.MatchString(winner):
		return closesBreaker
	case openingName.MatchString(winner):
		return shedsLoad
	}
	return untold
}

func (c *claim) direction() direction {
	d, _ := c.inferred()
	return d
}

// inferred works out what the file does not state. It is a guess if only operators order an option and nothing shows what that does.
// Where nothing tells which of two options undoes the other, both close.
func (c *claim) inferred() (_ direction, guessed bool) {
	row, q := c.row, c.row.question
	proposed := automatic(c.ID) || (q.propose != nil && q.depth(c.Winner) > 0)
	opposites, alternatives := c.rivals()
	switch stated := row.stated(c.Winner); {
	case stated != untold:
		return stated, false
	case c.Winner == q.otherwise:
		return closesBreaker, false
	case q.ordered && (proposed || q.purpose(c.Winner) == "+"):
		return shedsLoad, false
	case q.ordered, slices.Contains(opposites, shedsLoad):
		return closesBreaker, false
	case len(opposites) > 0 && !slices.Contains(opposites, untold), len(opposites) == 0 && (proposed || q.restorers > 0):
		return shedsLoad, false
	case !proposed && (len(opposites) > 0 || alternatives || row.lockout != nil):
		return closesBreaker, true
	}
	return untold, !proposed
}

// rivals returns the stated direction of each option that is seen to undo a claim, and whether another may, since it does not write the same.
func (c *claim) rivals() (opposites []direction, alternatives bool) {
	row, q := c.row, c.row.question
	for _, other := range q.writes {
		for option, its := range other.values {
			if option == c.Winner || option == q.otherwise {
				continue
			}
			mine := c.value()
			if other.output != row.output && row.sharesEquipment(other) {
				mine, its = row.shown(mine), other.shown(its)
			}
			if row.sharesEquipment(other) && (mine == 0) != (its == 0) {
				opposites = append(opposites, other.stated(option))
			}
			alike := q.writeTo(row.output, option)
			alternatives = alternatives || alike == nil || alike.values[option] != c.value()
		}
	}
	return opposites, alternatives
}
