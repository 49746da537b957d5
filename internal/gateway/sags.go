package gateway

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// shedsLoad reports whether a question opens a breaker here, or is an amount that may elsewhere. One for a transformer's fans is neither.
func (q *question) shedsLoad() bool {
	opens := func(row *switching) bool { return !row.output.Level && row.output.raise != nil }
	return !q.restoring() && (q.ordered || len(q.restoredBy) > 0 || slices.ContainsFunc(q.switches, opens))
}

// asksToShed reports whether a reading passes a threshold for a shed. A question that votes the reading itself has one only in its propose table.
func (q *question) asksToShed(value float64) bool {
	option, err := q.vote(value)
	passes := len(q.rows) > 0 || (q.propose != nil && q.propose.holds(value))
	callsReserve := q.reserve && (q.ordered || q.depths[option] > 0)
	return err == nil && passes && option != q.otherwise && (callsReserve || !q.takesBack(option))
}

// sagQuestions returns those whose readings show whether load should be shed. A local one counts only for its own subject.
func (g *Gateway) sagQuestions(subject string) (metered []*question) {
	for _, q := range g.questions {
		if q.point != nil && q.shedsLoad() && (!q.local || q.name == subject) {
			metered = append(metered, q)
		}
	}
	return metered
}

// readSag reports whether the present reading of any of some questions asks for a shed, and why one is missing.
func readSag(questions []*question) (sag bool, unread error) {
	for _, q := range questions {
		value, err := q.point.read()
		sag, unread = sag || (err == nil && q.asksToShed(value)), errors.Join(unread, err)
	}
	return sag, unread
}

// sag reports whether gateways' shed is in force, or the gateway's own reading has asked for one of late.
// It also returns why such a reading is missing. It needs the gateway's lock.
func (g *Gateway) sag() (sag bool, unread error) {
	sag, unread = readSag(g.sagQuestions(""))
	for _, q := range g.questions {
		sag = sag || (q.shedsLoad() && !q.local && q.meter.InEvent())
	}
	return sag || g.shedInForce(time.Time{}), unread
}

// shedInForce reports whether gateways have ordered a shed since a date, for a cause that is not local, and that is in force. It needs the gateway's lock.
func (g *Gateway) shedInForce(since time.Time) bool {
	now := g.clocks()
	return slices.ContainsFunc(g.state.Orders, func(o *order) bool {
		q := g.questions[o.Question]
		return q != nil && q.shedsLoad() && !q.local && !o.ByHand && !q.takesBack(o.Winner) && o.Opened.After(since) && now.Left(&o.Order) > 0
	})
}

// opposed reports whether a third of the voters may have held a close. A tally ends at a quorum, so one hold may stand for those left out too.
func opposed(o *verify.Outcome, hold string) bool {
	at, uncounted := slices.Index(o.Options, hold), o.Agents
	for _, votes := range o.Votes {
		uncounted -= votes
	}
	return at < len(o.Votes) && o.Votes[at] > 0 && 3*(o.Votes[at]+uncounted) >= o.Agents
}

// gridFor returns what the gateway's own meters say of a task that puts load back. It needs the gateway's lock.
func (g *Gateway) gridFor(o *output, t *switchgear.Task, now switchgear.Clocks) switchgear.Grid {
	if t.Opposed && !g.seesSags() {
		return switchgear.Sagging
	}
	grid := switchgear.Calm
	if t.Kind == switchgear.Close && g.awaitsLocalRestore(g.questions[o.subject]) {
		grid = switchgear.Unread
	}
	for _, q := range g.sagQuestions(o.subject) {
		if o.Level && q.name != o.subject && (!q.gridWide || t.Kind == switchgear.Set) {
			continue
		}
		s := q.point.sample()
		switch {
		case s.Err != nil || !o.Fresh(s.Taken, now.Now) || q.point.contradicted(q.asksToShed):
			grid = switchgear.Unread
		case q.asksToShed(s.Value) && q.asksMoreOf(o, t, s.Value):
			return switchgear.Sagging
		case !t.InPerson() && q.meter.Sagged():
			return switchgear.Sagging
		}
	}
	if sag, _ := g.sag(); sag && t.Step && grid != switchgear.Unread {
		return switchgear.Sagging
	}
	if !t.InPerson() && g.shedInForce(t.Opened) { // Its voters knew nothing of this sag, which this gateway may have no meter for.
		return switchgear.Sagging
	}
	return grid
}

// awaitsLocalRestore reports whether a question, which may be nil, has shed for a local cause that only the voters measure.
// They pass over that for a close by name, so only their restore shows that it has gone. With none, that is left to a person.
func (g *Gateway) awaitsLocalRestore(shed *question) bool {
	if shed == nil || !shed.local || shed.point != nil || len(shed.restoredBy) == 0 {
		return false
	}
	for _, o := range slices.Backward(g.state.Orders) {
		if q := g.questions[o.Question]; q != nil && q.subject == shed.subject && (!o.Stranger && !o.Void || !q.takesBack(o.Winner)) {
			return !q.takesBack(o.Winner)
		}
	}
	return false
}

// asksMoreOf reports whether a reading in a sag asks for more than a task leaves shed. An operator may bring a level down to that.
func (q *question) asksMoreOf(o *output, t *switchgear.Task, value float64) bool {
	option, _ := q.vote(value) // It asks for a shed.
	row := q.rowFor(o, option)
	return t.Kind != switchgear.Set || (row != nil && row.levels[option] > t.To)
}

// lookAtMeter gives a question's meter the present reading, and reports whether its condition holds. It needs the gateway's lock.
func (q *question) lookAtMeter() (holds bool) {
	if q.point == nil {
		return false
	}
	now := time.Now() // A pause in the midst of a look must not count as calm.
	value, err := q.point.read()
	switch {
	case err != nil:
		return false
	case q.propose != nil:
		holds = q.propose.holds(value)
	default:
		holds = q.asksToShed(value)
	}
	if q.meter.Look(now, holds); !holds {
		q.meterSince = time.Time{}
	} else if q.meterSince.IsZero() {
		q.meterSince = now
	}
	return holds
}

// unshedAfter is how much longer than a proposal's wait a gateway's own meter may ask for an output in vain before it pages.
const unshedAfter = 10 * time.Second

// unshed returns the alarm of an output that the gateway's own meter has long asked to be shed, whatever has been ordered. It needs the gateway's lock.
func (q *question) unshed(o *output, v switchgear.View) switchgear.Alarm {
	if q == nil || q.meterSince.IsZero() || o.Unsigned {
		return switchgear.Alarm{}
	}
	option := q.shedAsked()
	row := q.rowFor(o, option)
	if row == nil || !o.Lacks(row.levels[option], q.meterSince, v) {
		o.askedSince = time.Time{}
		return switchgear.Alarm{}
	}
	if o.askedSince.Before(q.meterSince) {
		o.askedSince = v.Now
	}
	if v.Now.Sub(o.askedSince) <= q.meter.Hides+unshedAfter {
		return switchgear.Alarm{}
	}
	asked := &switchgear.Task{Order: &switchgear.Order{Question: q.name, Winner: option}, To: row.levels[option]}
	return switchgear.Alarm{Task: asked, Kind: missed, Why: "this gateway's meter asks for it to be shed, and it is not"}
}
