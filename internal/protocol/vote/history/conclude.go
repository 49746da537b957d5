package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// hearing returns what the peers have shown of the slots from a given one on, and whether any is still bringing outcomes there.
func (c *comparison) hearing(from uint64) (h hearing, busy bool) {
	h = c.newHearing(from)
	h.held, h.patient = c.held, c.patient
	for host, s := range c.peers {
		if s.word != nil && s.word.reached <= from {
			h.words[host] = &s.word.standing
			h.unjudged = h.unjudged || s.word.unjudged
		}
		busy = busy || (s.giving && s.next.reached > from)
	}
	return h, busy
}

// conclude draws what follows from the answers so far.
func (c *comparison) conclude() {
	if c.stopped || len(c.held) == 0 {
		return
	}
	if c.env.Disk.Err() != nil && !c.urgent() {
		c.judgement.By(c.env.Now() + answerWait/4)
		return
	}
	c.resumeTheShort()
	c.ask(c.loneHelpers())
	all, busy := c.hearing(c.bottom())
	whole := !busy && all.enough()
	c.concludeOwnTerm()
	hadBulk := c.hasBulk
	if c.concludeIDs(); c.hasBulk && !hadBulk && c.archives() {
		c.resumeRefill()
	}
	if newest := all.held[0]; c.hasIDs || c.foundUnused || (!busy && len(newest.Members) > 1 && newest.IsQuorum(all.members(newest, anyWord))) {
		c.arrive()
	}
	if !whole || !c.hasIDs {
		c.widen(all)
		return
	}
	if c.awaitsLockedTally() {
		c.env.After(answerWait/2, c.judgeSoon)
		return
	}
	next := c.debt.custody
	next.intact, next.wholeIn, next.wholeBelow = true, c.debt.term, c.debt.start
	if c.madeUp {
		next.keptFrom = max(c.prunedLoss, 1)
	}
	c.setCustody(next)
	c.stop()
	c.debt.comparison, c.debt.since = nil, endOfTime
	c.storeGap()
}

// resumeTheShort asks again where this host needs more than it asked for, as when it is named an archiver.
func (c *comparison) resumeTheShort() {
	var short []core.HostID
	bottom := c.bottom()
	for host, s := range c.peers {
		if s.idle && s.word.reached > bottom {
			short = append(short, host)
		}
	}
	slices.Sort(short)
	for _, host := range short {
		c.peers[host].idle = false
		c.resume(c.peers[host])
	}
}

// concludeOwnTerm notes that the newest term's referees have shown its recent slots, though former voters may be silent.
// A record that only the end of a handover can show to be true must not hold up that handover, but its id is still unknown.
func (c *comparison) concludeOwnTerm() {
	d, newest := &c.debt, c.held[0]
	own, busy := c.hearing(max(c.recentFrom(), newest.start))
	if own.lossless = true; busy {
		return
	}
	heard := own.accountFor(newest)
	keeperOrRefereed := func(s standing, term holding) bool {
		return own.keeper(s, term) || (s.refereed && s.term >= term.Slot.Term)
	}
	left := own
	left.lossless = false // No further answer could rule out an old disk among them.
	d.refereed = d.refereed || heard || (!c.tracesIn(newest) && left.speakFor(newest, keeperOrRefereed))
	if from := max(newest.start, c.RememberedFrom(), c.archivedBelow(), 1); heard && !own.unjudged && from < c.heardFrom() {
		c.noteRefereed(from)
	}
}

// concludeIDs takes the recent ids for whole, once enough hosts have shown their rounds, and then the ids of those that are pruned.
func (c *comparison) concludeIDs() {
	d := &c.debt
	if !c.copyingIDs {
		recent, busy := c.hearing(c.recentFrom())
		unjudged := recent.unjudged
		recent.unjudged = false
		if c.hasBulk = !busy && recent.enough(); !c.hasBulk || unjudged {
			return
		}
		if from := recent.losslessFrom(max(c.doubtedIn()+1, d.start)); from > max(recent.from, 1) {
			c.losslessFrom = from
		}
		c.copyingIDs = true
		c.copyIDs(c.from)
	}
	if c.hasIDs || c.ids != nil {
		return
	}
	next := d.custody
	if next.blank() {
		defer c.env.Disk.Sync(func(error) {}) // Or a power cut would pass for the loss of another disk.
		c.madeUp = max(c.losslessFrom, c.lostAlone()) == 0
		next.keptFrom, next.lostBy, next.madeUpIn, next.madeUpAt = max(c.recentFrom(), 1), c.doubtedIn(), d.term, c.present()
	}
	next.idsIn, next.keptFrom = d.term, max(next.keptFrom, c.losslessFrom, c.prunedLoss, c.lostAlone())
	c.setCustody(next)
	c.hasIDs, d.joining, d.copiedIn = true, false, c.present()
	c.noteRefereed(1)
}

// widen asks more hosts, once those that were asked have had their say.
func (c *comparison) widen(all hearing) {
	last := c.held[len(c.held)-1]
	if !c.patient && !last.IsQuorum(all.members(last, anyWord)) {
		return
	}
	for _, h := range c.held {
		if h.IsQuorum(without(h.Agreement, all.members(h, intactWord))) {
			c.ask(c.helpers(h.Agreement))
		}
	}
	if terms := len(c.held); !all.inherited() {
		if c.deepen(); len(c.held) > terms {
			c.judgeSoon()
		}
	}
}
