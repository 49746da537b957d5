package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// unannounced reports whether this host has opened a round whose motion still waits for the disk. No other host may hear of it.
func (o *opening) unannounced() bool {
	return o != nil && o.ballots.Call == nil && !o.signed && !o.gone
}

// withdraw fails an unannounced round. The slot stays on this host's books only if another round is known in it.
func (o *opening) withdraw(reason string) {
	o.rollCall.Stop()
	failed := &pending{cause: *o.sign(tally.GiveUp(reason, o.roll())), gaveUp: true}
	o.seen = slices.DeleteFunc(o.seen, func(v *tally.Value) bool { return v.Motion.Hash == o.motion.Hash })
	if len(o.seen) == 0 {
		o.drop()
		o.auth.forgetPending(&o.cause)
		o.auth.closeWithdrawn(o.Agreement, failed)
	} else {
		o.cause = (&pending{cause: *o.seen[0]}).under(o.Slot).cause
		o.cause.Ceded = false
		o.store()
	}
	o.auth.Results.Fire(o.auth.pendingResult(failed))
}

// closeWithdrawn hands a withdrawn round to the closers, if the disk was only slow. Its proposer has been told the slot, and the
// next motion may have named it, so it must not be pruned without an outcome. The lease keeps a later incarnation from opening it again.
func (a *authority) closeWithdrawn(electorate tally.Agreement, failed *pending) {
	a.lease.extend(electorate)
	a.lease.sync(func(err error) {
		number := electorate.Slot.Number
		unused := a.slot(number) == nil && !a.decided(number) && !a.history.Archived(number)
		if err == nil && unused && a.terms.At(number) == electorate.Slot.Term && !a.history.Listed(number) {
			// As a voter it has signed nothing there. Were it to count as restarted, the slot could not close beside one dead voter of four.
			own := history.Span{From: number, Below: number + 1}
			a.dropped = a.dropped.Without(own)
			a.newSlot(electorate, *failed, false)
			a.dropped = a.dropped.Overstated(own)
		}
	})
}
