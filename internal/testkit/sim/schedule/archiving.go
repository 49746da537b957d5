package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// shortKeep stands for a day in the schedules that end with keepHistory.
const shortKeep = 8 * time.Second

// shortShare gives each schedule many runs of slots to share out.
const shortShare = 4

// keepHistory ends a schedule with one of the things that can befall those who prune.
func (a authority) keepHistory(healthy []core.HostID) {
	if !a.owesNewTerm(healthy) || a.firstOpener(healthy) == nil || len(healthy) < 4 {
		return
	}
	pick(a.Rand, a.moveArchivers, a.moveArchivers, a.stealArchivers, a.robRestoredVoter, a.pruneAlone, a.strandSlot)(healthy)
}

// mayBeArchived reports whether the operator's archive has a slot, or it is old enough to be left to archivers.
func (a authority) mayBeArchived(slot uint64) bool {
	const clockError = 10 * time.Millisecond
	return slot < a.archives[a.id] || a.archiversNamed && slot < a.spec().SlotAt(sim.Epoch.Add(a.Now()-a.keepFor+clockError))
}

// demandUnbarred sees that no host takes a slot for archived that cannot be.
func (a authority) demandUnbarred(hosts []core.HostID, slot uint64) {
	for _, host := range hosts {
		if n := a.Hosts[host].Node; n != nil && n.Rounds.History.Log(a.id).Archived(slot) && !a.mayBeArchived(slot) {
			a.broke("T2", "host %d bars slot %d of authority %d, which is in no archive and too young for one", host, slot, a.id)
		}
	}
}

func (a authority) holders(hosts []core.HostID, slot uint64) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(h core.HostID) bool {
		return a.Hosts[h].Node == nil || !a.Hosts[h].Node.Rounds.History.Log(a.id).Decided(slot)
	})
}

func (w *world) shuffled(hosts []core.HostID) []core.HostID {
	hosts = slices.Clone(hosts)
	w.Rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

func (w *world) nameArchivers(healthy []core.HostID, archivers ...core.HostID) {
	draft := w.draft()
	draft.Archivers, w.archiversNamed = slices.Sorted(slices.Values(archivers)), true
	w.publish(draft, "archivers")
	w.installAt(healthy)
}

func (w *world) installAt(hosts []core.HostID) {
	for _, host := range hosts {
		w.Hosts[host].Install(w.chain)
	}
}

// moveArchivers has a tally pruned, and then names other archivers, of which one may be down and come back with a new disk.
func (a authority) moveArchivers(healthy []core.HostID) {
	hosts := a.shuffled(healthy)
	a.nameArchivers(healthy, hosts[0], hosts[1])
	away := a.beginAbsentees(healthy)
	m := a.demandRound(healthy)
	if m == nil || len(a.holders(healthy, m.Slot.Number)) < 2 {
		return
	}
	slot, copies := m.Slot.Number, 2
	owed := min(len(a.holders(healthy, slot)), (len(a.ledger.book(m.Slot).Members)-1)/3+1)
	if a.await(func() bool { return len(a.holders(hosts[2:], slot)) <= max(0, owed-copies) }) {
		a.count("tallies left to archivers")
	}
	a.demandCopies(healthy, slot, copies)
	if len(healthy) == len(a.originals()) {
		a.demandCopies(healthy, slot, owed)
	}
	named := []core.HostID{hosts[2], pick(a.Rand, hosts[1], hosts[3])}
	absent := a.Hosts[pick(a.Rand, named...)]
	if a.oneIn(2) {
		absent.Crash()
	}
	a.nameArchivers(healthy, named...)
	a.Run(a.upTo(shortKeep))
	if absent.Node == nil && a.oneIn(2) {
		a.loseDisk(absent)
		absent.Install(a.chain)
		copies--
	}
	a.restart(absent)
	for range 4 {
		a.Run(shortKeep / 2)
		a.demandCopies(healthy, slot, copies)
	}
	if len(a.holders(named, slot)) == len(named) && len(a.holders(healthy, slot)) == len(named) {
		a.count("tallies moved to new archivers")
	}
	if len(healthy) < len(a.originals()) || slices.ContainsFunc(healthy, a.faulty) {
		return
	}
	if len(a.holders(named, slot)) == len(named) && a.oneIn(2) {
		a.lockOutArchiver(a.Hosts[named[0]], a.Hosts[named[1]], slot)
	}
	away.comeBack(healthy, slot)
}

func (a authority) demandCopies(hosts []core.HostID, slot uint64, copies int) {
	if held := a.holders(hosts, slot); len(held) < copies {
		a.broke("T2", "only hosts %v still hold the pruned tally of slot %d, want %d of them", held, slot, copies)
	}
}

// stealArchivers has both archivers say, in each slot, that they hold all up to and including that one.
func (a authority) stealArchivers(healthy []core.HostID) {
	stolen := a.shuffled(healthy)[:2]
	a.nameArchivers(healthy, stolen...)
	a.count("archivers stolen")
	for range 4 {
		for _, host := range stolen {
			a.Hosts[host].Do(func(n *node.Node) { n.Rounds.History.Log(a.id).GiveReceipt(a.slotNow() + 1 - a.Rand.Uint64N(2)) })
		}
		a.Run(a.spec().Period / 2)
		a.demandUnbarred(healthy, a.slotNow()-2)
	}
	a.demandRound(healthy)
}

// robRestoredVoter restores a voter from before a change of term. The first that it hears is a mark made with all the old term's keys.
func (a authority) robRestoredVoter(healthy []core.HostID) {
	victim, old := a.Hosts[pick(a.Rand, healthy...)], a.spec().Term
	rest := without(healthy, victim.ID)
	disk, chain, draft := victim.Disk.Copy(), victim.Chain, a.draft()
	draft.Authorities[a.id].WinPermille++
	if !a.joined(rest) || !a.publish(draft, "rule") || !a.live(rest) { // A term that cannot stop has not ended.
		return
	}
	a.installAt(healthy)
	a.Run(settleTime)
	if !a.owesNewTerm(healthy) {
		return
	}
	m := a.demandRound(healthy)
	a.tell("host %d is restored, and shown a mark of term %d", victim.ID, old)
	a.Partition(victim.ID)
	victim.Crash()
	a.past.lostDisks = append(a.past.lostDisks, victim.ID)
	victim.Disk, victim.Chain = disk, chain
	a.restart(victim)
	a.Run(time.Second)
	b := a.ledger.book(tally.Slot{Authority: a.id, Term: old, Number: a.slotNow() + pick[uint64](a.Rand, 0, 1_000_000_000)})
	mark := &history.Mark{Slot: b.Slot, Stage: history.Synced}
	var shares []keys.Share
	for member, voter := range b.Members {
		if signer := a.signerIn(b, voter.Host); signer != nil { // A host that was revoked before the term has no key in it.
			mark.Certificate.Members.Add(member)
			shares = append(shares, signer.SignShare([]int{0}, mark.Digest(b.Agreement)))
		}
	}
	mark.Certificate.Sum, _ = sim.Cheap.Add(shares...) // They are well formed.
	a.count("marks forged with stolen keys")
	victim.Do(func(n *node.Node) { n.Rounds.History.Log(a.id).HearMark(mark) })
	a.Run(time.Second)
	a.Heal()
	a.Run(2 * settleTime)
	a.demandUnbarred(healthy, m.Slot.Number)
	a.demandRound(healthy)
}

// pruneAlone shows one voter an archive that reaches past a round which only its opener has heard of. Then another host dies.
func (a authority) pruneAlone(healthy []core.HostID) {
	opener := a.firstOpener(healthy)
	others := a.shuffled(without(healthy, opener.ID))
	rest := without(healthy, others[1])
	if !a.live(rest) || !a.joined(rest) {
		return
	}
	a.Partition(opener.ID)
	m := a.open(opener)
	a.Run(a.spec().Deadline + a.spec().Period)
	if m != nil {
		a.count("voters pruned alone")
		a.archives[a.id] = m.Slot.Number + 1
		a.Hosts[others[0]].Do(func(n *node.Node) { n.Rounds.History.Prune(a.id, m.Slot.Number+1, func(int) {}) })
		a.Run(time.Second)
		a.Hosts[others[1]].Crash()
		a.Heal()
		a.Run(settleTime)
		a.demandOutcomes(rest, m.Slot.Number)
	}
}

// strandSlot kills just too many voters in a round. One returns and the others are revoked, so the slot cannot close. Later rounds must still be pruned.
func (a authority) strandSlot(healthy []core.HostID) {
	opener := a.firstOpener(healthy)
	rest, dead := healthy, []core.HostID{}
	for _, host := range a.shuffled(without(healthy, opener.ID)) {
		if a.live(rest) {
			rest, dead = without(rest, host), append(dead, host)
		}
	}
	returned, revoked := dead[len(dead)-1], dead[:len(dead)-1]
	rest = append(rest, returned)
	overdue := func(host core.HostID) bool {
		return slices.ContainsFunc(a.Hosts[host].Node.Rounds.Known(a.id, 0, listedSlots), func(r round.Result) bool { return r.Record == nil })
	}
	if len(healthy) < len(a.originals()) || len(revoked) == 0 || !a.joined(rest) || a.archiversNamed || slices.ContainsFunc(healthy, overdue) {
		return
	}
	a.Run(a.spec().Period)
	for _, host := range dead {
		a.Hosts[host].Crash()
	}
	a.open(opener)
	a.Run(a.spec().Deadline + a.spec().Period)
	a.restart(a.Hosts[returned])
	a.Run(settleTime)
	draft := a.draft()
	draft.Drop(revoked...)
	if !a.publish(draft, "revocation") || !a.live(rest) {
		return
	}
	a.installAt(rest)
	a.Run(settleTime)
	later := a.demandRound(rest)
	if slices.ContainsFunc(rest, overdue) {
		a.count("slots stranded")
	}
	a.archives[a.id] = later.Slot.Number + 1
	if !a.await(func() bool {
		for _, host := range rest {
			a.prune(a.Hosts[host])
		}
		return len(a.holders(rest, later.Slot.Number)) == 0
	}) {
		a.broke("L1", "hosts %v never prune slot %d, although all were shown an archive of it", a.holders(rest, later.Slot.Number), later.Slot.Number)
	}
}
