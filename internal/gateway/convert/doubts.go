package convert

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
)

// doubtByHand finds the questions that may be for one breaker by name. The file of a site that only obeys the fleet's shed
// looks the same, and its close must have a permit. So only the operator can say by_hand.
func (c *converter) doubtByHand() {
	for _, name := range slices.Sorted(maps.Keys(c.outline.Questions)) {
		q := c.outline.Questions[name]
		closing := slices.DeleteFunc(slices.Clone(c.rows), func(w *write) bool { return w.question != q || !w.closes })
		general := slices.ContainsFunc(closing, func(w *write) bool { return w.isFor(q.Otherwise) || restoreName.MatchString(fmt.Sprint(w.When)) })
		at := slices.IndexFunc(closing, func(w *write) bool { return w.breaker != "" })
		oneBreaker := at >= 0 && !slices.ContainsFunc(closing, func(w *write) bool { return !w.sharesEquipment(closing[0]) })
		said := q.ByHand || q.Reserve || !slices.ContainsFunc(closing, func(w *write) bool { return w.Closes == nil })
		if oneBreaker && !general && !said && !q.Ordered && !q.Restoring && !q.Restored && !q.Proposes {
			c.leaveUndecided(closing[at].breaker, "close: question."+name+" closes it only after a shed has opened it. If that is right, give its old row closes = true. "+
				"Or give that question by_hand = true if it is for this one breaker of the fleet, or reserve = true if it connects a generator")
		}
	}
}

// doubtReserves finds the breakers that a shed's own question closes, which it may do only to a reserve. It takes the outline of the converted file.
func (c *converter) doubtReserves(converted *gateway.Outline) {
	const remedy = " If it is a generator or a reserve feeder, give that question reserve = true"
	for _, rows := range c.breakers {
		shed, name := converted.Questions[rows[0].question.Subject], rows[0].breaker
		closing := slices.DeleteFunc(slices.Clone(shed.Options), func(option string) bool {
			return !slices.ContainsFunc(rows, func(w *write) bool { return w.question.Name == shed.Name && w.closes && w.isFor(option) })
		})
		unpermitted := slices.ContainsFunc(closing, func(option string) bool { return !shed.ByHand || !shed.TakesBack(option) })
		switch {
		case shed.Reserve:
		case first(rows, false) == nil && !rows[0].guessed && unpermitted:
			c.leaveUndecided(name, "close: no shed opens it, so question."+shed.Name+" has no permit to close it."+remedy)
		case shed.Proposes && slices.ContainsFunc(closing, func(option string) bool { return shed.Depth(option) > 0 }):
			c.leaveUndecided(name, "close: question."+shed.Name+" proposes to close it, but has no permit for that."+remedy)
		}
	}
}

// leaveUndecided notes what only the operator can say of a breaker.
func (c *converter) leaveUndecided(breaker, doubt string) {
	its, _ := within(c.file, "breaker")[breaker].(table) // The converter has made it.
	appendTo(its, "undecided", doubt)
}
