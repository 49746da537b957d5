package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (w *world) refilling(archiver int) bool {
	a, _ := w.Hosts[archiver].Node.Rounds.History.Archiving()
	return a.Refilling
}

func TestArchiverWithNoStoreEndsNoRefillAndProvesNoLoss(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.Hosts[5].StartWithoutStore()
	w.restart(4, sim.NewDisk())
	w.Run(20 * time.Second)
	for _, archiver := range []int{4, 5} {
		if !w.refilling(archiver) {
			t.Errorf("archiver %d says that it has refilled", archiver)
		}
	}
	for _, reader := range []int{0, 5} {
		if w.read(reader, old).Unheld {
			t.Errorf("host %d says that no archiver holds the tally", reader)
		}
	}
	w.Hosts[5].RegainStore()
	if !w.RunUntil(time.Minute, func() bool { return !w.refilling(4) }) {
		t.Fatal("the refill never ended")
	}
	w.wantHolders(old, 4, 5)
}

// The only copy moves from archiver 6 to archiver 5, after archiver 4 has asked 5 and before it asks 6.
func TestRefillAsksAgainOfAKeeperThatWasCopying(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 4)
	body.Archivers = []manifest.HostID{4, 5, 6}
	w := newWorld(t, body)
	old := w.save()
	w.age()
	w.Hosts[6].Crash()
	w.restart(4, sim.NewDisk())
	w.restart(5, sim.NewDisk())
	w.Run(3 * time.Second)
	w.tap = func(to core.HostID, _ core.Packet) bool { return to != 4 }
	w.Hosts[6].Start()
	w.RunUntil(time.Minute, func() bool { return w.held(5, old).Record != nil })
	w.Hosts[6].Crash()
	w.tap = func(to core.HostID, p core.Packet) bool { return to != 6 || p.Origin != 5 }
	w.restart(6, sim.NewDisk())
	if !w.RunUntil(time.Minute, func() bool { return !w.refilling(4) }) {
		t.Fatal("keepers that are still copying hold the refill up")
	}
	if w.held(4, old).Record == nil || w.held(5, old).Record == nil { // Host 6 may have copied it back by now.
		t.Errorf("the tally is held by hosts %v", w.holders(old))
	}
}

func TestStoresThatComeBackOneByOneAreNoLostHistory(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(5, 5))
	w.save()
	w.Run(3 * period)
	for _, h := range w.Hosts[1:] {
		h.StartWithoutStore()
	}
	w.restart(0, nil)
	for _, h := range w.Hosts[1:] {
		w.Run(3 * period)
		h.RegainStore()
	}
	w.Run(10 * period)
	w.save()
}

func TestVotersWithNoStoresDenyNoHistory(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(5, 4))
	slot := w.save()
	for _, h := range w.Hosts[:4] {
		h.StartWithoutStore()
	}
	w.Run(15 * period)
	for _, host := range []int{1, 4} {
		if oldest := w.extent(host).Oldest; oldest > slot {
			t.Errorf("host %d says that history begins at %d, and slot %d has a tally", host, oldest, slot)
		}
		if w.read(host, slot).Unused {
			t.Errorf("host %d calls a saved slot unused", host)
		}
	}
}
