package gateway

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A name can make a command a close by its first word. Only the bare verb makes it a trip, since "shed-off" is no shed.
var (
	closingName = regexp.MustCompile(`(?i)^((re)?(close|connect|energi[sz]e)|restore)($|[^a-z])`)
	openingName = regexp.MustCompile(`(?i)^(open|trip|shed|disconnect)$`)
	restoreName = regexp.MustCompile(`(?i)restore`)
)

// winner returns the last option that a row is for.
func (w *write) winner() string {
	for _, option := range slices.Backward(w.question.options) {
		if w.isFor(option) {
			return option
		}
	}
	return ""
}

// stated returns the direction that the file gives in so many words, if it does.
func (w *write) stated() (closes, stated bool) {
	if w.Closes != nil {
		return *w.Closes, true
	}
	closes = closingName.MatchString(w.winner())
	return closes, closes || openingName.MatchString(w.winner())
}

// direction works out whether a row closes, by the rules of version 4. Where nothing tells which of two options undoes the other, both do.
func (w *write) direction(all []*write) (closes, guessed bool) {
	q, winner := w.question, w.winner()
	if q.restoring() { // It opens only a reserve feeder, which its question has closed.
		return !slices.ContainsFunc(all, func(shed *write) bool {
			closes, _ := shed.stated()
			return shed.question.reserve && shed.question.name == q.subject && shed.sharesEquipment(w) && closes
		}), false
	}
	proposed := q.propose != nil && q.depth(winner) > 0
	var undoesAShed, undoesUntold, undoes, alternatives bool
	for _, other := range all {
		if other.question != q || other.winner() == winner || other.winner() == q.otherwise {
			continue
		}
		if opposite := w.sharesEquipment(other) && (w.shown() == 0) != (other.shown() == 0); opposite {
			closes, stated := other.stated()
			undoes, undoesAShed, undoesUntold = true, undoesAShed || (stated && !closes), undoesUntold || !stated
		}
		alternatives = alternatives || !q.stages(winner, other.winner(), all)
	}
	switch closes, stated := w.stated(); {
	case stated:
		return closes, false
	case winner == q.otherwise && w.Value != nil:
		return true, false
	case q.ordered:
		return w.Value != nil && !proposed && q.purpose(winner) != "+", false
	case undoesAShed:
		return true, false
	case proposed, undoes && !undoesUntold, !undoes && len(q.restoredBy) > 0:
		return false, false
	}
	guessed = undoes || alternatives || w.Lockout != ""
	return guessed, guessed
}

// stages reports whether two options look like more and less of one action: the same reading asks for both as it worsens,
// or one writes all the points that the other does. A gateway that only obeys has nothing else to tell by.
func (q *question) stages(a, b string, all []*write) bool {
	covers := func(more, less string) bool {
		return !slices.ContainsFunc(all, func(w *write) bool {
			return w.question == q && w.isFor(less) && !slices.ContainsFunc(all, func(its *write) bool { return its.question == q && its.isFor(more) && its.sameOutput(w) })
		})
	}
	var sides []bool
	for _, r := range q.rows {
		if r.option == a || r.option == b {
			sides = append(sides, r.Below != nil)
		}
	}
	if len(sides) > 1 {
		return len(slices.Compact(sides)) == 1
	}
	return covers(a, b) || covers(b, a)
}

// shedsOf says which way of a level sheds: the one in which its values go as orders ask for more.
func shedsOf(rows []*write) string {
	// byDepth holds the level's value for how much each winner asks, and 0 asks for nothing.
	byDepth := map[int]float64{}
	for _, w := range rows {
		q := w.question
		if w.guessed {
			return undeclared
		}
		if w.Value == nil && !q.restoring() {
			return map[bool]string{true: "down", false: "up"}[q.propose != nil && !strings.Contains(q.purposes(), "+")]
		}
		for winner, value := range w.values {
			if !w.closes {
				byDepth[cmp.Or(q.depth(winner), 1+slices.Index(q.options, winner))] = value
			}
		}
	}
	var values []float64
	for _, depth := range slices.Sorted(maps.Keys(byDepth)) {
		values = append(values, byDepth[depth])
	}
	rest := 0.0
	if back := first(rows, true); back != nil {
		rest = back.values[back.winner()]
	}
	switch values = slices.Insert(values, 0, rest); {
	case len(values) == 1:
	case slices.IsSorted(values):
		return "up"
	case slices.IsSortedFunc(values, func(a, b float64) int { return cmp.Compare(b, a) }):
		return "down"
	}
	return undeclared
}
