package schedule

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// settleTime is how long after the last fault a host is healthy: the promised 5 s, and one for links to come back.
	settleTime = 6 * time.Second
	// closingTime is how much longer the storm's overdue slots may take, and backlogTime the same for waiting messages and copies.
	closingTime = 9 * time.Second
	backlogTime = 20 * time.Second
)

// calm ends the accidents, and demands all the progress that the ground truth allows.
// Colluders go on lying as voters, and in some schedules drop all that they should relay.
func (w *world) calm() (healthy []core.HostID) {
	w.repair()
	w.post.comeBack()
	healthy = w.healthy()
	if len(healthy) > 0 { // The operator publishes once more, and the hosts do the rest.
		w.Hosts[healthy[w.seed%uint64(len(healthy))]].Install(w.chain)
	}
	w.tell("calm; healthy hosts %v", healthy)
	var proofs []*quarantine.Record
	for _, host := range healthy {
		proofs = append(proofs, w.Hosts[host].Node.Quarantine.Records()...)
	}
	stormEnd := sim.Epoch.Add(w.Now())
	w.Run(settleTime)
	for _, host := range healthy {
		if w.Hosts[host].Node == nil {
			w.broke("L1", "host %d halted after the faults had stopped: %v", host, w.Hosts[host].Halted)
		}
		for _, proof := range proofs {
			if _, _, held := w.Hosts[host].Node.Env.Standing.Convicted(proof.Finding.Key); !held {
				w.broke("Q2", "host %d lacks the proof against host %d", host, proof.Finding.Host)
			}
		}
	}
	if len(healthy) == 0 {
		return nil
	}
	if slices.ContainsFunc(w.authorities(), func(a authority) bool { return w.excuses(broughtBack, a.handoverAwaitsReferees(healthy)) }) {
		w.tell("a handover waits for a referee that is out of reach, which comes back")
		w.count("absent referees brought back")
		w.bringBack()
		w.Run(settleTime)
		healthy = w.healthy()
	}
	w.post.send(pick(w.Rand, healthy...), pick(w.Rand, healthy...), longExpiry)
	for _, a := range w.authorities() {
		a.checkStopIsSeen(healthy)
		if !a.live(healthy) || a.handoverAwaitsReferees(healthy) {
			a.since = a.termInForce(healthy) // Terms that have ended owe only their own slots.
		}
		if a.owesNewTerm(healthy) {
			a.checkNoFalseStop(a.demandRound(healthy))
			a.demandOutcomes(healthy, a.spec().SlotAt(stormEnd))
		} else if !a.overrun {
			a.demandRoundWhileWaiting(healthy, a.votingInTerm(healthy))
		}
	}
	w.post.demand(healthy)
	return healthy
}

// bringBack starts the dead, and restarts the colluders, which may drop all or be shut out as twins.
func (w *world) bringBack() {
	for _, h := range w.originals() {
		if w.colludes(h.ID) {
			h.Crash()
		}
		w.restart(h)
	}
}

func (w *world) repair() {
	w.Heal()
	for _, twin := range w.past.clones {
		twin.Crash()
	}
	dead, silent := w.anyHost(), w.oneIn(2)
	for _, h := range w.originals() {
		h.ClockError, h.Disk.Full, h.SyncTime, h.WorkTime = w.rightClock(), false, time.Millisecond, time.Millisecond
		h.Overload, h.Saturated = 0, false
		h.Resume()
		if w.faulty(h.ID) && !w.colludes(h.ID) {
			h.Crash() // It may be about to give way to its twin.
		}
		if h.Unreadable != 0 {
			h.Unreadable = 0
			h.Crash() // Or the fault would strike in the calm, when the host first needs the file.
		}
		w.restart(h)
		if w.colludes(h.ID) && silent {
			w.cabal.start(h.ID, intruder.Attack{Do: string(scenario.DropRelay), Share: 1})
		}
	}
	if w.oneIn(4) {
		w.tell("host %d is lost for good", dead.ID)
		dead.Crash()
	}
}

// healthy returns the largest set of honest, running hosts that paths of such hosts join.
func (w *world) healthy() (largest []core.HostID) {
	m := w.chain.Latest()
	sound := func(host core.HostID) bool { return m.Active(host) && !w.colludes(host) && w.Hosts[host].Node != nil }
	for _, h := range w.originals() {
		if !sound(h.ID) {
			continue
		}
		part := []core.HostID{h.ID}
		for at := 0; at < len(part); at++ {
			for _, next := range m.Neighbours(part[at]) {
				if sound(next) && !slices.Contains(part, next) {
					part = append(part, next)
				}
			}
		}
		if len(part) > len(largest) {
			largest = part
		}
	}
	return largest
}

// live reports whether some hosts owe the authority progress.
func (a authority) live(hosts []core.HostID) bool {
	return !a.overrun && a.everyTerm(hosts, share.quorum)
}

// everyTerm reports whether some hosts make a share that is enough in each term. One whose key in a term was revoked has no
// part in it. Nor can one stop a replaced term before a slot in which it has already taken part: that could undo a tally.
// Nor can one vote below a start that it has signed.
func (a authority) everyTerm(hosts []core.HostID, enough func(share) bool) bool {
	return !slices.ContainsFunc(a.chain.Terms(a.id), func(term uint64) bool {
		b := a.ledger.book(tally.Slot{Authority: a.id, Term: term})
		return term >= a.since && !enough(b.share(func(h core.HostID) bool {
			spent := slices.Contains(a.ledger.spentFar[a.id], h) && (term != a.spec().Term || a.since != 0 && a.startsFarAhead(term))
			return slices.Contains(hosts, h) && !spent && a.keepsKey(b, h)
		}))
	})
}

func (w *world) keepsKey(b *book, host core.HostID) bool {
	key := w.signerIn(b, host)
	return key != nil && !slices.Contains(w.past.revokedKeys, key)
}

func without(hosts []core.HostID, one core.HostID) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(h core.HostID) bool { return h == one })
}

func (w *world) await(done func() bool) bool { return w.within(backlogTime, done) }

func (w *world) within(limit time.Duration, done func() bool) bool {
	for end := w.Now() + limit; !done(); w.Run(250 * time.Millisecond) {
		if w.Now() > end {
			return false
		}
	}
	return true
}

// firstOpener returns the first of the authority's hosts that is healthy, or nil.
func (a authority) firstOpener(healthy []core.HostID) *sim.Host {
	at := slices.IndexFunc(a.spec().Openers, func(h core.HostID) bool { return slices.Contains(healthy, h) })
	if at < 0 {
		return nil
	}
	return a.Hosts[a.spec().Openers[at]]
}

// open has a host propose at the start of the next slot. It returns nil if that is not the host's turn.
func (a authority) open(opener *sim.Host) *tally.Motion {
	a.Run(a.spec().Period - a.Now()%a.spec().Period + 20*time.Millisecond)
	question := a.owedQuestion(opener)
	opened, err := opener.Propose(a.id, question)
	if busy, _ := errors.AsType[*round.BusyError](err); busy != nil && busy.OnlyThis && tally.DateOf(question.ID) == 0 && a.beginsATerm(opener) {
		a.Run(a.spec().Period / 4) // An id with no date waits one exchange for the old term's last slot, as it would in the API's queue.
		opened, err = opener.Propose(a.id, question)
	}
	if err != nil && !errors.Is(err, round.ErrNotItsTurn) && !a.stopping() {
		a.broke("L1", "healthy host %d cannot open a round: %v", opener.ID, err)
	}
	return opened.Motion
}

// demandRound is L1: a healthy opener with a healthy quorum gets a slot within two tries for each of the authority's
// hosts, and saves its round by the deadline in any slot that no other host has claimed. It returns the motion, or nil.
func (a authority) demandRound(healthy []core.HostID) *tally.Motion {
	opener := a.firstOpener(healthy)
	if a.excuses(noOpener, opener == nil) {
		return nil
	}
	a.count("rounds owed")
	for range 2 * len(a.spec().Openers) {
		m := a.open(opener)
		if m == nil {
			continue
		}
		a.Run(a.spec().Deadline)
		known := opener.Node.Rounds.Known(a.id, m.Slot.Number, 1)
		switch {
		case len(known) == 0:
			a.broke("T3", "host %d has no word on its round at the deadline", opener.ID)
		case known[0].State == round.Saved && !known[0].Late && known[0].Motion.Hash == m.Hash:
			return m
		case !a.excuses(slotContested, a.contested(m)) && !a.stopping():
			a.broke("L1", "hosts %v are a healthy quorum, but host %d's round in slot %v is %v: %s", healthy, opener.ID, m.Slot, known[0].State, known[0].Reason)
		}
	}
	if !a.stopping() {
		a.broke("L1", "healthy host %d gets no slot", opener.ID)
	}
	return nil
}

// contested reports whether another host has claimed a motion's slot, and the opener has no better claim.
func (a authority) contested(m *tally.Motion) bool {
	claimants, openers := a.ledger.claims[placeOf(m.Slot)], a.spec().Openers
	for i := range uint64(len(openers)) {
		if host := openers[(m.Slot.Number+i)%uint64(len(openers))]; slices.Contains(claimants, host) {
			return host != m.Opener()
		}
	}
	return false
}

// closable reports whether healthy hosts can close a slot. Those that have restarted near it each need their referees.
func (a authority) closable(healthy []core.HostID, slot uint64) bool {
	// Clocks that were ahead, and leases, make a start count for some slots after it.
	const near = 5 * time.Second
	start := a.spec().SlotStart(slot).Sub(sim.Epoch)
	steady := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool {
		return start <= 0 || a.past.lastStart[h] > 0 && a.past.lastStart[h]+near > start
	})
	return a.live(steady) || !slices.ContainsFunc(healthy, func(restarted core.HostID) bool {
		return !slices.Contains(steady, restarted) && (!a.live(healthy) || !a.everyTerm(without(healthy, restarted), share.referees)) &&
			!a.everyTerm(healthy, func(s share) bool { return s.hosts == s.allHosts })
	})
}

// demandOutcomes is T3 and T2: every round up to a slot that a healthy host knows of is closed, and any host can read what was saved.
func (a authority) demandOutcomes(healthy []core.HostID, last uint64) {
	var host core.HostID
	var open round.Result
	if !a.within(closingTime, func() bool {
		for _, host = range healthy {
			for _, open = range a.Hosts[host].Node.Rounds.Known(a.id, 0, listedSlots) {
				if open.Record == nil && open.Slot <= last && open.Motion.Slot.Term >= a.since && !a.excuses(notClosable, !a.closable(healthy, open.Slot)) {
					return false
				}
			}
		}
		return true
	}) {
		a.broke("T3", "host %d has no outcome for slot %d of authority %d, although hosts %v can close it: %s", host, open.Slot, a.id, healthy, open.Reason)
	}
	a.checkStatus(healthy)
	a.demandTallies(pick(a.Rand, healthy...), healthy, last)
}

func (a authority) demandListing(reader core.HostID) (listing []round.Result) {
	a.list(a.Hosts[reader], func(results []round.Result) { listing = results })
	if !a.await(func() bool { return listing != nil }) {
		a.broke("T2", "host %d never lists the slots", reader)
	}
	return listing
}
