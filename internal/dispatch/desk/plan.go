package desk

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// retryAfter is the shortest rest of a feeder whose trip has failed. With less, an order that no breaker follows would never settle.
const retryAfter = time.Minute

// planner finds the next step of an order at one moment.
type planner struct {
	*Desk
	order      step.Order
	rights     step.Rights
	now, began time.Time
	feeders    []*feeder
	// asDrill is set if the order's plan said that nothing would be switched.
	asDrill bool
}

// moves is what one step changes. It has only one kind, since the voters hold any release during a sag.
type moves struct {
	open, release []*feeder
	// withdraw holds those whose trips are taken back. The step closes none of them, since what is known of them may be old.
	withdraw []*feeder
	// names is set if the step keeps a feeder that the standing one does not name. Only then can a later step release it.
	names bool
	// words is set if the step is only to carry gateways' words.
	words bool
}

func (m moves) none() bool {
	return len(m.open)+len(m.release)+len(m.withdraw) == 0 && !m.names && !m.words
}

// due reports whether a feeder that is wanted off has had its turn, or is one that the order may no longer shed.
func (p *planner) due(f *feeder) bool {
	turnOver := p.order.RotateSeconds > 0 && p.now.Sub(f.turn.Tripped) >= max(p.order.Rotation(), p.rights.Rotation)
	return p.mayRelease(f) && (turnOver || p.order.KW > 0 && p.Table.MayOpen(&p.order, f.at) != nil)
}

// inherited reports whether an earlier order has opened a feeder.
func (p *planner) inherited(f *feeder) bool { return f.turn.Tripped.Before(p.began) }

// mayRelease is false under the empty order that carries an ask: nobody has given that one.
func (p *planner) mayRelease(f *feeder) bool {
	empty := p.order.KW == 0 && p.order.StageKW == 0
	return f.kept() && p.rights.MaySwitch(f.Group) && !empty
}

// named reports whether the standing step names a feeder. Gateways take only the step after such a one for a release.
func (p *planner) named(f *feeder) bool {
	return f.turn.wanted() && f.inStep
}

// mustKeep reports whether the voters would hold a step that left a feeder out.
func (p *planner) mustKeep(f *feeder) bool { return f.inStep && !p.rights.MaySwitch(f.Group) }

// offKW adds up the load of some of the feeders that are off, among them those that have left the table.
func (p *planner) offKW(among func(*feeder) bool) int64 {
	return loadKW(where(p.feeders, among)...) + loadKW(where(p.abandoned(), among)...)
}

// surplusKW is how much more than the order stays off, and so may come back. It is negative for a shortfall.
func (p *planner) surplusKW() int64 { return p.offKW((*feeder).counts) - int64(p.order.KW) }

// shortKW is what will still be missing once the breakers that are awaited have opened.
func (p *planner) shortKW() int64 {
	return int64(p.order.KW) - p.offKW(func(f *feeder) bool { return f.sheds && !f.swaps() || f.mayOpen && !f.spared })
}

// roomKW is what the limit leaves. It counts the feeders that have not been seen to close, and those that the voters count.
func (p *planner) roomKW() int64 {
	held := where(p.feeders, func(f *feeder) bool { return f.turn.Held || p.mustKeep(f) })
	_, counted := p.charged()
	return int64(p.rights.LimitKW) - usualKW(slices.Concat(p.abandoned(), held, counted)...)
}

// gone returns the feeders that have left the table while they were off.
func (p *planner) gone() (feeders []*feeder) {
	for _, at := range p.unlisted() {
		feeders = append(feeders, p.look(at, p.drill(), p.began, p.now))
	}
	return feeders
}

// abandoned returns those of them that count. One may never be seen again, so it counts under a later order only if that has seen it open.
func (p *planner) abandoned() []*feeder {
	return where(p.gone(), func(f *feeder) bool { return f.seen || !p.inherited(f) || f.turn.lastOpen.After(p.began) })
}

func (p *planner) tripsLeftKW() int64 { return int64(p.Table.TripsLeft(p.rights, &p.ledger, p.now)) }

func (p *planner) moving() bool {
	return slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.state == opening || f.state == closing })
}

// line returns the feeders that the order may shed, in the order of their turns. Those that could not come back are a last resort.
func (p *planner) line(eligible func(*feeder) bool) []*feeder {
	recent := func(f *feeder) (turn time.Time) {
		if p.now.Sub(f.turn.Tripped) < sameEmergency {
			turn = f.turn.Tripped
		}
		return turn
	}
	whole := max(p.order.Rotation(), p.rights.Rotation)
	share := func(f *feeder) time.Duration { return f.turn.spent(p.now, whole).Round(p.rights.Rotation) }
	line := where(p.feeders, func(f *feeder) bool {
		return f.Ordered && !f.spared && !f.opened && !f.overruled && !f.turn.Held && eligible(f) && p.rights.MaySwitch(f.Group) && p.Table.MayOpen(&p.order, f.at) == nil
	})
	slices.SortStableFunc(line, func(a, b *feeder) int {
		return cmp.Or(barredLast(a, b), cmp.Compare(share(a), share(b)), recent(a).Compare(recent(b)),
			cmp.Compare(a.Priority, b.Priority), a.turn.Tripped.Compare(b.turn.Tripped), cmp.Compare(a.Group, b.Group))
	})
	return line
}

func barredLast(a, b *feeder) int {
	return cmp.Compare(min(len(a.bar), 1), min(len(b.bar), 1))
}

// rested is the line of those that are fit, that no person has closed against this order, and that it has not had off within some time.
func (p *planner) rested(rest time.Duration) []*feeder {
	return p.line(func(f *feeder) bool {
		over, rest := f.turn.over(), rest
		if f.turn.Failed != "" {
			rest = max(rest, retryAfter)
		}
		return f.fit && !p.haltedAt(f.at, p.began) && (f.watchOnly || !p.asDrill) && !p.yielded() && !f.turn.overruled(p.began) && (over.Before(p.began) || p.now.Sub(over) >= rest)
	})
}

// pick takes feeders from a line until they carry enough, and passes over those for which there is no room.
func pick(line []*feeder, needKW, roomKW int64) (picked []*feeder) {
	for _, f := range line {
		if needKW > 0 && usualKW(f) <= roomKW {
			picked, needKW, roomKW = append(picked, f), needKW-loadKW(f), roomKW-usualKW(f)
		}
	}
	return picked
}

// makeUp takes from a line what the order lacks.
func (p *planner) makeUp(line []*feeder) []*feeder {
	return pick(line, p.shortKW(), min(p.roomKW(), p.tripsLeftKW()))
}

// retries returns the unsent trips that are to be ordered again. Those of other feeders would wait as long, unless the fault is
// one gateway's own. So a gateway that waits alone gets one more try, if that leaves enough trips to make up for it.
func (p *planner) retries() []*feeder {
	unsent := where(p.feeders, func(f *feeder) bool {
		return f.unsent && !f.spared && p.rights.MaySwitch(f.Group) && p.Table.MayOpen(&p.order, f.at) == nil
	})
	if len(unsent) == 0 || p.yielded() || p.roomKW() < 0 {
		return nil
	}
	gateway := p.Table.Gateways(unsent[0].at)[0]
	alone := !slices.ContainsFunc(p.feeders, func(f *feeder) bool {
		waitedUntilNow := (f.turn.waits || f.turn.waited) && f.turn.wanted() && (f.turn.undecided() || p.now.Sub(f.turn.Off) < confirmWithin)
		return waitedUntilNow && p.Table.Gateways(f.at)[0] != gateway
	})
	if spare := p.tripsLeftKW() >= 2*usualKW(unsent...); alone {
		unsent = where(unsent, func(f *feeder) bool { return spare && !f.turn.retried })
	}
	return pick(unsent, p.shortKW()+loadKW(unsent...), math.MaxInt64)
}

// failed returns the feeders whose trips are wanted in vain.
func (p *planner) failed() []*feeder {
	retries := p.retries()
	return where(p.feeders, func(f *feeder) bool {
		givenUp := f.turn.doubt != "" || f.spared || f.unsent && !slices.Contains(retries, f)
		return p.mayRelease(f) && !f.turn.isOff() && (f.state != opening || givenUp || p.order.KW == 0 && !f.unheard)
	})
}

// next returns what to switch now.
func (p *planner) next() moves {
	open := pick(p.retries(), math.MaxInt64, p.tripsLeftKW())
	if len(open) == 0 {
		open = p.makeUp(p.rested(p.rights.Rotation / 2))
	}
	makeUp := p.afford(moves{open: open})
	if failed := p.failed(); len(failed) > 0 && len(makeUp.open) == 0 {
		return moves{withdraw: failed}
	}
	if !makeUp.none() {
		return makeUp
	}
	if slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.kept() && !p.named(f) }) {
		return moves{names: true}
	}
	due := where(p.longestOff((*feeder).closable), func(f *feeder) bool { return p.due(f) && f.bar == "" })
	if p.descending() {
		due = where(due, func(f *feeder) bool { return !f.Ordered }) // One that has become exempt waits for nothing.
	}
	// A relief that has opened is for the others.
	due = append(where(due, func(f *feeder) bool { return !f.closesFirst() }), where(due, (*feeder).closesFirst)...)
	release := spare(due, p.surplusKW())
	if len(release) == 0 {
		release = p.stage(p.unneeded())
	}
	uncounted := p.longestOff(func(f *feeder) bool {
		return f.state == off && (!f.sheds || f.spared && f.bar == "" && !slices.Contains(release, f)) // The first only pretends.
	})
	if release = append(release, uncounted...); len(release) > 0 || len(due) == 0 {
		return moves{release: release}
	}
	return p.afford(p.relieve(due))
}

// step keeps off all that is wanted and not let go.
func (p *planner) step(m moves) *step.Step {
	s := &step.Step{Order: p.order, After: p.after(p.now), Notes: step.Notes{Drill: p.asDrill}}
	for _, f := range p.feeders {
		if slices.Contains(m.open, f) {
			s.Open = append(s.Open, f.at)
		} else if p.mustKeep(f) || p.unaccounted(f) || f.kept() && !slices.Contains(m.release, f) && !slices.Contains(m.withdraw, f) {
			s.Keep = append(s.Keep, f.at)
		}
	}
	for _, at := range p.unlisted() { // A gateway may not have the new table yet.
		if p.Standing.Action(at) != step.Release {
			s.Keep = append(s.Keep, at)
		}
	}
	slices.Sort(s.Keep)
	s.Withdraws = len(m.release) == 0 && drops(s, &p.Standing)
	if m.words || p.wordsRide() {
		p.addWords(s)
	}
	return s
}

// drops reports whether a step leaves out a feeder that an earlier one names.
func drops(s *step.Step, earlier *step.Motion) bool {
	return slices.ContainsFunc(earlier.Off(), func(at int) bool { return s.Action(at) == step.Release })
}

// unfinished reports whether further steps could still switch something.
func (p *planner) unfinished() bool {
	return p.order.KW > 0 || slices.ContainsFunc(p.feeders, func(f *feeder) bool {
		return f.turn.Held && (!f.heldByName() || !f.turn.isOff()) && (f.state != failedToClose || f.permit)
	})
}
