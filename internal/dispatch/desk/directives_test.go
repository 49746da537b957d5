package desk_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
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

const standDown, resume = qmeshv1.DirectRequest_ACTION_STAND_DOWN, qmeshv1.DirectRequest_ACTION_RESUME

// The world's gateways obey whatever is saved, and its voters fail the test if they must hold a step. So the desks alone must keep to the directives.

func (w *world) boardOf(g *gateway) map[string]report.Board {
	for _, given := range w.directed {
		if !g.cut {
			g.board.Add(given, w.now)
		}
	}
	b := report.Board{Standing: g.board.Standing(), Stored: g.board.Newest.Slot}
	_, b.Resumed = g.board.Dates(w.now)
	for at, breaker := range w.breakers {
		if slot := b.Opened[at]; slot > 0 && w.gateways[at/perGateway] == g && breaker.Position == report.Closed && !breaker.isOpen() {
			word := step.ClosedWord(at, slot)
			signature := substationKey.Sign(step.WordDigest(keys.Hash{}, fmt.Sprint("g", at/perGateway), word.Claim("north")))
			word.Signature, b.Closed = signature[:], append(b.Closed, word)
		}
	}
	return map[string]report.Board{"north": b}
}

// direct returns nil if the desk refuses, or there is no quorum.
func (w *world) direct(i int, action qmeshv1.DirectRequest_Action) *step.Directive {
	given, err := w.desks[i].Direct(fmt.Sprint("d", i), &qmeshv1.DirectRequest{Action: action}, w.now)
	if err != nil || w.stopped {
		return nil
	}
	return w.enact(i, given)
}

func (w *world) enact(i int, given *step.Directive) *step.Directive {
	w.tick()
	round := w.motion(i, &step.Step{}).Round
	round.ID = given.MotionID("x")
	given = tooltest.Must(step.ReadDirective(round, given.Body(), step.Options(), false))
	if err := w.table.VoteOnDirective(given, &w.ledger, true); err != nil {
		w.Fatalf("an honest desk's directive was refused: %v", err)
	}
	w.directed = append(w.directed, given)
	w.ledger.Board.Add(given, w.now)
	if w.ledger.AddDirective(given); given.Switches() {
		w.switchByName(given)
	}
	for at, b := range w.breakers {
		b.OtherShed = w.ledger.Board.OpenedBy(at).Slot > 0
	}
	w.tell(func(d *desk.Desk, now time.Time) { d.Directed(given, now) })
	w.report()
	return given
}

// spare saves the directives that an order asks for, and returns them.
func (w *world) spare(i int, request *qmeshv1.OrderRequest) []*step.Directive {
	needed, _ := w.desks[i].Sparing(fmt.Sprint("d", i), request, w.now) // The plan fails too.
	for _, given := range needed {
		w.enact(i, given)
	}
	return needed
}

func (w *world) wantOutcome(given *step.Directive, done bool, unconfirmed string) {
	w.Helper()
	if r, _ := w.running()[0].Outcome(given, w.now); r.GetDone() != done || strings.Join(r.GetUnconfirmed(), " ") != unconfirmed {
		w.Errorf("the outcome of %s is %v", given.Body(), r)
	}
}

func TestStandDownEndsARotationAtEveryHostAndAResumeDoesNotBringItBack(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 20, time.Minute)
	w.run(10 * time.Second)
	w.wantOutcome(w.direct(0, standDown), true, "")
	w.desks[0] = nil
	w.byHand(0, report.Closed)
	w.run(2 * time.Minute)
	w.wantOff("f1")
	w.wantConcern(1, "STANDS DOWN, as ordered by d0")
	w.start(0, desk.Memory{})
	w.wantOutcome(w.direct(0, resume), true, "")
	w.run(2 * time.Minute)
	w.wantOff("f1")
	w.wantConcern(0, "a stand-down has ended the order, and its feeders stay as they are. Order again")
	w.order(1, 0, 0)
	w.run(time.Minute)
	w.wantOff("")
	w.wantView(0, 0, 0)
}

func TestAnotherAuthoritysResumeMakesNoSoundFeederReadAsFailed(t *testing.T) {
	for name, want := range map[string]struct {
		late   bool
		failed int
	}{"it is known": {false, 0}, "it crosses the step": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(6)...)
			w.order(0, 20, time.Minute)
			w.run(10 * time.Second)
			resumed := w.now
			w.breakers[2].stuck = true // Its gateway refuses the trip.
			w.gateways[1].lie = func(r *report.Report) {
				if o := r.Breakers[0].Order; o != nil && o.Stage == report.Sent {
					o.Stage = report.Barred
				}
				if !want.late || w.breakers[2].Order != nil {
					r.Boards["south"] = report.Board{Resumed: resumed}
				}
			}
			w.report()
			w.run(80 * time.Second)
			w.wantConcern(0, "another authority's stand-down has ended the order at these gateways, so give it again: g1")
			v := w.view(0)
			failed := slices.DeleteFunc(v.GetFeeders(), func(f *qmeshv1.FeederView) bool { return f.GetState() != qmeshv1.FeederView_STATE_FAILED_TO_OPEN })
			if len(failed) != want.failed || v.GetOffMw() != 20 {
				t.Errorf("%v MW are off, and these have failed: %v", v.GetOffMw(), failed)
			}
			w.breakers[2].stuck = false
			w.order(0, 0, 0)
			if w.run(2 * time.Minute); len(w.view(0).GetReminders()) > 0 {
				t.Errorf("it reminds of %q", w.view(0).GetReminders())
			}
			w.order(0, 60, 0)
			w.run(time.Minute)
			w.wantView(0, 60, 60)
		})
	}
}

func TestOrderInAStandDownTakesOnlyItsFirstStepAndClosesNothing(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.direct(1, standDown)
	w.breakers[0].stuck = true
	if plan := w.order(0, 30, time.Minute); !strings.Contains(fmt.Sprint(plan.GetWarnings()), "only its first step") {
		t.Errorf("the plan warns of %q", plan.GetWarnings())
	}
	w.run(3 * time.Minute)
	if plan := w.order(0, 10, 0); len(plan.GetRestore()) > 0 {
		t.Errorf("the plan would restore %v", plan.GetRestore())
	}
	w.run(time.Minute)
	w.wantOff("f1 f2")
	if _, _, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(0.0)}, w.now); !strings.Contains(fmt.Sprint(err), "a resume by d1") {
		t.Errorf("a restore gets %v", err)
	}
}

func TestStandDownNamesEachGatewayThatHasNotConfirmedIt(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.gateways[0].cut, w.gateways[2].elder = true, true
	given := w.direct(0, standDown)
	w.wantOutcome(given, false, "g0 g2")
	w.wantConcern(1, "these gateways have not confirmed that they stand down: g0, g2")
	w.wantOutcome(w.direct(1, resume), false, "")
	w.wantConcern(1, "STANDS DOWN")
}

func TestDeskWithNoMemoryAndNoHistoryGoesByMostGatewaysAndRepeatsWhatStands(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.direct(0, standDown)
	w.directed = nil
	w.start(1, desk.Memory{})
	w.desks[1].PrunedBefore = w.now
	w.gateways[0].lie = func(r *report.Report) { r.Boards["north"] = report.Board{Unsure: true} }
	w.report()
	w.wantConcern(1, "STANDS DOWN, as ordered by d0")
	if recap := w.enact(1, w.desks[1].NextDirective(w.now)); !slices.Equal(recap.Standing.Givers(), []string{"d0"}) || w.desks[1].NextDirective(w.now) != nil {
		t.Errorf("it repeats %s, or does so at once again", recap.Body())
	}
}

func TestAgentsOfOneHostCannotMakeADeskStandDown(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	lie := &report.Report{Signs: true, Boards: map[string]report.Board{"north": {Standing: step.Standing{Down: map[string]step.Mark{"d1": {Slot: 1 << 60}}}}}}
	for i := range 8 {
		w.body.Agents = append(w.body.Agents, manifest.Agent{Name: fmt.Sprint("liar", i)})
		w.desks[0].Reported(fmt.Sprint("liar", i), lie, w.now)
	}
	if w.desks[0].Reported("g0", lie, w.now); len(w.view(0).GetStandDowns()) > 0 {
		t.Errorf("it shows %v", w.view(0))
	}
}

func TestNobodyWhoIsUnsureSaysThatNothingStandsButAPerson(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.desks[0].PrunedBefore = w.now
	for _, g := range w.gateways {
		g.lie = func(r *report.Report) { r.Boards["north"] = report.Board{Unsure: true} }
	}
	w.report()
	w.wantConcern(0, "these gateways cannot tell")
	if next := w.desks[0].NextDirective(w.now); next != nil {
		t.Errorf("it says %s", next.Body())
	}
	if given := w.direct(0, resume); given == nil || given.Do != step.Recap {
		t.Errorf("a resume gives %+v", given)
	}
}

func TestUpgradedDeskTellsGatewaysThatNothingStandsHoweverMuchIsPrunedOrUnread(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	for _, g := range w.gateways {
		g.lie = func(r *report.Report) { r.Boards["north"] = report.Board{Unsure: true} }
	}
	w.desks[0] = desk.New(w.table, []string{"d0"}, desk.Memory{Turns: map[int]*desk.Turn{}}, w.now)
	w.desks[1] = desk.New(w.table, []string{"d1"}, desk.Memory{}, w.now)
	w.desks[0].PrunedBefore = w.now.Add(-time.Hour)
	if w.report(); w.desks[0].NextDirective(w.now) == nil || w.desks[1].NextDirective(w.now) != nil || w.direct(1, resume) != nil {
		t.Error("the upgraded desk gives no recap, or the blank one does")
	}
	if w.run(step.Lapse); w.direct(1, resume) == nil {
		t.Error("a history that stays unread leaves no way out")
	}
}

func TestDrawnShiftsKeepToTheDirectives(t *testing.T) {
	tooltest.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*stories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			playDirectives(t, seed)
		})
	}
}

func playDirectives(t *testing.T, seed uint64) {
	s := newShift(t, rand.New(rand.NewPCG(seed, 3)))
	if s.directs, s.spared, s.named = true, map[int]bool{}, map[int]bool{}; seed%2 == 0 {
		s.roughen()
	}
	s.play()
}

// account is what the judge knows of the directives.
type account struct {
	// downBy says which dispatchers have stood down, and seconded when each last resumed in vain.
	downBy   [2]bool
	seconded [2]time.Time
	// halted is set from a stand-down until an order after its end. justOrdered is set while an order's first step is judged.
	halted, justOrdered bool
	// named holds the breakers that are open by name.
	spared, named map[int]bool
}

func (s *shift) directives(i, at int, coin bool) []happening {
	return []happening{
		{"a stand-down", func() {
			if s.desks[i] != nil && s.direct(i, standDown) != nil {
				s.downBy[i], s.seconded, s.halted = true, [2]time.Time{}, true
			}
		}},
		{"a resume", func() { s.resume(i) }},
		{"a resume", func() { s.resume(i) }},
		{"a breaker is opened by name", func() { s.byName(i, openIt, at) }},
		{"a breaker is closed by name", func() {
			if s.named[at] {
				s.byName(i, closeIt, at)
			}
		}},
		{"a host's clock is wrong", func() { s.setClock(i) }},
		{"a feeder is spared", func() { s.except(i, at, true) }},
		{"a feeder is spared or included", func() { s.except(i, at, coin) }},
	}
}

// setClock has some things happen before the clock is put right. A desk that is started meanwhile takes its place.
func (s *shift) setClock(i int) {
	if s.desks[i] == nil || s.astray != nil {
		return
	}
	s.astray, s.desks[i] = s.desks[i], nil
	s.skew = []time.Duration{-time.Hour, -2 * time.Minute, -20 * time.Second, 20 * time.Second, time.Hour}[s.draw.IntN(5)]
	s.Logf("%d: it is off by %v", s.now.Unix(), s.skew)
	for range 1 + s.draw.IntN(4) {
		s.strike()
		s.run(time.Duration(s.draw.IntN(20))*time.Second, s.judge)
	}
	s.Logf("%d: the clock is put right", s.now.Unix())
	s.desks[i], s.astray = cmp.Or(s.desks[i], s.astray), nil
	s.desks[i].Next(s.now)
}

func (s *shift) except(i, at int, spare bool) {
	request := &qmeshv1.OrderRequest{Include: []string{s.breakers[at].Name}}
	if spare {
		request.Except, request.Include = request.GetInclude(), nil
	}
	if s.desks[i] != nil && !s.stopped && len(s.spare(i, request)) > 0 {
		s.spared[at] = spare
	}
}

func (s *shift) resume(i int) {
	if s.desks[i] == nil || s.direct(i, resume) == nil {
		return
	}
	if s.downBy[i], s.seconded[i] = false, s.now; s.now.Sub(s.seconded[1-i]) < step.Lapse {
		s.downBy = [2]bool{}
	}
}

// endDirectives returns the breakers that it leaves open by name, since a step names them too.
func (s *shift) endDirectives() (left []int) {
	if s.directs {
		s.resume(0)
		s.resume(1)
		for at := range s.breakers {
			if s.named[at] && s.breakers[at].named {
				left = append(left, at)
			} else if s.named[at] {
				s.byName(0, closeIt, at)
			}
		}
	}
	return left
}

func (s *shift) noteOrder(given bool) {
	s.justOrdered, s.halted = given, s.halted && (!given || s.downBy != [2]bool{})
}

// forbids says why a breaker should not have moved to where it is.
func (s *shift) forbids(at int) string {
	if s.named[at] {
		return "though it is open by name"
	}
	if s.spared[at] && s.breakers[at].isOpen() {
		return "though it is spared"
	}
	if s.halted && (!s.justOrdered || !s.breakers[at].isOpen()) {
		return "in a stand-down or under an order from before its end"
	}
	return ""
}

func (s *shift) judgeDirectives() {
	s.justOrdered = false
	for _, d := range s.running() {
		var shown [2]bool
		v := d.View(s.now, false)
		for _, f := range v.GetFeeders() {
			if isSpared := s.spared[int(f.GetNumber())]; f.GetState() == map[bool]qmeshv1.FeederView_State{true: qmeshv1.FeederView_STATE_FAILED_TO_OPEN, false: qmeshv1.FeederView_STATE_SPARED}[isSpared] {
				s.fail("%s shows %v", d.Dispatchers, f)
			}
		}
		for _, down := range v.GetStandDowns() {
			shown[down.GetDispatcher()[1]-'0'] = true
		}
		if shown != s.downBy {
			s.fail("%s shows the stand-downs %v, and not %v", d.Dispatchers, shown, s.downBy)
		}
	}
}

func TestDeskThatHasMissedTheEndOfADirectiveTakesItFromMostGatewaysOnly(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.spare(0, &qmeshv1.OrderRequest{Except: []string{"f1"}})
	w.wantByName(openIt, 0, true, "")
	w.direct(0, standDown)
	for _, g := range w.gateways[:2] {
		g.lie = func(r *report.Report) { r.Boards["north"] = report.Board{Stored: 1 << 60} }
	}
	w.report()
	w.run(time.Minute)
	w.wantConcern(1, "STANDS DOWN")

	w.gateways[0].lie, w.gateways[1].lie = nil, nil
	memory := stored(w.desks[1].Memory)
	w.desks[1] = nil
	w.direct(0, resume)
	w.spare(0, &qmeshv1.OrderRequest{Include: []string{"f1"}})
	w.wantByName(closeIt, 0, true, "")
	w.run(time.Minute)
	w.directed = nil // They are pruned.
	w.start(1, memory)
	w.desks[1].PrunedBefore = w.now
	w.report()
	w.run(20 * time.Second)
	w.wantView(1, 0, 0)
	w.order(1, 20, 0)
	w.wantOff("f0 f1")
}

func TestFeederThatOnlyItsGatewayStillSparesCanBeIncluded(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	w.spare(0, &qmeshv1.OrderRequest{Except: []string{"f0"}})
	w.gateways[0].cut = true
	include := &qmeshv1.OrderRequest{Include: []string{"f0"}}
	w.spare(0, include)
	w.directed, w.gateways[0].cut = nil, false
	if w.report(); len(w.spare(0, include)) != 1 || w.gateways[0].board.Spares(0) {
		t.Error("its gateway is not told")
	}
}

func TestBreakerThatIsOpenByNameAndInAStepOutlastsTheRestore(t *testing.T) {
	tooltest.Slow(t)
	playDirectives(t, 905933317)
}

func TestShiftWithASecondResumeForAGatewayThatIsCutOff(t *testing.T) {
	tooltest.Slow(t)
	playDirectives(t, 8800133)
}

func TestDeskWhoseClockIsWrongSeesASlowTripThatWasTakenBack(t *testing.T) {
	tooltest.Slow(t)
	for _, seed := range []uint64{409912766, 409914030, 746590688} {
		playDirectives(t, seed)
	}
}

func TestSecondResumeForALaggingGatewayEndsNoOrderThatFollowedTheFirst(t *testing.T) {
	w := newWorld(t, 100, tens(8)...)
	stop := w.direct(0, standDown)
	w.gateways[3].lie = func(r *report.Report) {
		r.Boards["north"] = report.Board{Standing: step.Standing{Down: map[string]step.Mark{"d0": {Slot: stop.Slot}}}}
	}
	w.direct(0, resume)
	w.order(0, 10, time.Minute)
	if w.direct(0, resume) == nil {
		t.Fatal("the lagging gateway gets no resume")
	}
	w.start(1, desk.Memory{})
	w.run(70 * time.Second)
	w.wantOff("f1")
	w.desks[0] = nil
	w.run(time.Minute)
	w.wantOff("f2")
}

func TestOneResumeEndsAStandDownThatWasGivenManyTimes(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	for range 100 {
		w.direct(0, standDown)
	}
	w.wantOutcome(w.direct(0, resume), true, "")
	w.start(1, desk.Memory{})
	w.report()
	w.wantView(1, 0, 0)
}
