package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// keptOrders is how many of each question's newest orders are kept, beside those that an output needs.
const keptOrders = 16

// source is one authority's actuator.
type source interface {
	Current(ctx context.Context, since time.Time) error
	Confirm(ctx context.Context, since time.Time) error
	ReadPast(ctx context.Context, since, before time.Time) error
	CatchUp(ctx context.Context, before time.Time) error
	Trouble() (unjudged []*client.Result, refusal error)
	Expires(*verify.Outcome) time.Time
	Proposers(*verify.Outcome) []verify.Proposer
	Feeders() *verify.FeederTable
	FeedersAt(opened time.Time) *verify.FeederTable
	PrunedBefore() time.Time
	Ageless(opened time.Time) bool
	HostTime() time.Time
	VotersTime(context.Context) (time.Time, error)
	HostAhead() time.Duration
	NameAgent(string)
	HandoverWaits() time.Duration
}

// order is a saved tally that asks for something.
type order struct {
	switchgear.Order
	// Trips, Keeps and Releases name the breakers that a step opens, leaves open and lets go.
	Trips    []string `json:"trips,omitempty"`
	Keeps    []string `json:"keeps,omitempty"`
	Releases []string `json:"releases,omitempty"`
	// Breaker names the one that a directive switches.
	Breaker string `json:"breaker,omitempty"`
	// After is the newest slot that a step's proposer knew, and Courses what has been seen of each breaker that the step switches.
	After   uint64             `json:"after,omitempty"`
	Courses map[string]*course `json:"courses,omitempty"`
	// Crossed is set if it is a step whose order had been replaced in an earlier slot. It then names only what it had switched before that was known.
	Crossed bool `json:"crossed,omitempty"`
	// Unconfirmed is set while only the end of a handover can confirm its tally. Winner is then no more than the meter has asked for.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Cleared is set if the condition has been false for long enough while this was its subject's newest order.
	Cleared bool `json:"cleared,omitempty"`
	// Watched is a recent date at which its event had been seen to go on without a gap, so that a short restart is none.
	Watched time.Time `json:"watched,omitzero"`

	// watchedFrom is when its event was last known to go on, before this process watched it. It is zero if that is long ago.
	watchedFrom time.Time
	// unchecked is set if End rests on two clocks of which the voters had said nothing.
	unchecked bool
}

// kind is equal for two orders of which the newer says all that the older does.
func (o *order) kind() any {
	return [...]any{o.Authority, o.Question, o.Winner, o.Bound, o.ByHand, o.Stranger, o.Void, o.Unconfirmed}
}

// unusable is a saved order that an output cannot follow.
type unusable struct {
	switchgear.Order
	why string
}

func (g *Gateway) sourceOf(authority string) source {
	return g.sources[slices.Index(g.authorities, authority)]
}

// obeyedSources leaves out the authorities in which the gateway only votes.
func (g *Gateway) obeyedSources() []source {
	return g.sources[:min(len(g.sources), len(g.mesh.obeyed()))]
}

func orderOf(o *verify.Outcome, question string) *order {
	return &order{Order: switchgear.Order{
		Authority: o.Authority, Slot: o.Slot, Previous: o.Previous, Term: o.Manifest, ID: o.ID, Question: question, Winner: o.Winner,
		Proposer: o.Proposer, Calm: calmIn(o.ID, o.Opened), Opened: o.Opened, Expires: o.Expires,
	}}
}

// orderIn returns the order that a tally holds, if any. One for the option that asks for nothing must not supersede a
// real order, unless somebody has asked for it on purpose and it has something to switch.
func (g *Gateway) orderIn(o *verify.Outcome) (given *order, ok bool) {
	q := g.questionFor(string(o.Body))
	if q == nil || !q.asks(o.Options, o.Ordered) || g.mesh.onlyVotesIn(o.Authority) {
		return nil, false
	}
	given = orderOf(o, q.name)
	if o.Winner == "" && o.Amount != nil && !q.restoring() && q.purpose(o.Amount.AtLeast) == "+" {
		given.Winner, given.Bound = o.Amount.AtLeast, true
	}
	if q.ordered && !given.Bound && given.Winner != "" && given.Winner != q.otherwise && q.purpose(given.Winner) == "-" {
		given.Winner = q.fallen(o)
	}
	switches := slices.ContainsFunc(q.switches, func(row *switching) bool { return q.rowFor(row.output, given.Winner) != nil })
	return given, given.Winner != "" && q.isFor(o.ID, given.Winner) && (given.Winner != q.otherwise || switches)
}

// fallen returns the amount that a tally orders below the one that asks for nothing, if any. A tally counts each vote for all
// lower steps too, so votes for nothing would back any fall. It is the lowest step that most of all agents asked for or went below.
func (q *question) fallen(o *verify.Outcome) string {
	backers := 0
	for at, step := range q.options[:slices.Index(q.options, q.otherwise)] {
		if backers += o.Votes[at]; 2*backers > o.Agents && at >= slices.Index(q.options, o.Winner) {
			return step
		}
	}
	return ""
}

func (g *Gateway) steps(body []byte) []string {
	if q := g.questions[string(body)]; q != nil && q.ordered {
		return q.options
	}
	return nil
}

func (g *Gateway) subject(o *verify.Outcome) (string, bool) {
	if _, is := o.Step(); is {
		return stepQuestion, true
	}
	if _, is := o.Directive(); is {
		return directiveSubject, true
	}
	given, ok := g.orderIn(o)
	if !ok {
		return "", false
	}
	return g.questionFor(given.Question).subject, true
}

// enter takes verified orders. It does not matter in which sequence they come, or how often. It waits for no disk.
func (g *Gateway) enter(outcomes []*verify.Outcome) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, outcome := range outcomes {
		if m, is := outcome.Step(); is {
			g.newSteps = append(g.newSteps, savedStep{m, outcome})
		}
		given, ok := g.orderIn(outcome)
		if g.enterDirective(outcome) || !ok {
			continue
		}
		g.noteProposer(given, outcome)
		g.oweAnswer(outcome)
		q := g.questionFor(given.Question)
		given.Opposed = q.namesBreaker && opposed(outcome, q.otherwise)
		g.notePutBack(q, given)
		given.watchedFrom = time.Now().Add(min(0, given.Opened.Sub(g.meshClocks().Own)))
		g.add(given)
	}
	g.enterSteps()
	g.prune()
	g.look()
	g.disk.ask()
}

func (g *Gateway) placeOf(given *order) (at int, found bool) {
	same := func(o *order) bool {
		return o.Authority == given.Authority && o.Slot == given.Slot && o.Opened.Equal(given.Opened)
	}
	if at = slices.IndexFunc(g.state.Orders, same); at >= 0 { // A void one no longer lies at its date.
		return at, true
	}
	return slices.BinarySearchFunc(g.state.Orders, given, func(a, b *order) int { return a.Compare(&b.Order) })
}

// add gives each output its part in an order, unless that is known already. It needs the gateway's lock.
func (g *Gateway) add(given *order) (isNew bool) {
	q := g.questionFor(given.Question)
	at, found := g.placeOf(given)
	if found && g.state.Orders[at].Unconfirmed {
		g.confirm(g.state.Orders[at], given)
	}
	if found || (q == nil && !given.Dispatched()) {
		return false
	}
	hostAhead := g.hostAhead(given.Authority)
	given.Seen, given.End = time.Now(), g.clock.End(given.Opened, given.Expires, hostAhead)
	if given.unchecked = hostAhead == 0 && !given.Over; given.Over && given.End.After(given.Seen) {
		given.End = given.Seen
	}
	ours := given.Dispatched() || !q.namesBreaker
	for _, o := range g.outputs {
		switch t := g.closeTask(o, given); {
		case given.Step:
			given.giveStep(o)
		case given.Directive:
			g.giveNamed(o, given)
		case t != nil:
			o.Take(t)
			ours = true
		case q.namesBreaker && o.feeder.of == nil:
			tookOverSince := o.since.After(g.started) && g.clocks().OpenedAt(&given.Order).Before(o.since)
			o.NoteForeignClose(&given.Order, o.standby || tookOverSince)
		default:
			q.giveTask(o, given)
		}
	}
	if ours {
		g.state.Orders = slices.Insert(g.state.Orders, at, given)
		g.log.Info("new order", siem.Order.By(given.Proposer), "authority", given.Authority, "slot", given.Slot, "id", given.ID, "question", given.Question, "winner", given.Winner)
	} else if strings.HasPrefix(q.name, closePrefix+g.state.Agent+"/") {
		g.log.Error("order names no breaker that this gateway can close", "authority", given.Authority, "slot", given.Slot, "id", given.ID, "body", q.name)
	}
	return ours
}

// prune bounds the orders. It keeps the newest of each kind, since that outranks older ones which may come again.
func (g *Gateway) prune() {
	now, kinds, counts := g.clocks(), map[any]bool{}, map[string]int{}
	var kept, beginnings []*order
	for name := range g.questions { // A lasting event outgrows keptOrders.
		e := g.eventOf(name)
		beginnings = append(beginnings, e.first, e.level)
	}
	for _, o := range slices.Backward(g.state.Orders) {
		kind := o.kind()
		needed := !kinds[kind] || slices.Contains(beginnings, o) || counts[o.Question] < keptOrders || now.Left(&o.Order) > 0 ||
			slices.ContainsFunc(g.outputs, func(out *output) bool { return out.Needs(&o.Order) })
		kinds[kind] = true
		if counts[o.Question]++; needed {
			kept = append(kept, o)
			continue
		}
		for _, out := range g.outputs {
			out.Forget(&o.Order)
		}
	}
	slices.Reverse(kept)
	g.state.Orders = kept
}

// age ends the orders whose time has run out, and brings an expiry forward if a later manifest has. It also takes up that one's feeder table.
// It needs the gateway's lock.
func (g *Gateway) age() {
	g.followClocks()
	g.followTables()
	g.followBoards()
	g.dropClosed()
	for _, o := range g.outputs {
		g.refuseForeignCloses(o)
	}
	for _, o := range g.state.Orders {
		g.checkEnd(o)
		if o.Over = o.Over || time.Now().After(o.End); o.Over || !slices.Contains(g.authorities, o.Authority) {
			continue
		}
		o.Ageless = g.sourceOf(o.Authority).Ageless(o.Opened)
		ends := g.sourceOf(o.Authority).Expires(&verify.Outcome{Authority: o.Authority, Slot: o.Slot, Manifest: o.Term, Opened: o.Opened, Expires: o.Expires})
		if ends.Before(o.Expires) {
			o.Expires, o.End = ends, o.End.Add(ends.Sub(o.Expires))
		}
	}
}

func (g *Gateway) hostAhead(authority string) time.Duration {
	if len(g.sources) == 0 || !slices.Contains(g.authorities, authority) { // The state is read before there are any.
		return 0
	}
	return g.sourceOf(authority).HostAhead()
}

// checkEnd works an order's end out again once the voters have found the clocks to be ahead. It needs the gateway's lock.
func (g *Gateway) checkEnd(o *order) {
	if ahead := g.hostAhead(o.Authority); o.unchecked && (ahead > 0 || g.borneOut(o)) {
		o.End, o.unchecked = g.clock.LaterEnd(o.End, o.Seen, o.Opened, o.Expires, ahead), false
		o.Over = o.Crossed || time.Now().After(o.End)
	}
}

// noteStray takes a verified tally that is no order here. If it is on a question of the file, the file differs from the fleet's.
func (g *Gateway) noteStray(outcome *verify.Outcome) {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := g.questionFor(string(outcome.Body))
	if q == nil {
		g.answerDispatcher(outcome)
		return
	}
	if q.asks(outcome.Options, outcome.Ordered) {
		g.oweAnswer(outcome)
		if !automatic(outcome.ID) && !q.restoring() && outcome.Winner == q.otherwise { // Another gateway may have a level that this puts back.
			g.noteClose(orderOf(outcome, q.name))
		}
		return
	}
	stray := &unusable{
		Order: switchgear.Order{Authority: outcome.Authority, Slot: outcome.Slot, ID: outcome.ID, Opened: outcome.Opened, Expires: outcome.Expires},
		why:   "its options or steps are not those of question." + q.name + ", so this file differs from the voters'",
	}
	for _, o := range g.outputs {
		if o.subject == q.subject {
			o.noteStray(stray)
		}
	}
}

func (o *output) noteStray(stray *unusable) {
	if o.stray == nil || o.stray.Opened.Before(stray.Opened) {
		o.stray = stray
	}
}

// noteTrouble tells each output of a saved order for it that cannot be verified, and returns why the host's manifests are refused, if they are.
func (g *Gateway) noteTrouble() (refusal error) {
	var results []*client.Result
	for _, s := range g.obeyedSources() {
		unjudged, err := s.Trouble()
		results, refusal = append(results, unjudged...), cmp.Or(refusal, err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range g.outputs {
		o.unjudged = nil
		for _, r := range results {
			m := r.GetMotion()
			q, winner := g.questions[string(m.GetBody())], cmp.Or(r.GetWinner(), r.GetAmount().GetAtLeast())
			isStep := o.feeder.of != nil && step.Is(m.GetBody()) && winner == step.Switch
			if isStep || (q != nil && q.rowFor(o, winner) != nil && q.isFor(m.GetId(), winner)) {
				o.unjudged = &unusable{
					Order: switchgear.Order{Authority: r.GetAuthority(), Slot: r.GetSlot(), ID: m.GetId(), Opened: m.GetOpened().AsTime()},
					why:   "its host calls it saved, and that cannot be verified",
				}
			}
		}
	}
	return refusal
}
