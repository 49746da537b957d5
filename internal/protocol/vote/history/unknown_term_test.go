package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// movedForGood has moved the authority to hosts 4 to 7, and retired hosts 0 to 3.
func movedForGood(t *testing.T, sites int) *world {
	w := newWorld(t, firstSiteAlone(sites))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.wantWhole(slot, 4, 5, 6, 7)
	w.installAt(4, func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	w.Run(5 * period)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	return w
}

func (w *world) saveAt(host int, id string) uint64 {
	w.t.Helper()
	opened, err := w.try(host, w.fresh(id))
	if err != nil {
		w.t.Fatal(err)
	}
	w.Run(2 * period)
	if !w.saved[opened.Motion.Slot.Number] {
		w.t.Fatalf("%q was not saved", id)
	}
	return opened.Motion.Slot.Number
}

func TestNewDisksWaitForTheLastHolderThoughTheFirstTermsHostsAreGone(t *testing.T) {
	w := movedForGood(t, 2)
	w.Hosts[7].Crash()
	slot := w.saveAt(4, "shed")
	w.Hosts[6].Crash()
	w.restart(4, sim.NewDisk())
	w.restart(5, sim.NewDisk())
	w.Hosts[7].Start()
	w.Run(20 * time.Second)
	if _, err := w.try(4, question("shed")); err == nil || !w.catchingUp(4) {
		t.Fatalf("a new disk that has heard no holder of the tally has caught up, or opens its id again: %v", err)
	}
	w.Hosts[6].Start()
	w.Run(time.Minute)
	w.wantWhole(slot, 4, 5)
	w.wantSavedOnce(4, "shed", slot)
}

// forceThirdSite revokes hosts 6 and 7, which are dead, and forces the authority on hosts 8 to 11. Those have never heard that hosts 4 to 7 began.
func (w *world) forceThirdSite() {
	w.Hosts[6].Crash()
	w.Hosts[7].Crash()
	w.installAt(8, func(b *manifest.Body) {
		moveTo(2, true)(b)
		b.Authorities[0].ForcedFrom = w.slot() + 2
		b.Drop(6, 7)
	})
	w.Run(10 * period)
}

func TestForcedTermListsAndCopiesTheTermThatItReplaces(t *testing.T) {
	tooltest.Slow(t)
	w := movedForGood(t, 3)
	slot := w.saveAt(4, "shed")
	w.forceThirdSite()
	w.wantWhole(slot, 8, 9, 10, 11)
	w.wantSavedOnce(8, "shed", slot)
	b, err := tally.Decode(w.Hosts[8].Node.Rounds.Terms.Boundaries()[0], tally.ReadBoundaries)
	if err != nil || b.TermAt(slot) != 2 {
		t.Errorf("the boundaries give the slot to term %d: %v", b.TermAt(slot), err)
	}
}

func TestForcedTermWaitsForTheHistoryOfATermThatItDoesNotList(t *testing.T) {
	tooltest.Slow(t)
	w := movedForGood(t, 3)
	slot := w.saveAt(4, "shed")
	w.Partition(4, 5)
	w.forceThirdSite()
	w.dated = true
	w.saveAt(8, "after")
	if !w.catchingUp(9) || w.mayRetire(8, false, 4, 5) {
		t.Fatal("the new voters have heard no voter of the last term, and say that they hold its history")
	}
	w.Heal()
	w.wantWhole(slot, 8, 9, 10, 11)
	w.want(round.Saved, slot, 9)
}

// moveOn moves the authority from the site before, waits for the copying, and retires that site.
func (w *world) moveOn(site int, slot uint64) {
	w.t.Helper()
	first := 4 * site
	w.installAt(first, moveTo(site, true))
	w.Run(10 * period)
	w.wantWhole(slot, first, first+1, first+2, first+3)
	var old []manifest.HostID
	for host := first - 4; host < first; host++ {
		old = append(old, manifest.HostID(host))
	}
	w.installAt(first, func(b *manifest.Body) { b.Drop(old...) })
	w.Run(5 * period)
	for _, host := range old {
		w.Hosts[host].Crash()
	}
}

// The last site reads a tally of the second term, and so knows where that began, and nothing of the third.
func TestNewVotersWithOldBoundariesCopyTheOldestTerm(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(4))
	slot := w.save()
	w.moveOn(1, slot)
	w.want(round.Saved, w.saveAt(4, "second"), 12, 13, 14, 15)
	w.moveOn(2, slot)
	w.moveOn(3, slot)
	w.wantSavedOnce(12, "motion 1", slot)
}

func TestNewVotersFindTheTermInForceThoughItsVotersHaveRestarted(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(5))
	slot := w.save()
	for site := 1; site < 4; site++ {
		w.moveOn(site, slot)
	}
	for _, h := range w.Hosts[16:] {
		h.Crash()
	}
	w.installAt(12, moveTo(4, true))
	for host := 12; host < 20; host++ {
		w.Run(5 * period)
		w.restart(host, nil)
	}
	w.Run(20 * period)
	w.saveAt(16, "moved")
	w.wantWhole(slot, 16, 17, 18, 19)
}

// Hosts 4 and 5 never start.
func TestMistakenMoveThatIsUndoneByForceLeavesNothingUnknown(t *testing.T) {
	w := newWorld(t, layout(6, 4))
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 4, 5} })
	unused := w.slot()
	w.Run(2 * period)
	w.amend(func(b *manifest.Body) {
		b.Authorities[0].Voters, b.Authorities[0].ForcedFrom = []manifest.AgentID{0, 1, 2, 3}, w.slot()+2
	})
	w.wantWhole(slot, 0, 1, 2, 3)
	w.want(round.Empty, unused, 1, 2)
}

// Host 3 has missed the move, and host 1 is restored from before it. Hosts 0 and 2 have signed the stop.
func TestRestoredVoterAndOneThatMissedAMoveDoNotHideItsTerm(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	w.save()
	w.Run(5 * period)
	backup := w.Hosts[1].Disk.Copy()
	w.Hosts[3].Crash()
	w.amend(moveTo(1, true))
	slot := w.saveAt(4, "shed")
	for _, host := range []int{0, 1, 2, 4, 5, 6, 7} {
		w.Hosts[host].Crash()
	}
	w.restart(1, backup)
	w.Hosts[3].Start()
	w.installAt(8, func(b *manifest.Body) {
		moveTo(2, true)(b)
		b.Authorities[0].Voters, b.Authorities[0].ForcedFrom = []manifest.AgentID{1, 3, 8, 9}, w.slot()+2
	})
	w.Run(10 * period)
	w.Hosts[0].Start()
	w.Hosts[2].Start()
	w.Run(time.Minute)
	for _, h := range w.Hosts[4:8] {
		h.Start()
	}
	w.wantWhole(slot, 8, 9)
	w.wantSavedOnce(8, "shed", slot)
}

// The quorum needs host 2, which is asked whether it could stop while it still copies the ids.
func TestHandoverGoesOnAsSoonAsANewDiskHasTheIDs(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", "handover waits")
	handOverOnceANewDiskHasTheIDs(t, 4)
}

func TestHandoverGoesOnAsSoonAsANewDiskHasTheIDsAmongFive(t *testing.T) {
	tooltest.Slow(t)
	handOverOnceANewDiskHasTheIDs(t, 5)
}

func handOverOnceANewDiskHasTheIDs(t *testing.T, voters int) {
	for muted := period / 4; muted < 3*period; muted += period / 4 {
		w := newWorld(t, layout(voters, voters))
		w.save()
		w.Run(5 * period)
		w.Hosts[3].Crash()
		unmute := w.muteHistory(2)
		w.restart(2, sim.NewDisk())
		log := w.Hosts[2].Node.Rounds.History.Log(0)
		if !w.RunUntil(time.Minute, w.Hosts[2].Node.Env.CatchUp.Complete) || log.ReadyForTerm() {
			t.Fatal("it has not started, or has the ids already")
		}
		w.install(func(b *manifest.Body) { b.Authorities[0].WinPermille++ })
		w.Run(muted)
		unmute()
		w.RunUntil(time.Minute, log.ReadyForTerm)
		if !w.RunUntil(period/8, func() bool { return len(w.Hosts[0].Node.Rounds.Terms.Boundaries()) > 0 }) {
			t.Errorf("after %v, the handover waits for another attempt", muted)
		}
	}
}
