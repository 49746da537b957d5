package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/sim"
)

// flowThroughDiamond starts a flow from a to d. step sends for 50 ms, and returns the relay in use.
func flowThroughDiamond(t *testing.T) (w *world, step func() core.HostID, used *sim.Link) {
	w = newWorld(t, diamond, 1)
	a, d := w.agent("a"), w.agent("d")
	var relay core.HostID
	w.drops = func(at core.HostID, p core.Packet) bool {
		if at == d.host.ID {
			relay = p.Path[1]
		}
		return false
	}
	step = func() core.HostID {
		a.send(d, 100, long)
		w.Run(50 * time.Millisecond)
		return relay
	}
	for range 20 {
		step()
	}
	return w, step, w.Link(relay, d.host.ID)
}

func TestFlowLeavesARelayThatStartsToDelay(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before := step()
	used.Delay = 700 * time.Millisecond
	for i := range 200 {
		if step() == before && i >= 40 {
			t.Fatalf("at %v the flow is on the slow relay", w.Now())
		}
	}
}

func TestFlowDoesNotFleeAQueueThatBuildsUp(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before := step()
	for range 100 {
		if used.Delay += 9 * time.Millisecond; step() != before {
			t.Fatalf("at %v the flow moved, with %v of delay", w.Now(), used.Delay)
		}
	}
	for range 600 {
		if step() != before {
			return
		}
	}
	t.Error("the flow never left a path that stayed slow")
}
