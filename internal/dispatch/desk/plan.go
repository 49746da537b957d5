package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// planner finds the next step of an order at one moment.
type planner struct {
	*Desk
	order      step.Order
	grant      *manifest.Grant
	now, began time.Time
	feeders    []*feeder
}

// due reports whether a feeder that is wanted off has had its turn, or is one that the order may no longer shed.
func (p *planner) due(f *feeder) bool {
	turnOver := p.order.RotateSeconds > 0 && p.now.Sub(f.turn.Tripped) >= p.order.Rotation()
	return p.mayRelease(f) && (turnOver || p.order.KW > 0 && p.Table.MayOpen(&p.order, f.at) != nil)
}

// inherited reports whether an earlier order has opened a feeder.
func (p *planner) inherited(f *feeder) bool { return f.turn.Tripped.Before(p.began) }

func (p *planner) mayRelease(f *feeder) bool {
	return f.turn.wanted() && step.Among(p.grant.Groups, f.Group)
}

// surplusKW is how much more than the order is off. It is negative for a shortfall.
func (p *planner) surplusKW() int64 {
	return loadKW(where(p.feeders, func(f *feeder) bool { return f.counts })...) - int64(p.order.KW)
}

// shortKW is what will still be missing once the breakers that are awaited have opened.
func (p *planner) shortKW() int64 {
	return -p.surplusKW() - loadKW(where(p.feeders, func(f *feeder) bool { return f.state == opening })...)
}

func (p *planner) limitKW() uint64 { return step.LimitKW(p.grant, &p.order) }

// roomKW is what the limit leaves. Unlike the voters, it also counts the feeders that have not been seen to close.
func (p *planner) roomKW() int64 {
	return int64(p.limitKW()) - usualKW(where(p.feeders, func(f *feeder) bool { return f.turn.Held })...)
}

func (p *planner) moving() bool {
	return slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.state == opening || f.state == closing })
}

// line returns the feeders that the order may shed, in the order of their turns.
func (p *planner) line(eligible func(*feeder) bool) []*feeder {
	recent := func(f *feeder) (turn time.Time) {
		if p.now.Sub(f.turn.Tripped) < sameEmergency {
			turn = f.turn.Tripped
		}
		return turn
	}
	whole := max(p.order.Rotation(), p.grant.Rotation)
	share := func(f *feeder) time.Duration { return f.turn.spent(p.now, whole).Round(whole) }
	line := where(p.feeders, func(f *feeder) bool {
		return f.Ordered && !f.turn.Held && eligible(f) && p.Table.MayOpen(&p.order, f.at) == nil
	})
	slices.SortStableFunc(line, func(a, b *feeder) int {
		return cmp.Or(cmp.Compare(share(a), share(b)), recent(a).Compare(recent(b)),
			cmp.Compare(a.Priority, b.Priority), a.turn.Tripped.Compare(b.turn.Tripped), cmp.Compare(a.Group, b.Group))
	})
	return line
}

// rested is the line of those that are fit, and that this order has not released within some time.
func (p *planner) rested(rest time.Duration) []*feeder {
	return p.line(func(f *feeder) bool {
		return f.fit && (f.turn.Released.Before(p.began) || p.now.Sub(f.turn.Released) >= rest)
	})
}

// pick takes feeders from a line until they carry enough, and passes over those for which there is no room.
func (p *planner) pick(line []*feeder, needKW, roomKW int64) (picked []*feeder) {
	roomKW = min(roomKW, int64(p.Table.TripsLeft(p.grant, &p.order, &p.ledger, p.now)))
	for _, f := range line {
		if needKW > 0 && usualKW(f) <= roomKW {
			picked, needKW, roomKW = append(picked, f), needKW-loadKW(f), roomKW-usualKW(f)
		}
	}
	return picked
}

// longestOff returns the feeders that count towards the order and may be released, from the one that has been off longest.
func (p *planner) longestOff() []*feeder {
	list := where(p.feeders, func(f *feeder) bool { return f.counts && p.mayRelease(f) })
	slices.SortStableFunc(list, func(a, b *feeder) int {
		return cmp.Or(a.turn.Tripped.Compare(b.turn.Tripped), cmp.Compare(b.Priority, a.Priority))
	})
	return list
}

// spare takes feeders from a list for as long as a surplus covers them.
func spare(list []*feeder, surplusKW int64) (spared []*feeder) {
	for _, f := range list {
		if loadKW(f) <= surplusKW {
			spared, surplusKW = append(spared, f), surplusKW-loadKW(f)
		}
	}
	return spared
}

// unneeded returns what can come back with none in its place, from those that are due. This order's own feeders stay off for a while, or they would only blink.
func (p *planner) unneeded() []*feeder {
	list := p.longestOff()
	early := where(list, func(f *feeder) bool {
		return !p.due(f) && (p.order.KW == 0 || p.inherited(f) || p.now.Sub(f.turn.Tripped) >= p.grant.Rotation)
	})
	return spare(append(where(list, p.due), early...), p.surplusKW())
}

// descending reports whether earlier orders have left more off than this one needs. The rotation then waits for the stages,
// or it would bring all of that back at once.
func (p *planner) descending() bool {
	own := where(p.feeders, func(f *feeder) bool { return f.counts && !p.inherited(f) })
	return len(spare(where(p.longestOff(), p.inherited), p.surplusKW()-loadKW(own...))) > 0
}

// stage returns the next part of a restore, if it is time for one.
func (p *planner) stage() []*feeder {
	pause := time.Duration(p.order.StageSeconds) * time.Second
	list := p.unneeded()
	if len(list) == 0 || slices.ContainsFunc(p.feeders, func(f *feeder) bool {
		return !f.turn.Off.IsZero() && !f.turn.Released.Before(p.began) && p.now.Sub(f.turn.Released) < pause
	}) {
		return nil
	}
	return append(spare(list[1:], int64(p.order.StageKW)-loadKW(list[0])), list[0])
}

// failed returns the feeders that are wanted off in vain.
func (p *planner) failed() []*feeder {
	return where(p.feeders, func(f *feeder) bool {
		return p.mayRelease(f) && !f.counts && (f.state != opening || p.order.KW == 0 && !f.unheard)
	})
}

// makeRoom returns the fewest feeders that must close before others can relieve them, when the limit allows no overlap.
func (p *planner) makeRoom(due, line []*feeder) []*feeder {
	needKW, roomKW := -p.surplusKW(), p.roomKW()
	for n, f := range due {
		needKW, roomKW = needKW+loadKW(f), roomKW+usualKW(f)
		// An order that the limit keeps short must rotate too.
		if loadKW(p.pick(line, needKW, roomKW)...) >= min(needKW, loadKW(due[:n+1]...)) {
			return due[:n+1]
		}
	}
	return nil
}

// next returns what to open or to release now. It never does both, since the voters hold any release during a sag.
func (p *planner) next() (open, release []*feeder) {
	if open = p.pick(p.rested(p.grant.Rotation/2), p.shortKW(), p.roomKW()); len(open) > 0 {
		return open, nil
	}
	due := where(p.longestOff(), p.due)
	if p.descending() {
		due = where(due, func(f *feeder) bool { return !f.Ordered }) // One that has become exempt waits for nothing.
	}
	if release = spare(due, p.surplusKW()); len(release) == 0 {
		release = p.stage()
	}
	if release = append(release, p.failed()...); len(release) > 0 || len(due) == 0 {
		return nil, release
	}
	line := p.rested(max(p.order.Rotation(), p.grant.Rotation) / 2)
	if open = p.pick(line, p.shortKW()+loadKW(due...), p.roomKW()); len(open) > 0 || p.moving() {
		return open, nil
	}
	return nil, p.makeRoom(due, line)
}

// step keeps off all that is wanted and not released.
func (p *planner) step(open, release []*feeder) *step.Step {
	s := &step.Step{Order: p.order, After: max(p.Standing.Slot, p.ledger.Newest().Slot)}
	for _, f := range p.feeders {
		if slices.Contains(open, f) {
			s.Open = append(s.Open, f.at)
		} else if f.turn.wanted() && !slices.Contains(release, f) {
			s.Keep = append(s.Keep, f.at)
		}
	}
	return s
}

// unfinished reports whether further steps could still switch something.
func (p *planner) unfinished() bool {
	return p.order.KW > 0 || slices.ContainsFunc(p.feeders, func(f *feeder) bool {
		return f.turn.Held && (f.state != failedToClose || f.permit)
	})
}

// standing returns a planner for the standing order, and the dispatcher here that may go on with it. Without one it has no grant.
func (d *Desk) standing(now time.Time) (p *planner, dispatcher string) {
	p = &planner{Desk: d, feeders: d.survey(now), now: now}
	p.order, p.began = d.Standing.Order, d.Standing.Began()
	for _, agent := range d.Dispatchers {
		if g, err := d.Table.Grant(agent); err == nil && step.Covers(g, &p.order) == nil && (p.grant == nil || agent == d.Standing.Proposer) {
			p.grant, dispatcher = g, agent
		}
	}
	return p, dispatcher
}

// Next returns the step that this host should propose now, or nil, and as which dispatcher.
func (d *Desk) Next(now time.Time) (next *step.Step, dispatcher string) {
	p, dispatcher := d.standing(now)
	pause := now.Sub(d.Standing.Opened)
	leads := slices.Contains(d.Dispatchers, d.Standing.Proposer) || pause >= TakeOverAfter
	if p.grant == nil || !leads || pause >= leadFor || !d.live(now) || !p.unfinished() && !d.crossed() {
		return nil, ""
	}
	open, release := p.next()
	if pause < RenewEvery && len(open)+len(release) == 0 && !d.crossed() {
		return nil, ""
	} else if pause >= RenewEvery && d.held { // A long sag must not let the order lapse.
		open, release = nil, nil
	}
	next = p.step(open, release)
	next.Since, next.Ask = p.began.UnixMilli(), d.asked(now)
	return next, dispatcher
}
