package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

func TestRestoreThatOvertakesTheContactsStillClosesWhatWasTripped(t *testing.T) {
	for _, lag := range []time.Duration{3 * time.Second, 9 * time.Second, 25 * time.Second} {
		w := newWorld(t, 100, tens(4)...)
		w.breakers[0].lag, w.breakers[1].lag = lag, lag
		w.order(0, 20, 0)
		w.order(0, 0, 0)
		w.run(15*time.Second, func() {
			if names, _ := w.off(); names != "" && w.desks[0].View(w.now, false).GetSettled() {
				t.Fatalf("the restore has settled, and %s are open", names)
			}
		})
		w.run(time.Minute)
		w.wantOff("")
		if w.wantView(0, 0, 0); len(w.desks[0].Ended) != 2 {
			t.Errorf("with a lag of %v, the outages are %v", lag, w.desks[0].Ended)
		}
	}
}

func TestFeederThatPeopleOpenAfterALapseIsNotTheOrders(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.stopped = true
	w.run(step.Lapse)
	w.byHand(0, report.Closed)
	w.run(2 * time.Minute)
	w.byHand(0, report.Open)
	if v := w.desks[0].View(w.now, false); v.GetOffMw() != 0 || len(w.desks[0].Ongoing()) > 0 {
		t.Errorf("the desk shows %v", v)
	}
}
