package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
)

func TestRestartedDeskDoesNotSayThatAllIsWellBeforeItHasHeardEachGateway(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.start(0, desk.Memory{})
	w.wantView(0, 0, 0, "not heard yet, since this host has just started: f0, f1, f2, f3")
	if w.desks[0].View(w.now, false).GetSettled() {
		t.Error("the view is settled, so an order's command would end before the gateways had answered")
	}
	w.gateways[1].cut = true
	w.report()
	w.wantView(0, 0, 0, "not heard yet, since this host has just started: f2, f3")
	w.run(2 * time.Minute)
	w.wantView(0, 0, 0, "silent: f2, f3")
	w.gateways[1].cut = false
	w.report()
	w.wantView(0, 0, 0)
}
