package schedule

import (
	"fmt"
	"slices"
)

// excuse is a reason for which the checkers do not demand some progress. Each is decided from the true state.
type excuse string

const (
	noQuorum      excuse = "excused: the healthy hosts are no quorum"
	noOpener      excuse = "excused: no opener is healthy"
	slotContested excuse = "excused: another opener has the better claim"
	termStopped   excuse = "excused: the term has stopped, and the next cannot begin"
	startFarAhead excuse = "excused: the term's start is hours ahead"
	termUnknown   excuse = "excused: restarted voters cannot know that their term goes on"
	notClosable   excuse = "excused: nobody can speak for a voter that restarted in a slot"
	lockLeftOpen  excuse = "excused: an ended term has a lock in a slot that nobody can close"
	stillCopying  excuse = "excused: no disk is replaced while other voters wait for their referees"
	noReferees    excuse = "excused: a handover waits for a restarted voter's referees"
	broughtBack   excuse = "excused: absent hosts had to be brought back"
	proofsUnheard excuse = "excused: a host with a new disk reaches too few others to know the culprits"
	clockSetBack  excuse = "excused: a clock that was set back lengthened an expiry"
	repeatedLate  excuse = "excused: a message was repeated after a later one, which still waited behind it"
	likeABackup   excuse = "excused: a host with another disk took a message and restarted, before a neighbour had named its last life"
)

// ceilings give the schedules in a thousand that may use an excuse.
var ceilings = map[excuse]int{
	noQuorum: 220, noOpener: 220, slotContested: 5, termStopped: 2, startFarAhead: 2, termUnknown: 5, notClosable: 55, broughtBack: 20, clockSetBack: 2,
	proofsUnheard: 5,
	likeABackup:   2, repeatedLate: 3,
	noReferees: 15, lockLeftOpen: 2, stillCopying: 10,
}

// refusals give the percentage of some changes that hosts may refuse. The checkers accept each refusal, so only its share shows one that is too strict.
var refusals = []struct {
	refused, taken string
	ceiling        int
}{
	{"moves refused", "agents moved", 18},
	{"rotations refused", "plain rotations", 25},
	{"manifests withdrawn among mishaps", "manifests published among mishaps", 15},
	{"withdrawn keys refused in the calm", "withdrawn keys taken in the calm", 2},
	{"manifests withdrawn: key", "manifests: key", 55},
	{"manifests withdrawn: culprit's key", "manifests: culprit's key", 5},
	{"manifests withdrawn: electorate", "manifests: electorate", 5},
}

// freeExcuses are allowed besides, since a share of a few schedules says little. One schedule may have many refusals.
const freeExcuses, freeRefusals = 10, 50

// excuses notes that this schedule has used an excuse if it applies, and reports whether it does.
func (w *world) excuses(e excuse, applies bool) bool {
	if applies {
		w.report.Counts[string(e)] = 1
	}
	return applies
}

// OverusedExcuses takes the sum of the Counts of so many schedules, and names each excuse or refusal that is above its ceiling.
func OverusedExcuses(counts map[string]int, schedules int) (complaints []string) {
	for e, ceiling := range ceilings {
		if used := counts[string(e)]; 1000*(used-freeExcuses) > ceiling*schedules {
			complaints = append(complaints, fmt.Sprintf("%d of %d schedules, which is over %d in a thousand, were %s", used, schedules, ceiling, e))
		}
	}
	for _, r := range refusals {
		if refused, tried := counts[r.refused], counts[r.refused]+counts[r.taken]; 100*(refused-freeRefusals) > r.ceiling*tried {
			complaints = append(complaints, fmt.Sprintf("%s: %d of %d, which is over %d%%", r.refused, refused, tried, r.ceiling))
		}
	}
	slices.Sort(complaints)
	return complaints
}
