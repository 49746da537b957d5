package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// overlap is how many slots before its newest a restarted host compares, since they may have closed out of order.
const overlap = 8

// debt is what a host that keeps an authority's history has yet to compare with those who can know.
type debt struct {
	custody
	// since is the first slot that an earlier incarnation may have held and this one does not. It is endOfTime once they are compared.
	since uint64
	// term is the newest that was known to have begun at the last review, and start its first slot. It is 0 on a host that owes nothing.
	term, start uint64
	comparison  *comparison
	// This host has listed the rounds below sealedBelow for a later term, and follows only those. A restart keeps it out of such slots too.
	sealedBelow    uint64
	openWhenSealed Spans
	// awaited is set while this host's start waits for the recent outcomes, and joining while it copies what it missed when it was no voter.
	awaited, joining bool
	// copiedIn is the slot in which a comparison last gave it the ids.
	copiedIn uint64
	// doubtedAt is when this host started, or its store last lost a row. Since then its referees have shown the
	// recent slots if refereed is set, and the ids from heardFrom on unless that is 0.
	doubtedAt time.Duration
	doubtedBy time.Time // What the clock read at that loss.
	refereed  bool
	heardFrom uint64
	// unjudgedBelow lies just above the last record that it was shown and could not judge.
	unjudgedBelow uint64
	// stayed is set if it has the ids from before some earlier term, and has taken part since, with most of the voters.
	stayed bool
}

// owe makes this host compare all that it may have lost or missed before now.
func (l *Log) owe() {
	d := &l.debt
	if d.term == 0 {
		d.since = max(l.LastUsed(l.present()+1), overlap) - overlap
		if stored, ok := l.state(rowGap); ok {
			d.since = min(d.since, stored)
		}
		d.since = l.openSlots().First(Span{Below: d.since}) // An old disk may lack their locks.
		if !d.intact {
			d.since = 0
			l.setState(rowNewIn, l.newIn())
		}
		l.checkLater()
	}
	if l.rounds != nil && !l.env.CatchUp.Complete() && !d.awaited {
		d.awaited = true
		l.awaited++
	}
	l.advanceTerm()
	l.compareAnew()
}

// TermsChanged tells history that a term may have begun. If that was before this host's disk was lost, it has asked the wrong hosts, and answers for nothing again.
func (l *Log) TermsChanged() {
	if d := &l.debt; d.madeUpIn != 0 && l.judge.TermAt(l.id, d.lostBy) > d.madeUpIn {
		l.setCustody(custody{})
		l.forgetReferees()
		d.since = 0
	}
	if l.debt.term != 0 && l.advanceTerm() {
		if l.debt.idsIn < l.debt.term && l.debt.start <= l.doubtedIn() { // It has asked the referees of a term that was over.
			l.forgetReferees()
		}
		l.compareAnew()
	}
}

// advanceTerm takes note of the newest term that has begun, and reports whether that is news.
// A voter's custody passes to a term with the same hosts.
func (l *Log) advanceTerm() bool {
	d, term := &l.debt, l.judge.TermAt(l.id, endOfTime)
	start, _ := l.judge.Start(l.id, term)
	if term == d.term && start == d.start {
		return false
	}
	d.term, d.start = term, start
	c := d.custody
	if before := l.predecessor(term); before != 0 && (c.wholeIn == before || c.idsIn == before) {
		old, errOld := l.term(before)
		next, errNext := l.term(term)
		if errOld == nil && errNext == nil && l.takesPart(old) {
			if c.wholeIn == before && sameHosts(old, next) {
				c.wholeIn = term
			}
			if c.idsIn == before && sameHosts(old, next) {
				c.idsIn = term
			}
		}
	}
	l.setCustody(c)
	d.stayed = l.stayedSince(c.idsIn, term)
	return true
}

// stayedSince reports whether this host, and most of each term's voters, have taken part from one term to a later one.
func (l *Log) stayedSince(first, last uint64) bool {
	newest, err := l.term(last)
	left := func(term uint64) bool {
		if term < first || term >= last {
			return false
		}
		a, err := l.term(term)
		return err != nil || !l.takesPart(a) || !keepsMost(a, newest)
	}
	return err == nil && first != 0 && first < last && !slices.ContainsFunc(l.terms(), left)
}

// predecessor returns the term before one, or 0.
func (l *Log) predecessor(term uint64) uint64 {
	terms := l.terms()
	if at := slices.Index(terms, term); at > 0 {
		return terms[at-1]
	}
	return 0
}

func (h *History) takesPart(a tally.Agreement) bool {
	_, votes := a.Member(h.env.Self)
	return votes || slices.Contains(a.Openers, h.env.Self)
}

func sameHosts(a, b tally.Agreement) bool { return slices.Equal(a.HostIDs(), b.HostIDs()) }

// keepsMost reports whether under a third of a term's hosts leave. Those that stay can then be its referees.
func keepsMost(old, next tally.Agreement) bool {
	leavers := membersWhere(old, func(host core.HostID) bool { _, stays := next.Member(host); return !stays })
	return 3*leavers.Count() < len(old.Members)
}

// compareAnew begins to compare what this host owes, in place of any comparison that is under way.
func (l *Log) compareAnew() {
	d := &l.debt
	from := d.since
	if begun, err := l.term(d.term); err != nil || d.wholeIn < d.term || (l.rounds != nil && !l.takesPart(begun)) {
		from = min(from, d.wholeBelow)
	}
	if d.joining = l.joins(); d.joining {
		d.refereed = false
	}
	d.comparison.stop()
	d.comparison = nil
	if from != endOfTime {
		d.comparison = l.newComparison(from)
	}
	l.storeGap()
}

// joins reports whether this host has a part in a term that waits, and none in the one before.
func (l *Log) joins() bool {
	if l.rounds == nil {
		return false
	}
	begun, err := l.term(l.debt.term)
	newest, errNewest := l.Newest()
	return err == nil && errNewest == nil && l.takesPart(newest) && !l.takesPart(begun)
}

// prepareToJoin has a host that a manifest brings back copy what it has missed, before the new term begins.
func (l *Log) prepareToJoin() {
	if l.joins() {
		l.compareAnew()
	}
}

// beginUnused lets this host cast ballots in a large first term, once a sample of it has greeted this host and knows of nothing
// saved before it started. When a whole mesh starts, to ask that sample again for each authority would hold up the first rounds.
func (l *Log) beginUnused() {
	if c := l.debt.comparison; c != nil && l.debt.blank() && len(l.terms()) == 1 && l.unusedIn(Span{From: 0, Below: l.doubtedIn() + 1}) {
		c.foundUnused = true
		l.setCustody(custody{intact: true, idsIn: l.debt.term, keptFrom: 1, lostBy: l.doubtedIn(), madeUpIn: l.debt.term, madeUpAt: l.present()})
		c.judgeSoon()
	}
}

// storeGap stores the first slot that may be missing, so that a restart takes the work up again.
func (l *Log) storeGap() {
	from := append(slices.Clip(l.copier.missing), Span{From: endOfTime})[0].From
	if from = min(from, l.debt.since); from == endOfTime {
		l.env.Disk.Delete(stateTable, l.key(rowGap))
	} else {
		l.setState(rowGap, from)
	}
}

// arrive lets this host's start go on.
func (l *Log) arrive() {
	if !l.debt.awaited {
		return
	}
	l.debt.awaited = false
	l.awaited--
	if l.awaited == 0 {
		l.met()
	}
}

// votesOnOldIDs reports whether rounds on ids of any age can do without the end of this host's comparison, if enough voters cast ballots.
func (l *Log) votesOnOldIDs() bool {
	d := &l.debt
	return !d.blank() && !d.joining && (d.idsIn >= d.term || d.start == 0 || d.stayed)
}

// knows reports whether this host would know of a slot's round, or that it has been archived, even if its disk is new.
func (l *Log) knows(slot uint64) bool {
	d := &l.debt
	switch {
	case !l.env.CatchUp.Complete() || l.lost(slot):
		return false
	case l.rounds == nil:
		return d.intact || slot > l.startedIn()
	case slot < d.start && !l.votesOnOldIDs():
		return false
	}
	return slot > l.startedIn() || (l.informed && slot < d.since && !l.copier.missing.Has(slot))
}

// seal promises to follow no new round in the slots before the newest term that has begun, and returns where those end.
func (l *Log) seal() uint64 {
	if l.rounds == nil { // Should it take the authority up, it will stay out of the slots that have begun.
		return l.present()
	}
	start, _ := l.judge.Start(l.id, l.judge.TermAt(l.id, l.present()))
	if d := &l.debt; start > d.sealedBelow {
		d.sealedBelow, d.openWhenSealed = start, l.openSlots().Within(Span{Below: start})
	}
	return start
}

// Listed reports whether this host may have told a later term which round it holds in a slot.
func (l *Log) Listed(slot uint64) bool { return slot < l.debt.sealedBelow }

func (d *debt) sealed(slot uint64) bool {
	return slot < d.sealedBelow && !d.openWhenSealed.Has(slot)
}

// NeverCompared reports whether there may be rounds that this host has never held: it is still copying those of a lost disk, of terms without it, or from before an override.
// A restart alone does not count, or a host with a full disk could not prune.
func (l *Log) NeverCompared() bool {
	d := &l.debt
	mayHaveMissed := func(term uint64) bool {
		a, err := l.term(term)
		return err == nil && (!l.takesPart(a) || a.ForcedFrom != 0)
	}
	return d.comparison != nil && (!d.intact || (d.wholeIn < d.term && slices.ContainsFunc(l.terms(), mayHaveMissed)))
}
