package desk

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const defaultStageKW, defaultStageSeconds = 10_000, 30

func kilowatts(mw float64) (uint64, error) {
	if mw == 0 || mw >= 0.001 && mw <= manifest.MaxKW/1000 {
		return uint64(math.Round(mw * 1000)), nil
	}
	return 0, fmt.Errorf("%v MW is not 0, or from 0.001 to %d", mw, manifest.MaxKW/1000)
}

func (d *Desk) readOrder(r *qmeshv1.OrderRequest, dispatcher string, g *manifest.Grant, now time.Time) (step.Order, error) {
	if r.GetApprove() {
		return d.approve(r, dispatcher, now)
	}
	kw, err := kilowatts(r.GetMw())
	stageKW, stageErr := kilowatts(r.GetStageMw())
	o := step.Order{
		Given: now.UnixMilli(), KW: kw, RotateSeconds: r.GetRotateS(), Groups: slices.Clone(r.GetGroups()),
		StageKW: cmp.Or(stageKW, defaultStageKW), StageSeconds: cmp.Or(r.GetStageS(), defaultStageSeconds),
		Asker: dispatcher, ApprovedKW: g.AloneKW,
	}
	groups := map[string]string{}
	for _, at := range d.Table.Feeders {
		if f := d.Table.Feeder(at); f.Ordered {
			groups[norm.NFC.String(f.Group)] = f.Group
		}
	}
	for i, group := range o.Groups {
		var known bool
		if o.Groups[i], known = groups[norm.NFC.String(group)]; !known {
			return o, fmt.Errorf("%q has no feeder to shed in the group %.60q. Its groups are %.500s", d.Table.Authority, group, fmt.Sprintf("%q", slices.Sorted(maps.Keys(groups))))
		}
	}
	if len(o.Groups) == 0 || kw == 0 {
		o.Groups = g.Groups
	}
	if kw == 0 {
		o.RotateSeconds = 0
	}
	if r.Mw == nil {
		err = errors.New("give mw, which is 0 for a restore")
	}
	return o, cmp.Or(err, stageErr)
}

// Plan returns the first step of a new order, and what to show its dispatcher. It changes nothing.
func (d *Desk) Plan(dispatcher string, r *qmeshv1.OrderRequest, now time.Time) (*step.Step, *qmeshv1.OrderResponse, error) {
	grant, err := d.Table.Grant(dispatcher)
	if err != nil {
		return nil, nil, err
	}
	sparing, err := d.Sparing(dispatcher, r, now)
	if err != nil {
		return nil, nil, err
	}
	p := &planner{Desk: d, now: now, began: now, feeders: d.surveyAfter(sparing, now)}
	if p.order, err = d.readOrder(r, dispatcher, grant, now); err != nil {
		return nil, nil, err
	}
	if err := d.outdated(); err != nil && p.order.KW > 0 {
		return nil, nil, err
	}
	if early := d.Standing.Began().Sub(now); early > 0 && !d.ahead(now) { // This order would count as the earlier, and be passed over.
		return nil, nil, fmt.Errorf("nothing is ordered, since the last order is dated ahead of this host's clock. Try again in %v", early.Truncate(time.Second)+time.Second)
	}
	if d.down() && p.order.KW == 0 {
		return nil, nil, errors.New("nothing is closed: " + d.stillDown())
	}
	if err = step.Covers(grant, &p.order); errors.Is(err, step.ErrNeedsApproval) {
		return p.ask(dispatcher, grant)
	} else if err != nil {
		return nil, nil, err
	}
	p.rights, p.asDrill = d.Table.Rights(grant, &p.order), d.drill()
	first, plan := p.begin()
	return first, plan, nil
}

// worthATry reports whether nothing is known against a feeder on which no gateway reports.
func (p *planner) worthATry(f *feeder) bool {
	gateway := p.Table.Gateways(f.at)[0]
	if h := p.closerOf(f.at); h != nil && h.breakers[f.at] != nil {
		last := h.breakers[f.at]
		return f.state == silent && last.Position != report.Open && f.unfit(sight{h, last, true}, false) == ""
	}
	return f.state == silent && !p.Watches[gateway]
}

func (p *planner) begin() (*step.Step, *qmeshv1.OrderResponse) {
	for _, f := range p.feeders { // A person's order takes up the closes that were barred.
		f.again = f.unbarred
	}
	line := p.line(func(f *feeder) bool { return f.fit })
	if !p.drill() { // A shed waits for no report, so the first step has a last resort.
		line = append(line, p.line(p.worthATry)...)
	}
	comesBack := func(f *feeder) bool {
		return f.mayClose || f.spared && f.bar == "" && (f.state == off || f.again) && p.mayRelease(f)
	}
	willBeOff := func(f *feeder) bool { return (f.sheds || f.mayOpen && !f.spared) && !comesBack(f) }
	// The plan has all that is to open. Its first step leaves out what must wait until a close is seen.
	open := pick(line, int64(p.order.KW)-p.offKW(willBeOff), min(p.roomKW(), p.tripsLeftKW()))
	surplusKW := loadKW(open...) + p.offKW(willBeOff) - int64(p.order.KW)
	closable := func(f *feeder) bool { return willBeOff(f) && f.closable() }
	restore := p.dispensable(p.longestOff(closable), surplusKW)
	m := p.afford(moves{open: p.makeUp(open)})
	if len(open) == 0 {
		if m.withdraw = p.failed(); m.none() && !p.down() {
			m.release = p.stage(spare(restore, p.surplusKW()))
		}
	}
	later := p.longestOff(func(f *feeder) bool { return willBeOff(f) && !closable(f) })
	restore = append(restore, p.dispensable(later, surplusKW-loadKW(restore...))...)
	restore = where(restore, func(f *feeder) bool { return !p.down() && !f.opened && (f.bar == "" || !f.closer) })
	keep := where(slices.Concat(p.feeders, p.abandoned()), func(f *feeder) bool { return willBeOff(f) && !slices.Contains(restore, f) })
	restore = append(where(p.feeders, comesBack), restore...)
	waiting := slices.DeleteFunc(line, func(f *feeder) bool { return slices.Contains(open, f) })
	var asker string
	if p.order.Approver != "" {
		asker = p.order.Asker
		p.narrow(open, keep, waiting)
	}
	first, warnings := p.step(m), p.warnings(open, keep, waiting)
	if held := where(p.feeders, func(f *feeder) bool { return f.opened && f.turn.isOff() }); len(held) > 0 {
		warnings = append(warnings, "these are open by name, and stay off until `qmesh close`: "+names(held))
	}
	warnings = append(warnings, p.bars(open, keep)...)
	return first, &qmeshv1.OrderResponse{
		Open: p.views(open), Keep: p.views(keep), Restore: p.views(restore), Waiting: p.views(waiting),
		ExpectedMw: megawatts(loadKW(open...) + loadKW(keep...)), Warnings: warnings, Digest: p.digest(*first, slices.Concat(open, keep)),
		OrderedMw: megawatts(int64(p.order.KW)), RotateS: p.order.RotateSeconds, Asker: asker, OrderId: p.order.Given,
		Spared:  p.views(where(p.feeders, func(f *feeder) bool { return f.spared })),
		StageMw: megawatts(int64(p.order.StageKW)), StageS: p.order.StageSeconds,
	}
}

// digest stays the same while the standing order is merely renewed.
func (d *Desk) digest(first step.Step, off []*feeder) string {
	first.After, first.Words, first.Order.Given = 0, nil, d.Standing.Order.Given
	shown := fmt.Append(first.Body(), d.drill())
	for _, f := range off {
		shown = fmt.Append(shown, " ", f.at)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(shown))
}

// bars names the feeders of a plan that it could not close, by their causes.
func (p *planner) bars(open, keep []*feeder) (lines []string) {
	if unseen := where(keep, func(f *feeder) bool { return f.sheds && !f.seen }); len(unseen) > 0 {
		lines = append(lines, "these count as off, and were only last seen so: "+names(unseen))
	}
	if p.down() {
		return lines
	}
	return append(lines, cannotClose(where(slices.Concat(keep, open), func(f *feeder) bool { return f.seen && !f.opened }))...)
}

func (p *planner) warnings(open, keep, waiting []*feeder) (lines []string) {
	warn := func(holds bool, format string, args ...any) {
		if holds && p.order.KW > 0 {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	short, rotates := int64(p.order.KW)-loadKW(open...)-loadKW(keep...), p.order.RotateSeconds > 0
	room := p.roomKW() - usualKW(open...)
	fits := slices.ContainsFunc(waiting, func(f *feeder) bool { return usualKW(f) <= room })
	unfit := where(p.feeders, func(f *feeder) bool {
		return f.state == on && !f.fit && !f.spared && p.Table.MayOpen(&p.order, f.at) == nil
	})
	blind := where(open, func(f *feeder) bool { return f.state == silent })
	warn(p.order.Approver != "", "an approval lets up to %s MW be off at once, to rotate and to make up for failures", step.MW(p.rights.LimitKW))
	warn(p.down(), "%s stands down, so this order takes only its first step: it closes nothing, does not rotate, and makes up for no failure", p.Table.Authority)
	warn(p.drill(), "every gateway only watches, so nothing will be switched")
	warn(short > 0 && len(waiting) == 0, "it falls %v MW short: no other feeder can be shed", megawatts(short))
	warn(short > 0 && len(waiting) > 0 && !fits, "it falls %v MW short: no other feeder fits within the limit of %s MW", megawatts(short), step.MW(p.rights.LimitKW))
	warn(short > 0 && fits, "it falls %v MW short for up to %v, since so much has been tripped of late", megawatts(short), p.rights.Rotation)
	warn(rotates && loadKW(waiting...) < int64(p.order.KW), "only %v MW wait for a turn, so some feeders will stay off for longer than %v", megawatts(loadKW(waiting...)), p.order.Rotation())
	relief := pick(waiting, int64(p.order.KW), math.MaxInt64)
	warn(rotates && (usualKW(relief...) > room || slices.ContainsFunc(waiting, func(f *feeder) bool { return usualKW(f) > room })),
		"the limit of %s MW leaves little room, so a rotation may close a feeder some seconds before it opens the next", step.MW(p.rights.LimitKW))
	warn(rotates && slices.ContainsFunc(slices.Concat(open, keep, waiting), (*feeder).closesFirst),
		"gateways of version 7 do not say whether a feeder can come back, so a rotation closes theirs some seconds before it opens the next")
	due := where(keep, func(f *feeder) bool { return p.due(f) && f.bar == "" })
	warn(len(due) > 0 && !p.down(), "these stay off only until the next in line can take their place, after any stages: %s", names(due))
	warn(len(blind) > 0, "no gateway has reported on %d of the feeders to open", len(blind))
	doubted := where(open, func(f *feeder) bool { return f.load.KW >= credible*f.UsualKW })
	warn(len(doubted) > 0, "less may go off, since these meters read twice the usual load or more: %s", names(doubted))
	for _, f := range unfit {
		warn(true, "%s is passed over: %s", f.Name, f.why)
	}
	return lines
}
