package desk

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const sparedThere = "its gateway has it as spared, until an order has it under --include"

// orderFollowsWithin is more than the longest period.
const orderFollowsWithin = 15 * time.Second

// awaitsOrder reports whether a feeder has just been spared or included, for an order that is yet to come. The last one would make up for it in vain.
func (d *Desk) awaitsOrder(now time.Time) bool {
	last := d.Board.LastSparing()
	return last.Slot > d.Standing.Slot && now.Sub(last.At).Abs() < orderFollowsWithin
}

// find returns a feeder's position, however the accents of its name were typed.
func (d *Desk) find(name string) (int, error) {
	if at, found := d.Table.Find(name); found {
		return at, nil
	}
	for _, at := range d.Table.Feeders {
		if norm.NFC.String(d.Table.Feeder(at).Name) == norm.NFC.String(name) {
			return at, nil
		}
	}
	return 0, fmt.Errorf("%q has no feeder %.80q. `qmesh feeders --all` lists them", d.Table.Authority, name)
}

// Sparing returns the directives that must be saved ahead of an order, so that it spares what its dispatcher asks. It changes nothing.
func (d *Desk) Sparing(dispatcher string, r *qmeshv1.OrderRequest, now time.Time) (needed []*step.Directive, _ error) {
	if len(r.GetExcept())+len(r.GetInclude()) > 2*step.MostMarked {
		return nil, fmt.Errorf("at most %d feeders can be spared at once", step.MostMarked)
	}
	verbs := map[int]step.Verb{}
	for _, verb := range []step.Verb{step.Include, step.Spare} {
		given := d.Table.Draft(step.Directive{Do: verb}, dispatcher, now)
		for _, name := range map[step.Verb][]string{step.Include: r.GetInclude(), step.Spare: r.GetExcept()}[verb] {
			at, err := d.find(name)
			switch {
			case err != nil:
				return nil, err
			case verbs[at] == step.Include && verb == step.Spare:
				return nil, fmt.Errorf("%q cannot be both spared and included", name)
			case verb == step.Spare && r.Mw != nil && r.GetMw() == 0 && d.turn(at).isOff() && !d.Board.Spares(at):
				return nil, fmt.Errorf("--except would not keep %q off: it spares a feeder from orders, so this one would close first. To keep it off, run `qmesh open` on it, and then restore", name)
			case verbs[at] == "" && d.mustSay(at, verb == step.Spare, now):
				given.Feeders = append(given.Feeders, at)
			}
			verbs[at] = verb
		}
		if slices.Sort(given.Feeders); len(given.Feeders) == 0 {
			continue
		}
		if err := d.Table.VoteOnDirective(given, &d.ledger, false); err != nil {
			return nil, err
		}
		needed = append(needed, given)
	}
	return needed, nil
}

// mustSay reports whether a feeder may not be spared or included as is wanted, here or at a gateway that has missed a directive.
func (d *Desk) mustSay(at int, spared bool, now time.Time) bool {
	differs := func(b report.Board) bool { return b.Spared[at] > 0 != spared }
	return d.Board.Spares(at) != spared || !d.knowsAll() || len(d.whose(now, differs)) > 0
}

// surveyAfter is survey for a new order, as if some directives had been saved.
func (d *Desk) surveyAfter(directives []*step.Directive, now time.Time) []*feeder {
	d.heedClock(now)
	feeders := d.survey(now, now)
	for _, given := range directives {
		for _, f := range where(feeders, func(f *feeder) bool { return slices.Contains(given.Feeders, f.at) }) {
			if f.spared = given.Do == step.Spare; f.why == sparedThere {
				f.fit, f.why = true, ""
			}
		}
	}
	return feeders
}

// showSpared has the spared feeders that are on read so, whatever their last turn was. So too an exempt one, which need not be wired.
// That keeps the reason why its position is unknown.
func (p *planner) showSpared() {
	for _, f := range p.feeders {
		if f.spared && (f.state == on || f.state == failedToOpen) {
			f.state, f.why = spared, ""
		} else if f.spared && f.state == silent && !f.missed() {
			f.state = spared
		}
	}
}
