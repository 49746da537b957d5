package desk_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const perGateway = 2

// world is two desks, and gateways that do just what a step says. Each second is a slot. Package gateway has the same stories with real ones.
type world struct {
	*testing.T
	now      time.Time
	body     manifest.Body
	table    *step.Table
	ledger   step.Ledger
	saved    []*step.Motion
	directed []*step.Directive
	desks    [2]*desk.Desk
	// tableBefore, unless nil, is that of all steps so far.
	tableBefore *step.Table
	// astray, unless nil, is a desk whose clock is off by skew. It hears all, and its host can open no round.
	astray   *desk.Desk
	skew     time.Duration
	breakers []*breaker
	gateways []*gateway
	// stopped is set while there is no quorum, and deaf while no report arrives.
	sag, stopped, deaf bool
	// carries is set once a breaker has been switched by name, so that the desks' own directives are saved.
	carries bool
	// mostNamed, unless it is 0, is how many feeders fit in a motion.
	mostNamed int
	// reported is when the gateways last did, and sheds is set if one of them then promised the next sooner.
	reported time.Time
	sheds    bool
}

type breaker struct {
	report.Breaker
	mw    float64
	stuck bool
	// unguarded is set if its gateway holds every close back, and leaves it due.
	unguarded bool
	// named is set if the last step that its gateway has had names it.
	named bool
	// release is the step that has first left it out since, or nil. A gateway that has missed that one reads it before it closes.
	release *step.Motion
	// lag is how long its contact takes to show a trip, and meterLag how long its meter takes to show any move. shows is when the contact will, or zero.
	lag, meterLag time.Duration
	shows         time.Time
	// believed is set if its gateway calls a release done while the contact has yet to show the trip.
	believed bool
	// pretends is set if it only reads open, since its gateway watches.
	pretends bool
	// moves holds when the mesh has opened and closed it, in turn.
	moves []time.Time
}

type gateway struct {
	cut, watchOnly, elder bool
	step                  uint64
	lie                   func(*report.Report)
	// standing is the highest step that it has had, and word the last that it has signed.
	standing step.Motion
	word     *step.Word
	// board has the directives, as far as it has not been cut off.
	board step.Board
}

// substationKey is that of the gateways' host.
var substationKey = keys.Standard.NewSigner(keys.Seed{})

// newWorld has feeders f0, f1 and so on with the given MW, of which 0 marks an exempt one, and the dispatchers d0 and d1.
func newWorld(t *testing.T, limitMW uint64, mw ...float64) *world {
	w := &world{T: t, now: time.Unix(1_800_000_000, 0), body: manifest.Body{Authorities: []manifest.Authority{{Name: "north"}}}}
	b := &w.body
	for i := range w.desks {
		b.Hosts, b.Agents = append(b.Hosts, manifest.Host{Name: fmt.Sprint("d", i)}), append(b.Agents, manifest.Agent{Name: fmt.Sprint("d", i), Host: manifest.HostID(i)})
		b.Grants = append(b.Grants, manifest.Grant{Agent: manifest.AgentID(i), LimitKW: 1000 * limitMW, AloneKW: 1000 * limitMW, Rotation: time.Minute})
	}
	b.Hosts = append(b.Hosts, manifest.Host{Name: "substation", Key: substationKey.Public()})
	for i, load := range mw {
		if i%perGateway == 0 {
			b.Agents, w.gateways = append(b.Agents, manifest.Agent{Name: fmt.Sprint("g", len(w.gateways)), Host: 2}), append(w.gateways, &gateway{})
		}
		name := fmt.Sprint("f", i)
		b.Feeders = append(b.Feeders, manifest.Feeder{Name: name, UsualKW: uint64(1000 * load), Ordered: load > 0, Gateways: []manifest.AgentID{manifest.AgentID(len(b.Agents) - 1)}})
		w.breakers = append(w.breakers, &breaker{Breaker: report.Breaker{Name: name, Position: report.Closed, Untripped: true}, mw: load})
	}
	w.table, w.ledger.Board = step.NewTable(b, "north"), new(step.Board)
	w.start(0, desk.Memory{})
	w.start(1, desk.Memory{})
	w.report()
	return w
}

func tens(n int) []float64 { return slices.Repeat([]float64{10}, n) }

// start gives a desk a copy of a memory, and the last hour's steps one by one, from the newest.
func (w *world) start(i int, memory desk.Memory) {
	w.desks[i] = desk.New(w.table, []string{fmt.Sprint("d", i)}, stored(memory), w.now)
	w.desks[i].TableAt = func(time.Time) *step.Table { return w.tableBefore }
	for _, given := range slices.Backward(w.directed) {
		w.desks[i].Directed(given, w.now)
	}
	w.desks[i].PastRead = true
	for _, m := range slices.Backward(w.saved) {
		if w.now.Sub(m.Opened) < time.Hour {
			w.desks[i].Saved(w.now, m)
		}
	}
}

func stored(memory desk.Memory) (read desk.Memory) {
	if err := json.Unmarshal(tooltest.Must(json.Marshal(memory)), &read); err != nil {
		panic(err)
	}
	return read
}

func (w *world) order(i int, mw float64, rotate time.Duration) *qmeshv1.OrderResponse {
	w.Helper()
	return w.give(i, &qmeshv1.OrderRequest{Mw: &mw, RotateS: uint32(rotate.Seconds())})
}

func (w *world) give(i int, request *qmeshv1.OrderRequest) *qmeshv1.OrderResponse {
	w.Helper()
	w.now = w.now.Add(time.Second)
	w.spare(i, request)
	first, plan, err := w.desks[i].Plan(fmt.Sprint("d", i), request, w.now)
	if err != nil {
		w.Fatal(err)
	}
	w.propose(i, first)
	return plan
}

func (w *world) motion(i int, s *step.Step) *step.Motion {
	name := fmt.Sprint("d", i)
	round := step.Round{Slot: uint64(w.now.Unix()), ID: s.MotionID("x"), Opener: name, Proposer: name, Opened: w.now, Deadline: w.now, Expires: w.now.Add(step.ValidFor)}
	return tooltest.Must(step.Read(round, s.Body(), step.Options(), false))
}

// cross waits for a desk's next step, and has the other give an order in the slot before. The voters agree to each before they know the other.
// If the order's tally is slow, everybody takes the step first. It reports whether a step came.
func (w *world) cross(mw float64, rotate time.Duration, slow bool) bool {
	for range desk.TakeOverAfter / time.Second {
		w.now = w.now.Add(time.Second)
		w.report()
		for i, d := range w.desks {
			if next, _ := d.Next(w.now); next != nil {
				first, _, err := w.desks[1-i].Plan(fmt.Sprint("d", 1-i), &qmeshv1.OrderRequest{Mw: &mw, RotateS: uint32(rotate.Seconds())}, w.now)
				newer := w.motion(1-i, tooltest.Must(first, err))
				if w.now = w.now.Add(time.Second); slow {
					w.save(w.motion(i, next), true)
					w.save(newer, true)
				} else {
					w.save(newer, true)
					w.save(w.motion(i, next), false)
				}
				return true
			}
		}
	}
	return false
}

func (w *world) propose(i int, s *step.Step) {
	m := w.motion(i, s)
	if w.stopped {
		return
	}
	if err := w.table.Vote(m, &w.ledger, false); err != nil {
		w.Fatalf("an honest desk's step was refused: %v", err)
	}
	if w.sag && w.table.Vote(m, &w.ledger, true) != nil || w.mostNamed > 0 && len(m.Off()) > w.mostNamed {
		w.desks[i].Held()
		return
	}
	w.save(m, true)
}

func (w *world) save(m *step.Motion, obeyed bool) {
	w.saved = append(w.saved, m)
	w.ledger.Add(w.table, m)
	w.tell(func(d *desk.Desk, now time.Time) { d.Saved(now, m) })
	for at, b := range w.breakers {
		if m.Action(at) != step.Release {
			b.release = nil
		} else if b.release == nil {
			b.release = m
		}
		if g := w.gateways[at/perGateway]; !g.cut && (!g.elder || len(m.Words) == 0) {
			if m.Outranks(&g.standing) {
				g.standing = *m
			}
			if g.step = w.ledger.Newest().Slot; obeyed && (b.Order == nil || b.Order.Slot != m.Slot+1) && w.table.Lists(at) {
				b.pretends = g.watchOnly
				w.obey(b, m, m.Action(at))
			}
		}
	}
	w.report()
}

func (w *world) obey(b *breaker, m *step.Motion, action step.Action) {
	order := &report.Order{Authority: "north", Slot: m.Slot, ID: m.ID, Before: b.Position, MWBefore: &b.mw, Stage: report.Done, Took: w.now}
	switch {
	case action == step.Trip:
		b.Order, order.Wants, b.Hold, b.Alarm = order, report.Open, true, ""
		w.trip(b)
	case action == step.Release && b.named:
		b.Order, order.Wants, b.Hold, b.Alarm = order, report.Closed, false, ""
		order.Slot, order.ID = b.release.Slot, b.release.ID
		switch {
		case b.Position == report.Closed && (!b.isOpen() || b.believed):
		case !b.Permit || b.LockedOut || b.OtherShed || b.release.Withdraws:
			order.Stage, order.Took = report.Barred, time.Time{}
		case w.sag, b.unguarded, w.now.After(b.release.Expires): // The close waits, until its step expires.
			order.Stage, order.Took = report.Due, time.Time{}
		default:
			b.Position, b.Moved, b.Permit, b.moves = report.Closed, w.now, false, append(b.moves, w.now)
			b.Untripped = true
		}
	}
	b.named = action != step.Release
}

func (w *world) trip(b *breaker) {
	switch {
	case b.Position == report.Open:
	case b.stuck:
		b.Alarm, b.Order.Stage, b.Order.Took = "missed", report.Sent, time.Time{}
	default:
		if b.Order.Stage, b.Order.Took = report.Sent, (time.Time{}); b.shows.IsZero() {
			b.shows, b.moves, b.Untripped = w.now.Add(b.lag), append(b.moves, w.now), false
		}
		w.show(b)
	}
}

// show lets a contact follow its breaker if it is time, and reports whether it was.
func (w *world) show(b *breaker) bool {
	if b.shows.IsZero() || w.now.Before(b.shows) {
		return false
	}
	if b.Position, b.Moved, b.Permit, b.shows = report.Open, w.now, true, (time.Time{}); b.Order.Wants == report.Open {
		b.Order.Stage, b.Order.Took = report.Done, w.now
	}
	return true
}

// tick lets a second pass, and reports whether a contact or a meter has moved.
func (w *world) tick() (moved bool) {
	w.now = w.now.Add(time.Second)
	for _, b := range w.breakers {
		moved = w.show(b) || moved || len(b.moves) > 0 && w.now.Sub(b.moves[len(b.moves)-1]) == b.meterLag
	}
	return moved
}

func (b *breaker) isOpen() bool {
	return (b.Position == report.Open || !b.shows.IsZero()) && !b.pretends
}

// byHand has a person switch a breaker.
func (w *world) byHand(at int, to report.Position) {
	b := w.breakers[at]
	if b.Position, b.Moved, b.Permit = to, w.now, false; b.Order != nil && b.Order.Stage == report.Done {
		b.Order.Undone = b.Order.Undone || b.Order.Wants != to
	} else if b.Order != nil && b.Order.Wants == to {
		b.Order.Stage, b.Order.Took, b.Alarm = report.Done, w.now, ""
	}
	b.Untripped = b.Untripped || to == report.Closed
	w.report()
}

func (w *world) running() []*desk.Desk {
	return slices.DeleteFunc(slices.Clone(w.desks[:]), func(d *desk.Desk) bool { return d == nil })
}

func (w *world) tell(hear func(d *desk.Desk, now time.Time)) {
	for _, d := range w.running() {
		hear(d, w.now)
	}
	if w.astray != nil {
		w.astray.Next(w.now.Add(w.skew))
		hear(w.astray, w.now.Add(w.skew))
	}
}

func (w *world) wordOf(gateway int) *step.Word {
	g := w.gateways[gateway]
	word := &step.Word{Rank: g.standing.Rank()}
	for at, b := range w.breakers {
		if at/perGateway == gateway && w.table.Lists(at) && b.Untripped && g.standing.Action(at) == step.Release {
			word.Feeders = append(word.Feeders, at)
		}
	}
	if g.word == nil || g.word.Rank != word.Rank || !slices.Equal(g.word.Feeders, word.Feeders) {
		signature := substationKey.Sign(step.WordDigest(keys.Hash{}, fmt.Sprint("g", gateway), word.Claim("north")))
		g.word, word.Signature = word, signature[:]
	}
	return g.word
}

func (w *world) report() {
	w.reported, w.sheds = w.now, false
	dropped := slices.DeleteFunc(w.ledger.Feeders(), func(at int) bool { return w.ledger.Newest().Action(at) != step.Release })
	for i, g := range w.gateways {
		r := &report.Report{Sent: w.now, Steps: map[string]uint64{"north": g.step}, WatchOnly: g.watchOnly}
		if !g.elder {
			r.Explains, r.Boards = true, w.boardOf(g)
			r.Signs, r.Counted, r.Words = true, map[string][]int{"north": dropped}, map[string]*step.Word{"north": w.wordOf(i)}
		}
		for _, b := range w.breakers[i*perGateway : min(len(w.breakers), (i+1)*perGateway)] {
			lags := len(b.moves) > 0 && w.now.Sub(b.moves[len(b.moves)-1]) < b.meterLag
			if b.MW = new(b.mw); (b.Position == report.Open || b.isOpen()) != lags {
				b.MW = new(0.0)
			}
			told := b.Breaker
			told.Untripped = told.Untripped && !g.elder
			if b.Order != nil {
				told.Order = new(*b.Order)
			}
			r.Breakers = append(r.Breakers, told)
		}
		r.Sheds = !g.elder && slices.ContainsFunc(r.Breakers, func(b report.Breaker) bool { return b.Hold })
		if w.sheds = w.sheds || r.Sheds; g.lie != nil {
			g.lie(r)
		}
		if !g.cut && !w.deaf {
			w.tell(func(d *desk.Desk, now time.Time) { d.Reported(fmt.Sprint("g", i), r, now) })
		}
	}
}

// run calls each check after every second.
func (w *world) run(length time.Duration, checks ...func()) {
	w.Helper()
	for range length / time.Second {
		if w.tick() || w.now.Second() == 0 || w.sheds && w.now.Sub(w.reported) >= report.EveryInAShed {
			w.report()
		}
		for _, d := range w.running() {
			if !w.stopped {
				d.InTouch(w.now)
			}
		}
		for i, d := range w.desks {
			if d == nil {
				continue
			}
			if next, _ := d.Next(w.now); next != nil {
				w.propose(i, next)
				break
			}
			if w.carries && !w.stopped {
				if next := d.NextDirective(w.now); next != nil {
					w.enact(i, next)
					break
				}
			}
		}
		for _, check := range checks {
			check()
		}
	}
}

// off goes by the breakers, and by no report.
func (w *world) off() (names string, mw float64) {
	for _, b := range w.breakers {
		if b.isOpen() {
			names, mw = names+" "+b.Name, mw+b.mw
		}
	}
	return strings.TrimSpace(names), mw
}

func (w *world) wantOff(want string) {
	w.Helper()
	if got, _ := w.off(); got != want {
		w.Fatalf("%q are open, want %q\n%v", got, want, w.running()[0].View(w.now, false))
	}
}

// within checks that the load off stays within bounds.
func (w *world) within(least, most float64) func() {
	return func() {
		if names, mw := w.off(); mw < least || mw > most {
			w.Fatalf("%v MW are off (%s), want %v to %v", mw, names, least, most)
		}
	}
}

// wantView checks the totals, and that each concern begins as given.
func (w *world) wantView(i int, ordered, off float64, concerns ...string) {
	w.Helper()
	v := w.desks[i].View(w.now, false)
	if v.GetOrderedMw() != ordered || v.GetOffMw() != off || !slices.EqualFunc(v.GetConcerns(), concerns, strings.HasPrefix) {
		w.Fatalf("desk %d shows %v\nwant %v ordered, %v off and %q", i, v, ordered, off, concerns)
	}
}

func (w *world) view(i int) *qmeshv1.SheddingView { return w.desks[i].View(w.now, false) }

func (w *world) wantConcern(i int, begins string) {
	w.Helper()
	if concerns := w.view(i).GetConcerns(); !slices.ContainsFunc(concerns, func(c string) bool { return strings.HasPrefix(c, begins) }) {
		w.Errorf("desk %d says %q, want %q", i, concerns, begins)
	}
}

func (w *world) wantMoves(at, want int) {
	w.Helper()
	if b := w.breakers[at]; len(b.moves) != want {
		w.Errorf("the mesh has switched %s at %v, want %d times", b.Name, b.moves, want)
	}
}

// group takes one letter for each feeder.
func (w *world) group(letters string) {
	for at, letter := range letters {
		w.body.Feeders[at].Group = string(letter)
	}
}
