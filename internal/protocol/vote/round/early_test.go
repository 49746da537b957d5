package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Host 3 hears nothing of the handover before the motion, and the quorum needs it.
func TestMotionThatOvertakesTheStartOfItsTermStillGetsItsBallot(t *testing.T) {
	w, deaf := newWorld(t, 4), true
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		deaf = deaf && call.Kind != quorum.CallMotion
		return host != 3 || !deaf
	}
	env := w.Hosts[3].Node.Env
	for _, port := range []core.Port{core.PortRound, core.PortHistory} {
		deliver := env.Ports[port]
		env.Ports[port] = func(p core.Packet) {
			if !deaf {
				deliver(p)
			}
		}
	}
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].Deadline = period * 3 / 4 })
	w.Run(2 * period)
	w.Hosts[2].Crash()
	if result := w.want(round.Saved, w.propose(0), period/2, 0); result.Motion.Slot.Term != 2 {
		t.Errorf("the round was of term %d", result.Motion.Slot.Term)
	}
}
