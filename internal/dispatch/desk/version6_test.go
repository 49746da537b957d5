package desk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestRotationPassesOverAFewGatewaysOfVersion6(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.gateways[0].elder = true
	w.report()
	w.order(0, 10, time.Minute)
	w.run(6*time.Minute, w.within(10, 20))
	w.wantMoves(0, 0)
}

func TestShedIsRefusedAndNoRecapIsTriedBesideManyGatewaysOfVersion6(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.gateways[0].elder, w.gateways[1].elder = true, true
	w.gateways[2].lie = func(r *report.Report) { r.Boards["north"] = report.Board{Unsure: true} }
	w.report()
	if _, _, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(10.0)}, w.now); !strings.Contains(fmt.Sprint(err), "release first: g0, g1") {
		t.Errorf("a shed gets %v", err)
	}
	if next := w.desks[0].NextDirective(w.now); next != nil {
		t.Errorf("it tries %s", next.Body())
	}
}
