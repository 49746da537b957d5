package schedule

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// settleTime is how long after the last fault a host is healthy: the promised 5 s, and one for links to come back.
	settleTime = 6 * time.Second
	// backlogTime is how much longer the storm's overdue slots and waiting messages may take.
	backlogTime = 20 * time.Second
)

// calm ends the accidents, and demands all the progress that the ground truth allows.
// Colluders go on lying as voters, and in some schedules drop all that they should relay.
func (w *world) calm() {
	w.repair()
	healthy := w.healthy()
	w.tell("calm; healthy hosts %v", healthy)
	var proofs []*quarantine.Record
	for _, host := range healthy {
		proofs = append(proofs, w.Hosts[host].Node.Quarantine.Records()...)
	}
	stormEnd := w.slotNow()
	w.Run(settleTime)
	for _, host := range healthy {
		if w.Hosts[host].Node == nil {
			w.broke("L1", "host %d halted after the faults had stopped: %v", host, w.Hosts[host].Halted)
		}
		for _, proof := range proofs {
			if _, _, held := w.Hosts[host].Node.Env.Standing.Convicted(proof.Finding.Key); !held && w.chain.Latest().Hosts[proof.Finding.Host].Key == proof.Finding.Key && w.chain.Latest().Active(proof.Finding.Host) {
				w.broke("Q2", "host %d lacks the proof against host %d", host, proof.Finding.Host)
			}
		}
	}
	if len(healthy) == 0 {
		return
	}
	w.post.send(pick(w.Rand, healthy...), pick(w.Rand, healthy...))
	if !w.overrun && w.everyTerm(healthy, share.quorum) {
		w.demandRound(healthy)
		w.demandOutcomes(healthy, stormEnd)
	}
	if !w.await(func() bool { return w.post.owed(healthy) < 0 }) {
		w.broke("M2", "message %d has not arrived, although a healthy path joins its hosts", w.post.owed(healthy))
	}
}

func (w *world) repair() {
	w.Heal()
	for _, twin := range w.history.clones {
		twin.Crash()
	}
	dead, silent := w.anyHost(), w.oneIn(2)
	for _, h := range w.originals() {
		h.ClockError, h.Disk.Full, h.SyncTime, h.WorkTime = w.rightClock(), false, time.Millisecond, time.Millisecond
		h.Resume()
		if w.faulty(h.ID) && !w.colludes(h.ID) {
			h.Crash() // It may be about to give way to its twin.
		}
		h.Install(w.chain)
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

// everyTerm reports whether, in each term, those of some hosts that still have the term's key make a share that is enough.
func (w *world) everyTerm(hosts []core.HostID, enough func(share) bool) bool {
	for number := range w.chain.Latest().Number {
		m, _ := w.chain.At(number + 1)
		if m.Authorities[0].Term == m.Number && !enough(w.keyHolders(m, hosts)) {
			return false
		}
	}
	return true
}

func (w *world) keyHolders(m *manifest.Manifest, hosts []core.HostID) share {
	replaced := m.Number != w.spec().Term
	return shareOf(&m.Body, func(h core.HostID) bool {
		// A host that has signed in a slot hours ahead cannot truthfully stop its term before then.
		stuck := replaced && slices.Contains(w.history.farAhead, h)
		return slices.Contains(hosts, h) && m.Hosts[h].Key == w.Hosts[h].Signer.Public() && !stuck
	})
}

func (w *world) await(done func() bool) bool {
	for end := w.Now() + backlogTime; !done(); w.Run(500 * time.Millisecond) {
		if w.Now() > end {
			return false
		}
	}
	return true
}

// demandRound is L1: a healthy opener with a healthy quorum gets a slot within two for each
// of the authority's hosts, and saves that round by the deadline.
func (w *world) demandRound(healthy []core.HostID) {
	at := slices.IndexFunc(w.spec().Openers, func(h core.HostID) bool { return slices.Contains(healthy, h) })
	if at < 0 {
		return
	}
	w.count("rounds owed")
	opener, period := w.Hosts[w.spec().Openers[at]], w.spec().Period
	var err error
	for range 2 * len(w.spec().Openers) {
		w.Run(period - w.Now()%period + 20*time.Millisecond)
		opener.Do(func(n *node.Node) { _, err = n.Rounds.Propose(0, w.question()) })
		if !errors.Is(err, round.ErrNotItsTurn) {
			break
		}
	}
	if err != nil {
		w.broke("L1", "healthy host %d cannot open a round: %v", opener.ID, err)
	}
	slot := w.slotNow()
	w.Run(w.spec().Deadline)
	if known := opener.Node.Rounds.Known(0, slot, 1); len(known) == 0 {
		w.broke("T3", "host %d has no word on its round at the deadline", opener.ID)
	} else if r := known[0]; r.State != round.Saved || r.Late {
		w.broke("L1", "hosts %v are a healthy quorum, but host %d's round is %v: %s", healthy, opener.ID, r.State, r.Reason)
	}
}

// closable reports whether healthy hosts can close a slot. Those that have restarted near it each need a quorum of the others.
func (w *world) closable(healthy []core.HostID, slot uint64) bool {
	// Clocks that were ahead, and leases, make a start count for some slots after it.
	const near = 5 * time.Second
	start := w.spec().SlotStart(slot).Sub(sim.Epoch)
	steady := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool {
		return start <= 0 || w.history.lastStart[h] > 0 && w.history.lastStart[h]+near > start
	})
	return w.everyTerm(steady, share.quorum) || !slices.ContainsFunc(healthy, func(restarted core.HostID) bool {
		others := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool { return h == restarted })
		return !slices.Contains(steady, restarted) && !w.everyTerm(others, share.quorum) &&
			(!w.everyTerm(healthy, func(s share) bool { return s.hosts == s.allHosts }) || w.outweighs(restarted, slot))
	})
}

// outweighs reports whether nobody can speak for a restarted host in a slot: in a term that heard of the slot, it holds
// over a third of the agents, and hosts with under a third are enough to bring it to two thirds of the hosts.
func (w *world) outweighs(host core.HostID, slot uint64) bool {
	for _, b := range w.ledger.books {
		for set := 1; b.Slot.Number == slot && set < 1<<len(b.Manifest.Hosts); set++ {
			own := shareOf(&b.Manifest.Body, func(h core.HostID) bool { return h == host })
			if 3*own.agents <= own.allAgents {
				break
			}
			rest := shareOf(&b.Manifest.Body, func(h core.HostID) bool { return h != host && set>>h&1 == 1 })
			if rest.hosts > 0 && 3*rest.agents < rest.allAgents && 3*(rest.hosts+1) > 2*rest.allHosts {
				return true
			}
		}
	}
	return false
}

// demandOutcomes is T3 and T2: every round that a healthy host knows of is closed, and any host can read what was saved.
func (w *world) demandOutcomes(healthy []core.HostID, stormEnd uint64) {
	var host core.HostID
	var open round.Result
	if !w.await(func() bool {
		for _, host = range healthy {
			for _, open = range w.Hosts[host].Node.Rounds.Known(0, 0, 64) {
				if open.Record == nil && open.Slot <= stormEnd && w.closable(healthy, open.Slot) {
					return false
				}
			}
		}
		return true
	}) {
		w.broke("T3", "host %d has no outcome for slot %d, although hosts %v can close it: %s", host, open.Slot, healthy, open.Reason)
	}
	var listing []round.Result
	reader := pick(w.Rand, healthy...)
	w.list(w.Hosts[reader], func(results []round.Result) { listing = results })
	if !w.await(func() bool { return listing != nil }) {
		w.broke("T2", "host %d never lists the slots", reader)
	}
	for _, r := range listing {
		if v := w.outcomes.decided[r.Slot]; v != nil && v.Saved() && r.Slot <= stormEnd && w.closable(healthy, r.Slot) {
			if w.count("tallies read back"); r.State != round.Saved {
				w.broke("T2", "slot %d saved a tally, but host %d lists it as %v: %s", r.Slot, reader, r.State, r.Reason)
			}
		}
	}
}
