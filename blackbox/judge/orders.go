package judge

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
)

// ordersTrue: an actuator is handed only saved tallies with their winners, for no longer than they are in force. Each was still in force when the
// actuator had recorded and logged it. A stall after the actuator's last look at the clock changes none of this.
func (r *run) ordersTrue(v *Verdict) {
	for _, order := range r.Orders {
		o, name := r.tallies[order.Slot], r.name(order.Host)
		if o == nil || o.ID != order.ID || o.Winner == "" || o.Winner != order.Winner {
			v.want(false, "%v: at %v the actuator on %s was told %q, which no tally says", order.Round, order.At, name, order.Winner)
			continue
		}
		expires := o.Expires.Sub(r.Start)
		v.want(order.Begun > 0 && max(order.Begun, order.Until) < expires+arrival,
			"%v expired at %v, but the actuator on %s logged it at %v, and handed it over until %v", order.Round, expires, name, order.Begun, order.Until)
	}
}

// ordersInTime: the program has each order before it expires. Nothing can help being frozen between its look at the clock and its call.
func (r *run) ordersInTime(v *Verdict) {
	for _, order := range r.Orders {
		if o := r.tallies[order.Slot]; o != nil {
			expires := o.Expires.Sub(r.Start)
			v.want(order.At < expires+arrival, "%v expired at %v, but the program on %s had it at %v. It was logged at %v", order.Round, expires, r.name(order.Host), order.At, order.Begun)
		}
	}
}

// ordersOnce: across its own restarts and its host's, an actuator is told if it has had an order before, or a newer one on the subject.
func (r *run) ordersOnce(v *Verdict) {
	type topic struct {
		host               int
		authority, subject string
	}
	had, newest := map[hostSlot]bool{}, map[topic]uint64{}
	for _, order := range r.Orders {
		key, about := hostSlot{order.Host, order.Slot}, topic{order.Host, order.Authority, order.Subject}
		v.want((!had[key] || order.Interrupted) && (order.Number >= newest[about] || order.Superseded),
			"%v: at %v the actuator on %s got it as new; had it: %t; its newest on the subject: %d", order.Round, order.At, r.name(order.Host), had[key], newest[about])
		had[key], newest[about] = true, max(newest[about], order.Number)
	}
}

// ordersArrive: an actuator gets each tally with a winner that its healthy host reported in good time before it expired.
func (r *run) ordersArrive(v *Verdict) {
	had := map[hostSlot]bool{}
	for _, order := range r.Orders {
		had[hostSlot{order.Host, order.Slot}] = true
	}
	for slot, o := range r.tallies {
		expires := o.Expires.Sub(r.Start)
		for _, host := range r.site.Actuators(r.site.Authority(slot.Authority)) {
			key := hostSlot{host, slot}
			reported := slices.ContainsFunc(r.followed[key], func(result record.Result) bool { return result.Evidence != 0 && result.At+reportSlack < expires })
			if o.Winner != "" && reported && expires < r.LoadEnded && v.owes(r.running(host, o.Opened.Sub(r.Start), expires), notRunning) {
				v.want(had[key], "%v was saved at %v, and never reached the actuator on %s", slot, r.firstSave[slot], r.name(host))
			}
		}
	}
}

// ordersRetried: an order whose action failed comes again, if it has time left and its host keeps running.
func (r *run) ordersRetried(v *Verdict) {
	for n, order := range r.Orders {
		o, due := r.tallies[order.Slot], order.At+retryLimit
		if order.Failed && o != nil && due < min(o.Expires.Sub(r.Start), r.LoadEnded) && v.owes(r.running(order.Host, order.At, due), notRunning) {
			again := slices.ContainsFunc(r.Orders[n+1:], func(next record.Order) bool { return next.Host == order.Host && next.Slot == order.Slot })
			v.want(again, "%v failed at %v on %s, and never came again", order.Round, order.At, r.name(order.Host))
		}
	}
}
