package agreement

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

type recovery struct {
	nonce, storedView uint64
}

// Restart returns a voter that may have signed in the slot before. What it stored may be
// from an old disk, or missing. The nonce must be fresh, and not 0.
func Restart(electorate tally.Agreement, member int, stored Durable, nonce uint64) Voter {
	return Voter{Durable: stored, electorate: electorate, member: member, recovery: &recovery{nonce, stored.View}}
}

// unknownValue is the hash of no value. Zero would not do, since that is a failure's.
var unknownValue = keys.Sum([]byte("endorsed before a restart"))

// Resume returns a voter that may have signed in the slot before, and whose disk is known to hold all that it synced.
// That does not show what it has endorsed, so it endorses nothing more in the stored view.
func Resume(electorate tally.Agreement, member int, stored Durable) Voter {
	return Voter{Durable: stored, electorate: electorate, member: member, endorsed: &unknownValue}
}

// Nonce returns what answers to this voter must be bound to, or 0 if it needs none.
func (v *Voter) Nonce() uint64 {
	if v.recovery == nil {
		return 0
	}
	return v.recovery.nonce
}

// Answers are two sets of answers to the nonces of restarted voters, from views in a row.
type Answers struct {
	Nonces        []uint64
	First, Second *tally.ViewChange
	// Lock is as high as any in Second.
	Lock *tally.Lock
}

// Asked returns the hash to which answers to some nonces are bound. It is zero for none.
func Asked(nonces []uint64) keys.Hash {
	if len(nonces) == 0 {
		return keys.Hash{}
	}
	var w wire.Writer
	wire.PutList(&w, nonces, (*wire.Writer).Fixed64)
	return keys.Sum(w)
}

// Fit reports whether the parts belong together.
func (a Answers) Fit() bool {
	asked := Asked(a.Nonces)
	return len(a.Nonces) > 0 && a.First != nil && a.First.Asked == asked && a.Second.Asked == asked &&
		a.Second.View == a.First.View+1 && a.Second.Highest() <= a.Lock.Rank()
}

// Recover ends recovery, if the answers allow it. The first set shows a view above which this voter
// has never voted, whatever its disk has lost. The second comes from voters that have left that
// view, so it shows any lock that the lost votes could have helped to decide.
func (v *Voter) Recover(a Answers, liars wire.Bits) {
	if v.Phase() != Recovering || !a.Fit() || !slices.Contains(a.Nonces, v.recovery.nonce) || a.Second.View <= v.recovery.storedView {
		return
	}
	if !Referees(v.electorate, a.First.Members(), liars, v.member) || !Referees(v.electorate, a.Second.Members(), liars, v.member) {
		return
	}
	if a.Lock.Rank() > v.Lock.Rank() {
		v.Lock = a.Lock
	}
	v.enter(a.Second.View, a.First)
	v.recovery = nil
}

// Keep takes a lock that another voter holds, with that voter's evidence. Recovery may take long, and without
// this the lock would be lost for good if its holders' disks were replaced meanwhile, one after another.
func (v *Voter) Keep(lock *tally.Lock, evidence *tally.ViewChange) {
	if !v.Wants(lock) || (lock.View > 0 && (evidence == nil || evidence.View < lock.View)) {
		return
	}
	v.Lock = lock
	if evidence != nil {
		v.enter(evidence.View, evidence)
	}
}

// Wants reports whether this voter may have forgotten a lock.
func (v *Voter) Wants(lock *tally.Lock) bool {
	return v.Phase() == Recovering && lock.Rank() > v.Lock.Rank()
}
