package agreement

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// These rules depend on a call alone, so a host applies them before it pays to check the call's signatures.

// MayPoll is the model's MAY_POLL: nobody enters a view past the first without a quorum in the one before.
func MayPoll(view uint64, previous *tally.ViewChange) bool {
	if previous == nil {
		return view == 1
	}
	return previous.View+1 == view
}

// MayCommit reports whether a call to commit shows a quorum in the lock's view.
func MayCommit(view uint64, evidence *tally.ViewChange) bool {
	return view == 0 || (evidence != nil && evidence.View == view)
}

// Proposal asks voters to endorse a value.
type Proposal struct {
	View  uint64
	Value *tally.Value
	// Rank is that of a lock on Value, or 0 if the proposal shows none.
	Rank uint64
	// ViewChange shows a quorum in View, unless that is 0.
	ViewChange *tally.ViewChange
}

// Justified is the model's PROPOSABLE. The opener proposes a tally. A closer must propose a lock
// as high as any that its quorum holds, and may propose a failure only if they hold none.
func (p Proposal) Justified() bool {
	if p.View == 0 {
		return p.Value.Saved()
	}
	c := p.ViewChange
	if c == nil || c.View != p.View || c.Asked != (keys.Hash{}) {
		return false
	}
	return c.Highest() <= p.Rank && p.Rank <= p.View && (p.Rank > 0 || !p.Value.Saved())
}

// Promises are what a host has said about a slot outside its agreement.
type Promises struct {
	// MayCede is set if a later term could take the slot, and Stopped if the host has promised to leave it to that term.
	MayCede, Stopped bool
	// Renounced is set if the host has told a reader that no tally will be saved in the slot.
	Renounced bool
}

// allow judges a justified proposal. After a stop, the only new value that is safe is to cede the slot.
// A lock is another matter: the quorum that first endorsed its value had not stopped, so no handover covers the slot.
func (p Promises) allow(proposal Proposal) bool {
	switch {
	case proposal.Value.Saved() && p.Renounced:
		return false
	case proposal.Rank > 0:
		return true
	case proposal.Value.Ceded:
		return p.MayCede
	}
	return !p.Stopped
}
