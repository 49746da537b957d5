package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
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
			slices.ContainsFunc(b.questions, func(q *question) bool { return q.kind == round.CallStart })
	})
}

// The rows in which a host notes that it has seen a handover wait, and up to which slot it has promised to sign no stop.
const waitingRow, noStopRow = 5, 6

func (a authority) stored(host core.HostID, row uint64) uint64 {
	number, _ := a.Hosts[host].Node.Env.GetNumber("round-marks", core.RowKey(a.id, row))
	return number
}

// noteFarPromises finds the hosts that started with their clocks hours ahead, and released a voter whose clock was too.
func (a authority) noteFarPromises(hosts []core.HostID) {
	for _, host := range hosts {
		if a.past.startedFar.Has(int(host)) && a.stored(host, noStopRow) > a.spec().SlotAt(sim.Epoch.Add(a.Now()+time.Hour)) {
			a.ledger.spentFar[a.id] = append(a.ledger.spentFar[a.id], host)
		}
	}
}

// votingInTerm returns those of the hosts that have run since before the term in force was
// replaced, and those whose disks have seen that and have a quorum besides them.
func (a authority) votingInTerm(hosts []core.HostID) []core.HostID {
	next := a.ledger.book(tally.Slot{Authority: a.id, Term: tally.NextTerm(a.chain, a.id, a.since)})
	if next == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(hosts), func(h core.HostID) bool {
		steady := sim.Epoch.Add(a.past.lastStart[h] + settleTime/2).Before(next.Manifest.Issued)
		return !steady && (a.stored(h, waitingRow) != a.since || !a.quorumInTerm(without(hosts, h)))
	})
}

func (a authority) quorumInTerm(hosts []core.HostID) bool {
	b := a.ledger.book(tally.Slot{Authority: a.id, Term: a.since})
	return b.share(func(h core.HostID) bool { return slices.Contains(hosts, h) && a.keepsKey(b, h) }).quorum()
}

// stopping reports whether a term that was to vote on has been asked to stop, on the readiness of both quorums. It owes no round then.
func (a authority) stopping() bool {
	return a.waiting && slices.ContainsFunc(a.ledger.books, func(b *book) bool {
		return b.Slot.Authority == a.id && b.Slot.Term == a.since && slices.ContainsFunc(b.questions, func(q *question) bool {
			return q.kind == round.CallStop && (len(q.signedShares) > 0 || slices.ContainsFunc(slices.Collect(q.callers.All()), func(h int) bool { return !a.colludes(core.HostID(h)) }))
		})
	})
}

// demandRoundWhileWaiting is L1 for a term that cannot hand over, if some of the healthy hosts are its quorum and its first opener.
func (a authority) demandRoundWhileWaiting(healthy, voting []core.HostID) {
	a.waiting = true
	b, opener := a.ledger.book(tally.Slot{Authority: a.id, Term: a.since}), a.firstOpener(healthy)
	switch {
	case opener == nil || !slices.Contains(b.Openers, opener.ID) || !a.quorumInTerm(healthy):
	case a.stopping():
		a.count("rounds excused: the term has stopped, and the next cannot begin")
	case a.startsFarAhead(a.since):
		a.count("rounds excused: the term's start is hours ahead")
	case !slices.Contains(voting, opener.ID) || !a.quorumInTerm(voting):
		a.count("rounds excused: restarted voters cannot know that their term goes on")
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
