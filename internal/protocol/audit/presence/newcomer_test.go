package presence_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantTheOlderToHalt(t *testing.T, begin func(mesh *sim.Mesh, original, clone *sim.Host)) {
	t.Helper()
	mesh := start()
	original := mesh.Host("b")
	clone := mesh.AddHost(original.ID, mesh.Secrets[original.ID].Signing, mesh.Chain)
	begin(mesh, original, clone)
	if mesh.Run(20 * time.Second); !errors.Is(original.Halted, presence.ErrTwin) || clone.Node == nil {
		t.Errorf("the older: %v; the newer: %v", original.Halted, clone.Halted)
	}
}

func TestOlderProcessHaltsThoughTheNewersClockIsBehindItsStart(t *testing.T) {
	wantTheOlderToHalt(t, func(_ *sim.Mesh, _, clone *sim.Host) {
		clone.ClockError = -time.Hour
		clone.Start()
	})
}

func TestOlderProcessHaltsThoughTheNewersNeighboursNeverHeardOfIt(t *testing.T) {
	tooltest.ExpectFailure(t, "FQ10", "the older: <nil>; the newer: a newer process")
	wantTheOlderToHalt(t, func(mesh *sim.Mesh, original, clone *sim.Host) {
		original.Pause()
		others := slices.DeleteFunc(slices.Clone(mesh.Hosts), func(h *sim.Host) bool { return h.ID == original.ID })
		for _, h := range others {
			h.Crash()
		}
		for _, h := range append(others, clone) {
			h.Start()
		}
		mesh.Run(5 * time.Second)
		original.Resume()
	})
}
