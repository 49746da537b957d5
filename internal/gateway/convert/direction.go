package convert

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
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
	for _, option := range slices.Backward(w.question.Options) {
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
	if q.Restoring { // It opens only a reserve feeder, which its question has closed.
		return !slices.ContainsFunc(all, func(shed *write) bool {
			closes, _ := shed.stated()
			return shed.question.Reserve && shed.question.Name == q.Subject && shed.sharesEquipment(w) && closes
		}), false
	}
	proposed := q.Proposes && q.Depth(winner) > 0
	var undoesAShed, undoesUntold, undoes, staged, alternatives bool
	for _, other := range all {
		if other.question != q || other.winner() == winner || other.winner() == q.Otherwise {
			continue
		}
		if opposite := w.sharesEquipment(other) && (w.shown() == 0) != (other.shown() == 0); opposite {
			closes, stated := other.stated()
			undoes, undoesAShed, undoesUntold = true, undoesAShed || (stated && !closes), undoesUntold || !stated
		}
		closes, _ := other.stated()
		staged, alternatives = true, alternatives || !stages(q, winner, other.winner(), all) || (closes && w.sharesEquipment(other))
	}
	switch closes, stated := w.stated(); {
	case stated:
		return closes, false
	case winner == q.Otherwise && w.Value != nil:
		return true, false
	case q.Ordered:
		return w.Value != nil && !proposed && q.Purpose(winner) != "+", false
	case undoesAShed:
		return true, false
	case proposed, undoes && !undoesUntold, !undoes && q.Restored:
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
		return other.question == w.question && other.closes && !other.isFor(w.question.Otherwise)
	})
	return w.question.Reserve && !stated && !w.closes && (w.Lockout != "" || !closesAnother)
}

// namesAStageOfAShed reports whether the bare verb stands in an option such as "trip-2", or names the question of one such as "stage-a".
func (w *write) namesAStageOfAShed() bool {
	parts := stageName.FindStringSubmatch(w.winner())
	return parts != nil && (openingName.MatchString(parts[1]) || (strings.EqualFold(parts[1], "stage") && openingName.MatchString(w.question.Name)))
}

// stages reports whether two options look like more and less of one action: the same reading asks for both as it worsens,
// or one writes all the points that the other does. A gateway that only obeys has nothing else to tell by.
func stages(q *gateway.Question, a, b string, all []*write) bool {
	covers := func(more, less string) bool {
		return !slices.ContainsFunc(all, func(w *write) bool {
			return w.question == q && w.isFor(less) && !slices.ContainsFunc(all, func(its *write) bool { return its.question == q && its.isFor(more) && its.sameOutput(w) })
		})
	}
	if sides := q.VotesBelow(a, b); len(sides) > 1 {
		return len(slices.Compact(sides)) == 1
	}
	return covers(a, b) || covers(b, a)
}

// shedsOf says which way of a level sheds: the one in which its values go as orders ask for more.
// With no propose table, stages go by their places in the list, or else by the numbers in their names.
func shedsOf(rows []*write) string {
	listed := shedsBy(rows, func(q *gateway.Question, winner string) int { return 1 + slices.Index(q.Options, winner) })
	if listed != gateway.Undeclared || !numbered(rows) {
		return listed
	}
	return shedsBy(rows, func(_ *gateway.Question, winner string) int {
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
		if w.question.Ordered || !numberedName.MatchString(w.winner()) {
			return false
		}
		stems[numberedName.ReplaceAllString(w.winner(), "$1#$3")] = true
	}
	return len(stems) == 1
}

// amountSheds says which way of a question's amounts sheds: the one that it proposes, or else the only one that leads away from otherwise.
func amountSheds(q *gateway.Question) string {
	switch rest := slices.Index(q.Options, q.Otherwise); {
	case q.Proposes && strings.Contains(q.Purposes(), "+"), !q.Proposes && rest <= 0:
		return "up"
	case q.Proposes, rest == len(q.Options)-1:
		return "down"
	}
	return gateway.Undeclared
}

func shedsBy(rows []*write, rank func(q *gateway.Question, winner string) int) string {
	// byDepth holds the level's value for how much each winner asks, and 0 asks for nothing.
	byDepth := map[int]float64{}
	for _, w := range rows {
		q := w.question
		if w.guessed && w.closes {
			return gateway.Undeclared
		}
		if w.Value == nil && !q.Restoring {
			return amountSheds(q)
		}
		for winner, value := range w.values {
			if !w.closes {
				byDepth[cmp.Or(q.Depth(winner), rank(q, winner))] = value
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
	return gateway.Undeclared
}
