package schedule

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// abuseOffice may have voters or openers do what no proof can show, and reports whether they did. Rounds are owed all the same.
func (a authority) abuseOffice(healthy []core.HostID) bool {
	unconvicted := slices.DeleteFunc(slices.Clone(a.colluders), func(host core.HostID) bool {
		return !a.chain.Latest().Active(host) || a.Hosts[healthy[0]].Node.Env.Standing.Quarantined(host)
	})
	voters := slices.DeleteFunc(slices.Clone(unconvicted), func(host core.HostID) bool { return !a.chain.Latest().VotesIn(host, a.id) })
	honest, rogues := a.openersAmong(healthy), a.openersAmong(unconvicted)
	switch {
	case len(voters) > 1 && len(honest) > 0 && a.oneIn(2):
		a.chooseSeatKeys(healthy, voters[0], voters[1])
	case len(honest) > 1 && a.oneIn(6):
		a.cleanOpener(healthy, honest[1], honest[0])
	case len(honest) > 0 && len(rogues) > 0 && a.oneIn(6):
		a.keepIDTaken(rogues[0], honest[0])
	default:
		return false
	}
	return true
}

func (a authority) openersAmong(hosts []core.HostID) (openers []*sim.Host) {
	for _, host := range a.spec().Openers {
		if slices.Contains(hosts, host) {
			openers = append(openers, a.Hosts[host])
		}
	}
	return openers
}

// startNewKeys gives all hosts the newest manifest, and starts those whose keys it has changed. It reports whether rounds are then owed.
func (a authority) startNewKeys(healthy []core.HostID, hosts ...*sim.Host) bool {
	for _, h := range a.originals() {
		h.Install(a.chain)
	}
	for _, h := range hosts {
		a.restart(h)
	}
	a.Run(settleTime)
	return a.owesNewTerm(healthy)
}

// chooseSeatKeys has two colluders enrol seat keys that add up to zero, as their signatures do when they alone make a choice.
func (a authority) chooseSeatKeys(healthy []core.HostID, one, other core.HostID) {
	first, second, draft := a.Hosts[one], a.Hosts[other], a.draft()
	a.enrolAgain(draft, first)
	chosen := sim.Opposite(sim.Cheap.NewSigner(a.nextSeed(second, draft)), sim.Cheap.NewSigner(a.nextSeed(first, draft)))
	draft.Hosts[other] = setup.Enrol(second.Name, "sim:0", chosen, agentsEach)
	second.NextKey = chosen.Public()
	if !a.publish(draft, "seat keys of two colluders") {
		return
	}
	second.Signer, a.past.signers[other][len(a.past.signers[other])-1] = chosen, chosen
	if a.startNewKeys(healthy, first, second) {
		for range 4 {
			a.demandRound(healthy)
		}
	}
}

// cleanOpener lets an intruder hold an opener for a moment, and claim as its last incarnation ever.
// With a new key, the host must get its turn beside a rival that wants every slot.
func (a authority) cleanOpener(healthy []core.HostID, h, rival *sim.Host) {
	h.Do(func(n *node.Node) {
		claim := standby.Claim{Authority: a.id, Incarnation: core.Incarnation{Number: math.MaxInt64}, Serial: a.Rand.Uint64()}
		n.Env.Net.Flood(nil, core.PortClaim, core.ClassRound, claim.Encode())
	})
	a.Run(a.spec().Period / 4)
	draft := a.draft()
	a.enrolAgain(draft, h)
	if !a.publish(draft, "key of an opener that lied in a claim") || !a.startNewKeys(healthy, h) {
		return
	}
	// The rival has the first slots to itself, so that it is the acting host.
	first, turn := a.slotNow()+3, uint64(2*len(a.spec().Openers))
	for ; a.slotNow() <= first+turn; a.Run(20 * time.Millisecond) {
		for _, proposer := range []*sim.Host{rival, h} {
			if proposer == rival || a.slotNow() >= first {
				proposer.Do(func(n *node.Node) { _, _ = n.Rounds.Propose(a.id, a.datedQuestion()) })
			}
		}
	}
	a.Run(a.spec().Deadline)
	if !slices.ContainsFunc(h.Node.Rounds.Known(a.id, first, listedSlots), func(r round.Result) bool { return r.State == round.Saved && r.Motion.Opener() == h.ID }) {
		a.broke("L1", "host %d gets no slot in %d under its new key", h.ID, turn)
	}
}

// keepIDTaken has a colluding opener make up a past round under a proposal's id whenever that is free.
// The proposer must get a round of its own host, or be told.
func (a authority) keepIDTaken(rogue, honest *sim.Host) {
	const patience = 6
	q, past := a.question(), a.slotNow()
	for taken, end := 0, a.Now()+backlogTime; a.Now() < end; a.Run(20 * time.Millisecond) {
		if _, held := honest.Node.Rounds.History.Log(a.id).RoundOf(q.ID); !held {
			past, taken = past-1, taken+1
			a.makeUpRound(rogue, honest, past, q)
		}
		opened, err := honest.Node.Rounds.Examine(a.id, &q)
		switch {
		case errors.Is(err, round.ErrIDInUse):
			a.count("proposers told of a taken id")
			return
		case !opened.Repeated: // The host has not taken the round up.
			taken--
		case taken > patience:
			a.broke("L1", "host %d has kept an id taken with %d rounds, and its proposer on host %d is not told", rogue.ID, taken, honest.ID)
		}
		if past+listedSlots < a.slotNow() {
			return
		}
	}
}

func (a authority) makeUpRound(rogue, victim *sim.Host, number uint64, q tally.Question) {
	rogue.Do(func(n *node.Node) {
		b := a.ledger.book(tally.Slot{Authority: a.id, Term: a.spec().Term, Number: number})
		m := &tally.Motion{Slot: b.Slot, Question: q, Opened: b.Start(), VoteWithin: b.Deadline / 2}
		m.Sign(n.Env.Sign)
		notice := quorum.Notice(n.Env, &quorum.Call{Kind: quorum.CallOverdue, Slot: b.Slot, Value: &tally.Value{Slot: b.Slot, Motion: m}})
		n.Env.Routes.Send(victim.ID, core.PortRound, core.ClassRound, notice)
	})
	a.Run(50 * time.Millisecond)
}

// checkStatus sees that no host tells its operator of more rounds that wait for a quorum than it has in the slots that have begun.
func (a authority) checkStatus(healthy []core.HostID) {
	for _, host := range healthy {
		n := a.Hosts[host].Node
		waiting := slices.DeleteFunc(n.Rounds.Known(a.id, 0, math.MaxInt16), func(r round.Result) bool { return r.Record != nil || r.Slot > a.slotNow()+1 })
		if status, _ := n.Rounds.StatusOf(a.id); status.Overdue > len(waiting) {
			a.broke("status", "host %d says that %d rounds wait for a quorum, where %d do", host, status.Overdue, len(waiting))
		}
	}
}
