package budget

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// An authority that has had no round for quietPeriods is no part of the demand.
const quietPeriods = 32

// demand holds the last round of each authority, or nil. Its unit is the cost of all the rounds that can be wanted within one deadline.
type demand []*Round

func (d *demand) note(id manifest.AuthorityID, r *Round) {
	*d = append(*d, make(demand, max(0, int(id)+1-len(*d)))...)
	if last := (*d)[id]; last == nil || last.opened < r.opened {
		(*d)[id] = r
	}
}

func (d demand) last(id manifest.AuthorityID) *Round {
	if int(id) >= len(d) {
		return nil
	}
	return d[id]
}

// share returns the share of the demand that is left if each authority counts as often as rounds says.
func (d demand) share(rounds func(last *Round) float64) float64 {
	return d.sum(rounds) / d.unit()
}

func (d demand) unit() float64 { return max(d.sum(withinDeadline), 1) }

func (d demand) sum(rounds func(last *Round) float64) (sum float64) {
	for _, last := range d {
		if last != nil && last.age() <= quietPeriods*last.authority.Period {
			sum += last.cost() * rounds(last)
		}
	}
	return sum
}

func withinDeadline(last *Round) float64 {
	return max(1, float64(last.authority.Deadline)/float64(last.authority.Period))
}

// aboutNow counts the rounds that an authority will want within half a deadline of now, if it keeps its rhythm.
func aboutNow(last *Round) float64 {
	age, half, period := float64(last.age()), float64(last.authority.Deadline)/2, float64(last.authority.Period)
	return math.Floor((age+half)/period) - math.Floor((age-half)/period)
}

// justOpened counts those that it has opened within a deadline of when the review was due. Full processors make that late.
func (b *Budget) justOpened(last *Round) float64 {
	if min(b.env.Now(), b.due)-last.opened > min(last.authority.Period, last.authority.Deadline) {
		return 0
	}
	return withinDeadline(last)
}
