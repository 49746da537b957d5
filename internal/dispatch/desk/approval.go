package desk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// asked returns the order that waits for an approval, or nil.
func (d *Desk) asked(now time.Time) *step.Order {
	if ask := d.Standing.Ask; ask != nil && d.live(now) && now.Sub(time.UnixMilli(ask.Given)).Abs() < step.Lapse {
		return ask
	}
	return nil
}

func (d *Desk) approve(r *qmeshv1.OrderRequest, dispatcher string, now time.Time) (o step.Order, _ error) {
	switch ask := d.asked(now); {
	case r.Mw != nil || r.GetRotateS() != 0 || r.GetGroups() != nil || r.GetStageMw() != 0 || r.GetStageS() != 0:
		return o, errors.New("an approval takes the order as it was asked for, so give none of its fields")
	case ask == nil:
		return o, fmt.Errorf("no dispatcher has asked for an approval in the last %v", step.Lapse)
	case !slices.Contains(d.Table.Approvers(ask.Asker), dispatcher):
		return o, fmt.Errorf("only %q may approve an order of %q", d.Table.Approvers(ask.Asker), ask.Asker)
	default:
		o = *ask
	}
	o.Approver, o.ApprovedKW = dispatcher, manifest.MaxKW
	return o, nil
}

// narrow cuts an approval down to what its order needs: what will be held, as much again in a rotation, and one more feeder.
func (p *planner) narrow(open, keep, waiting []*feeder) {
	planned := max(int64(p.order.KW), usualKW(open...)+usualKW(keep...))
	needed := max(planned, int64(p.limitKW())-p.roomKW()+usualKW(open...))
	if p.order.RotateSeconds > 0 {
		needed = max(needed, 2*planned)
	}
	var largest int64
	for _, f := range waiting {
		largest = max(largest, usualKW(f))
	}
	p.order.ApprovedKW = uint64(needed + largest)
}

// ask returns a step that only asks for the planner's order, with the plan that an approval would have now.
func (p *planner) ask(dispatcher string) (*step.Step, *qmeshv1.OrderResponse, error) {
	wanted, approvers := p.order, p.Table.Approvers(dispatcher)
	if len(approvers) == 0 {
		return nil, nil, fmt.Errorf("%w, and the manifest has nobody who could give it", step.Covers(p.grant, &wanted))
	}
	wanted.Asker, p.order.Approver, p.order.ApprovedKW = dispatcher, approvers[0], manifest.MaxKW
	_, plan := p.begin()
	plan.Approvers = approvers

	since := p.Standing.Began().UnixMilli()
	if p.order = p.Standing.Order; !p.unfinished() { // The empty order is dated back, so that it replaces none that it crosses.
		p.order, since = step.Order{Given: p.now.UnixMilli(), Groups: p.grant.Groups}, max(since, p.now.Add(-step.Lapse).UnixMilli())
	} else if !p.live(p.now) {
		return nil, nil, errors.New("the last order has lapsed, and asking would take it up again: first restore, or order what needs no approval")
	}
	if err := step.Covers(p.grant, &p.order); err != nil {
		return nil, nil, fmt.Errorf("the dispatcher could not carry on the standing order while it waits: %w", err)
	}
	asking := p.step(nil, nil)
	asking.Since, asking.Ask = since, &wanted
	return asking, plan, nil
}
