package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// worldOfShortPeriods has a slot each second, a deadline of two, and links that are too long to look wide.
func worldOfShortPeriods(t *testing.T) *world {
	tooltest.Slow(t)
	body := sim.Layout(complete(5))
	body.Authorities[0].Period, body.Authorities[0].Deadline = period/2, period
	w := worldOf(t, sim.Options{Body: body})
	w.delayLinks(50 * time.Millisecond)
	return w
}

func TestClosersKeepUpWithAnOpenerWhoseEveryRoundFails(t *testing.T) {
	w := worldOfShortPeriods(t)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion } // A backlog begins.
	failed := w.keepProposing(15)
	w.swallow(quorum.CallEndorse)
	failed = append(failed, w.keepProposing(100)...)
	if open := w.lacking(failed) / len(w.Hosts); len(failed) < 100 || open > 15 {
		t.Errorf("%d of %d slots are still open", open, len(failed))
	}
}

// Such hosts open no round until the backlog has gone.
func TestHostsThatLeaveSlotsOutGiveABacklogEveryTurn(t *testing.T) {
	w := worldOfShortPeriods(t)
	w.Partition(0, 1)
	failed := w.keepProposing(40)
	w.Heal()
	for range 24 {
		for _, h := range w.Hosts {
			h.Node.Env.LoadUntil[core.Short] = time.Hour
		}
		w.Run(time.Second)
	}
	if open := w.lacking(failed) / len(w.Hosts); len(failed) < 40 || open > 0 {
		t.Errorf("%d of %d slots are still open", open, len(failed))
	}
}
