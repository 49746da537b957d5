package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// timeRefill gives an archiver a new disk, and returns how long it says that it is refilling.
func (w *world) timeRefill(archiver int) time.Duration {
	w.restart(archiver, sim.NewDisk())
	began := w.Now()
	w.Run(time.Second / 10)
	w.RunUntil(5*time.Minute, func() bool {
		a, _ := w.Hosts[archiver].Node.Rounds.History.Archiving()
		return !a.Refilling
	})
	return w.Now() - began
}

func TestArchiverWithLittleToCopyRefillsAtOnce(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	for range 5 {
		if took := w.timeRefill(4); took > 3*time.Second {
			t.Errorf("one round took %v", took)
		}
		w.wantHolders(old, 4, 5)
	}
}

// The short way between the archivers leads through a relay that drops what the one sends to the other.
func TestArchiverRefillsByAnotherPathSoon(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("h0-h1 h1-h2 h2-h3 h3-h0 h0-h4 h2-h5 h4-h6 h6-h5")
	body.Issued, body.Archivers, body.Authorities[0].Voters = sim.Epoch, []manifest.HostID{4, 5}, body.Authorities[0].Voters[:4]
	w := newWorld(t, body)
	old := w.save()
	w.age()
	w.tap = func(to core.HostID, p core.Packet) bool {
		return to != 5 || p.Origin != 4 || p.Inlet().Neighbour != 6
	}
	if took := w.timeRefill(4); took > 15*time.Second {
		t.Errorf("one round took %v", took)
	}
	w.wantHolders(old, 4, 5)
}
