package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestSuspectStaysListedThoughHostsBootBeforeTheirClocksAreSet(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout(ring(10, 3))
	body.Issued = sim.Epoch
	w := newWorld(t, body)
	w.Run(20 * time.Second)
	w.drops(1, routed)
	w.rounds(25)
	w.wantSuspects(6, "h1 confirmed")
	w.Run(20 * time.Second)
	for _, h := range w.Hosts {
		h.Crash()
		h.ClockError = -time.Duration(sim.Epoch.UnixNano())
	}
	for _, h := range w.Hosts {
		h.Start()
	}
	w.Run(90 * time.Second)
	for _, h := range w.Hosts {
		h.ClockError = 0
	}
	w.Run(10 * time.Second)
	if w.look(6).Of(1) == nil {
		t.Error("it is listed no longer")
	}
}
