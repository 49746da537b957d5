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

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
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
		Given: now.UnixMilli(), KW: kw, RotateSeconds: r.GetRotateS(), Groups: r.GetGroups(),
		StageKW: cmp.Or(stageKW, defaultStageKW), StageSeconds: cmp.Or(r.GetStageS(), defaultStageSeconds),
	}
	groups := map[string]bool{}
	for _, at := range d.Table.Feeders {
		if f := d.Table.Feeder(at); f.Ordered {
			groups[f.Group] = true
		}
	}
	for _, group := range o.Groups {
		if !groups[group] {
			return o, fmt.Errorf("%q has no feeder to shed in the group %.60q. Its groups are %.500s", d.Table.Authority, group, fmt.Sprintf("%q", slices.Sorted(maps.Keys(groups))))
		}
	}
	if len(o.Groups) == 0 {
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
	p := &planner{Desk: d, grant: grant, now: now, began: now, feeders: d.survey(now)}
	if p.order, err = d.readOrder(r, dispatcher, grant, now); err != nil {
		return nil, nil, err
	}
	if err = step.Covers(grant, &p.order); errors.Is(err, step.ErrNeedsApproval) {
		return p.ask(dispatcher)
	} else if err != nil {
		return nil, nil, err
	}
	first, plan := p.begin()
	return first, plan, nil
}

func (p *planner) begin() (*step.Step, *qmeshv1.OrderResponse) {
	// A shed waits for no report, so as a last resort the first step tries feeders of which nothing is known.
	line := append(p.line(func(f *feeder) bool { return f.fit || f.unheard }), p.line(func(f *feeder) bool { return f.state == silent && !f.unheard })...)
	open, restore := p.pick(line, p.shortKW(), p.roomKW()), p.unneeded()
	var release []*feeder
	if len(open) == 0 {
		release = append(p.stage(), p.failed()...)
	}
	keep := where(p.feeders, func(f *feeder) bool {
		return (f.counts || f.state == opening) && !slices.Contains(restore, f) && !slices.Contains(release, f)
	})
	waiting := slices.DeleteFunc(line, func(f *feeder) bool { return slices.Contains(open, f) })
	if p.order.Approver != "" {
		p.narrow(open, keep, waiting)
	}
	first := p.step(open, release)
	return first, &qmeshv1.OrderResponse{
		Open: p.views(open), Keep: p.views(keep), Restore: p.views(restore), Waiting: p.views(waiting),
		ExpectedMw: megawatts(loadKW(open...) + loadKW(keep...)), Warnings: p.warnings(open, keep, waiting), Digest: p.digest(*first),
		OrderedMw: megawatts(int64(p.order.KW)), RotateS: p.order.RotateSeconds, Asker: p.order.Asker,
		StageMw: megawatts(int64(p.order.StageKW)), StageS: p.order.StageSeconds,
	}
}

// digest stays the same while the standing order is merely renewed.
func (d *Desk) digest(first step.Step) string {
	first.After, first.Order.Given = 0, d.Standing.Order.Given
	return fmt.Sprintf("%.8x", sha256.Sum256(first.Body()))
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
	unfit := where(p.feeders, func(f *feeder) bool { return f.state == on && !f.fit && p.Table.MayOpen(&p.order, f.at) == nil })
	blind := where(open, func(f *feeder) bool { return f.state == silent })
	warn(p.order.Approver != "", "an approval lets up to %s MW be off at once, to rotate and to make up for failures", step.MW(p.limitKW()))
	warn(p.drill(p.now), "every gateway only watches, so nothing will be switched")
	warn(short > 0 && len(waiting) == 0, "it falls %v MW short: no other feeder can be shed", megawatts(short))
	warn(short > 0 && len(waiting) > 0 && !fits, "it falls %v MW short: no other feeder fits within the limit of %s MW", megawatts(short), step.MW(p.limitKW()))
	warn(short > 0 && fits, "it falls %v MW short for up to %v, since so much has been tripped of late", megawatts(short), p.grant.Rotation)
	warn(rotates && loadKW(waiting...) < int64(p.order.KW), "only %v MW wait for a turn, so some feeders will stay off for longer than %v", megawatts(loadKW(waiting...)), p.order.Rotation())
	warn(rotates && slices.ContainsFunc(waiting, func(f *feeder) bool { return usualKW(f) > room }),
		"the limit of %s MW leaves little room, so a rotation may close a feeder some seconds before it opens the next", step.MW(p.limitKW()))
	due := where(keep, p.due)
	warn(len(due) > 0, "these stay off only until the next in line can take their place, after any stages: %s", names(due))
	warn(len(blind) > 0, "no gateway has reported on %d of the feeders to open", len(blind))
	doubted := where(open, func(f *feeder) bool { return f.load.KW >= credible*f.UsualKW })
	warn(len(doubted) > 0, "less may go off, since these meters read twice the usual load or more: %s", names(doubted))
	for _, f := range unfit {
		warn(true, "%s is passed over: %s", f.Name, f.why)
	}
	return lines
}
