package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

const (
	// The id of a motion that a gateway proposes begins with automaticPrefix, and ends with purposeMark and what it is for.
	// The id is signed with the motion, so it binds the gateways that have no propose table too.
	automaticPrefix, purposeMark = "auto/", "/for:"
	// Before that, calmMark and a date say that the proposer takes the orders up to that date for those of earlier events.
	calmMark = "/calm:"
	// nameInID is how many bytes of a question's name an id has room for.
	nameInID = 40
)

func automatic(id string) bool { return strings.HasPrefix(id, automaticPrefix) }

// newID returns an id for a proposal, dated with the present slot.
func (q *question) newID(slot uint64, calm time.Time) string {
	name := strings.ReplaceAll(strings.ToValidUTF8(q.name[:min(len(q.name), nameInID)], ""), ":", "-")
	return tally.Dated(automaticPrefix+name+"/"+rand.Text()[:10], slot) + calmMark + strconv.FormatInt(calm.UnixMilli(), 36) + purposeMark + q.purposes()
}

// calmIn returns the date up to which the proposer of a motion took orders for those of earlier events, or the zero time.
func calmIn(id string, opened time.Time) time.Time {
	at := strings.LastIndex(id, calmMark)
	if at < 0 || !automatic(id) {
		return time.Time{}
	}
	date, _, _ := strings.Cut(id[at+len(calmMark):], "/")
	ended, err := strconv.ParseInt(date, 36, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(max(0, min(ended, opened.UnixMilli()-1)))
}

// purpose is one character: an option's number, or whether an amount is above or below the one that asks for nothing.
func (q *question) purpose(option string) string {
	switch at := slices.Index(q.options, option); {
	case !q.ordered:
		return strconv.FormatInt(int64(at), 36)
	case at > slices.Index(q.options, q.otherwise):
		return "+"
	}
	return "-"
}

// purposes lists the options from the one that asks for least, so that a gateway with no propose table knows their order.
func (q *question) purposes() (all string) {
	for _, option := range slices.SortedFunc(maps.Keys(q.depths), func(a, b string) int { return q.depths[a] - q.depths[b] }) {
		if !q.ordered || !strings.Contains(all, q.purpose(option)) {
			all += q.purpose(option)
		}
	}
	return all
}

func purposesIn(id string) (purposes string, given bool) {
	at := strings.LastIndex(id, purposeMark)
	if at < 0 || !automatic(id) {
		return "", false
	}
	purposes, _, _ = strings.Cut(id[at+len(purposeMark):], "/")
	return purposes, true
}

// isFor reports whether a motion can order an option. A gateway's proposal can order only what it was made for.
func (q *question) isFor(id, option string) bool {
	purposes, given := purposesIn(id)
	return !automatic(id) || (option != q.otherwise && (!given || strings.Contains(purposes, q.purpose(option))))
}

// mayPropose reports whether gateways put a question for an option, as far as this one's file shows. Any proposer can choose an id like theirs.
func (q *question) mayPropose(option string) bool {
	if q.propose != nil {
		return q.depth(option) > 0
	}
	closesReserve := q.reserve && (q.takesBack(option) || (len(q.switches) == 0 && !q.ordered))
	return q.point == nil || !closesReserve
}

// depth is 0 for an option that the question's proposals are not for, and is higher for one that asks for more.
func (q *question) depth(option string) int {
	at := slices.Index(q.options, option)
	if !q.ordered || at < 0 || (q.propose != nil && !strings.Contains(q.purposes(), q.purpose(option))) {
		return q.depths[option]
	}
	steps := at - slices.Index(q.options, q.otherwise)
	return max(steps, -steps)
}

// findPurposes notes the options that a reading asks for while the condition of propose holds, from its threshold on.
func (q *question) findPurposes() error {
	q.depths = map[string]int{}
	for _, value := range q.telltales() {
		option, err := q.vote(value)
		if err == nil && q.propose.holds(value) && option != q.otherwise && q.depths[option] == 0 {
			q.depths[option] = len(q.depths) + 1
		}
	}
	if len(q.depths) == 0 {
		return errors.New("below: wherever this condition holds, the vote asks for nothing")
	}
	return nil
}

// checkStages refuses a proposal that could order either of two opposites.
func (q *question) checkStages() error {
	for _, a := range q.rows {
		for _, b := range q.rows {
			if !q.ordered && q.depths[a.option] > 0 && q.depths[b.option] > 0 && q.opposed(a, b) {
				return fmt.Errorf("below: one proposal could order either %q or %q, which undo each other. Narrow the condition to one, and give the other a question with restores", a.option, b.option)
			}
		}
	}
	return nil
}

// telltales returns a reading on each side of every threshold, in the order in which a worsening condition passes them.
func (q *question) telltales() (values []float64) {
	conditions := []condition{q.propose.condition}
	for _, r := range q.rows {
		conditions = append(conditions, r.condition)
	}
	for _, c := range conditions {
		low, high := c.bounds()
		for _, edge := range []float64{low, high} {
			values = append(values, math.Nextafter(edge, -math.MaxFloat64), math.Nextafter(edge, math.MaxFloat64))
		}
	}
	slices.Sort(values)
	if q.lowerIsWorse(values) {
		slices.Reverse(values)
	}
	return values
}

// lowerIsWorse is given rising readings. If the condition has both ends, a row of vote within it that has one end tells,
// and failing that, the option that is listed later is the one that asks for more.
func (q *question) lowerIsWorse(values []float64) bool {
	if q.propose.Below == nil || q.propose.Above == nil {
		return q.propose.Below != nil
	}
	var listed []int
	for _, value := range values {
		at := slices.IndexFunc(q.rows, func(r row) bool { return r.holds(value) })
		if at < 0 || !q.propose.holds(value) || q.rows[at].option == q.otherwise {
			continue
		}
		if r := q.rows[at]; r.Below == nil || r.Above == nil {
			return r.Below != nil
		}
		listed = append(listed, slices.Index(q.options, q.rows[at].option))
	}
	return len(listed) > 0 && listed[0] > listed[len(listed)-1]
}

// opposed reports whether two rows of vote are not stages of one action: one clears what the other sets, or they lie at opposite ends of the scale.
func (q *question) opposed(a, b row) bool {
	return slices.ContainsFunc(q.switches, func(mine *switching) bool {
		level, is := mine.levels[a.option]
		other := q.rowFor(mine.output, b.option)
		return is && other != nil && other.levels[b.option] != level && (level == 0 || (a.Above == nil && b.Below == nil))
	})
}
