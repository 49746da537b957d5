package schedule

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// maintain ends some schedules with work that takes months in the field. Each step is harmless, and
// waits for the mesh to recover from the last. Together they replace all that a promise first rested on.
func (w *world) maintain(healthy []core.HostID) {
	a := w.anyAuthority()
	if !a.owesNewTerm(healthy) || a.abuseOffice(healthy) {
		return
	}
	switch w.Rand.IntN(8) {
	case 0:
		a.pruneAndReplaceDisks(healthy)
	case 1:
		a.rotateAndLoseKeys(healthy)
	case 2, 3:
		a.backfill(healthy)
		a.restartWhileWaiting(healthy)
	case 4:
		a.readAhead(healthy)
	case 5, 6, 7:
		a.reliveSlot(healthy)
	}
}

// archive takes the outcomes of a listing, up to its first gap.
func (a authority) archive(listing []round.Result) {
	for _, r := range listing {
		if r.Record != nil {
			a.archives[a.id] = max(a.archives[a.id], r.Slot+1)
		} else if r.State != round.Empty && r.State != round.Archived {
			return
		}
	}
}

// pruneAny archives at one host, and shows the archive to most.
func (w *world) pruneAny() {
	a, reader := w.anyAuthority(), w.anyHost()
	if w.colludes(reader.ID) {
		return
	}
	a.list(reader, func([]round.Result) {
		for _, h := range w.originals() {
			if w.stormy && !w.oneIn(4) {
				w.After(w.upTo(w.period()/4), func() { a.prune(h) })
			}
		}
	})
}

// prune does what the API does with an archive: it stops at the host's first slot without an outcome.
func (a authority) prune(h *sim.Host) {
	h.Do(func(n *node.Node) {
		below := n.Rounds.History.Log(a.id).Shown()
		for _, held := range n.Rounds.History.ToShow(a.id, below, listedSlots) {
			if held.Record == nil || held.Slot >= a.archives[a.id] {
				break
			}
			below = held.Slot + 1
		}
		a.tell("host %d prunes authority %d below slot %d", h.ID, a.id, below)
		n.Rounds.History.Prune(a.id, below, func(deleted int) { a.report.Counts["tallies pruned"] += deleted })
	})
}

// pruneAndReplaceDisks prunes a round that one host has seen only the motion of, and then gives each of the others another disk.
func (a authority) pruneAndReplaceDisks(healthy []core.HostID) {
	opener := a.firstOpener(healthy)
	if opener == nil {
		return
	}
	m := a.open(opener)
	if m == nil {
		return
	}
	stranded := pick(a.Rand, healthy...)
	rest := without(healthy, stranded)
	if stranded != opener.ID && a.live(rest) && a.joined(rest) {
		a.RunUntil(a.spec().Deadline/4, func() bool { return a.ledger.shown[hostSlot{stranded, placeOf(m.Slot)}] == m.Hash })
		a.tell("host %d is cut off", stranded)
		a.Partition(stranded)
	} else {
		rest = healthy
	}
	a.Run(a.spec().Deadline + a.spec().Period)
	a.demandListing(opener.ID)
	for _, host := range rest {
		a.prune(a.Hosts[host])
	}
	a.Run(time.Second)
	a.repeatID(m, rest)

	// The stranded host stays away for as long as the others can do without it.
	for _, at := range a.Rand.Perm(len(rest)) {
		others := without(rest, rest[at])
		if !a.live(others) || a.oneIn(8) {
			a.Heal()
			others = without(healthy, rest[at])
		}
		if !a.replaceDisk(a.Hosts[rest[at]], others) {
			break
		}
	}
	a.Heal()
	a.Run(settleTime)
	a.demandOutcomes(healthy, m.Slot.Number)
}

// joined reports whether paths among some hosts join them all.
func (w *world) joined(hosts []core.HostID) bool {
	return len(w.chain.Latest().Graph().Without(func(h int) bool { return !slices.Contains(hosts, core.HostID(h)) }).Components()) == 1
}

// repeatID asks another question under the id of a saved round, at each opener that has seen it saved.
func (a authority) repeatID(m *tally.Motion, hosts []core.HostID) {
	for _, host := range hosts {
		if !slices.Contains(a.spec().Openers, host) || !a.outcomes.toldSaved[told{host, m.Hash}] {
			continue
		}
		a.count("motion ids repeated")
		a.Hosts[host].Do(func(n *node.Node) {
			_, err := n.Rounds.Propose(a.id, tally.Question{ID: m.ID, Options: []string{"no", "yes"}})
			if !errors.Is(err, round.ErrIDInUse) {
				a.broke("T3", "host %d does not refuse the id of a saved round: %v", host, err)
			}
		})
	}
}

// replaceDisk waits until the host says that it has caught up, as an operator would. It leaves
// alone a host that the others are not enough to help in some authority, and reports whether it went on.
func (w *world) replaceDisk(h *sim.Host, others []core.HostID) bool {
	if slices.ContainsFunc(w.authorities(), func(a authority) bool { return !a.live(others) }) || !w.joined(append(slices.Clip(others), h.ID)) {
		return false
	}
	if !w.mayForget(h.ID) && !w.bearsLostDisks(&w.chain.Latest().Body) {
		return false
	}
	unrefereed := func(a authority) bool {
		copying := func(other core.HostID) bool { return w.Hosts[other].Node.Rounds.History.Log(a.id).CatchingUp() }
		return !a.live(a.settled(others)) && slices.ContainsFunc(others, copying)
	}
	if w.excuses(stillCopying, slices.ContainsFunc(w.authorities(), unrefereed)) {
		return false
	}
	w.count("disks replaced in turn")
	h.Crash()
	w.loseDisk(h)
	h.Install(w.chain)
	w.restart(h)
	if !w.await(func() bool {
		return h.Node != nil && h.Node.Env.CatchUp.Complete() && !slices.ContainsFunc(h.Node.Rounds.Status(), func(s round.Status) bool { return s.CatchingUp })
	}) {
		w.broke("T2", "host %d never catches up on a new disk, although hosts %v are a quorum besides it", h.ID, others)
	}
	return true
}

// rotateAndLoseKeys gives all healthy hosts new keys. Once the new term has saved a round, the cabal gets the old ones.
func (a authority) rotateAndLoseKeys(healthy []core.HostID) {
	old, draft := a.spec().Term, a.draft()
	for _, host := range healthy {
		a.enrolAgain(draft, a.Hosts[host])
	}
	if !a.publish(draft, "keys of all") || !a.live(healthy) {
		return
	}
	for _, h := range a.originals() {
		h.Install(a.chain)
		if slices.Contains(healthy, h.ID) {
			a.restart(h)
		}
	}
	a.Run(settleTime)
	if !a.owesNewTerm(healthy) {
		return
	}
	m := a.demandRound(healthy)
	if m == nil || len(a.colluders) == 0 {
		return
	}
	if m.Slot.Term == old {
		a.broke("L1", "term %d is still in force, long after all hosts had the manifest that replaced it", old)
	}
	for _, number := range []uint64{m.Slot.Number, a.slotNow() + 1, a.slotNow() + 2} {
		a.cabal.forgeRecord(a.ledger.book(tally.Slot{Authority: a.id, Term: old, Number: number}), healthy)
	}
	a.replaceDisk(a.Hosts[healthy[0]], healthy[1:])
	a.Run(settleTime)
	a.demandRound(healthy)
	a.demandListing(pick(a.Rand, healthy...))
}

// backfill has an opener that all have quarantined hand its neighbours motions for past slots.
func (a authority) backfill(healthy []core.HostID) {
	at := slices.IndexFunc(a.spec().Openers, func(opener core.HostID) bool {
		return !slices.ContainsFunc(healthy, func(h core.HostID) bool { return !a.Hosts[h].Node.Env.Standing.Quarantined(opener) })
	})
	if at < 0 {
		return
	}
	a.Hosts[a.spec().Openers[at]].Do(func(n *node.Node) {
		for back := range uint64(4) {
			b := a.ledger.book(tally.Slot{Authority: a.id, Term: a.spec().Term, Number: a.slotNow() - 2 - back})
			m := &tally.Motion{Slot: b.Slot, Question: a.question(), Opened: b.Start(), VoteWithin: b.Deadline / 2}
			m.Sign(n.Env.Sign)
			a.count("motions signed in quarantine")
			a.cabal.belated[m.Hash] = true
			notice := quorum.Notice(n.Env, &quorum.Call{Kind: quorum.CallOverdue, Slot: b.Slot, Value: &tally.Value{Slot: b.Slot, Motion: m}})
			for _, neighbour := range healthy {
				n.Env.Net.Send(core.Path{n.Env.Self, neighbour}, core.PortRound, core.ClassProof, notice)
			}
		}
	})
	a.Run(2 * a.spec().Period)
}

// readAhead has all clocks stand hours ahead for long enough that a slot there can be read. The slots that they skipped must still save.
func (a authority) readAhead(healthy []core.HostID) {
	setClocks := func(by time.Duration) {
		for _, host := range healthy {
			a.Hosts[host].ClockError = by + a.rightClock()
		}
	}
	reader := a.Hosts[pick(a.Rand, healthy...)]
	setClocks(4 * time.Hour)
	for range 3 {
		a.Run(a.spec().Deadline + a.spec().Period)
		reader.Do(func(n *node.Node) {
			_ = n.Rounds.Slots(a.id, a.spec().SlotAt(n.Env.Wall())-8, 8, func([]round.Result) {}) // Only the pledges matter.
		})
	}
	a.Run(time.Second)
	a.count("reads with all clocks ahead")
	setClocks(0)
	a.Run(settleTime)
	a.demandRound(healthy)
}

// reliveSlot sets the clocks back to a slot that this authority used long enough ago for no lease
// to recall it. A voter restarts, and the other authority opens a round at the same instant.
func (a authority) reliveSlot(healthy []core.HostID) {
	other := a.authorities()[len(a.authorities())-1-int(a.id)]
	opener := other.firstOpener(healthy)
	if other.id == a.id || opener == nil {
		return
	}
	m := a.demandRound(healthy)
	if m == nil {
		return
	}
	a.Run(12 * time.Second)
	a.demandRound(healthy)
	a.count("slots lived through twice")
	back := a.spec().SlotStart(m.Slot.Number).Sub(sim.Epoch) - a.Now() - time.Second
	for _, host := range healthy {
		a.Hosts[host].ClockError = back
	}
	voter := a.Hosts[pick(a.Rand, healthy...)]
	voter.Crash()
	voter.Start()
	a.Run(time.Second + 20*time.Millisecond)
	opener.Do(func(n *node.Node) { _, _ = n.Rounds.Propose(other.id, a.question()) }) // It need not succeed.
	a.Run(other.spec().Deadline)
}
