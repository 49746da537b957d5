package switchgear

import (
	"cmp"
	"slices"
)

const (
	onceInASag = "it may have been closed in this sag already, and have tripped. Only an order by hand closes it again"
	pastUnread = "this gateway started in a sag, and has not read the orders from before that"
)

// reserveIsSpent says why gateways may not close a reserve feeder again, if they may not.
//
// A proposer that was blind, or whose clock is wrong, takes one sag for two. So its word is not enough:
// a sag ends with a restore that the voters have saved, or where this gateway's own meter agrees.
// A proposer knows nothing of a close by hand, so there the meter alone decides.
func (o *Output) reserveIsSpent(t *Task, v View) string {
	if o.lockedOut() != nil {
		return manualOnly
	}
	if o.last.lowers && o.last.task.Compare(t.Order) > 0 { // The clocks have been set back since that close.
		return onceInASag
	}
	for _, earlier := range slices.Backward(o.Tasks[:slices.Index(o.Tasks, t)]) {
		untried := earlier.Stage == Due && !old(earlier, v)
		beforeTheClose := o.last.lowers && o.last.task.triedReserve() && earlier.Seen.Before(o.last.left) // Whatever their dates say.
		switch {
		case earlier.Refused:
		case earlier.EndsEvent && !earlier.Void && !beforeTheClose:
			return ""
		case earlier.Kind != Close, untried:
		case !earlier.closesByHand() && t.Follows(earlier.Order) || !v.Meter.NewEventSince(cmp.Or(earlier.sent, earlier.Seen)):
			return onceInASag
		default:
			return ""
		}
	}
	if o.PastUnread && !v.Meter.NewEventSince(v.Since) {
		return pastUnread
	}
	return ""
}

// lockedOut returns the close that a lockout has barred, unless the breaker has closed since or an operator has given a newer order.
func (o *Output) lockedOut() *Task {
	if t := o.newest(func(t *Task) bool { return t.LockedOut || t.InPerson() }); t != nil && t.LockedOut && t.Stage == Barred {
		return t
	}
	return nil
}

func (t *Task) triedReserve() bool { return t.Kind == Close && t.Reserve && t.Stage != Due }
