package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// motionID is an id of one authority.
type motionID struct {
	authority manifest.AuthorityID
	id        string
}

// ids is what has been proposed and saved.
type ids struct {
	asked   []motionID
	savedIn map[motionID]uint64
	// mayBeLost holds the authorities of which the storm has taken so many disks that no host can answer for an undated id.
	mayBeLost map[manifest.AuthorityID]bool
}

// datedQuestion is a new one, dated by the true time.
func (a authority) datedQuestion() tally.Question {
	q := a.question()
	q.ID = tally.Dated(q.ID, a.slotNow())
	return q
}

// anyQuestion is the storm's: new or asked before, dated or not.
func (a authority) anyQuestion() tally.Question {
	q := pick(a.Rand, a.question, a.datedQuestion)()
	if len(a.ids.asked) > 0 && a.oneIn(4) {
		a.count("ids proposed again")
		q.ID = pick(a.Rand, a.ids.asked...).id
	}
	a.ids.asked = append(a.ids.asked, motionID{a.id, q.ID})
	return q
}

// owedQuestion is one that a healthy quorum must save. It may lack a date only if every host that could know of its id is well.
func (a authority) owedQuestion(opener *sim.Host) tally.Question {
	healthy := a.healthy()
	allWell := func(term uint64) bool {
		b := a.ledger.book(tally.Slot{Authority: a.id, Term: term})
		return b.ForcedFrom == 0 && !slices.ContainsFunc(b.HostIDs(), func(h core.HostID) bool { return !a.keepsKey(b, h) })
	}
	if len(healthy) < len(a.originals()) || a.ids.mayBeLost[a.id] || slices.ContainsFunc(a.chain.Terms(a.id), func(term uint64) bool { return !allWell(term) }) {
		q := a.question() // Its maker asks its host for the present slot, and an ending may have left all clocks behind.
		q.ID = tally.Dated(q.ID, a.spec().SlotAt(sim.Epoch.Add(a.Now()+opener.ClockError)))
		return q
	}
	a.count("rounds owed to an id with no date")
	return a.question()
}

// noteLosses runs when the storm is over.
func (w *world) noteLosses() {
	for _, a := range w.authorities() {
		w.ids.mayBeLost[a.id] = slices.ContainsFunc(w.chain.Terms(a.id), func(term uint64) bool {
			return w.ledger.book(tally.Slot{Authority: a.id, Term: term}).share(func(h core.HostID) bool { return slices.Contains(w.past.lostDisks, h) }).quorum()
		})
	}
}

// checkSavedOnce is given each round as it is saved.
func (w *world) checkSavedOnce(m *tally.Motion) {
	id := motionID{m.Slot.Authority, m.ID}
	if first, saved := w.ids.savedIn[id]; saved && first != m.Slot.Number {
		w.broke("T3", "the id %q is saved in slot %d, and it was in slot %d", m.ID, m.Slot.Number, first)
	}
	w.ids.savedIn[id] = m.Slot.Number
}

// handoverAwaitsReferees reports whether a term must stop, and those of its healthy voters that may sign are no quorum.
func (a authority) handoverAwaitsReferees(healthy []core.HostID) bool {
	return a.live(healthy) && a.termInForce(healthy) != a.spec().Term && !a.live(a.settled(healthy))
}

// settled returns the healthy hosts that have never restarted, or can hear their referees. One that has lost its disk is nobody's referee until it has had its own.
func (a authority) settled(healthy []core.HostID) []core.HostID {
	sound := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool { return slices.Contains(a.past.lostDisks, h) })
	for range healthy {
		for _, h := range healthy {
			if !slices.Contains(sound, h) && a.refereed(h, sound, healthy) {
				sound = append(sound, h)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool { return a.past.lastStart[h] > 0 && !a.refereed(h, sound, healthy) })
}

// refereed reports whether in each term all who are left are healthy, or the sound others share a third of its hosts with every quorum.
func (a authority) refereed(host core.HostID, sound, healthy []core.HostID) bool {
	return !slices.ContainsFunc(a.chain.Terms(a.id), func(term uint64) bool {
		b := a.ledger.book(tally.Slot{Authority: a.id, Term: term})
		absent := b.share(func(h core.HostID) bool { return a.chain.Latest().Active(h) && !slices.Contains(healthy, h) })
		s := b.share(func(h core.HostID) bool { return h != host && slices.Contains(sound, h) })
		withHost := b.share(func(h core.HostID) bool { return h == host || slices.Contains(sound, h) })
		suffice := withHost.quorum() && s.referees()
		return term >= a.since && absent.hosts > 0 && !suffice
	})
}

// owesNewTerm reports whether some hosts owe rounds in the newest term.
func (a authority) owesNewTerm(healthy []core.HostID) bool {
	return a.live(healthy) && !a.excuses(noReferees, a.handoverAwaitsReferees(healthy))
}

// beginsATerm reports whether the present slot is the first of a term.
func (a authority) beginsATerm(h *sim.Host) bool {
	return h.Node.Rounds.Terms.Of(a.id).Certified().Last().Start == a.slotNow()
}
