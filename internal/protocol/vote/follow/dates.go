package follow

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// maxDates bounds the failures of one authority that a host remembers having given.
const maxDates = 2048

// dates is what a host knows by itself of when rounds failed. The voters date only the last of a whole run of slots.
type dates struct {
	// given holds, by slot, the Unix second by which each failure that a follower has got here was certified.
	given map[uint64]int64
	// doubts is oldest first.
	doubts []doubt
}

// doubt holds slots in which, as this host has heard at since, rounds may have failed late. It has yet to find out which.
type doubt struct {
	slots interval.Set
	since int64
}

func (d *dates) certifiedBy(failure *round.Result) int64 {
	if at, given := d.given[failure.Slot]; given {
		return at
	}
	return failure.Learned.Unix()
}

func (d *dates) noteGiven(failure *round.Result) {
	if d.given == nil {
		d.given = map[uint64]int64{}
	}
	if d.given[failure.Slot] = d.certifiedBy(failure); len(d.given) > maxDates {
		for _, slot := range slices.Sorted(maps.Keys(d.given))[:maxDates/4] {
			delete(d.given, slot)
		}
	}
}

func (d *dates) doubt(slots interval.Span, now int64) {
	news := interval.Set{slots}
	for _, old := range d.doubts {
		news = news.Minus(old.slots)
	}
	if len(news) == 0 {
		return
	}
	if d.doubts = append(d.doubts, doubt{news, now}); len(d.doubts) > maxRemembered {
		d.doubts[1].slots = d.doubts[1].slots.With(d.doubts[0].slots...).JoinOldest(interval.MaxSpans)
		d.doubts = d.doubts[1:]
	}
}

// settle ends the doubts about slots whose late failures have all been read.
func (d *dates) settle(slots interval.Span) {
	for i := range d.doubts {
		d.doubts[i].slots = d.doubts[i].slots.Without(slots)
	}
	d.doubts = slices.DeleteFunc(d.doubts, func(old doubt) bool { return len(old.slots) == 0 })
}

// giveFailure notes that a place has got one. It has not been told of all until now while a newer doubt lies below its list.
func (f *Feed) giveFailure(p *place, failure *round.Result) {
	l, x, told := f.lateOf(p.authority), &p.failures, f.env.Wall().Unix()
	l.noteGiven(failure)
	unlisted := interval.Span{From: x.passed.From, Below: min(x.passed.Below, x.forgottenBelow)}
	own := interval.Span{From: failure.Slot, Below: failure.Slot + 1}
	if slices.ContainsFunc(l.doubts, func(d doubt) bool { return d.since > x.toldUntil && len(d.slots.Within(unlisted).Without(own)) > 0 }) {
		told = x.toldUntil
	}
	x.give(failure.Slot, told)
}
