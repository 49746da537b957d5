package desk

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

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
		Mw: megawatts(int64(t.KW)), Measured: t.Measured, Slot: cmp.Or(t.OffBy, t.Slot), WatchOnly: t.WatchOnly,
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
			Mw: megawatts(loadKW(f)), Measured: f.load.Measured, TooLong: p.tooLong(f), Number: uint32(f.at), WatchOnly: f.watchOnly,
		}
		if f.turn.isOff() {
			v.OffSince = stamp(f.turn.Off)
		} else if p.openByName(f) {
			v.OffSince = stamp(p.Board.OpenedBy(f.at).At)
		}
		views = append(views, v)
	}
	return views
}

// View says what is ordered and what is off. Unless all is set, it leaves out the feeders that orders have no trouble with.
func (d *Desk) View(now time.Time, all bool) *qmeshv1.SheddingView {
	p, _ := d.standing(now)
	if leaders, granted := p.rightsOf(d.Leader); granted { // So every host shows the same.
		p.rights = leaders
	}
	v := &qmeshv1.SheddingView{
		Authority: d.Table.Authority, OrderedMw: megawatts(int64(p.order.KW)), OrderId: p.order.Given,
		RotateS: p.order.RotateSeconds, Given: stamp(p.began), Slot: d.Standing.Slot, Dispatcher: d.Standing.Proposer,
		Settled: p.settled() && !slices.ContainsFunc(p.feeders, (*feeder).expected),
		Halted:  p.unfinished() && d.halted(now),
		Lapsed:  p.unfinished() && !d.live(now) && !d.halted(now) && !d.ahead(now) && !p.moving(), WatchOnly: d.drill(),
		Stalled: p.stalled(), ExcessMw: megawatts(loadKW(p.excess()...)), Unsure: p.clockIsSlow() || p.blind(),
	}
	v.Concerns = p.orderConcerns(v)
	p.feeders = append(p.feeders, p.gone()...)
	shed := where(p.feeders, func(f *feeder) bool { return f.sheds })
	v.OffMw, v.UnseenMw = megawatts(loadKW(shed...)), megawatts(loadKW(where(shed, func(f *feeder) bool { return !f.seen })...))
	for _, f := range p.feeders { // A failure stays in view for as long as its order stands.
		if f.state == on && f.turn.Failed != "" && f.turn.Failed != openedByOthers && f.turn.Failed != openedUnseen && !f.turn.Tripped.Before(p.began) {
			f.state, f.why = failedToOpen, f.turn.Failed
		}
	}
	p.showSpared()
	p.showOpened()
	v.OpenedMw = megawatts(loadKW(where(p.feeders, func(f *feeder) bool { return p.openByName(f) && (v.GetWatchOnly() || !f.watchOnly) })...))
	v.Differing = slices.DeleteFunc(slices.Sorted(maps.Keys(d.reports)), func(gateway string) bool {
		return d.reports[gateway].differs == "" || d.silent(d.reports[gateway], now)
	})
	v.Concerns = append(v.Concerns, p.feederConcerns(v)...)
	p.showUnmoved()
	d.showDirectives(v, now)
	v.Reminders = p.remind()
	v.Feeders = p.views(where(p.feeders, func(f *feeder) bool {
		return f.turn.Held || f.spared || f.opened || f.switched() && (all || f.state != on)
	}))
	return v
}

func (p *planner) settled() bool {
	if !p.live(p.now) || p.halted(p.now) || p.moving() {
		return !p.moving()
	}
	return p.next().none() && !p.awaitsWord() && len(p.unneeded()) == 0 && !slices.ContainsFunc(p.feeders, func(f *feeder) bool {
		return f.turn.Held && !f.turn.wanted() && f.state == failedToOpen
	})
}
