package round_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestYieldReachesTheClaimantAndNoFarVoter(t *testing.T) {
	body := sim.Layout("a-b b-c c-d d-e e-f")
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []core.HostID{0, 1}, nil
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	heard := map[core.HostID][]core.HostID{}
	for _, h := range w.Hosts {
		deliver := h.Node.Env.Ports[core.PortClaim]
		h.Node.Env.Ports[core.PortClaim] = func(p core.Packet) {
			heard[h.ID] = append(heard[h.ID], p.Origin)
			deliver(p)
		}
	}
	w.nextSlot()
	slot := w.slot() + 1
	w.proposeIn(1, slot)
	w.want(round.Saved, slot, 2*period, 1)
	if !slices.Contains(heard[1], 0) || !slices.Contains(heard[5], 1) || slices.Contains(heard[5], 0) {
		t.Errorf("the claimant heard hosts %v, and the farthest voter %v", heard[1], heard[5])
	}
}
