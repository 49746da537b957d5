package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// reportGap is the least time between two reports, so that breakers which move one after another share one.
	reportGap = 200 * time.Millisecond
	// An operator gets reports for answerFor after an order, and every answerEvery: its command may begin to listen late.
	answerFor, answerEvery = 5 * time.Second, time.Second
	// A meter may follow its breaker late. For so long after a move, a change of its load by loadStep MW is news.
	settlesWithin, loadStep = 10 * time.Second, 0.1
)

// answer is an authority's newest motion of an operator on one of the gateway's questions.
type answer struct {
	to           string
	slot         uint64
	opened, seen time.Time
}

// oweAnswer needs the gateway's lock.
func (g *Gateway) oweAnswer(o *verify.Outcome) {
	_, byOperator := g.fromOperator(o)
	isNew := o.Opened.After(g.answers[o.Authority].opened) && g.clock.Own().Sub(o.Opened).Abs() < report.Every
	if byOperator && isNew && o.Proposer != "" && !automatic(o.ID) {
		g.answers[o.Authority] = answer{o.Proposer, o.Slot, o.Opened, time.Now()}
		g.disk.ask()
	}
}

// answerDispatcher is for a motion on none of the gateway's questions. A dispatcher's command waits for every gateway of the table.
func (g *Gateway) answerDispatcher(o *verify.Outcome) {
	if g.feeders[o.Authority].dispatches(o.Proposer) && !step.Is(o.Body) && !step.IsDirective(o.Body) {
		g.oweAnswer(o)
	}
}

// sheds reports whether a step may have one of the breakers off. It needs the gateway's lock.
func (g *Gateway) sheds() bool {
	return slices.ContainsFunc(g.outputs, func(o *output) bool { return o.StepHold() != nil || o.Permit != nil && o.Permit.ByStep })
}

// reportEvery needs the gateway's lock.
func (g *Gateway) reportEvery() time.Duration {
	for _, a := range g.answers {
		if time.Since(a.seen) < answerFor {
			return answerEvery
		}
	}
	if g.sheds() {
		return report.EveryInAShed
	}
	return report.Every
}

// course is what has been seen of a breaker since an order for it came. See report.Order.
type course struct {
	Before report.Position `json:"before"`
	MW     *float64        `json:"mw,omitempty"`
	Took   time.Time       `json:"took,omitzero"`
	Undone bool            `json:"undone,omitempty"`
}

// before is a breaker's newest task, with its course.
type before struct {
	task *switchgear.Task
	*course
}

// courseOf returns a task's course so far. That of a step outlasts a restart, after which the breaker no longer shows its load.
func (g *Gateway) courseOf(o *output, t *switchgear.Task) *course {
	c := &course{Before: report.Unknown}
	if t.Opened.After(g.clock.Began()) {
		c.Before, _ = o.stands()
		c.MW = o.megawatts()
	}
	at, found := g.placeOf(&order{Order: *t.Order})
	if !found || !t.Step {
		return c
	}
	given := g.state.Orders[at]
	if given.Courses == nil {
		given.Courses = map[string]*course{}
	}
	given.Courses[o.name] = cmp.Or(given.Courses[o.name], c)
	return given.Courses[o.name]
}

// noteCourse comes ahead of any command for a new order. It needs the gateway's lock.
func (g *Gateway) noteCourse(o *output) {
	t := o.Newest()
	if t == nil {
		o.before = before{}
		return
	}
	if t != o.before.task {
		o.before = before{t, g.courseOf(o, t)}
	}
	c, wants := o.before.course, positionAt(t.To)
	switch position, moved := o.stands(); {
	case position == report.Unknown:
	case t.Stage == switchgear.Due && c.Before == report.Unknown && position != wants:
		c.Before, c.MW = position, o.megawatts()
	case t.Stage != switchgear.Done:
		c.Took, c.Undone = time.Time{}, false
	case position != wants:
		c.Undone = true
	case !c.Took.IsZero() || c.Undone:
	case !moved.IsZero():
		c.Took = g.clock.Own().Add(-time.Since(moved))
	case c.Before == wants:
		c.Took = g.clock.Own()
	}
}

func (o *output) stands() (_ report.Position, moved time.Time) {
	r := o.Steady(o.reading(), time.Now())
	if o.Sense != switchgear.Contact || !r.Known {
		return report.Unknown, time.Time{}
	}
	return positionAt(r.Level), r.Changed
}

func positionAt(level float64) report.Position {
	if level == switchgear.Open {
		return report.Open
	}
	return report.Closed
}

func (o *output) megawatts() *float64 {
	if o.load == nil {
		return nil
	}
	value, err := o.load.read()
	switch r := o.reading(); {
	case err != nil:
		return nil
	case o.pretended != nil && r.Known && r.Level == switchgear.Open:
		return new(0.0)
	}
	return &value
}

// mailReports sends reports through the gateway's host.
func (g *Gateway) mailReports(ctx context.Context) error {
	var mail *client.Mail
	defer func() {
		if mail != nil {
			mail.Close()
		}
	}()
	return g.keepReporting(ctx, g.signAtHost, func(to string, payload []byte) (err error) {
		if mail == nil { // Most gateways have nobody to tell for months.
			if mail, err = g.agent.Mail(client.MailOptions{OnReceipt: g.noteReceipt}); err != nil {
				return err
			}
		}
		_, err = mail.Send(to, payload, report.Every)
		return err
	})
}

func (g *Gateway) noteReceipt(r client.Receipt) {
	if r.Reason != "" {
		g.log.Warn("a report is refused", "to", r.To, "why", r.Reason)
	}
}

// keepReporting tells each reader of every change, and repeats that now and then. No command waits for it.
func (g *Gateway) keepReporting(ctx context.Context, sign signer, send func(to string, payload []byte) error) error {
	var last *report.Report
	var sent time.Time
	var told []string
	var unsigned bool
	for field.Sleep(ctx, observeEvery) {
		var next *report.Report
		var readers []string
		var every time.Duration
		g.locked(func() {
			if g.rollCalled {
				told, g.rollCalled = nil, false
			}
			if readers = g.readers(); len(readers) > 0 {
				next, every = g.report(), g.reportEvery()
			}
		})
		if unsigned {
			every = answerEvery
		}
		newReader := slices.ContainsFunc(readers, func(name string) bool { return !slices.Contains(told, name) })
		if told = readers; next == nil || (!newReader && time.Since(sent) < every && !isNews(next, last)) {
			continue
		}
		last, sent = next, time.Now()
		next, unsigned = withSignatures(ctx, *next, sign)
		payload, err := next.Encode()
		if err != nil {
			return err
		}
		for _, reader := range readers {
			err = errors.Join(err, send(reader, payload))
		}
		if err != nil {
			return err
		}
		field.Sleep(ctx, reportGap-observeEvery)
	}
	return nil
}

// readers names the agents that get reports now. It needs the gateway's lock.
func (g *Gateway) readers() []string {
	names := slices.Clone(g.mesh.ReportTo)
	for _, f := range g.feeders {
		if f.table != nil {
			names = append(names, f.table.Dispatchers()...)
		}
	}
	for _, a := range g.answers {
		if time.Since(a.seen) < answerFor {
			names = append(names, a.to)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// report needs the gateway's lock.
func (g *Gateway) report() *report.Report {
	r := &report.Report{Sent: g.clock.Own(), WatchOnly: g.mesh.WatchOnly, Differs: g.differs, Steps: map[string]uint64{}, Orders: map[string]uint64{}}
	r.Signs, r.Sheds, r.Words, r.Counted = true, g.sheds(), map[string]*step.Word{}, map[string][]int{}
	r.Explains, r.Boards = true, g.boards()
	for authority, f := range g.feeders {
		if w := g.wordIn(authority); w != nil {
			r.Words[authority] = w
		}
		if feeders := f.dropped(); len(feeders) > 0 {
			r.Counted[authority] = feeders[:min(len(feeders), report.MostCounted)]
		}
		if slot := f.ledger.Newest().Slot; slot > 0 {
			r.Steps[authority] = slot
		}
		if f.refusal != nil && f.refusedSlot == r.Steps[authority] {
			r.Refused, r.RefusedIn = max(r.Refused, f.refusal.Error()), append(r.RefusedIn, authority)
		}
	}
	slices.Sort(r.RefusedIn)
	for authority, a := range g.answers {
		if g.disk.holds(a.seen) {
			r.Orders[authority] = a.slot
		}
	}
	for _, o := range g.outputs {
		if !o.Level {
			r.Breakers = append(r.Breakers, g.reportOn(o, r.Sent))
		} else {
			r.Unset = append(r.Unset, g.unsetParts(o)...)
		}
	}
	return r
}

// owesPart reports whether an operator waits to hear how a task has gone.
func (g *Gateway) owesPart(t *switchgear.Task) bool {
	a, owed := g.answers[t.Authority]
	return owed && a.slot == t.Slot && t.Kind != switchgear.ShedsOthers && t.Kind != switchgear.RestoresOthers
}

func (g *Gateway) unsetParts(level *output) (parts []report.Level) {
	for _, t := range level.Tasks {
		if g.owesPart(t) && t.Stage != switchgear.Done {
			parts = append(parts, report.Level{Name: level.name, Authority: t.Authority, Stage: level.partOf(t).Stage})
		}
	}
	return parts
}

func (g *Gateway) reportOn(o *output, now time.Time) report.Breaker {
	stored := func(hold *switchgear.Task) bool { return hold != nil && g.disk.holds(hold.Seen) }
	position, moved := o.stands()
	b := report.Breaker{
		Name: o.name, Position: position, MW: o.megawatts(), Permit: o.Permit != nil, Hold: stored(o.Hold()) || stored(o.StepHold()),
		OtherShed: o.OtherShed() || o.marks().Opened > 0, Untripped: o.Untripped(o.reading(), time.Now()), Standby: o.standby, Alarm: o.logged.alarm.Kind, Why: o.logged.alarm.Why,
	}
	if !moved.IsZero() {
		b.Moved = now.Add(-time.Since(moved))
	}
	if o.lockout != nil {
		s, _ := o.lockout.undisputed()
		b.LockedOut = s.Err != nil || s.Value != 0
	}
	if m := o.Mover; m != nil && o.Sense == switchgear.Contact {
		b.Mover = &report.Mover{By: report.Hand(m.By), To: positionAt(m.Level), At: m.At}
	}
	if o.feeder.of != nil && !o.standby {
		b.CannotClose = g.unclosable(o, g.clock.Latest())
	}
	if standing := g.standingStep(o.feeder.of); standing != nil && standing.names(o) && position == report.Open && b.CannotClose == "" && !o.standby {
		b.NeedsNewOrder = g.unclosable(o, standing.Began)
	}
	if t, c := o.before.task, o.before.course; t != nil {
		part := o.partOf(t)
		part.Before, part.MWBefore, part.Took, part.Undone = c.Before, c.MW, c.Took, c.Undone
		part.Waits = t.Kind == switchgear.Shed && !o.standby && o.InLine(t, g.clocks())
		part.PutsBack, part.CameBack = t.EndsEvent && t.Kind == switchgear.Shed, o.CameBack(t, o.Steady(o.reading(), time.Now()))
		part.Reserve, b.Order = t.Reserve, &part
	}
	for _, t := range o.Tasks {
		if (g.owesPart(t) || t.Directive && !t.Over) && t != o.before.task {
			b.ByHand = append(b.ByHand, o.partOf(t))
		}
	}
	return b
}

func (o *output) partOf(t *switchgear.Task) report.Order {
	stages := map[switchgear.Stage]report.Stage{switchgear.Due: report.Due, switchgear.Sent: report.Sent, switchgear.Done: report.Done, switchgear.Barred: report.Barred}
	if o.Settling(t, o.reading(), time.Now()) {
		stages[switchgear.Done] = report.Sent
	}
	return report.Order{Authority: t.Authority, Slot: t.Slot, ID: t.ID, Wants: positionAt(t.To), Stage: stages[t.Stage], Before: report.Unknown}
}

// isNews reports whether a report differs from the last by more than the time, the wording of an alarm and the drift of the loads.
func isNews(next, last *report.Report) bool {
	calm := *next
	calm.Sent, calm.Breakers = last.Sent, slices.Clone(next.Breakers)
	for i := range calm.Breakers {
		b, was := &calm.Breakers[i], last.Breakers[i]
		if b.MW != nil && was.MW != nil && (next.Sent.Sub(b.Moved) > settlesWithin || math.Abs(*b.MW-*was.MW) < loadStep) {
			b.MW = was.MW
		}
		b.Moved, b.Why = was.Moved, was.Why
	}
	return !reflect.DeepEqual(&calm, last)
}
