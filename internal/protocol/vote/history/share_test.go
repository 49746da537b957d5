package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Seven voters tolerate two faults.
func loseTwoArchivers(t *testing.T, archivers ...manifest.HostID) {
	tooltest.Slow(t)
	body := layout(10, 7)
	body.Archivers, body.ArchiveKeep = archivers, 20*time.Second
	w := newWorld(t, body)
	slot := w.save()
	w.Run(time.Minute)
	w.Hosts[7].Crash()
	w.Hosts[8].Crash()
	if got := w.read(0, slot); got.State != history.Saved {
		t.Errorf("bug: the tally reads %v", got.State)
	}
}

func TestPrunedTallyOutlivesTwoOfThreeArchivers(t *testing.T) { loseTwoArchivers(t, 7, 8, 9) }

func TestPrunedTallyOutlivesBothArchivers(t *testing.T) { loseTwoArchivers(t, 7, 8) }

// sharing returns so many voters, then two archivers, and one more host. Each slot has a line of its own.
func sharing(t *testing.T, voters int) *world {
	body := layout(voters+3, voters)
	body.Archivers, body.ArchiveKeep = []manifest.HostID{manifest.HostID(voters), manifest.HostID(voters + 1)}, 20*time.Second
	return (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.ShareSlots = 1 }}).start(body)
}

// sharedOut returns a pruned tally of seven voters, and the one that keeps it. That is not the opener.
func sharedOut(t *testing.T) (w *world, slot uint64, keeper int) {
	w = sharing(t, 7)
	for keeper == 0 {
		slot = w.save()
		w.Run(time.Minute)
		keeper = w.holders(slot)[0]
		w.wantHolders(slot, keeper, 7, 8)
	}
	return w, slot, keeper
}

func TestVotersShareOutTheCopiesThatTheArchiversAreTooFewFor(t *testing.T) {
	tooltest.Slow(t)
	w := sharing(t, 10)
	var slots []uint64
	for range 40 {
		slots = append(slots, w.save())
	}
	w.Run(time.Minute)
	for _, slot := range slots {
		if got := w.holders(slot); len(got) != 4 {
			t.Fatalf("ten voters tolerate three faults, and slot %d is held by %v", slot, got)
		}
	}
	for voter := range 10 {
		if got := w.count(voter); got < 2 || got > 16 {
			t.Errorf("voter %d keeps %d of 40 tallies, want about 8", voter, got)
		}
		if u := w.Hosts[voter].Node.Rounds.History.Usage(); u.GrowthPerDay < u.BytesPerDay/6 || u.GrowthPerDay > u.BytesPerDay/4 {
			t.Errorf("voter %d expects %+v, want a fifth to stay", voter, u)
		}
	}
}

func TestArchiversThatGaveReceiptsAndThenDeletedAllTakeNoTally(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.Hosts[keeper].Crash()
	w.Hosts[8].Crash()
	w.restart(7, sim.NewDisk())
	w.restart(8, sim.NewDisk())
	w.Run(time.Minute)
	if !w.refilling(7) || !w.refilling(8) {
		t.Fatal("an archiver ended its refill without the voter that has the last copy")
	}
	w.Hosts[keeper].Start()
	w.Run(2 * period)
	w.want(history.Saved, slot)
	w.Run(2 * time.Minute)
	w.wantHolders(slot, keeper, 7, 8)
	if w.refilling(7) || w.refilling(8) {
		t.Fatal("the refill never ended")
	}
}

func TestNewDiskCopiesItsShare(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.Hosts[7].Crash()
	w.replaceDisk(keeper, sim.NewDisk())
	w.Run(20 * time.Second)
	w.wantHolders(slot, keeper, 8)
}

// Version 5 deletes a share, and leaves alone the rows that it does not know.
func TestShareIsCopiedAgainAfterAWayBackToVersion5(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	h := w.Hosts[keeper]
	h.Crash()
	before := h.Disk.Copy()
	h.Start()
	w.Run(time.Minute)
	h.Crash()
	before.Scan("incarnation", []byte("last\x00"), func(key, value []byte) bool { h.Disk.Put("incarnation", key, value); return true })
	for _, table := range []core.Table{"outcomes", "outcome-blocks"} {
		h.Disk.Copy().Scan(table, nil, func(key, _ []byte) bool { h.Disk.Delete(table, key); return true })
	}
	w.restart(keeper, h.Disk.Copy())
	w.Run(time.Minute)
	w.wantHolders(slot, keeper, 7, 8)
}

func TestShareOfARevokedVoterGoesToAnother(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.Hosts[keeper].Crash()
	w.amend(func(b *manifest.Body) { b.Drop(manifest.HostID(keeper)) })
	w.Run(time.Minute)
	if got := w.holders(slot); len(got) != 3 {
		t.Fatalf("seven voters saved the tally, and it is held by %v", got)
	}
}

func TestNextInLineKeepsTheShareOfADeadVoter(t *testing.T) {
	tooltest.Slow(t)
	w := sharing(t, 7)
	w.Hosts[3].Crash()
	var slots []uint64
	for range 20 {
		slots = append(slots, w.open())
		w.Run(period)
	}
	for range 2 {
		w.Run(90 * time.Second)
		for _, slot := range slots {
			if got := w.holders(slot); len(got) != 3 {
				t.Fatalf("slot %d is held by %v, want three hosts", slot, got)
			}
		}
		if w.Hosts[3].Node == nil {
			w.Hosts[3].Start()
		}
	}
	if !slices.ContainsFunc(slots, func(slot uint64) bool { return w.holders(slot)[0] == 3 }) {
		t.Fatal("the voter came back, and took over no share")
	}
}

func TestOperatorsArchiveRelievesAVoterOfItsShare(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.prune(slot+1, keeper)
	w.Run(time.Minute)
	w.wantHolders(slot, 7, 8)
}

func TestFormerVoterIsNotRetiredWithTheLastCopyOfItsShare(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.Hosts[7].Crash()
	w.Hosts[8].Crash()
	w.amend(func(b *manifest.Body) {
		b.Authorities[0].Voters = append(slices.Delete(slices.Clone(b.Authorities[0].Voters), keeper, keeper+1), 9)
	})
	if w.Run(30 * time.Second); w.mayRetire(0, false, manifest.HostID(keeper)) {
		t.Fatal("it may go while the archivers are down")
	}
	w.Hosts[keeper].Crash()
	w.restart(7, sim.NewDisk())
	w.restart(8, sim.NewDisk())
	if w.Run(time.Minute); !w.refilling(7) {
		t.Fatal("an archiver ended its refill without it")
	}
	w.Hosts[keeper].Start()
	if w.Run(3 * time.Minute); !w.mayRetire(0, false, manifest.HostID(keeper)) || len(w.holders(slot)) != 3 {
		t.Fatalf("it must stay, and hosts %v hold the tally", w.holders(slot))
	}
}

func TestLastVotersOfARetiredAuthorityStayWhileTheyKeepShares(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true })
	if w.Run(time.Minute); w.mayRetire(9, false, 0, 1, 2, 3, 4, 5, 6) {
		t.Fatal("they may go, and leave two copies")
	}
	w.prune(slot+1, keeper)
	if w.Run(time.Minute); !w.mayRetire(9, false, 0, 1, 2, 3, 4, 5, 6) {
		t.Fatal("they must stay, though the operator's archive has the tally")
	}
}

func TestNoLossIsDeclaredWhileAllArchiversRefillFromASilentKeeper(t *testing.T) {
	tooltest.Slow(t)
	w, slot, keeper := sharedOut(t)
	w.Hosts[keeper].Crash()
	if got := w.read(9, slot-1); !got.Unheld {
		t.Errorf("beside whole archivers, an empty slot reads %+v", got)
	}
	w.Hosts[8].Crash()
	w.restart(7, sim.NewDisk())
	w.restart(8, sim.NewDisk())
	if w.Run(20 * time.Second); w.read(9, slot).Unheld {
		t.Error("the tally is said to be on no host")
	}
}
