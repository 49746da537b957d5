package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// previous returns the slot that an outcome's motion names as the last in use before it. A result without evidence names its own.
func previous(outcome *qmeshv1.Result) uint64 {
	decoded, err := tally.DecodeEvidence(outcome.GetEvidence())
	if err != nil {
		return outcome.GetSlot()
	}
	return decoded.Record.Motion.Previous
}

// mayBeEmpty reports whether nobody will ever say of a slot that it is empty, though it may well have been.
func mayBeEmpty(slot *qmeshv1.Result) bool {
	return slot.GetState() == client.Archived || (slot.GetStranded() && slot.GetState() == client.CatchingUp)
}

// overdueWait is how long an overdue slot holds up an archive.
const overdueWait = 30 * time.Second

// maxUnusedRuns bounds how often one run goes past unused slots, since each time costs a file and an index.
const maxUnusedRuns = 256

// mayStayOpen reports whether a slot may not be settled for long. The archive goes past it, and each later run tries it again.
func mayStayOpen(slot *qmeshv1.Result) bool {
	uncertified := slot.GetState() == client.Overdue || (slot.GetState() == client.Failed && len(slot.GetEvidence()) == 0) // The latter on its opener.
	return slot.GetStranded() || slot.GetUnused() || (uncertified && time.Since(slot.GetMotion().GetDeadline().AsTime()) > overdueWait)
}

// reader goes through an authority's slots in order, from next up to the present or to below.
type reader struct {
	host        Host
	authority   string
	overrides   overrides
	next, below uint64
	// unusedRuns is how many runs of unused slots it may go past.
	unusedRuns int
	// closedBy is when no slot is open any more that had begun before the run. Unless it is zero, the reader waits once for those that hold up an outcome.
	closedBy time.Time
	// filed, unless it is nil, returns the first outcome that the archive holds from a slot on, or nil.
	filed func(authority string, from uint64) *qmeshv1.Result
	// unsure is the first slot since the last outcome that may be empty.
	unsure *qmeshv1.Result
	// unnamed is set if no motion can show that all since then were.
	unnamed bool
	stuck   *qmeshv1.Result
}

// page returns the next slots, and whether there may be more.
func (r *reader) page(ctx context.Context) (slots []*qmeshv1.Result, more bool, err error) {
	if r.next < r.below {
		slots, err = r.host.slots(ctx, r.authority, r.next)
	}
	slots = slices.DeleteFunc(slots, func(slot *qmeshv1.Result) bool { return slot.GetSlot() >= r.below })
	return slots, len(slots) == pageSlots, err
}

// addSettled extends a bundle over slots that are empty or have a certified outcome, and reports whether that was
// all of them. It passes those that may be empty only if the next round says that they held none.
func (r *reader) addSettled(bundle *qmeshv1.Bundle, slots []*qmeshv1.Result) bool {
	for _, slot := range slots {
		switch evidence := slot.GetEvidence(); {
		case len(evidence) > 0:
			if r.unsure != nil && (r.unnamed || !r.overrides.noRoundSince(r.unsure, slot)) {
				r.stuck = r.unsure
				return false
			}
			bundle.Outcomes, r.unsure = append(bundle.Outcomes, evidence), nil
		case slot.GetUnnamed() && slot.GetStranded(): // Nothing will ever settle it, so the pruned slots before it must not hold up the archive.
			r.stuck = slot
			return false
		case mayBeEmpty(slot):
			r.unsure, r.unnamed = cmp.Or(r.unsure, slot), r.unnamed || slot.GetUnnamed()
		case slot.GetState() == client.Open:
			r.stuck = r.unsure
			return false
		case slot.GetState() != client.Empty:
			r.stuck = slot
			return false
		}
		r.next = slot.GetSlot() + 1
		if r.unsure == nil {
			bundle.Covers.BelowSlot = r.next
		}
	}
	return true
}

// awaitOpen reports whether it has waited for the reader to get past an open slot, behind which a round has ended already.
// It is given the last page, and whether there may be more.
func (r *reader) awaitOpen(ctx context.Context, slots []*qmeshv1.Result, more bool) (waited bool, err error) {
	open := func(slot *qmeshv1.Result) bool { return slot.GetSlot() == r.next && slot.GetState() == client.Open }
	if r.closedBy.IsZero() || !slices.ContainsFunc(slots, open) {
		return false, nil
	}
	for ahead := *r; err == nil; slots, more, err = ahead.page(ctx) {
		if slices.ContainsFunc(slots, func(slot *qmeshv1.Result) bool { return slot.GetSlot() > r.next && len(slot.GetEvidence()) > 0 }) {
			select {
			case <-time.After(time.Until(r.closedBy)):
				r.stuck, r.closedBy = nil, time.Time{}
				return true, nil
			case <-ctx.Done():
				return false, ctx.Err()
			}
		}
		if !more || len(slots) == 0 {
			break
		}
		ahead.next = slots[len(slots)-1].GetSlot() + 1
	}
	return false, err
}

// settleEnd extends a bundle over the reader's last slots, if they may be empty and a round beyond them says that they held none.
func (r *reader) settleEnd(ctx context.Context, bundle *qmeshv1.Bundle) error {
	if r.unsure == nil || r.unnamed || r.next < r.below {
		return nil
	}
	next, err := r.host.nextOutcome(ctx, r.authority, r.below)
	if err == nil && r.filed != nil && (next == nil || previous(next) >= r.below) { // The host may have pruned the next round.
		next = r.filed(r.authority, r.below)
	}
	if err != nil || !r.overrides.noRoundSince(r.unsure, next) {
		return err
	}
	before, err := r.host.roundBefore(ctx, next)
	if err == nil && before < r.unsure.GetSlot() {
		bundle.Covers.BelowSlot, r.unsure = r.below, nil
	}
	return err
}

// skipUnsettled moves on over the slots that may stay open, and returns those of them in which a round is open.
func (r *reader) skipUnsettled(ctx context.Context) (open []uint64, err error) {
	for more := true; more && err == nil; {
		var slots []*qmeshv1.Result
		slots, more, err = r.page(ctx)
		for _, slot := range slots {
			if !mayStayOpen(slot) || slot.GetState() == client.Empty || slot.GetState() == client.Open {
				return open, nil
			}
			if slot.GetMotion() != nil {
				open = append(open, slot.GetSlot())
			}
			r.next = slot.GetSlot() + 1
		}
	}
	return open, err
}
