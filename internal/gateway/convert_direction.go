package gateway

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A name can make a command a close by its first word. Only the bare verb makes it a trip, since "shed-off" is no shed.
var (
	closingName = regexp.MustCompile(`(?i)^((re)?(close|connect|energi[sz]e)|restore)($|[^a-z])`)
	openingName = regexp.MustCompile(`(?i)^(open|trip|shed|disconnect|de-?energi[sz]e)$`)
	restoreName = regexp.MustCompile(`(?i)restore`)
	// stageName is a word and a number or a letter. Stage 0 may be the end of a shed.
	stageName = regexp.MustCompile(`(?i)^([a-z]+)(?:[-_ ]?[1-9]\d*|[-_ ][a-z])$`)
	// numberedName is that of a stage, such as "stage-2".
	numberedName = regexp.MustCompile(`^(\D*)(\d{1,6})(\D*)$`)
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

// direction works out whether a row closes, by the rules of version 4. One that the file tells nothing of does.
// Rows that look like stages of one action are guessed to shed.
func (w *write) direction(all []*write) (closes, guessed bool) {
	q, winner := w.question, w.winner()
	if q.restoring() { // It opens only a reserve feeder, which its question has closed.
		return !slices.ContainsFunc(all, func(shed *write) bool {
			closes, _ := shed.stated()
			return shed.question.reserve && shed.question.name == q.subject && shed.sharesEquipment(w) && closes
		}), false
	}
	proposed := q.propose != nil && q.depth(winner) > 0
	var undoesAShed, undoesUntold, undoes, staged, alternatives bool
	for _, other := range all {
		if other.question != q || other.winner() == winner || other.winner() == q.otherwise {
			continue
		}
		if opposite := w.sharesEquipment(other) && (w.shown() == 0) != (other.shown() == 0); opposite {
			closes, stated := other.stated()
			undoes, undoesAShed, undoesUntold = true, undoesAShed || (stated && !closes), undoesUntold || !stated
		}
		closes, _ := other.stated()
		staged, alternatives = true, alternatives || !q.stages(winner, other.winner(), all) || (closes && w.sharesEquipment(other))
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
	if w.namesAStageOfAShed() && !undoes && w.Lockout == "" {
		return false, true
	}
	return !staged || undoes || alternatives || w.Lockout != "", true
}

// looksLikeAReserve reports whether a row that passes for a trip has a lockout in a reserve's question, or that question closes nothing else.
func (w *write) looksLikeAReserve(all []*write) bool {
	_, stated := w.stated()
	closesAnother := slices.ContainsFunc(all, func(other *write) bool {
		return other.question == w.question && other.closes && !other.isFor(w.question.otherwise)
	})
	return w.question.reserve && !stated && !w.closes && (w.Lockout != "" || !closesAnother)
}

// namesAStageOfAShed reports whether the bare verb stands in an option such as "trip-2", or names the question of one such as "stage-a".
func (w *write) namesAStageOfAShed() bool {
	parts := stageName.FindStringSubmatch(w.winner())
	return parts != nil && (openingName.MatchString(parts[1]) || (strings.EqualFold(parts[1], "stage") && openingName.MatchString(w.question.name)))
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
// With no propose table, stages go by their places in the list, or else by the numbers in their names.
func shedsOf(rows []*write) string {
	listed := shedsBy(rows, func(q *question, winner string) int { return 1 + slices.Index(q.options, winner) })
	if listed != undeclared || !numbered(rows) {
		return listed
	}
	return shedsBy(rows, func(_ *question, winner string) int {
		number, _ := strconv.Atoi(numberedName.ReplaceAllString(winner, "$2")) // The names have been checked.
		return number
	})
}

// numbered reports whether the options of the rows that shed differ only in a number.
func numbered(rows []*write) bool {
	stems := map[string]bool{}
	for _, w := range rows {
		if w.closes {
			continue
		}
		if w.question.ordered || !numberedName.MatchString(w.winner()) {
			return false
		}
		stems[numberedName.ReplaceAllString(w.winner(), "$1#$3")] = true
	}
	return len(stems) == 1
}

// amountSheds says which way of a question's amounts sheds: the one that it proposes, or else the only one that leads away from otherwise.
func (q *question) amountSheds() string {
	switch rest := slices.Index(q.options, q.otherwise); {
	case q.propose != nil && strings.Contains(q.purposes(), "+"), q.propose == nil && rest <= 0:
		return "up"
	case q.propose != nil, rest == len(q.options)-1:
		return "down"
	}
	return undeclared
}

func shedsBy(rows []*write, rank func(q *question, winner string) int) string {
	// byDepth holds the level's value for how much each winner asks, and 0 asks for nothing.
	byDepth := map[int]float64{}
	for _, w := range rows {
		q := w.question
		if w.guessed && w.closes {
			return undeclared
		}
		if w.Value == nil && !q.restoring() {
			return q.amountSheds()
		}
		for winner, value := range w.values {
			if !w.closes {
				byDepth[cmp.Or(q.depth(winner), rank(q, winner))] = value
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
