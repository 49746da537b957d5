package gateway

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// takeUnconfirmed is given an order that the keys of former voters could have forged. Gateways' shed counts as far as this gateway's own meter asks for it.
func (g *Gateway) takeUnconfirmed(outcome *verify.Outcome) {
	g.mu.Lock()
	defer g.mu.Unlock()
	given, ok := g.orderIn(outcome)
	if !ok || !automatic(given.ID) {
		return
	}
	q := g.questionFor(given.Question)
	asked := q.shedAsked()
	if asked == "" || q.takesBack(asked) || q.takesBack(given.Winner) || !q.mayPropose(given.Winner) {
		return
	}
	if given.Unconfirmed, given.Winner = true, q.milder(asked, given.Winner); given.Winner != "" && g.add(given) {
		g.prune()
		g.look()
		g.disk.ask()
	}
}

// milder returns the option that sheds less, or nothing if neither the question nor its rows show which.
func (q *question) milder(asked, won string) string {
	within := func(option, other string) bool {
		return !slices.ContainsFunc(q.switches, func(row *switching) bool {
			level, switches := row.levels[option]
			same := q.rowFor(row.output, other)
			return switches && (same == nil || same.levels[other] < level)
		})
	}
	switch {
	case q.depth(asked) < q.depth(won):
		return asked
	case q.depth(asked) > q.depth(won), within(won, asked):
		return won
	case within(asked, won):
		return asked
	}
	return ""
}

// shedAsked returns the option that the present reading asks for, if it asks for a shed.
func (q *question) shedAsked() string {
	if q.point == nil {
		return ""
	}
	value, err := q.point.read()
	if err != nil || !q.asksToShed(value) {
		return ""
	}
	option, _ := q.vote(value) // It asks for a shed.
	return option
}

// confirm takes more of an unconfirmed order, since the meter asks for more or the tally has been confirmed. It needs the gateway's lock.
func (g *Gateway) confirm(known, given *order) {
	q := g.questions[known.Question]
	if q == nil || given.Question != known.Question || (given.Unconfirmed && q.depth(given.Winner) <= q.depth(known.Winner)) {
		return
	}
	given.Seen, given.End, given.unchecked = known.Seen, known.End, known.unchecked
	*known = *given
	for _, o := range g.outputs {
		q.giveTask(o, known)
	}
}

// giveTask gives an output its part in an order, if it has one. An unconfirmed order gets none that could close.
func (q *question) giveTask(o *output, given *order) {
	if o.subject != q.subject || (given.Bound && !q.lowerBound) {
		return
	}
	if t := q.taskFor(o, given); !given.Unconfirmed || (t.Kind == switchgear.Shed && !o.Once && !o.Unsigned) {
		o.Take(t)
		o.Resume(t)
	}
}
