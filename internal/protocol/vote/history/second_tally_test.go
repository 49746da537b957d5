package history_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (w *world) wantNeitherEmptyNorSavedAgain(host int, id string, slot uint64) {
	w.t.Helper()
	if r := w.read(3, slot); r.State == history.Empty || r.Unused {
		w.t.Errorf("the saved slot reads %v, unused: %t", r.State, r.Unused)
	}
	w.wantNotSavedAgain(host, id, slot)
}

// The clocks are corrected only after host 1 has been restored, so it has seen the step.
func TestClocksThatAreCorrectedAfterARestoreFreeNoDatedID(t *testing.T) {
	for _, voters := range []int{4, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			w := newWorld(t, layout(voters, voters))
			w.save()
			w.setClocks(30 * time.Second)
			w.dated = true
			slot, id := hiddenTally(w, false)
			w.setClocks(0)
			w.Run(time.Minute)
			w.wantNeitherEmptyNorSavedAgain(0, id, slot)
		})
	}
}

// Host 1 is restored once more after the correction, so it has not seen the step.
func restoreAfterTheClocksGoBack(t *testing.T, voters int) {
	w := newWorld(t, layout(voters, voters))
	w.save()
	w.Run(time.Minute)
	hiding, backup := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()
	w.setClocks(10 * time.Minute)
	w.dated = true
	slot, id := hiddenTally(w, false)
	w.setClocks(0)
	w.restart(0, hiding)
	w.restart(1, backup)
	w.Run(11 * time.Minute)
	w.wantNotSavedAgain(0, id, slot)
}

func TestClocksThatGoBackBeforeARestoreFreeNoDatedID(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K12", "and again in")
	restoreAfterTheClocksGoBack(t, 4)
}

func TestClocksThatGoBackBeforeARestoreFreeNoDatedIDAmongFive(t *testing.T) {
	restoreAfterTheClocksGoBack(t, 5)
}

// Host 3 is installed late. Host 0 then poses as new, host 1 gets a new disk, and host 2 is cut off.
func TestVoterThatStartsLateHelpsToNoSecondFirstStart(t *testing.T) {
	tooltest.Slow(t)
	for variant := range 4 {
		voters, dated := 4+variant&1, variant&2 != 0
		t.Run(fmt.Sprintf("%d voters, dated %t", voters, dated), func(t *testing.T) {
			w := newWorld(t, layout(voters, voters))
			last := voters - 1
			for _, h := range w.Hosts {
				h.Unmake()
			}
			for _, h := range w.Hosts[:last] {
				h.Start()
			}
			w.Run(time.Minute)
			w.dated = dated
			slot := w.save()
			id := w.idOf(slot)
			w.Run(time.Minute)
			w.Partition(2)
			w.restart(0, sim.NewDisk())
			w.restart(1, sim.NewDisk())
			w.Hosts[last].Start()
			w.Run(5 * time.Minute)
			if !w.catchingUp(1) {
				t.Error("host 1 says that it has copied its history")
			}
			w.wantNeitherEmptyNorSavedAgain(0, id, slot)
		})
	}
}

// All the others hold the round. Only the opener has yet to copy it.
func TestOpenerWithANewDiskSavesNoOldIDThatTheOthersHold(t *testing.T) {
	tooltest.Slow(t)
	const day = 2 * time.Minute
	for _, dated := range []bool{false, true} {
		t.Run(fmt.Sprint("dated ", dated), func(t *testing.T) {
			w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.RememberFor = day }}).start(layout(4, 4))
			w.dated = dated
			slot := w.save()
			id := w.idOf(slot)
			w.Run(2 * day)
			w.muteHistory(0)
			w.restart(0, sim.NewDisk())
			w.Run(2 * day)
			w.wantNotSavedAgain(0, id, slot)
		})
	}
}

func TestIDWhoseDateIsOverADayOldIsRefused(t *testing.T) {
	const day = 2 * time.Minute
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.RememberFor = day }}).start(layout(4, 4))
	w.dated = true
	slot := w.save()
	id := w.idOf(slot)
	w.Run(2 * day)
	w.prune(w.save(), 0, 1, 2, 3)
	w.Run(day)
	if _, err := w.try(0, question(id)); !errors.Is(err, round.ErrHistoryLost) {
		t.Errorf("a forgotten id is answered with %v", err)
	}
}

// Hosts 0 to 2 save a tally and hand over. Before the new voters have copied it, host 0 hides it, host 1 loses it, and host 2 is cut off.
func TestNewVotersTakeNoRestoredVotersWordForTheOldTerm(t *testing.T) {
	tooltest.Slow(t)
	for variant := range 4 {
		emptied, forced := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("emptied %t, forced %t", emptied, forced), func(t *testing.T) {
			w := newWorld(t, firstSiteAlone(2))
			w.save()
			w.Run(time.Minute)
			hiding, backup := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()
			if emptied {
				backup = sim.NewDisk()
			}
			w.dated = true
			if !forced {
				w.install(moveTo(1, true))
				w.RunUntil(time.Minute, func() bool {
					return !slices.ContainsFunc(w.Hosts[4:], func(h *sim.Host) bool {
						return h.Chain.Latest().Number < 2 || !h.Node.Rounds.History.Log(0).ReadyForTerm()
					})
				})
			}
			w.Partition(3, 4, 5, 6, 7)
			w.Run(2 * period)
			slot := w.save()
			id := w.idOf(slot)
			w.Run(period)
			w.Hosts[3].Crash()
			unmute := w.muteHistory(4, 5, 6, 7)
			if w.Heal(); !forced && !w.RunUntil(time.Minute, func() bool { return len(w.Hosts[4].Node.Rounds.Terms.Boundaries()) > 0 }) {
				t.Fatal("the new term has not begun")
			}
			w.wantHolders(slot, 0, 1, 2)
			w.Partition(2)
			w.restart(0, hiding)
			w.restart(1, backup)
			w.Hosts[3].Start()
			unmute()
			if forced {
				w.Run(5 * period)
				w.installAt(4, func(b *manifest.Body) { moveTo(1, true)(b); b.Authorities[0].ForcedFrom = w.slot() + 2 })
			}
			w.Run(5 * time.Minute)
			if !w.catchingUp(4) {
				t.Error("host 4 says that it has copied the history")
			}
			if r := w.read(4, slot); r.State == history.Empty || r.Unused {
				t.Errorf("the saved slot reads %v, unused: %t", r.State, r.Unused)
			}
			w.dated = false
			w.wantNotSavedAgain(4, id, slot)
		})
	}
}

// Host 1 was installed first, and backed up before any other ran. Host 0 lies, and host 3 misses the first round.
func TestBackupFromBeforeTheFirstQuorumMakesNoFounder(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(4, 4))
	for _, h := range w.Hosts {
		h.Unmake()
	}
	w.Hosts[1].Start()
	w.Run(time.Minute)
	backup := w.Hosts[1].Disk.Copy()
	for _, host := range []int{0, 2, 3} {
		w.Hosts[host].Start()
	}
	w.Run(time.Minute)
	hiding := w.Hosts[0].Disk.Copy()
	w.Partition(3)
	slot := w.save()
	id := w.idOf(slot)
	w.Hosts[2].Crash()
	w.restart(0, hiding)
	w.restart(1, backup)
	w.Heal()
	w.Run(5 * time.Minute)
	if !w.catchingUp(1) {
		t.Error("host 1 says that it has copied its history")
	}
	w.wantNeitherEmptyNorSavedAgain(0, id, slot)
}

// Hosts 0 to 2 are all restored, which is past the limits. Host 3 still holds the first tally, and its answers are lost.
func TestHostThatHoldsBothTalliesOfAnIDSaysSo(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	var backups []*sim.Disk
	for _, h := range w.Hosts[:3] {
		backups = append(backups, h.Disk.Copy())
	}
	w.setClocks(time.Minute)
	w.dated = true
	first := w.save()
	id := w.idOf(first)
	w.setClocks(0)
	w.Partition(3)
	for host, backup := range backups {
		w.restart(host, backup)
	}
	w.Run(2 * time.Minute)
	w.nextSlot()
	again := tooltest.Must(w.try(0, question(id))).Motion.Slot.Number
	w.Run(period)
	w.Heal()
	w.save()
	w.Run(2 * time.Minute)
	if c, found := w.Hosts[3].Node.Rounds.History.Log(0).Conflict(); !found || c.ID != id || c.Slot != first || c.Again != again {
		t.Errorf("it reports %+v, and not slots %d and %d", c, first, again)
	}
}
