package intake

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host offers each of its copies until every keeper has confirmed it, however long that takes.
// A silent keeper is offered only one at a time, so a dead one costs little.

const (
	// resendsAtOnce is how many go to a keeper that answers. It is less than that takes in firstRepeat.
	resendsAtOnce = 32
	// The gap between offers doubles from firstRepeat to longestGap.
	longestGap = 4 * time.Second
)

type resends struct {
	// timer is nil while nothing is owed.
	timer core.Timer
	gap   time.Duration
	// answering holds the keepers that have confirmed a copy since the last offers.
	answering wire.Bits
}

func (q *queue) owes(keeper core.HostID, c *copied) bool {
	return c.statement.Host == q.env.Self && keeper != q.env.Self && !c.keptBy.Has(int(keeper)) && q.concerns(c.entry)
}

func (q *queue) offer(keeper core.HostID, c *copied, class core.Class) {
	q.env.Routes.Send(keeper, core.PortPlaces, class, append([]byte{kindCopy}, c.statement.Encode()...))
}

// send gives a new copy to the keepers. Its own round may be short of time just then, so only a repeat goes with the votes.
func (q *queue) send(c *copied) {
	if !slices.Contains(q.copies, c) {
		return
	}
	for _, keeper := range keepersIn(q.env.Manifest(), q.authority) {
		if q.owes(keeper, c) {
			q.offer(keeper, c, core.ClassAudit)
		}
	}
	q.resendSoon()
}

func (q *queue) confirmed(keeper core.HostID) {
	q.resends.answering.Add(int(keeper))
	q.resendSoon()
}

// doubtKeeper takes back the confirmations of a host that has restarted, since it may have lost its disk.
func (q *queue) doubtKeeper(host core.HostID) {
	for _, c := range q.copies {
		if c.keptBy.Has(int(host)) {
			c.keptBy.Remove(int(host))
			q.resendSoon()
		}
	}
}

// resendSoon has the next offers made within firstRepeat.
func (q *queue) resendSoon() {
	r := &q.resends
	if len(q.copies) == 0 || r.timer != nil && r.gap == firstRepeat {
		return
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer, r.gap = q.env.After(firstRepeat, q.resend), firstRepeat
}

func (q *queue) resend() {
	last, owed := q.resends, false
	q.resends = resends{}
	for _, keeper := range keepersIn(q.env.Manifest(), q.authority) {
		left := 1
		if last.answering.Has(int(keeper)) {
			left = resendsAtOnce
		}
		for _, c := range slices.Backward(q.copies) {
			if left > 0 && q.owes(keeper, c) {
				q.offer(keeper, c, core.ClassRound)
				left, owed = left-1, true
			}
		}
	}
	if owed {
		q.resends.gap = min(2*last.gap, longestGap)
		q.resends.timer = q.env.After(q.resends.gap, q.resend)
	}
}
