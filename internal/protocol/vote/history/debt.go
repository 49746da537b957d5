package history

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// overlap is how many slots before its newest a restarted host compares, since they may have closed out of order.
const overlap = 8

// custodyKey marks a disk that keeps rowCustody. One that lacks it, and is not new, is an earlier release's.
var custodyKey = []byte("custody")

// custody is how much of an authority's history a host can answer for. A new disk answers for nothing.
type custody struct {
	// intact says that the host has made up for what its disk may have lost.
	intact bool
	// It holds all outcomes from before the term wholeIn, which began at wholeBelow, and all recent ids from before the term idsIn.
	wholeIn, wholeBelow, idsIn uint64
	// upgradedIn is a term in which the host voted under an earlier release, which kept no custody, or has the recent ids from those that did.
	upgradedIn uint64
	// It made up for a loss from before the slot lostBy, and knew of no later term than madeUpIn.
	lostBy, madeUpIn uint64
}

func (c custody) Put(w *wire.Writer) {
	w.Bool(c.intact)
	w.Uint(c.wholeIn)
	w.Uint(c.wholeBelow)
	w.Uint(c.idsIn)
	w.Uint(c.upgradedIn)
	w.Uint(c.lostBy)
	w.Uint(c.madeUpIn)
}

func readCustody(r *wire.Reader) custody {
	return custody{r.Bool(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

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
	openWhenSealed []uint64
	// awaited is set while this host's start waits for the recent outcomes, and joining while it copies what it missed when it was no voter.
	awaited, joining bool
	// copiedIn is the slot in which a comparison last gave it the ids.
	copiedIn uint64
}

func (l *Log) loadCustody() {
	if l.earlierRelease() {
		term := l.judge.TermAt(l.id, endOfTime)
		l.setCustody(custody{intact: true, idsIn: term, upgradedIn: term})
		l.env.Disk.Delete(stateTable, l.key(rowIndexed))
	}
	l.debt.custody, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowCustody)), readCustody)
}

func (h *History) earlierRelease() bool {
	disk := h.env.Disk
	return disk.Get(stateTable, custodyKey) == nil && (disk.Get(stateTable, passedKey) != nil || disk.Get(stateTable, steadyKey) != nil)
}

// loadAll loads each authority's state, which brings an earlier release's disk up to date in one write.
func (h *History) loadAll() {
	for id := range h.env.Manifest().Authorities {
		h.Log(manifest.AuthorityID(id))
	}
	h.env.PutNumber(stateTable, custodyKey, 1)
}

func (l *Log) setCustody(c custody) {
	if c != l.debt.custody {
		l.debt.custody = c
		l.env.Disk.Put(stateTable, l.key(rowCustody), tally.Encode(c))
	}
}

// owe makes this host compare all that it may have lost or missed before now.
func (l *Log) owe() {
	d := &l.debt
	if d.term == 0 {
		d.since = max(l.LastUsed(l.present()+1), overlap) - overlap
		if stored, ok := l.state(rowGap); ok {
			d.since = min(d.since, stored)
		}
		if open := l.openSlots(Span{0, d.since}); len(open) > 0 { // An old disk may lack their locks.
			d.since = open[len(open)-1]
		}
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

// rowsLost makes this host answer for nothing until it has compared all, if its store may have lost an outcome.
func (h *History) rowsLost(table core.Table) {
	if slices.Contains([]core.Table{core.AnyTable, outcomeTable, blockTable, idTable, prunedIDTable}, table) {
		for id := range h.env.Manifest().Authorities {
			h.Log(manifest.AuthorityID(id)).lose()
		}
	}
}

// newIn returns the slot since which a disk that is not intact has lost nothing. A restart does not make it newer.
func (l *Log) newIn() uint64 {
	if slot, noted := l.state(rowNewIn); noted {
		return slot
	}
	return l.startedIn()
}

func (l *Log) lose() {
	l.env.Disk.Delete(stateTable, l.key(rowNewIn))
	l.setCustody(custody{idsIn: l.debt.idsIn})
	l.env.Disk.Delete(stateTable, l.key(rowIndexed))
	if l.rounds != nil {
		l.indexOld()
	}
	if l.debt.term != 0 {
		l.debt.since = 0
		l.compareAnew()
	}
	if l.archives() {
		l.refill(0)
	}
}

// TermsChanged tells history that a term may have begun. If that was before this host's disk was lost, it has asked the wrong hosts, and answers for nothing again.
func (l *Log) TermsChanged() {
	if d := &l.debt; d.madeUpIn != 0 && l.judge.TermAt(l.id, d.lostBy) > d.madeUpIn {
		l.setCustody(custody{})
		d.since = 0
	}
	if l.debt.term != 0 && l.advanceTerm() {
		l.compareAnew()
	}
}

// advanceTerm takes note of the newest term that has begun, and reports whether that is news.
// A voter's custody passes to a term with the same hosts, and its ids to one that keeps over two thirds of them.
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
			if c.idsIn == before && keepsMost(old, next) {
				c.idsIn = term
			}
		}
	}
	l.setCustody(c)
	return true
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

// keepsMost reports whether under a third of a term's hosts leave. Each quorum of the next then meets each of its own.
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
	d.joining = l.joins()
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

// beginUnused lets this host vote in a large first term, once a sample of it has greeted this host and knows of nothing
// saved before it started. When a whole mesh starts, to ask that sample again for each authority would hold up the first rounds.
func (l *Log) beginUnused() {
	if c := l.debt.comparison; c != nil && !c.hasIDs && len(l.terms()) == 1 && l.unusedIn(Span{0, l.startedIn() + 1}) {
		c.copyingIDs, c.wasIntact, c.foundUnused = true, true, true
		l.setCustody(custody{intact: true})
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

// KnowsIDs reports whether this host has the ids that were saved before a term began, and those that its own disk
// has lost. Until then it must neither open nor follow a round of that term, or an id could be saved twice.
func (l *Log) KnowsIDs(term uint64) bool {
	l.TermsChanged()
	return l.debt.idsIn >= term && l.indexed() && !l.mayBeRestored()
}

// LacksFewIDs reports whether this host has the saved ids, but perhaps for those of a term that has only just ended. That is
// enough to be ready for the next term, and to open a round, since the voters refuse a saved id.
func (l *Log) LacksFewIDs() bool {
	return l.KnowsIDs(l.judge.TermAt(l.id, l.present()-2)) && !l.debt.joining
}

// HasCopiedIDsLately reports whether this host had the saved ids a few slots ago. While a queue of terms passes, each makes it compare again.
func (l *Log) HasCopiedIDsLately() bool {
	return l.debt.copiedIn != 0 && l.debt.idsIn != 0 && l.present() <= l.debt.copiedIn+overlap
}

// knows reports whether this host would know of a slot's round, or that it has been archived, even if its disk is new.
func (l *Log) knows(slot uint64) bool {
	d := &l.debt
	switch {
	case !l.env.CatchUp.Complete() || l.lost(slot):
		return false
	case l.rounds == nil:
		return d.intact || slot > l.startedIn()
	case slot < d.start && d.idsIn < d.term:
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
		d.sealedBelow, d.openWhenSealed = start, l.openSlots(Span{0, start})
	}
	return start
}

func (d *debt) sealed(slot uint64) bool {
	return slot < d.sealedBelow && !slices.Contains(d.openWhenSealed, slot)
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

// Copying is how a host is getting on with the history that it owes of an authority.
type Copying struct {
	Authority manifest.AuthorityID
	// Silent lists the hosts that it has asked in vain. Votes is false while it sits out for want of the saved ids.
	Silent []core.HostID
	Votes  bool
}

// Copying describes each authority, retired or not, whose history this host is still comparing with others.
func (h *History) Copying() (all []Copying) {
	h.each(func(l *Log) {
		c := l.debt.comparison
		if c == nil {
			return
		}
		copying := Copying{Authority: l.id, Votes: (l.debt.idsIn >= l.judge.TermAt(l.id, l.present()) && !l.mayBeRestored()) || !c.patient}
		for _, host := range slices.Sorted(maps.Keys(c.peers)) {
			if s := c.peers[host]; c.patient && s.word == nil && s.failures > 1 && l.inMesh(host) {
				copying.Silent = append(copying.Silent, host)
			}
		}
		if c.patient && l.alone() {
			copying.Silent = slices.Compact(slices.Sorted(slices.Values(append(copying.Silent, l.unheard(l.tracedOn())...))))
		}
		all = append(all, copying)
	})
	return all
}
