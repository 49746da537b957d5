package desk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestSparedFeederComesBackAndStaysOnThroughLaterOrdersUntilItIsIncluded(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, time.Minute)
	w.run(10 * time.Second)
	request := &qmeshv1.OrderRequest{Mw: new(20.0), RotateS: 60, Except: []string{"f0", "f0"}}
	_, shown, _ := w.desks[0].Plan("d0", request, w.now)
	if plan := w.give(0, request); plan.GetDigest() != shown.GetDigest() || shown.GetRestore()[0].GetName() != "f0" || shown.GetSpared()[0].GetName() != "f0" {
		t.Errorf("it showed %v, and then did %v", shown, plan)
	}
	w.run(5*time.Second, w.within(20, 30))
	w.wantOff("f1 f2")
	w.run(5 * time.Minute)
	w.order(0, 0, 0)
	w.run(2 * time.Hour)
	w.start(1, desk.Memory{})
	w.report()
	w.order(1, 40, 0)
	w.run(time.Minute)
	w.wantMoves(0, 2)
	w.wantView(1, 40, 30, "10 MW of the order are not off", "spared, until an order has them under --include: f0")
	if f := w.view(0).GetFeeders()[0]; f.GetState() != qmeshv1.FeederView_STATE_SPARED {
		t.Errorf("it reads %v", f)
	}
	w.give(1, &qmeshv1.OrderRequest{Mw: new(40.0), Include: []string{"f0"}})
	w.wantOff("f0 f1 f2 f3")
}

func TestSparedFeederComesBackThoughNoneCanTakeItsPlace(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 20, 0)
	if plan := w.give(0, &qmeshv1.OrderRequest{Mw: new(20.0), Except: []string{"f1"}}); !strings.Contains(fmt.Sprint(plan.GetWarnings()), "falls 10 MW short") {
		t.Errorf("the plan warns of %q", plan.GetWarnings())
	}
	w.run(5 * time.Second)
	w.wantOff("f0")
}

func TestOrderThatSparesAmissIsRefused(t *testing.T) {
	w := newWorld(t, 100, tens(200)...)
	w.group("AB")
	w.body.Grants[1].Groups = []string{"A"}
	var all []string
	for _, b := range w.breakers {
		all = append(all, b.Name)
	}
	for want, c := range map[string]struct {
		by              string
		except, include []string
	}{
		`no feeder "F0"`: {"d0", []string{"F0"}, nil}, "both spared and included": {"d0", []string{"f0"}, []string{"f0"}},
		"none of the dispatcher's groups": {"d1", []string{"f1"}, nil}, "at most 150": {"d0", all, nil},
	} {
		if _, _, err := w.desks[0].Plan(c.by, &qmeshv1.OrderRequest{Mw: new(10.0), Except: c.except, Include: c.include}, w.now); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSparedFeederThatAStandDownKeepsOffCountsAndIsNotPromisedBack(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, 0)
	w.run(10 * time.Second)
	w.direct(0, standDown)
	request := &qmeshv1.OrderRequest{Mw: new(20.0), Except: []string{"f0"}}
	_, shown, err := w.desks[0].Plan("d0", request, w.now)
	for _, plan := range []*qmeshv1.OrderResponse{tooltest.Must(shown, err), w.give(0, request)} {
		if len(plan.GetOpen())+len(plan.GetRestore()) > 0 || len(plan.GetKeep()) != 2 || plan.GetExpectedMw() != 20 {
			t.Errorf("the plan is %v", plan)
		}
	}
	w.run(time.Minute, w.within(20, 20))
	w.wantConcern(0, "spared, and not back on yet: f0")
	w.direct(0, resume)
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.wantOff("f1 f2")
}

func TestOldOrderSwitchesNothingBetweenANewOnesSparingAndItsFirstStep(t *testing.T) {
	for _, follows := range []bool{true, false} {
		w := newWorld(t, 100, tens(3)...)
		w.give(0, &qmeshv1.OrderRequest{Mw: new(30.0), Except: []string{"f2"}})
		w.run(15 * time.Second)
		w.spare(1, &qmeshv1.OrderRequest{Except: []string{"f0"}, Include: []string{"f2"}})
		w.run(12 * time.Second) // The longest period is 10 s.
		if w.wantOff("f0 f1"); follows {
			w.order(1, 0, 0)
		}
		w.run(time.Minute)
		w.wantOff(map[bool]string{false: "f1 f2"}[follows])
	}
}

func TestRestoreExceptAFeederThatIsOffIsRefusedSinceItWouldCloseThatOneFirst(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.order(0, 20, 0)
	w.run(10 * time.Second)
	if _, _, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(0.0), Except: []string{"f1"}}, w.now); !strings.Contains(fmt.Sprint(err), "run `qmesh open`") {
		t.Errorf("it gets %v", err)
	}
	w.give(0, &qmeshv1.OrderRequest{Mw: new(0.0), Except: []string{"f2"}})
}

func TestExemptFeederThatIsNotWiredReadsAsSparedAndTakesNoClose(t *testing.T) {
	w := newWorld(t, 100, 10, 0)
	w.gateways[0].lie = func(r *report.Report) { r.Breakers = r.Breakers[:1] }
	w.spare(0, &qmeshv1.OrderRequest{Except: []string{"f1"}})
	w.run(2 * time.Minute)
	if f := w.view(0).GetFeeders(); f[len(f)-1].GetState() != qmeshv1.FeederView_STATE_SPARED || f[len(f)-1].GetWhy() == "" {
		t.Errorf("it reads %v", f)
	}
	w.wantByName(closeIt, 1, false, "no command that closes")
}

func TestPlanInAStandDownPromisesNoRelief(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.order(0, 10, 0)
	w.run(2 * time.Minute)
	w.direct(0, standDown)
	if plan := w.order(0, 10, time.Minute); strings.Contains(fmt.Sprint(plan.GetWarnings()), "only until") {
		t.Errorf("it warns of %q", plan.GetWarnings())
	}
}

func TestPlanSaysThatItClosesASparedFeederWhoseLockoutHasBeenCleared(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.order(0, 10, 0)
	w.run(10 * time.Second)
	w.breakers[0].LockedOut = true
	w.give(0, &qmeshv1.OrderRequest{Mw: new(10.0), Except: []string{"f0"}})
	w.run(time.Minute)
	w.breakers[0].LockedOut = false
	w.report()
	if plan := w.order(0, 10, 0); len(plan.GetRestore()) != 1 {
		t.Errorf("the plan is %v", plan)
	}
	w.run(time.Minute)
	w.wantOff("f1")
}
