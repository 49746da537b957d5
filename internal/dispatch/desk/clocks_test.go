package desk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestNoWrongClockCutsThePauseBetweenTwoStagesShort(t *testing.T) {
	for _, allJump := range []bool{true, false} {
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 20, 0)
		w.run(time.Minute)
		w.breakers[0].unguarded = !allJump
		if w.order(0, 0, 0); allJump {
			w.run(time.Second)
			w.now = w.now.Add(25 * time.Second)
		} else { // The close comes late, and its gateway's clock is slow.
			w.run(9 * time.Second)
			w.gateways[0].lie = func(r *report.Report) { r.Breakers[0].Moved = r.Breakers[0].Moved.Add(-8 * time.Second) }
			w.byHand(0, report.Closed)
		}
		w.run(27*time.Second, w.within(10, 10))
		w.run(10 * time.Second)
		w.wantOff("")
	}
}

func TestOrderThatWouldCountAsEarlierThanTheLastIsRefused(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	if _, _, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(20.0)}, w.now.Add(-20*time.Second)); !strings.Contains(fmt.Sprint(err), "Try again in 21s") {
		t.Errorf("it gets %v", err)
	}
}

func TestOrderIsSavedBesideVotersThatKeepAStepWhichTheDeskHasDroppedAsDatedAhead(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.run(2 * time.Minute)
	d, back := w.desks[0], w.ledger.Newest().Opened.Add(-70*time.Second)
	plan := func() *qmeshv1.OrderRequest { return &qmeshv1.OrderRequest{Mw: new(20.0)} }
	w.now = back
	first, _, err := d.Plan("d0", plan(), w.now)
	d.Saved(w.now, w.motion(0, tooltest.Must(first, err)))
	w.now = back.Add(80 * time.Second)
	d.Held()
	first, _, err = d.Plan("d0", plan(), w.now)
	if why := w.table.Vote(w.motion(0, tooltest.Must(first, err)), &w.ledger, false); why != nil {
		t.Error(why)
	}
}

func TestSmallLeapOfTheClockCutsNoPauseShort(t *testing.T) {
	tooltest.ExpectFailure(t, "LN4", "0 MW are off")
	leapInAPause(t, 4*time.Second)
}

func TestLargeLeapOfTheClockCutsNoPauseShort(t *testing.T) { leapInAPause(t, 8*time.Second) }

func leapInAPause(t *testing.T, leap time.Duration) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.order(0, 0, 0)
	w.run(time.Second)
	w.now = w.now.Add(leap)
	w.run(27*time.Second, w.within(10, 10))
	w.run(10 * time.Second)
	w.wantOff("")
}

func TestReportFromBeforeTheClocksWereSetBackAnswersNoLaterStep(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.now = w.now.Add(2 * time.Hour)
	w.report()
	w.now, w.deaf = w.now.Add(-2*time.Hour), true
	w.order(0, 10, 0)
	w.run(3*time.Second, w.within(10, 10))
}

func TestOrderGivesWayToACloseInAStallThoughAllClocksHaveGoneBackInIt(t *testing.T) {
	tooltest.ExpectFailure(t, "ZN13", "with clocks set back by 50s")
	for _, back := range []time.Duration{0, 50 * time.Second} {
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 10, 0)
		w.run(2 * time.Minute)
		w.stopped, w.now = true, w.now.Add(-back)
		w.run(time.Minute)
		w.byHand(0, report.Closed)
		w.run(10 * time.Second)
		w.stopped = false
		w.run(time.Minute)
		if names, _ := w.off(); names != "" {
			t.Fatalf("with clocks set back by %v it has opened %s", back, names)
		}
	}
}
