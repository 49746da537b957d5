package desk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func (p *planner) clockIsSlow() bool {
	return p.ahead(p.now) || p.now.Sub(p.passedOver).Abs() < TakeOverAfter || p.hiddenStep() > 0
}

// blind reports whether nothing says what is off: the host has yet to hear of a feeder that may be, or all gateways have fallen silent in an order.
func (p *planner) blind() bool {
	mayBeOff := func(f *feeder) bool { return p.Standing.Slot == 0 || f.turn.Held && !f.turn.isOff() }
	if slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.expected() && mayBeOff(f) }) {
		return true
	}
	return p.unfinished() && p.live(p.now) && !slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.seen })
}

func (p *planner) stalled() bool {
	return p.unfinished() && p.live(p.now) && !p.halted(p.now) && p.now.Sub(p.Standing.Opened) >= stalledAfter
}

// excess returns the feeders that are off though the order does not need them, and that no stage is about to bring back.
func (p *planner) excess() []*feeder {
	if !p.live(p.now) {
		return nil
	}
	coming := p.unneeded()
	stuck := where(p.feeders, func(f *feeder) bool { return f.counts() && f.turn.wanted() && (!f.closable() || !p.mayRelease(f)) })
	return spare(stuck, p.surplusKW()-loadKW(coming...))
}

// overshotKW returns the surplus if the order's last trips have proved needless, as when those that they made up for took after all.
// A plan stops once it has enough, so its own surplus is less than one of the feeders that it opens.
func (p *planner) overshotKW() int64 {
	staying := where(p.feeders, func(f *feeder) bool { return f.counts() && f.turn.wanted() && f.turn.Owed.IsZero() && !p.due(f) })
	own := where(staying, func(f *feeder) bool { return !p.inherited(f) && f.turn.Changed == f.turn.Slot })
	if len(own) == 0 || !p.live(p.now) {
		return 0
	}
	last := slices.MaxFunc(own, func(a, b *feeder) int {
		return cmp.Or(cmp.Compare(a.turn.Slot, b.turn.Slot), cmp.Compare(a.load.KW, b.load.KW))
	})
	if surplus := loadKW(staying...) - int64(p.order.KW); surplus >= loadKW(last) {
		return surplus
	}
	return 0
}

// noteRetrips marks the feeders that have opened again within seconds of a step's close, or while its order was still bringing load back.
// The mark is stored, since a gateway that restarts no longer knows when a breaker moved.
func (p *planner) noteRetrips() {
	for _, f := range where(p.feeders, func(f *feeder) bool { return f.reopened.After(f.turn.Acknowledged) && !f.turn.Retripped }) {
		later := func(other *feeder) bool {
			return p.inherited(other) && f.reopened.Sub(other.turn.Released) < confirmWithin
		}
		inStages := p.inherited(f) && !f.restored.Before(p.began) && (p.descending() || slices.ContainsFunc(p.feeders, later))
		if inStages || f.reopened.Sub(f.restored) < confirmWithin {
			f.turn.Retripped, p.Turns[f.at] = true, f.turn
		}
	}
}

// narrowed says why the order cannot be carried out as it was given, if it cannot.
func (p *planner) narrowed() (agent string, why error) {
	for _, agent := range []string{p.Leader, p.order.Asker} {
		if g, err := p.Table.Grant(agent); err == nil && p.unfinished() && p.live(p.now) && step.Covers(g, &p.order) != nil {
			return agent, step.Covers(g, &p.order)
		}
	}
	return "", nil
}

// mostNamed is how many feeders or gateways a line names.
const mostNamed = 10

func names(feeders []*feeder) string {
	var all []string
	for _, f := range feeders {
		all = append(all, f.Name)
	}
	return list(all)
}

func list(names []string) string {
	if len(names) > mostNamed {
		names = append(names[:mostNamed:mostNamed], fmt.Sprintf("and %d more", len(names)-mostNamed))
	}
	return strings.Join(names, ", ")
}

// cannotClose names those of some feeders that have a bar, in one line for each.
func cannotClose(feeders []*feeder) (lines []string) {
	barred := map[string][]*feeder{}
	for _, f := range where(feeders, func(f *feeder) bool { return f.bar != "" }) {
		barred[f.bar] = append(barred[f.bar], f)
	}
	for _, bar := range slices.Sorted(maps.Keys(barred))[:min(len(barred), mostNamed)] {
		lines = append(lines, fmt.Sprintf("cannot be closed by the order (%s): %s", bar, names(barred[bar])))
	}
	return lines
}

func (p *planner) orderConcerns(v *qmeshv1.SheddingView) (lines []string) {
	if p.clockIsSlow() {
		lines = append(lines, "the newest step is dated ahead of this host's clock, so the host carries out no order")
	}
	if v.GetHalted() {
		next := "Order again or restore"
		if p.down() {
			next = "After a resume, order again or restore"
		}
		lines = append(lines, "a stand-down has ended the order, and its feeders stay as they are. "+next)
	}
	if v.GetLapsed() {
		lines = append(lines, fmt.Sprintf("the order has lapsed, since no step was saved for %v. Nothing more is switched until a dispatcher orders or restores", step.Lapse))
	}
	if v.GetStalled() {
		lines = append(lines, fmt.Sprintf("no host is carrying the order on, so nothing is switched. It lapses %v after its last step", step.Lapse))
	}
	if agent, why := p.narrowed(); why != nil {
		lines = append(lines, fmt.Sprintf("the order goes on only within the rights of %s: %v", agent, why))
	}
	if p.yielded() && p.live(p.now) {
		lines = append(lines, "somebody has closed a shed feeder while the order stood still, so it opens no more until a dispatcher orders again")
	}
	if p.asDrill && !v.GetWatchOnly() && p.order.KW > 0 && p.live(p.now) {
		lines = append(lines, "the order was given as a drill, and a gateway has left the pilot since. It opens nothing until a dispatcher orders again")
	}
	if excess := p.excess(); len(excess) > 0 {
		lines = append(lines, "more is off than is ordered, and this order may not close these or cannot reach them: "+names(excess))
	} else if kw := p.overshotKW(); kw > 0 {
		lines = append(lines, fmt.Sprintf("more is off than is ordered, by %v MW. What can be spared comes back in stages, once it has been off for %v", megawatts(kw), p.rights.Rotation))
	}
	if ask := p.asked(p.now); ask != nil {
		lines = append(lines, fmt.Sprintf("%s asks for %s MW off, which one of %q must approve", ask.Asker, step.MW(ask.KW), p.Table.Approvers(ask.Asker)))
	}
	if short := int64(p.order.KW) - p.offKW(func(f *feeder) bool { return f.sheds }); short > 0 && v.GetSettled() {
		lines = append(lines, fmt.Sprintf("%v MW of the order are not off, and no feeder can make up for that now", megawatts(short)))
		if spared := where(p.feeders, func(f *feeder) bool { return f.spared }); len(spared) > 0 {
			lines = append(lines, "spared, until an order has them under --include: "+names(spared))
		}
		_, counted := p.charged()
		if byName := where(counted, func(f *feeder) bool { return f.opened }); len(byName) > 0 {
			lines = append(lines, "counted against the limit, until `qmesh close` has closed them: "+names(byName))
		}
		if counted = where(counted, func(f *feeder) bool { return !f.opened }); len(counted) > 0 {
			lines = append(lines, "counted against the limit, until their gateways say that no step has them off: "+names(counted))
		}
		if gone := p.silentClosers(counted); len(gone) > 0 {
			lines = append(lines, "no standby can say that for these gateways, which do not report. Mend them, or name another first in the table: "+list(gone))
		}
		if closed := where(p.feeders, func(f *feeder) bool { return f.overruled && f.Ordered }); len(closed) > 0 {
			lines = append(lines, "closed by a person since the order began, or at a time that is not known, so only a new order takes them: "+names(closed))
		}
	}
	return lines
}

// silentClosers names those of some feeders.
func (p *planner) silentClosers(feeders []*feeder) (gateways []string) {
	for _, f := range feeders {
		if closer := p.Table.Gateways(f.at)[0]; p.silent(p.closerOf(f.at), p.now) && !slices.Contains(gateways, closer) {
			gateways = append(gateways, closer)
		}
	}
	return gateways
}

func (p *planner) feederConcerns(v *qmeshv1.SheddingView) (lines []string) {
	name := func(trouble string, has func(*feeder) bool) {
		if some := where(p.feeders, has); len(some) > 0 {
			lines = append(lines, trouble+": "+names(some))
		}
	}
	name("failed to open", func(f *feeder) bool { return f.state == failedToOpen })
	name("not tripped yet, since the voters' word is slow to come", func(f *feeder) bool {
		return f.state == opening && (f.turn.retried || f.turn.inLine() && p.now.Sub(f.turn.Tripped) >= step.ValidFor)
	})
	name("failed to close", func(f *feeder) bool { return f.state == failedToClose })
	if p.live(p.now) && !p.halted(p.now) {
		lines = append(lines, cannotClose(where(p.feeders, func(f *feeder) bool {
			return f.state == off && !f.opened && p.Table.Lists(f.at) && (p.due(f) || f.spared || f.stranded)
		}))...)
	}
	name("silent", func(f *feeder) bool { return f.missed() && !f.unheard })
	name("not heard yet, since this host has just started", func(f *feeder) bool {
		return f.expected() || f.unheard && f.state == opening && p.started.Sub(f.turn.Tripped) >= confirmWithin
	})
	name("off by an automatic shed or one by hand, which `qmesh restore` does not end", func(f *feeder) bool { return f.shedAside && !f.mayRest })
	name("open, as a reserve at rest or by a shed that `qmesh restore` does not end. Only gateways of version 8 say which", func(f *feeder) bool { return f.shedAside && f.mayRest })
	name("open again soon after its close, so protection may have tripped it", func(f *feeder) bool { return f.turn.Retripped && f.state == out || f.cameBack })
	name("open, perhaps by an order's trip, so it is not counted and no order closes it", func(f *feeder) bool { return f.state == out && f.why == openedUnseen })
	name("off for too long", func(f *feeder) bool { return p.tooLong(f) && f.turn.isOff() })
	name("may be off for too long", func(f *feeder) bool { return p.tooLong(f) && !f.turn.isOff() })
	name("opened by name, and reads closed", func(f *feeder) bool { return f.opened && f.state == on && f.unmoved })
	name("spared, and not back on yet", func(f *feeder) bool { return f.spared && f.state == off })
	name("off, though the table no longer lets orders shed it", func(f *feeder) bool { return f.turn.isOff() && !f.Ordered })
	for _, gateway := range v.GetDiffering() {
		lines = append(lines, fmt.Sprintf("the file of gateway %s differs from the table: %s", gateway, p.reports[gateway].differs))
	}
	for _, at := range p.unlistedByName() {
		lines = append(lines, p.Table.Feeder(at).Name+" has left the table while it was open by name. Close it from SCADA, and then run `qmesh acknowledge` on it")
	}
	for _, at := range p.unlisted() {
		lines = append(lines, p.Table.Feeder(at).Name+" has left the table while it was off, so no step will close it")
	}
	return lines
}
