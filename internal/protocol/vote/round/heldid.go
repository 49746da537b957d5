package round

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

const (
	// maxHoldUps is how many of another host's rounds a proposal waits for. Honest ones fail too, and are opened again.
	maxHoldUps = 2
	// maxHeldIDs bounds the count of those. Only this host's own proposals fill it, and a full one starts again.
	maxHeldIDs = 1024
)

// holder is a host that has opened an id which was proposed here too.
type holder struct {
	id     string
	opener core.HostID
}

// holdUp counts a holder's rounds that a proposal has been given to wait for. slot is that of the last.
type holdUp struct {
	slot   uint64
	rounds int
}

// heldUp returns an error if a proposer should not wait for the round that has its id. Any of the authority's hosts can
// read an id, and keep it taken with rounds that it never finishes, or makes up in past slots. That cannot be proved,
// and a second round beside one that may be saved would be refused, so the proposer must be told.
func (a *authority) heldUp(earlier Result) error {
	by := holder{earlier.Motion.ID, earlier.Motion.Opener()}
	if earlier.State == Saved || by.opener == a.env.Self {
		delete(a.holdUps, by)
		return nil
	}
	if len(a.holdUps) >= maxHeldIDs {
		clear(a.holdUps)
	}
	held := a.holdUps[by]
	if held.slot != earlier.Slot {
		held = holdUp{earlier.Slot, held.rounds + 1}
		a.holdUps[by] = held
	}
	// A slot of a term whose voters are gone never closes, so one round is enough for that.
	stuck := a.rota.LastSaved() != nil && a.spec().SlotAt(earlier.Deadline)+standby.Reach <= a.rota.LastSaved().Slot.Number
	if held.rounds <= maxHoldUps && !stuck {
		return nil
	}
	return fmt.Errorf("%w by host %s, whose rounds do not finish: the last is in slot %d, and may yet be saved", ErrIDInUse, a.hostName(by.opener), earlier.Slot)
}
