package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// standing returns a planner for the standing order, and the dispatcher here that has most rights in it, if any.
func (d *Desk) standing(now time.Time) (p *planner, dispatcher string) {
	d.heedClock(now)
	p = &planner{Desk: d, feeders: d.survey(d.Standing.Began(), now), now: now, asDrill: d.Standing.Drill}
	p.order, p.began = d.Table.Carried(&d.Standing), d.Standing.Began()
	for _, agent := range d.Dispatchers {
		rights, granted := p.rightsOf(agent)
		if granted && (dispatcher == "" || p.wider(rights, p.rights) || agent == d.Leader && !p.wider(p.rights, rights)) {
			p.rights, dispatcher = rights, agent
		}
	}
	if slices.ContainsFunc(p.feeders, p.closedInAStall) {
		d.Yielded = p.began
	}
	p.noteRetrips()
	return p, dispatcher
}

// closedInAStall reports whether a person may have closed one of the order's feeders while that stood still.
// A desk that has missed the time off goes by the gateway's dates.
func (p *planner) closedInAStall(f *feeder) bool {
	t := f.turn
	if t.Held && t.Failed != "" && t.On.IsZero() && f.overruled {
		s, _ := p.sight(f.at, p.now) // It has said so.
		return s.Mover.At.After(t.Tripped) && p.stoodStill(latest(p.began, t.Tripped, s.Moved), s.Mover.At)
	}
	return t.overruled(p.began) && p.stoodStill(latest(p.began, cmp.Or(t.EarliestOn, t.On)), t.On)
}

func (p *planner) rightsOf(agent string) (_ step.Rights, granted bool) {
	g, err := p.Table.Grant(agent)
	if err != nil {
		return step.Rights{}, false
	}
	return p.Table.Rights(g, &p.order), true
}

// wider reports whether some rights allow all that others do, and more.
func (p *planner) wider(these, others step.Rights) bool {
	include := func(a, b step.Rights) bool {
		return a.LimitKW >= b.LimitKW && a.Rotation <= b.Rotation &&
			!slices.ContainsFunc(p.feeders, func(f *feeder) bool { return b.MaySwitch(f.Group) && !a.MaySwitch(f.Group) })
	}
	return include(these, others) && !include(others, these)
}

// yielded reports whether people have switched by hand while the order stood still. They may have taken over, so it opens no more.
func (p *planner) yielded() bool { return p.order.KW > 0 && p.Yielded.Equal(p.began) }

// turnComes returns the pause after which this host proposes a step though nothing is to be switched, and whether it leads already.
// A host that could do more for the order than the leader does not wait for that to fail.
func (p *planner) turnComes() (after time.Duration, leads bool) {
	if slices.Contains(p.Dispatchers, p.Leader) {
		return RenewEvery, true
	}
	if leaders, granted := p.rightsOf(p.Leader); granted && p.wider(p.rights, leaders) {
		return RenewEvery / 2, false
	}
	return TakeOverAfter, false
}

// mayLend reports whether a dispatcher's rights may serve the standing order. Voters that check nothing could save an order
// that is beyond its proposer's rights, and this host would then carry it out in its own name.
func (p *planner) mayLend(dispatcher string) bool {
	g, err := p.Table.Grant(dispatcher)
	return err == nil && (p.Table.Continues(&p.Standing, &p.Covered) || step.Covers(g, &p.order) != nil)
}

// goesOn reports whether the order needs further steps. One that a stand-down has ended switches nothing, but it frees the limit of
// the feeders that others close. So it must not lapse while the stand-down lasts.
func (p *planner) goesOn() bool {
	if p.halted(p.now) {
		return p.down() && slices.ContainsFunc(p.feeders, (*feeder).kept) || len(p.failed()) > 0 || p.owesWords()
	}
	return p.unfinished() || p.crossed() || p.owesWords()
}

// Next returns the step that this host should propose now, or nil, and as which dispatcher.
func (d *Desk) Next(now time.Time) (next *step.Step, dispatcher string) {
	p, dispatcher := d.standing(now)
	pause := now.Sub(d.Standing.Opened)
	renewAfter, leads := p.turnComes()
	if d.awaitsOrder(now) || !p.mayLend(dispatcher) || !leads && pause < renewAfter || pause >= leadFor || !d.live(now) || !p.goesOn() {
		return nil, ""
	}
	var m moves
	switch {
	case pause >= stalledAfter, d.resuming(now): // What is known is old, so a renewal first asks the gateways.
	case pause >= RenewEvery && d.held: // A long sag must not let the order lapse.
	case d.halted(now):
		m.withdraw, m.words = p.failed(), p.owesWords()
	default:
		m = p.next()
	}
	wantsReports := len(d.polls) == 0 && slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.unheard })
	if pause < renewAfter && m.none() && !d.crossed() && !wantsReports {
		return nil, ""
	}
	next = p.step(m)
	if next.Since = p.began.UnixMilli(); d.asked(now) != nil {
		next.Ask, next.AskKW = d.Standing.Ask, d.Standing.AskKW
	}
	return next, dispatcher
}
