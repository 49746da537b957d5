package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// bound reports whether a host must keep its pledges, through any restart. A broken
// pledge seldom leads to two outcomes in the same run, so watching for it finds a bug far sooner.
func (l *ledger) bound(host core.HostID) bool {
	return !l.w.OutcomesOnly && !l.w.overrun && !l.w.faulty(host)
}

type hostSlot struct {
	host core.HostID
	place
}

func (l *ledger) notePledges(host core.HostID, report *history.Report) {
	for i := range report.Pledged.All() {
		l.unused[hostSlot{host, place{report.Authority, report.From + uint64(i)}}] = true
	}
}

// checkShown sees that a vote which names only its slot can count for only one motion.
func (l *ledger) checkShown(host core.HostID, m *tally.Motion) {
	at := hostSlot{host, placeOf(m.Slot)}
	if first, ok := l.shown[at]; ok && first != m.Hash && l.bound(host) {
		l.w.broke("pledge", "host %d showed its agents two motions in slot %v", host, at.place)
	}
	l.shown[at] = m.Hash
}

func (l *ledger) checkBallot(b *book, ballot *tally.Ballot) {
	host := ballot.Statement.Host
	l.w.outcomes.checkTimeToVote(ballot)
	for _, earlier := range b.ballots {
		if earlier.Statement.Host == host && l.bound(host) {
			l.w.broke("pledge", "host %d gave two ballots in slot %d", host, b.Slot.Number)
		}
	}
}

func (l *ledger) checkSignedShare(env *core.Env, b *book, q *question) {
	if !l.bound(env.Self) {
		return
	}
	l.checkStops(env.Self, b, q)
	l.checkReadiness(env.Self, b, q)
	switch {
	case q.handsOver():
		return
	case q.kind != quorum.CallEndorse:
	case q.view == 0:
		l.checkEndorsement(env, b, q)
	case !q.justified:
		l.w.broke("pledge", "in slot %d host %d sent %v, which no view-change certificate allows", b.Slot.Number, env.Self, q)
	}
	// A host that lost its disk cannot know better in its answers, nor recover a lock that decided nothing.
	forgetful := l.w.post.lostWholeDisk(env.Self)
	for _, earlier := range b.pledged[env.Self] {
		var wrong bool
		switch {
		case earlier.handsOver():
		case q.view < earlier.view:
			wrong = !forgetful || len(q.nonces) == 0
		case q.view == earlier.view:
			wrong = q.kind == earlier.kind && q.kind != quorum.CallPoll && q.call.Value.Hash() != earlier.call.Value.Hash()
		case q.kind == quorum.CallPoll && earlier.kind == quorum.CallCommit && q.rank <= earlier.view:
			wrong = (!forgetful || len(q.nonces) == 0 && earlier.decisive) && earlier.call.Lock().Verify(l.w.chain) == nil
		}
		if wrong {
			l.w.broke("pledge", "in slot %d host %d sent %v, and later %v", b.Slot.Number, env.Self, earlier, q)
		}
	}
}

// allows reports whether a closer's call has a quorum's view changes, and a lock as high as any of theirs.
func (b *book) allows(c *quorum.Call) bool {
	if c.ViewChange == nil || c.ViewChange.View != c.View || c.ViewChange.Asked != (keys.Hash{}) || !b.isQuorum(c.ViewChange.Members()) {
		return false
	}
	return (c.Rank > 0 || !c.Value.Saved()) && !slices.ContainsFunc(c.ViewChange.Groups, func(g tally.Group) bool { return g.Rank > c.Rank })
}

func (b *book) isQuorum(members wire.Bits) bool {
	return b.share(func(h core.HostID) bool {
		member, _ := b.Member(h)
		return members.Has(member)
	}).quorum()
}

// checkStops sees that a host endorses no opener's tally from the slot at which it stops its term, before the stop or after.
// One that has lost its disk may go back on a stop only if that is never certified.
func (l *ledger) checkStops(host core.HostID, b *book, q *question) {
	opens := func(q *question) bool { return q.kind == quorum.CallEndorse && q.view == 0 }
	for _, other := range l.books {
		if other.Slot.Authority != b.Slot.Authority || other.Slot.Term != b.Slot.Term {
			continue
		}
		for _, earlier := range other.pledged[host] {
			undoes := earlier.kind == quorum.CallStop && opens(q) && b.Slot.Number >= other.Slot.Number
			if undoes && l.w.post.lostWholeDisk(host) {
				earlier.undone = true
				l.checkUndone(other, earlier, host)
			} else if undoes || q.kind == quorum.CallStop && opens(earlier) && other.Slot.Number >= b.Slot.Number && !earlier.forgotten.Has(int(host)) {
				l.w.broke("pledge", "host %d sent %v in slot %d, and later %v in slot %d", host, earlier, other.Slot.Number, q, b.Slot.Number)
			}
		}
	}
	l.checkUndone(b, q, host)
	l.checkVoids(b, q, host)
}

// checkVoids sees that no quorum, with the faulty hosts and one more signer, stops a term at or before a tally that it has saved.
func (l *ledger) checkVoids(b *book, stop *question, signer core.HostID) {
	if stop.kind != quorum.CallStop || !l.certifiable(b, stop, signer) {
		return
	}
	for _, other := range l.books {
		v := l.w.outcomes.decided[placeOf(other.Slot)]
		if v != nil && v.Saved() && v.Slot.Authority == b.Slot.Authority && v.Slot.Term == b.Slot.Term && v.Slot.Number >= b.Slot.Number {
			l.w.broke("T2", "a quorum has signed the stop at slot %d, which voids the tally of slot %d", b.Slot.Number, v.Slot.Number)
		}
	}
}

func (l *ledger) certifiable(b *book, q *question, signer core.HostID) bool {
	return b.share(func(h core.HostID) bool { return h == signer || l.w.faulty(h) || q.signedBy(h) }).quorum()
}

// forgetFarEndorsements is for a host that loses its disk after its clock has come back from hours ahead.
// It cannot know of its endorsements there, so its stop breaks no pledge. checkVoids still judges what comes of that.
func (l *ledger) forgetFarEndorsements(host core.HostID) {
	for _, b := range l.books {
		if b.Start().After(sim.Epoch.Add(l.w.Now() + time.Hour)) {
			for _, q := range b.pledged[host] {
				q.forgotten.Add(int(host))
			}
		}
	}
}

// checkUndone sees that no quorum, with the faulty hosts and one more signer, stands behind a stop that a voter has gone back on.
func (l *ledger) checkUndone(b *book, stop *question, signer core.HostID) {
	if stop.undone && l.certifiable(b, stop, signer) {
		l.w.broke("pledge", "a voter went back on the stop at slot %d, which a quorum has signed", b.Slot.Number)
	}
}

// checkEndorsement holds a voter to the rules of the opener's view.
func (l *ledger) checkEndorsement(env *core.Env, b *book, q *question) {
	if l.unused[hostSlot{env.Self, placeOf(b.Slot)}] {
		l.w.broke("pledge", "host %d told a reader that slot %d passed unused, and then endorsed a tally there", env.Self, b.Slot.Number)
	}
	if !q.inTime.Has(int(env.Self)) {
		l.w.broke("T3", "host %d endorsed in slot %d after the deadline", env.Self, b.Slot.Number)
	}
	v := q.call.Value
	hosts := counted(b, v)
	culprits := slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool {
		_, _, convicted := env.Standing.Convicted(b.Manifest.Hosts[host].Key)
		return !convicted && !env.Standing.Quarantined(host)
	})
	if len(culprits) == 0 {
		return
	}
	l.w.count("tallies endorsed that can spare their culprits")
	with, without := verdictOf(b, v), verdictOf(b, v, culprits...)
	without.AtMost = with.AtMost // Nobody acts on it.
	if with != without || !b.share(func(h core.HostID) bool { return slices.Contains(hosts, h) && !slices.Contains(culprits, h) }).quorum() {
		l.w.broke("T1", "host %d endorsed a tally that needs hosts %v, whose proofs it holds", env.Self, culprits)
	}
}
