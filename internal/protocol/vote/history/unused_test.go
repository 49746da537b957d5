package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestReaderWhoseClockIsAheadMarksNoComingSlotUnused(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	w.save()
	w.Hosts[4].ClockError = time.Minute
	coming := w.slot() + 15
	if r := w.read(4, coming); r.Unused || r.State == history.Empty {
		t.Errorf("a slot that the voters have yet to reach reads %v, unused: %v", r.State, r.Unused)
	}
}

func TestOnlyVoterMarksNoSlotUnusedThatItHasLost(t *testing.T) {
	w := newWorld(t, loneVoter())
	slot := w.save()
	w.Run(period)
	w.replaceDisk(0, sim.NewDisk())
	if w.read(1, slot).Unused {
		t.Error("it is marked")
	}
}

func TestSlotThatAllClocksHaveSteppedOverIsUnused(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(time.Minute)
	skipped := w.slot() + 25
	w.setClocks(time.Minute)
	w.Run(5 * period)
	var listed []history.Result
	w.Hosts[1].Do(func(n *node.Node) {
		if err := n.Rounds.Slots(0, skipped, int(w.slot()-skipped), func(r []history.Result) { listed = r }); err != nil {
			t.Fatal(err)
		}
	})
	if w.Run(4 * period); !listed[0].Unused {
		t.Errorf("it reads %v, and is not marked", listed[0].State)
	}
}

// Hosts 0 to 2 save a tally. Host 0 then hides it, host 1 is restored, and host 2 is down.
func TestNoSavedSlotIsMarkedUnusedBesideALiarAndARestoredVoter(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(time.Minute)
	hiding, backup := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()
	w.Hosts[3].Crash()
	slot := w.save()
	w.Hosts[2].Crash()
	w.restart(0, hiding)
	w.restart(1, backup)
	w.Hosts[3].Start()
	w.Run(time.Minute)
	if w.read(3, slot).Unused {
		t.Error("it is marked")
	}
}

func TestListingThatAQuorumCallsUnusedDoesNotWaitForADeadVoter(t *testing.T) {
	w := newWorld(t, layout(5, 5))
	w.save()
	w.Hosts[4].Crash()
	w.Run(time.Minute)
	first := w.slot() + 25
	w.setClocks(time.Minute)
	w.Run(5 * period)
	var listed []history.Result
	w.Hosts[3].Do(func(n *node.Node) {
		if err := n.Rounds.Slots(0, first, int(w.slot()-first), func(r []history.Result) { listed = r }); err != nil {
			t.Fatal(err)
		}
	})
	if w.Run(2 * time.Second); !slices.ContainsFunc(listed, func(r history.Result) bool { return r.Unused }) {
		t.Errorf("after 2 s the listing has %d slots, and none is marked", len(listed))
	}
}

// An actuator relies on this: it goes only by a mark that it has just read.
func TestSlotThatWasMarkedUnderClocksThatWereAheadIsMarkedNoMoreOnceItHasATally(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	coming := w.slot() + 100
	w.setClocks(4 * time.Hour)
	w.Run(5 * period)
	if !w.read(3, coming).Unused {
		t.Fatal("it was not marked")
	}
	w.setClocks(0)
	for w.slot() < coming-1 {
		w.nextSlot()
	}
	if w.save() != coming {
		t.Fatal("the tally is in another slot")
	}
	for host := range 4 {
		if r := w.read(host, coming); r.Unused || r.State != history.Saved {
			t.Errorf("host %d reads %+v", host, r)
		}
	}
}
