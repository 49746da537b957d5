package round_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// claimsInALine returns six voters, of which the first two open rounds, and the origins of the claims that each hears.
func claimsInALine(t *testing.T) (*world, map[core.HostID][]core.HostID) {
	t.Helper()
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
	return w, heard
}

func TestFarVoterHearsOnlyTheBestClaimOnEachSlot(t *testing.T) {
	w, heard := claimsInALine(t)
	var owners []core.HostID
	for range 4 {
		slot := w.slot() + 1
		w.proposeIn(0, slot)
		w.proposeIn(1, slot)
		owners = append(owners, core.HostID(slot%2))
		w.nextSlot()
	}
	if !slices.Equal(heard[5], owners) {
		t.Errorf("the farthest voter heard hosts %v, and the slots' owners were %v", heard[5], owners)
	}
}

func TestFarVoterHearsInTimeALoneClaimOnAnothersSlot(t *testing.T) {
	w, heard := claimsInALine(t)
	if w.slot()%2 == 0 {
		w.nextSlot()
	}
	w.proposeIn(1, w.slot()+1)
	w.Run(period / 2)
	if !slices.Equal(heard[5], []core.HostID{1}) {
		t.Errorf("the farthest voter heard hosts %v", heard[5])
	}
}

func TestYieldReachesTheClaimantAndNoFarVoter(t *testing.T) {
	w, heard := claimsInALine(t)
	slot := w.slot() + 1
	w.proposeIn(1, slot)
	w.want(round.Saved, slot, 2*period, 1)
	if !slices.Contains(heard[1], 0) || !slices.Contains(heard[5], 1) || slices.Contains(heard[5], 0) {
		t.Errorf("the claimant heard hosts %v, and the farthest voter %v", heard[1], heard[5])
	}
}
