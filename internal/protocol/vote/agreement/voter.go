// Package agreement holds the rules that give a slot one outcome: what a voter may sign, and
// what it must store first. They are those of PBFT's view change for a single decision, with
// a recovery for voters whose disk may be old.
//
// The package has no clock, disk or network, and checks no signature: callers pass in only
// what they have verified. Each transition is named for its inline in model/round.pml.
//
//	          Leave, or any closer's call
//	Open ────────────────────────────────▶ Closing ◀──┐ a higher view
//	                                        ▲   └─────┘
//	Restart ──▶ Recovering ─────────────────┘ Recover
package agreement

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Phase says what a voter may sign.
type Phase int

const (
	// Open is view 0, before the deadline. The voter answers the opener.
	Open Phase = iota
	// Closing is every later view. The voter answers closers.
	Closing
	// Recovering follows a restart. The voter may have forgotten its votes, so it signs only answers to other restarted voters.
	Recovering
)

// Durable is what a voter must still know after a crash.
type Durable struct {
	View uint64
	// Evidence shows a quorum in View or in the view before it.
	Evidence *tally.ViewChange
	// Lock is the highest that the voter has committed to, or has been shown in recovery.
	Lock *tally.Lock
}

// Voter is one host's part in one slot's agreement.
type Voter struct {
	Durable
	electorate tally.Agreement
	member     int
	// endorsed is the value that it endorsed in View. It need not be stored: after a restart it votes only in higher views.
	endorsed *keys.Hash
	// lapsed is set while only the deadline has ended view 0, and no closer's call. It has then signed nothing in any later view.
	lapsed   bool
	recovery *recovery
}

// Output is a voter's reply. If Sync is set, the caller must sync Durable before it sends the
// signature, and must drop the signature unless MaySend still allows it.
type Output struct {
	Refusal Refusal
	// Sign is the digest to sign, unless the voter refuses.
	Sign keys.Hash
	Sync bool
	// commits marks a commitment.
	commits bool
}

// MaySend reports whether a signature that was allowed in a view may still leave. The deadline alone stops no commitment.
func (v *Voter) MaySend(out Output, view uint64) bool {
	return v.View == view || out.commits && v.lapsed
}

// Refusal says why a voter signs nothing.
type Refusal int

const (
	// Signs is the absence of a refusal.
	Signs Refusal = iota
	// Overtaken means that the call's view is over. The caller should be shown Evidence.
	Overtaken
	// Restarted means that the voter must recover first. The caller should be told its Nonce.
	Restarted
	// Forbidden means that the call breaks a rule, or asks the voter to break a promise.
	Forbidden
)

// New returns a voter that has signed nothing in the slot.
func New(electorate tally.Agreement, member int) Voter {
	return Voter{electorate: electorate, member: member}
}

// Phase returns the voter's phase.
func (v *Voter) Phase() Phase {
	switch {
	case v.recovery != nil:
		return Recovering
	case v.View == 0:
		return Open
	}
	return Closing
}

// Leave ends the time to endorse the opener's tally. The deadline calls for it. Until it
// answers a closer, the voter may still commit to a lock, which the model knows as staying in view 0.
func (v *Voter) Leave() {
	if v.View == 0 {
		v.enter(1, nil)
		v.lapsed = v.recovery == nil
	}
}

// enter moves up to a view. Callers have checked that the evidence allows it.
func (v *Voter) enter(view uint64, evidence *tally.ViewChange) {
	v.lapsed = v.lapsed && view == 0
	if view > v.View {
		v.View, v.endorsed = view, nil
	}
	if evidence != nil && (v.Evidence == nil || evidence.View > v.Evidence.View) {
		v.Evidence = evidence
	}
}

// refusal says why the voter, having entered the call's view, gives no vote in it.
func (v *Voter) refusal(view uint64) Refusal {
	switch {
	case v.View > view:
		return Overtaken
	case v.Phase() == Recovering:
		return Restarted
	}
	return Signs
}

// AnswerPoll reports the voter's lock in a new view. With asked zero the report is a view
// change. Otherwise it is an answer to the restarted voters whose nonces have that hash.
func (v *Voter) AnswerPoll(view uint64, previous *tally.ViewChange, asked keys.Hash) Output {
	if !MayPoll(view, previous) {
		return Output{Refusal: Forbidden}
	}
	v.enter(view, previous)
	switch {
	case v.View > view || (v.Evidence != nil && v.Evidence.View >= view):
		return Output{Refusal: Overtaken}
	case v.Phase() == Recovering && asked == keys.Hash{}:
		return Output{Refusal: Restarted}
	}
	return Output{Sign: v.electorate.ViewChangeDigest(view, asked, v.Lock.Rank()), Sync: true}
}

// Endorse signs one value in a view. The caller keeps a restarted host out of view 0.
func (v *Voter) Endorse(p Proposal, promised Promises) Output {
	if !p.Justified() {
		return Output{Refusal: Forbidden}
	}
	v.enter(p.View, p.ViewChange)
	if refusal := v.refusal(p.View); refusal != Signs {
		return Output{Refusal: refusal}
	}
	value := p.Value.Hash()
	if (v.endorsed != nil && *v.endorsed != value) || !promised.allow(p) {
		return Output{Refusal: Forbidden}
	}
	v.endorsed = &value
	return Output{Sign: v.electorate.EndorseDigest(p.View, value), Sync: true}
}

// Commit keeps a lock, and signs that it has. The opener's lock may be unverified, so only
// its first is taken, and the caller must verify that before the voter reports it.
func (v *Voter) Commit(lock *tally.Lock, evidence *tally.ViewChange) Output {
	if !MayCommit(lock.View, evidence) {
		return Output{Refusal: Forbidden}
	}
	v.enter(lock.View, evidence)
	if refusal := v.refusal(lock.View); refusal != Signs && !v.lapsed {
		return Output{Refusal: refusal}
	}
	if lock.View == 0 && v.Lock != nil {
		return Output{Refusal: Forbidden}
	}
	if !v.HasLock(lock) {
		v.Lock = lock
	}
	return Output{Sign: v.electorate.CommitDigest(lock), Sync: true, commits: true}
}

// HasLock reports whether the voter has a lock on the same value in the same view. It then keeps its own, so the other need not be verified.
func (v *Voter) HasLock(lock *tally.Lock) bool {
	return v.Lock.Rank() == lock.Rank() && v.Lock.Hash() == lock.Hash()
}

// DiscardLock forgets an opener's lock that has proved false. A commitment covers the lock's very bytes, so the one given to it is worthless.
func (v *Voter) DiscardLock() { v.Lock = nil }
