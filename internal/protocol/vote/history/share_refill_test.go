package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// sharedRun returns some pruned tallies, and the voters that keep them. The two archivers follow the voters, and then come three more hosts.
func sharedRun(t *testing.T, voters, rounds int) (w *world, slots []uint64, keepers []int) {
	body := layout(voters+5, voters)
	body.Archivers, body.ArchiveKeep = []manifest.HostID{manifest.HostID(voters), manifest.HostID(voters + 1)}, 20*time.Second
	w = newWorld(t, body)
	for range rounds {
		slots = append(slots, w.save())
	}
	w.Run(time.Minute)
	holders := w.holders(slots[0])
	return w, slots, holders[:len(holders)-2]
}

// throwAway takes a host's outcomes, and leaves it saying that it has lost nothing.
func (w *world) throwAway(host int) {
	disk := w.Hosts[host].Node.Env.Disk
	for _, table := range []core.Table{"outcomes", "outcome-blocks"} {
		var rows [][]byte
		disk.Scan(table, nil, func(key, _ []byte) bool { rows = append(rows, slices.Clone(key)); return true })
		for _, key := range rows {
			disk.Delete(table, key)
		}
	}
	disk.Sync(func(error) {})
	w.Run(time.Second)
	w.restart(host, nil)
}

// Ten voters tolerate three faults: both archivers' disks, and one of the two keepers.
func TestArchiversAreWholeOnlyWithAllThatTheLastKeeperHolds(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct{ newDisk, paused bool }{
		"one has a new disk": {newDisk: true}, "and the other is paused": {true, true}, "one has thrown its share away": {},
	} {
		t.Run(name, func(t *testing.T) {
			w, slots, keepers := sharedRun(t, 10, 40)
			w.Hosts[10].Crash()
			w.Hosts[11].Crash()
			if c.newDisk {
				w.restart(keepers[0], sim.NewDisk())
			} else {
				w.throwAway(keepers[0])
			}
			w.Run(10 * time.Second)
			w.wantHolders(slots[0], keepers[1])
			if c.paused {
				w.Hosts[keepers[1]].Pause()
			}
			w.restart(10, sim.NewDisk())
			w.restart(11, sim.NewDisk())
			short := func() bool {
				return (!w.refilling(10) && w.count(10) < len(slots)) || (!w.refilling(11) && w.count(11) < len(slots))
			}
			for wait := time.Millisecond; wait < 15*time.Second; wait += wait / 4 {
				if w.Run(wait); short() {
					t.Fatalf("a refill has ended, and the archivers hold %d and %d of %d tallies", w.count(10), w.count(11), len(slots))
				}
			}
			w.Hosts[keepers[1]].Resume()
			if w.Run(2 * time.Minute); short() || w.refilling(10) || w.refilling(11) {
				t.Error("they never become whole")
			}
		})
	}
}

func TestRefillEndsBesideOneSilentVoterAndStillTakesItsShareLater(t *testing.T) {
	tooltest.Slow(t)
	w, slots, keepers := sharedRun(t, 10, 3)
	for _, host := range []int{10, 11, keepers[1]} {
		w.Hosts[host].Crash()
	}
	w.throwAway(keepers[0])
	w.restart(10, sim.NewDisk())
	w.restart(11, sim.NewDisk())
	if w.Run(2 * time.Minute); w.refilling(10) || w.refilling(11) {
		t.Fatal("one voter holds the refill up")
	}
	w.Hosts[keepers[1]].Start()
	w.Run(2 * time.Minute)
	w.wantHolders(slots[0], keepers[1], 10, 11)
}

func TestSharesStillCountOnceDeadArchiversAreReplacedByMore(t *testing.T) {
	tooltest.Slow(t)
	w, slots, keepers := sharedRun(t, 7, 1)
	keeper := core.HostID(keepers[0])
	w.Hosts[7].Crash()
	w.Hosts[8].Crash()
	w.Hosts[keeper].Pause()
	w.installAt(9, func(b *manifest.Body) {
		b.Drop(7)
		b.Drop(8)
		b.Archivers = []manifest.HostID{9, 10, 11}
	})
	if w.Run(time.Minute); !w.refilling(9) {
		t.Error("an empty archiver says that it is whole")
	}
	if w.read(9, slots[0]).Unheld {
		t.Error("the tally is said to be on no host")
	}
	if w.mayRetire(9, false, keeper) {
		t.Error("its last holder may be retired")
	}
	w.Hosts[keeper].Resume()
	if w.Run(3 * time.Minute); w.refilling(9) || w.count(9) != 1 {
		t.Error("the archiver never becomes whole")
	}
}
