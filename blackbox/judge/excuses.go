package judge

import (
	"fmt"
	"maps"
	"slices"
)

// excuse is a reason for which a case is not owed. Each rests on the faults that were made, or on what the operator did.
type excuse string

const (
	notJoined     excuse = "no healthy path"
	noQuorum      excuse = "no healthy quorum"
	noSpareQuorum excuse = "no healthy quorum to spare"
	notRunning    excuse = "its host had a fault"
	diskLost      excuse = "a disk was lost"
	paused        excuse = "its host was paused"
	pruned        excuse = "it may have been pruned"
	outsideLoad   excuse = "an intruder saved it outside the load"
	earlyGap      excuse = "its gap came first, after a slow round trip, which no-early-gap judges"
	prunedGap     excuse = "a follower's gap names only what may be pruned on every host"
	lateFailure   excuse = "a follower's gap names a failure from before the 64 that its cursor lists"
	unheard       excuse = "no quorum heard of it"
)

// ceilings give the share of one check's cases, in percent, for which an excuse may be used. Above that, the check is broken.
var ceilings = map[excuse]int{
	notJoined: 70, noQuorum: 85, noSpareQuorum: 50, notRunning: 60, diskLost: 25, paused: 10, pruned: 75, outsideLoad: 10, unheard: 10, earlyGap: 0,
	prunedGap: 1, lateFailure: 0,
}

// freeExcuses are allowed besides, since a share of a few cases says little.
const freeExcuses = 20

// excuses counts a use of an excuse if it applies, and reports whether it does.
func (v *Verdict) excuses(e excuse, applies bool) bool {
	if applies {
		v.Excused[e]++
	}
	return applies
}

// owes is the opposite of excuses: the excuse applies unless a condition holds.
func (v *Verdict) owes(holds bool, otherwise excuse) bool { return !v.excuses(otherwise, !holds) }

// wantOr is want for a case that an excuse may save.
func (v *Verdict) wantOr(ok bool, e excuse, applies bool, format string, args ...any) {
	if ok || !v.excuses(e, applies) {
		v.want(ok, format, args...)
	}
}

func (v *Verdict) allCases() int {
	all := v.Cases
	for _, n := range v.Excused {
		all += n
	}
	return all
}

func (v *Verdict) limitExcuses() {
	for e, n := range v.Excused {
		if 100*(n-freeExcuses) > ceilings[e]*v.allCases() {
			v.Breaches = append(v.Breaches, fmt.Sprintf("%d of %d cases were excused, which is over %d%%: %s", n, v.allCases(), ceilings[e], e))
		}
	}
}

// excusesInWords is for the end of the verdict's line.
func (v *Verdict) excusesInWords() (words string) {
	for _, e := range slices.Sorted(maps.Keys(v.Excused)) {
		words += fmt.Sprintf("; %d more (%d%%) excused: %s", v.Excused[e], 100*v.Excused[e]/v.allCases(), e)
	}
	return words
}
