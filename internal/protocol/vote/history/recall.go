package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// namedHosts is how many silent hosts a hindrance names.
const namedHosts = 3

// Recall says whether a host would know it, if an id had been saved. An id that is dated after the host's start, in
// the present term, leaves no doubt.
type Recall struct {
	// Kept is set if its disk has all that it has signed since the id could first be opened, unless that is an old copy.
	// Only then does it cast a ballot, so that a ballot is a referee's word that the id is free.
	Kept bool
	// Doubts is the oldest term whose referees it needs, with those of all later ones, or 0.
	Doubts uint64
}

// Recall returns that for a round of a term.
func (l *Log) Recall(id string, term uint64) (r Recall) {
	l.TermsChanged()
	d, first := &l.debt, l.firstChance(id)
	r.Kept = !l.outdated(id) && first >= l.keptFrom() && (l.indexed() || first > l.doubtedIn())
	start, _ := l.judge.Start(l.id, term)
	switch {
	case first < l.unvouchedBelow(id), l.ids != nil && first < l.archivedBelow():
		r.Doubts = l.judge.TermAt(l.id, first)
	case first < start && d.idsIn < term:
		r.Doubts = max(d.idsIn, l.judge.TermAt(l.id, first))
	case first < l.heardFrom():
		r.Doubts = term
	}
	return r
}

// outdated reports whether an id's date is older than the ids that voters must remember.
func (l *Log) outdated(id string) bool {
	date := tally.DateOf(id)
	return date != 0 && date < l.RememberedFrom()
}

// firstChance returns the first slot in which an id can have been saved, and would still be remembered.
func (l *Log) firstChance(id string) uint64 { return max(tally.DateOf(id), l.RememberedFrom(), 1) }

// Hindrance says why this host is not about to learn more of an id, or returns "". With forGood, no answer can help, and only time.
func (l *Log) Hindrance(id string) (why string, forGood bool) {
	if l.outdated(id) {
		return "its date is over a day old", true
	}
	c := l.debt.comparison
	kept := max(l.keptFrom(), min(l.unvouchedBelow(id), l.debt.start)) // No ballot speaks for a term whose voters have left.
	if l.firstChance(id) < kept && (c == nil || c.hasIDs) {
		lost := l.spec().SlotStart(kept).UTC()
		return fmt.Sprintf("some history from before %s is lost", lost.Format(time.DateTime+" MST")), true
	}
	if c == nil || !c.stuck() {
		return "", false
	}
	silent := c.silent()
	var names []string
	for _, host := range silent[:min(len(silent), namedHosts)] {
		names = append(names, l.env.Manifest().Hosts[host].Name)
	}
	if more := len(silent) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("%d more", more))
	}
	return "it needs an answer from " + strings.Join(names, ", "), false
}

// hasIDs reports whether this host has nothing more to learn of the recent ids, for the term in force.
func (l *Log) hasIDs() bool {
	d := &l.debt
	return d.comparison == nil || d.comparison.hasIDs || (d.heardFrom == 1 && d.idsIn >= l.judge.TermAt(l.id, l.present()) && !d.joining)
}

// AboutToHear reports whether this host has only just asked a few others for the recent ids.
func (l *Log) AboutToHear() bool {
	c := l.debt.comparison
	return !l.hasIDs() && !c.patient && !c.large()
}

// AwaitsIDs reports whether this host is still being given ids that rounds may have to wait for. In a large electorate
// only a new disk is, since the ballots soon do as well there. A host that only waits for the silent has all that it can get.
func (l *Log) AwaitsIDs() bool {
	l.TermsChanged()
	c := l.debt.comparison
	return !l.indexed() || (!l.hasIDs() && !c.stuck() && (!c.large() || !l.votesOnOldIDs()))
}

// Refereed reports whether this host has heard, since it started, the referees of the term that was then in force, and has
// kept all that they showed from a slot on. Until then it may have forgotten anything that it signed there.
func (l *Log) Refereed(from uint64) bool { return l.debt.refereed && l.debt.unjudgedBelow <= from }

// ReadyForTerm reports whether this host has the recent ids, or all that it can get for now, so that a new term would not wait for those.
// While a queue of terms passes, each makes it compare again, so it is enough that it had them a few slots ago.
func (l *Log) ReadyForTerm() bool {
	l.TermsChanged()
	d, c := &l.debt, l.debt.comparison
	switch {
	case !l.indexed():
		return false
	case l.hasIDs(), d.copiedIn != 0 && l.present() <= d.copiedIn+overlap, c.hasBulk && !c.copyingIDs:
		return true
	}
	return d.refereed && (c.leisurely() || c.stuck())
}
