package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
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
	} else {
		o.cause = (&pending{cause: *o.seen[0]}).under(o.Slot).cause
		o.cause.Ceded = false
		o.store()
	}
	o.auth.Results.Fire(o.auth.pendingResult(failed))
}
