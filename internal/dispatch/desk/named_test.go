package desk_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const openIt, closeIt = qmeshv1.DirectRequest_ACTION_OPEN, qmeshv1.DirectRequest_ACTION_CLOSE

// switchByName moves a breaker at once, unless it is stuck, locked out or out of reach.
func (w *world) switchByName(given *step.Directive) {
	at, wants := given.Feeders[0], map[step.Verb]report.Position{step.Open: report.Open, step.Close: report.Closed}[given.Do]
	b := w.breakers[at]
	if w.carries = true; w.gateways[at/perGateway].cut {
		return
	}
	b.Order = &report.Order{Authority: "north", Slot: given.Slot, ID: given.ID, Wants: wants, Before: b.Position, Stage: report.Done, Took: w.now}
	switch {
	case b.Position == wants:
	case wants == report.Closed && b.LockedOut:
		b.Order.Stage, b.Why = report.Barred, "its lockout is set"
	case b.stuck:
		b.Order.Stage = report.Sent
	default:
		b.Position, b.Moved, b.Permit = wants, w.now, false
	}
}

func (w *world) byName(i int, action qmeshv1.DirectRequest_Action, at int) (*qmeshv1.DirectResponse, error) {
	given, err := w.desks[i].Direct(fmt.Sprint("d", i), &qmeshv1.DirectRequest{Action: action, Feeder: w.breakers[at].Name}, w.now)
	if err != nil {
		return nil, err
	}
	response, _ := w.desks[i].Outcome(w.enact(i, given), w.now)
	return response, nil
}

// byName switches a breaker that no order has off, and wants the answer to be true and the limit to hold.
func (s *shift) byName(i int, action qmeshv1.DirectRequest_Action, at int) {
	b := s.breakers[at]
	if s.desks[i] == nil || s.stopped || b.isOpen() != s.named[at] || b.named || s.gateways[at/perGateway].watchOnly {
		return
	}
	if s.tick() {
		s.report()
	}
	s.judge()
	response, err := s.world.byName(i, action, at)
	if err != nil {
		return
	}
	if response.GetDone() && b.isOpen() != (action == openIt) {
		s.fail("the answer on %s is %v", b.Name, response)
	}
	var off float64
	for other, b := range s.breakers {
		if f := s.body.Feeders[other]; b.isOpen() && f.Ordered && (i == 0 || f.Group == "A") {
			off += b.mw
		}
	}
	f := s.body.Feeders[at]
	if action == openIt && (off > []float64{chiefMW, juniorAloneMW}[i] || !f.Ordered || s.spared[at] || i == 1 && f.Group != "A") || action == closeIt && s.downBy != [2]bool{} {
		s.fail("d%d may not switch %s", i, b.Name)
	}
	s.named[at], s.wasOpen[at] = b.isOpen(), b.isOpen()
}

func (w *world) wantByName(action qmeshv1.DirectRequest_Action, at int, done bool, says string) {
	w.Helper()
	if response, err := w.byName(0, action, at); response.GetDone() != done || !strings.Contains(fmt.Sprint(response.GetNotes(), err), says) {
		w.Fatalf("%v of f%d gets %v, %v", action, at, response, err)
	}
}

func TestBreakerThatIsOpenByNameCountsAgainstTheLimitUntilItIsSeenClosed(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.wantByName(openIt, 0, true, "")
	if w.wantView(1, 0, 0); w.view(1).GetFeeders()[0].GetState() != qmeshv1.FeederView_STATE_OPENED {
		t.Errorf("it reads %v", w.view(1))
	}
	w.order(1, 20, 0)
	w.run(time.Minute, w.within(20, 20))
	w.wantByName(openIt, 5, false, "20 MW count as off already")
	w.breakers[0].LockedOut = true
	w.wantByName(closeIt, 0, false, "its lockout is set")
	w.run(time.Minute)
	w.wantOff("f0 f1")
	w.breakers[0].LockedOut = false
	w.wantByName(closeIt, 0, true, "")
	w.run(time.Minute, w.within(10, 20))
	w.wantView(1, 20, 20)
}

func TestLoadTransferNeedsNoRoomForBothBreakers(t *testing.T) {
	w := newWorld(t, 10, tens(2)...)
	w.wantByName(openIt, 0, true, "")
	w.wantByName(closeIt, 0, true, "")
	w.wantByName(openIt, 1, true, "")
	w.wantByName(closeIt, 1, true, "")
	w.wantByName(openIt, 0, false, "would be tripped within 1m")
}

func TestSwitchingByNameIsDoneOnlyOnTheContactsWord(t *testing.T) {
	w := newWorld(t, 100, 0, 10, 10, 10, 10, 10, 10)
	w.breakers[1].stuck, w.gateways[1].cut, w.gateways[2].watchOnly = true, true, true
	w.spare(0, &qmeshv1.OrderRequest{Except: []string{"f6"}})
	for at, says := range []string{"is exempt", "reads closed", "nothing says where", "nothing says where", "only watches", "only watches", "is spared"} {
		w.wantByName(openIt, at, false, says)
	}
}

func TestSwitchingByNameIsDoneBehindALaterOrderOnlyIfThatUndoesNothing(t *testing.T) {
	for later, done := range map[report.Order]bool{
		{Wants: report.Closed, Stage: report.Done}: true, {Wants: report.Open, Stage: report.Barred}: true,
		{Wants: report.Open, Stage: report.Due}: false, {Wants: report.Open, Stage: report.Sent}: false,
	} {
		w := newWorld(t, 100, tens(2)...)
		w.gateways[0].lie = func(r *report.Report) {
			if b := &r.Breakers[0]; b.Order != nil {
				b.Order, b.ByHand = &later, []report.Order{*b.Order}
			}
		}
		w.wantByName(closeIt, 0, done, map[bool]string{false: "another order has come"}[done])
	}
}

func TestPlanDoesNotPromiseToRestoreAFeederThatIsOpenByName(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.order(0, 20, 0)
	w.run(10 * time.Second)
	w.wantByName(openIt, 0, true, "")
	if plan := w.order(0, 0, 0); len(plan.GetRestore()) != 1 || !strings.Contains(fmt.Sprint(plan.GetWarnings()), "until `qmesh close`: f0") {
		t.Errorf("the plan is %v", plan)
	}
}

func TestStandbyOfTheSameAgentDoesNotHideItsClosersWord(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.wantByName(openIt, 0, true, "")
	w.gateways[0].lie = func(r *report.Report) {
		for _, d := range w.desks {
			d.Reported("g0", r, w.now)
		}
		board := r.Boards["north"]
		board.Closed, r.Breakers[0].Standby = nil, true
		r.Boards = map[string]report.Board{"north": board}
	}
	w.wantByName(closeIt, 0, true, "")
	if w.run(10 * time.Second); w.desks[1].Board.OpenedBy(0).Slot > 0 {
		t.Error("it still counts as open by name")
	}
}

func TestWordOfAGatewayThatStandsByForAnotherBreakerIsNotCarriedForEver(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.breakers[1].Standby = true
	w.wantByName(openIt, 0, true, "")
	w.wantByName(closeIt, 0, true, "")
	w.run(time.Minute)
	saved := len(w.directed)
	if w.run(5 * time.Minute); len(w.directed) > saved {
		t.Errorf("%d more directives are saved", len(w.directed)-saved)
	}
}

func TestSwitchingByNameIsNotDoneWhileALaterOneBehindAStepMayUndoIt(t *testing.T) {
	for slots, done := range map[int]bool{1: false, -1: true} {
		w := newWorld(t, 100, tens(2)...)
		w.gateways[0].lie = func(r *report.Report) {
			if b := &r.Breakers[0]; b.Order != nil {
				other := report.Order{Authority: "north", Slot: b.Order.Slot + uint64(slots), Wants: report.Open, Stage: report.Sent}
				b.Order, b.ByHand = &report.Order{Wants: report.Closed, Stage: report.Barred}, []report.Order{*b.Order, other}
			}
		}
		w.wantByName(closeIt, 0, done, "")
	}
}

func TestHoldThatHasMovedWithItsFeederIsSavedInTheNewAuthority(t *testing.T) {
	for name, c := range map[string]struct{ moved, closed, old, saved bool }{
		"it has moved":                  {moved: true, saved: true},
		"its gateway only says so":      {},
		"a person has closed it":        {moved: true, closed: true},
		"a gateway is of version 7 yet": {moved: true, old: true},
	} {
		w := newWorld(t, 100, tens(4)...)
		before := w.body
		if before.Feeders = slices.Clone(before.Feeders); c.moved {
			before.Feeders[0].Authority = 1
		}
		w.body.Number++
		w.tableBefore, w.carries = step.NewTable(&before, "north"), !c.closed
		w.publish()
		if !c.closed {
			w.byHand(0, report.Open)
		}
		w.gateways[0].board.Adopt(step.Standing{Opened: step.Marked{0: 1}}, w.now)
		w.gateways[1].lie = func(r *report.Report) { r.Explains = !c.old }
		w.report()
		if given := w.desks[1].NextDirective(w.now); (given != nil && given.Do == step.Inherited) != c.saved {
			t.Errorf("if %s, it gives %+v", name, given)
		}
		if !c.saved {
			continue
		}
		w.run(3 * time.Minute)
		if len(w.directed) != 1 || w.ledger.Board.OpenedBy(0).Slot != w.directed[0].Slot {
			t.Errorf("the directives are %v", w.directed)
		}
		w.byHand(0, report.Closed)
		if w.run(10 * time.Second); w.ledger.Board.OpenedBy(0).Slot != 0 {
			t.Error("it is still held once it has closed")
		}
	}
}
