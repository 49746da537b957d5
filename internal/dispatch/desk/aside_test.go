package desk_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestRestoreNamesTheFeedersThatAQuestionHasShed(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.body.Feeders[2].UnderFrequency, w.body.Feeders[3].UnderFrequency, w.body.Feeders[3].Ordered = true, true, false
	w.breakers[1].Position = report.Open // By a crew.
	for _, b := range w.breakers[2:] {
		b.Position, b.Order = report.Open, &report.Order{Authority: "north", ID: "auto/shed", Wants: report.Open, Stage: report.Done, Before: report.Closed}
	}
	w.order(0, 0, 0)
	w.wantView(0, 0, 0, "off by an automatic shed or one by hand, which `qmesh restore` does not end: f2, f3")
	if listed := w.desks[0].View(w.now, false).GetFeeders(); len(listed) != 3 || listed[2].GetState() != qmeshv1.FeederView_STATE_OUT {
		t.Errorf("the view lists %v", listed)
	}
	w.breakers[2].Position = report.Closed
	w.breakers[3].Alarm, w.breakers[3].Order = "held_back", &report.Order{Authority: "north", ID: "clear", Wants: report.Closed, Stage: report.Barred, Before: report.Open}
	w.report()
	w.wantView(0, 0, 0, "off by an automatic shed or one by hand, which `qmesh restore` does not end: f3")
	w.breakers[3].Position = report.Closed
	w.report()
	w.wantView(0, 0, 0)
}
