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
	if d.live(now) && d.Standing.Asks(now) {
		return d.Standing.Ask
	}
	return nil
}

func (d *Desk) approve(r *qmeshv1.OrderRequest, dispatcher string, now time.Time) (o step.Order, _ error) {
	switch ask := d.asked(now); {
	case r.Mw != nil || r.GetRotateS() != 0 || r.GetGroups() != nil || r.GetStageMw() != 0 || r.GetStageS() != 0 || r.GetExcept() != nil || r.GetInclude() != nil:
		return o, errors.New("an approval takes the order as it was asked for, so give none of its fields")
	case ask == nil:
		return o, fmt.Errorf("no dispatcher has asked for an approval in the last %v", step.Lapse)
	case !slices.Contains(d.Table.Approvers(ask.Asker), dispatcher):
		return o, fmt.Errorf("only %q may approve an order of %q", d.Table.Approvers(ask.Asker), ask.Asker)
	default:
		o = *ask
	}
	o.Approver, o.ApprovedKW = dispatcher, d.Table.AskedKW(&d.Standing.Step)
	return o, nil
}

// narrow cuts an approval down to what its order needs: what will be held, as much again in a rotation, and one more feeder.
func (p *planner) narrow(open, keep, waiting []*feeder) {
	planned := max(int64(p.order.KW), usualKW(open...)+usualKW(keep...))
	needed := max(planned, int64(p.rights.LimitKW)-p.roomKW()+usualKW(open...))
	if p.order.RotateSeconds > 0 {
		needed = max(needed, 2*planned)
	}
	var largest int64
	for _, f := range waiting {
		largest = max(largest, usualKW(f))
	}
	p.rights.LimitKW = min(p.rights.LimitKW, uint64(needed+largest))
	p.order.ApprovedKW = p.rights.LimitKW
}

// ask returns a step that only asks for the planner's order, with the plan that an approval would have now.
func (p *planner) ask(dispatcher string, grant *manifest.Grant) (*step.Step, *qmeshv1.OrderResponse, error) {
	wanted, approvers := p.order, p.Table.Approvers(dispatcher)
	if len(approvers) == 0 {
		return nil, nil, fmt.Errorf("%w, and the manifest has nobody who could give it", step.Covers(grant, &wanted))
	}
	wanted.ApprovedKW, p.order.Approver, p.order.ApprovedKW = 0, approvers[0], grant.LimitKW
	p.rights = p.Table.Rights(grant, &p.order)
	_, plan := p.begin()
	plan.Approvers, plan.Asker = approvers, ""

	last, _ := p.standing(p.now)
	since := last.began.UnixMilli()
	switch {
	case !last.unfinished(): // The empty order is dated back, so that it replaces none that it crosses.
		last.order = step.Order{Given: p.now.UnixMilli(), Groups: grant.Groups}
		since = max(since, p.now.Add(-step.Lapse).UnixMilli())
	case !p.live(p.now) || !last.mayLend(dispatcher):
		return nil, nil, errors.New("the last order has lapsed, and asking would take it up again: first restore, or order what needs no approval")
	}
	asking := last.step(moves{})
	asking.Since, asking.Ask, asking.AskKW = since, &wanted, p.order.ApprovedKW
	return asking, plan, nil
}
