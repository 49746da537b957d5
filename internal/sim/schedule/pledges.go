package schedule

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/round"
	"github.com/quarantine-mesh/qmesh/internal/tally"
)

// proofSpread is the time that Q2 gives a proof to arrive.
const proofSpread = 5 * time.Second

// bound reports whether a host must keep its pledges, through any restart. A broken
// pledge seldom leads to two outcomes in the same run, so watching for it finds a bug far sooner.
func (l *ledger) bound(host core.HostID) bool {
	return !l.w.OutcomesOnly && !l.w.overrun && !l.w.faulty(host)
}

func (l *ledger) checkBallot(b *book, ballot *tally.Ballot) {
	host := ballot.Statement.Host
	for _, earlier := range b.ballots {
		if earlier.Statement.Host == host && l.bound(host) {
			l.w.broke("pledge", "host %d gave two ballots in slot %d", host, b.Slot.Number)
		}
	}
}

func (l *ledger) checkAssent(env *core.Env, b *book, q *question) {
	if !l.bound(env.Self) || q.kind == round.CallStop {
		return
	}
	if q.kind == round.CallEndorse && q.view == 0 {
		l.checkEndorsement(env, b, q)
	}
	// A host that lost its disk cannot know better in its answers, nor recover a lock that decided nothing.
	forgetful := env.Self == l.w.forgetful
	for _, earlier := range b.pledged[env.Self] {
		var wrong bool
		switch {
		case earlier.kind == round.CallStop:
		case q.view < earlier.view:
			wrong = !forgetful || len(q.nonces) == 0
		case q.view == earlier.view:
			wrong = q.kind == earlier.kind && q.kind != round.CallPoll && q.call.Value.Hash() != earlier.call.Value.Hash()
		case q.kind == round.CallPoll && earlier.kind == round.CallCommit && q.rank <= earlier.view:
			wrong = !forgetful && earlier.call.Lock().Verify(l.w.chain) == nil
		}
		if wrong {
			l.w.broke("pledge", "in slot %d host %d sent %v, and later %v", b.Slot.Number, env.Self, earlier, q)
		}
	}
}

// checkEndorsement holds a voter to the rules of the opener's view.
func (l *ledger) checkEndorsement(env *core.Env, b *book, q *question) {
	if !q.inTime.Has(int(env.Self)) {
		l.w.broke("T3", "host %d endorsed in slot %d after the deadline", env.Self, b.Slot.Number)
	}
	for _, host := range counted(b, q.call.Value) {
		// The round opened less than a deadline before the call came, and no fault holds a reply for more than three slots.
		if _, since, ok := env.Standing.Convicted(b.Manifest.Hosts[host].Key); ok && since >= 0 && since+proofSpread+b.Deadline+3*b.Period < env.Now() {
			l.w.broke("T1", "host %d endorsed a tally that counts host %d, whose proof it had long held", env.Self, host)
		}
	}
}
