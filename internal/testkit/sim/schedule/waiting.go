package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// termInForce returns the newest term that any of the hosts has seen begin.
func (a authority) termInForce(hosts []core.HostID) uint64 {
	term := tally.NextTerm(a.chain, a.id, 0)
	for _, host := range hosts {
		status, _ := a.Hosts[host].Node.Rounds.StatusOf(a.id)
		term = max(term, status.Term)
	}
	return term
}

// startsFarAhead reports whether a quorum's wrong clocks have offered a term a start that is still hours away.
func (a authority) startsFarAhead(term uint64) bool {
	return slices.ContainsFunc(a.ledger.books, func(b *book) bool {
		return b.Slot.Authority == a.id && b.Slot.Term == term && b.Start().After(sim.Epoch.Add(a.Now()+time.Hour)) &&
			slices.ContainsFunc(b.questions, func(q *question) bool { return q.kind == quorum.CallStart })
	})
}

// votingInTerm returns those of the hosts that have run since before the term in force was
// replaced, and those that have kept their disks and have a quorum besides them.
func (a authority) votingInTerm(hosts []core.HostID) []core.HostID {
	next := a.ledger.book(tally.Slot{Authority: a.id, Term: tally.NextTerm(a.chain, a.id, a.since)})
	if next == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(hosts), func(h core.HostID) bool {
		steady := sim.Epoch.Add(a.past.lastStart[h] + settleTime/2).Before(next.Manifest.Issued)
		return !steady && (a.post.lostWholeDisk(h) || !a.quorumInTerm(without(hosts, h)))
	})
}

func (a authority) quorumInTerm(hosts []core.HostID) bool {
	b := a.ledger.book(tally.Slot{Authority: a.id, Term: a.since})
	return b.share(func(h core.HostID) bool { return slices.Contains(hosts, h) && a.keepsKey(b, h) }).quorum()
}

// stopping reports whether a term that was to vote on has lost its opener or its quorum to a stop. It owes no round then.
func (a authority) stopping() bool {
	going := slices.DeleteFunc(slices.Clone(a.votingOn), a.hasStopped)
	return a.excuses(termStopped, a.votingOn != nil && (a.firstOpener(going) != a.firstOpener(a.votingOn) || !a.quorumInTerm(going)))
}

// hasStopped counts a driver's call too, since its own signature never leaves it.
func (a authority) hasStopped(host core.HostID) bool {
	return slices.ContainsFunc(a.ledger.books, func(b *book) bool {
		return b.Slot.Authority == a.id && b.Slot.Term == a.since && slices.ContainsFunc(b.questions, func(q *question) bool {
			return q.kind == quorum.CallStop && (q.signedBy(host) || q.callers.Has(int(host)))
		})
	})
}

// demandRoundWhileWaiting is L1 for a term that cannot hand over, if some of the healthy hosts are its quorum and its first opener.
func (a authority) demandRoundWhileWaiting(healthy, voting []core.HostID) {
	a.votingOn = voting
	b, opener := a.ledger.book(tally.Slot{Authority: a.id, Term: a.since}), a.firstOpener(healthy)
	switch {
	case a.excuses(noOpener, opener == nil || !slices.Contains(b.Openers, opener.ID)):
	case a.excuses(noQuorum, !a.quorumInTerm(healthy)):
	case a.excuses(termUnknown, !slices.Contains(voting, opener.ID) || !a.quorumInTerm(voting)):
	case a.stopping():
	case a.excuses(startFarAhead, a.startsFarAhead(a.since)):
	default:
		a.count("rounds owed while a handover waits")
		a.Run(backlogTime)
		a.demandRound(healthy)
	}
}

// restartWhileWaiting hands the authority to a host that is dead, and then restarts all the others at once.
func (a authority) restartWhileWaiting(healthy []core.HostID) {
	dead := healthy[a.seed%uint64(len(healthy))]
	rest := without(healthy, dead)
	if !a.joined(rest) || slices.ContainsFunc(rest, func(h core.HostID) bool { return !a.live(without(rest, h)) }) {
		return
	}
	a.since = a.spec().Term
	draft := a.draft()
	draft.Authorities[a.id].Voters = []manifest.AgentID{firstAgent(dead)}
	if !a.publish(draft, "electorate") {
		return
	}
	a.Hosts[dead].Crash()
	for _, host := range rest {
		a.Hosts[host].Install(a.chain)
	}
	a.Run(a.spec().Period)
	for _, host := range rest {
		a.Hosts[host].Crash()
		a.Hosts[host].Start()
	}
	a.count("restarts while a handover waits")
	a.demandRoundWhileWaiting(rest, rest)
}
