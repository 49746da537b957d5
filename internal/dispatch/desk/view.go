package desk

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Outage is one time for which an order has had a feeder off.
type Outage = *qmeshv1.Outage

func megawatts(kw int64) float64 { return float64(kw) / 1000 }

func stamp(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

func (d *Desk) outage(at int) Outage {
	f, t := d.Table.Feeder(at), d.Turns[at]
	return &qmeshv1.Outage{
		Feeder: f.Name, Substation: f.Substation, Group: f.Group, Off: stamp(t.Off), On: stamp(t.On),
		Mw: megawatts(int64(t.KW)), Measured: t.Measured, Slot: t.Slot, WatchOnly: t.WatchOnly,
	}
}

// Ongoing returns the outages that have not been seen to end.
func (d *Desk) Ongoing() (list []Outage) {
	for _, at := range slices.Sorted(maps.Keys(d.Turns)) {
		if d.Turns[at].isOff() && d.Table.Feeder(at) != nil {
			list = append(list, d.outage(at))
		}
	}
	return list
}

// tooLong reports whether a feeder may have been off for longer than the table allows, or for two turns.
func (p *planner) tooLong(f *feeder) bool {
	mayBeOff, since := f.turn.isOff() || f.turn.Held && f.state == silent, p.now.Sub(f.turn.Tripped)
	overRotation := p.order.RotateSeconds > 0 && since > 2*p.order.Rotation()+confirmWithin
	return mayBeOff && (overRotation || f.LongestOff > 0 && since > f.LongestOff)
}

func (p *planner) views(feeders []*feeder) (views []*qmeshv1.FeederView) {
	for _, f := range feeders {
		v := &qmeshv1.FeederView{
			Name: f.Name, Substation: f.Substation, Group: f.Group, State: f.state, Why: f.why,
			Mw: megawatts(loadKW(f)), Measured: f.load.Measured, TooLong: p.tooLong(f), Number: uint32(f.at),
		}
		if f.turn.isOff() {
			v.OffSince = stamp(f.turn.Off)
		}
		views = append(views, v)
	}
	return views
}

// View says what is ordered and what is off. Unless all is set, it leaves out the feeders that orders have no trouble with.
func (d *Desk) View(now time.Time, all bool) *qmeshv1.SheddingView {
	p, _ := d.standing(now)
	v := &qmeshv1.SheddingView{
		Authority: d.Table.Authority, OrderedMw: megawatts(int64(p.order.KW)), OffMw: megawatts(p.surplusKW() + int64(p.order.KW)),
		RotateS: p.order.RotateSeconds, Given: stamp(p.began), Slot: d.Standing.Slot, Dispatcher: d.Standing.Proposer,
		Settled: p.settled() && !slices.ContainsFunc(p.feeders, (*feeder).expected),
		Lapsed:  p.unfinished() && !d.live(now) && !d.ahead(now) && !p.moving(), WatchOnly: d.drill(now),
		Unsure: d.ahead(now) || now.Sub(d.passedOver).Abs() < TakeOverAfter,
	}
	for _, f := range p.feeders { // A failure stays in view for as long as its order stands.
		if f.state == on && f.turn.Failed != "" && !f.turn.Tripped.Before(p.began) {
			f.state, f.why = failedToOpen, f.turn.Failed
		}
	}
	v.Feeders = p.views(where(p.feeders, func(f *feeder) bool { return f.turn.Held || f.switched() && (all || f.state != on) }))
	v.Differing = slices.DeleteFunc(slices.Sorted(maps.Keys(d.reports)), func(gateway string) bool {
		return d.reports[gateway].differs == "" || d.silent(d.reports[gateway], now)
	})
	v.Concerns = p.concerns(v)
	return v
}

func (p *planner) settled() bool {
	if p.grant == nil || !p.live(p.now) || p.moving() {
		return !p.moving()
	}
	open, release := p.next()
	return len(open)+len(release)+len(p.unneeded()) == 0 && !slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.turn.Held && f.state == failedToOpen })
}

func names(feeders []*feeder) string {
	const most = 10
	var list []string
	for _, f := range feeders[:min(len(feeders), most)] {
		list = append(list, f.Name)
	}
	if len(feeders) > most {
		list = append(list, fmt.Sprintf("and %d more", len(feeders)-most))
	}
	return strings.Join(list, ", ")
}

func (p *planner) concerns(v *qmeshv1.SheddingView) (lines []string) {
	if v.GetUnsure() {
		lines = append(lines, "the newest step is dated ahead of this host's clock, so the host carries out no order")
	}
	if v.GetLapsed() {
		lines = append(lines, fmt.Sprintf("the order has lapsed, since no step was saved for %v. Nothing more is switched until a dispatcher orders or restores", step.Lapse))
	}
	if ask := p.asked(p.now); ask != nil {
		lines = append(lines, fmt.Sprintf("%s asks for %s MW off, which one of %q must approve", ask.Asker, step.MW(ask.KW), p.Table.Approvers(ask.Asker)))
	}
	if short := -p.surplusKW(); short > 0 && v.GetSettled() {
		lines = append(lines, fmt.Sprintf("%v MW of the order are not off, and no feeder can make up for that now", megawatts(short)))
	}
	name := func(trouble string, has func(*feeder) bool) {
		if some := where(p.feeders, has); len(some) > 0 {
			lines = append(lines, trouble+": "+names(some))
		}
	}
	name("failed to open", func(f *feeder) bool { return f.state == failedToOpen })
	name("failed to close", func(f *feeder) bool { return f.state == failedToClose })
	name("silent", func(f *feeder) bool { return f.missed() && !f.unheard })
	name("not heard yet, since this host has just started", (*feeder).expected)
	name("off by an automatic shed or one by hand, which `qmesh restore` does not end", func(f *feeder) bool { return f.shedAside })
	name("off for too long", p.tooLong)
	for _, gateway := range v.GetDiffering() {
		lines = append(lines, fmt.Sprintf("the file of gateway %s differs from the table: %s", gateway, p.reports[gateway].differs))
	}
	for _, at := range slices.Sorted(maps.Keys(p.Turns)) {
		if f, t := p.Table.Feeder(at), p.Turns[at]; f != nil && t.isOff() && !slices.Contains(p.Table.Feeders, at) && !t.Tripped.Before(p.began.Add(-sameEmergency)) {
			lines = append(lines, fmt.Sprintf("%s has left the table while it was off, so no step will close it", f.Name))
		}
	}
	return lines
}
