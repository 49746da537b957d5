package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestForcedVotersThatRestartBeforeTheyHaveTheIDsStillVote(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	w.save()
	w.Hosts[7].Crash()
	unmute := w.muteHistory(4, 5, 6)
	w.amend(func(b *manifest.Body) {
		moveTo(1, true)(b)
		b.Authorities[0].ForcedFrom = w.slot() + 2
	})
	if len(w.Hosts[4].Node.Rounds.Terms.Boundaries()) == 0 {
		t.Fatal("the term has not begun")
	}
	for host := 4; host < 7; host++ {
		w.restart(host, w.Hosts[host].Disk.Copy())
	}
	unmute()
	w.Run(10 * period)
	w.dated = true
	w.saveAt(4, "next")
}

func TestTermWhoseHostsNeverCameHoldsUpNoArchive(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	before := w.save() + 2
	w.Run(10 * period)
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 4, 5} })
	during := w.slot() - 2
	w.amend(func(b *manifest.Body) {
		moveTo(0, true)(b)
		b.Authorities[0].ForcedFrom = w.slot() + 2
		b.Drop(4, 5)
	})
	w.Run(time.Minute)
	w.want(history.Empty, before, 1)
	if log := w.Hosts[1].Node.Rounds.History.Log(0); log.Stranded(before) || !log.Stranded(during) || log.Stranded(w.save()) {
		t.Error("it does not name just those slots as stranded that the lost term may have held")
	}
}

func TestSlotFromBeforeATermWhoseHostsAreGoneReadsEmpty(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.Run(5 * period)
	w.amend(moveTo(1, true))
	w.wantWhole(slot, 4, 5, 6, 7)
	w.amend(moveTo(0, true))
	w.Run(10 * period)
	w.amend(func(b *manifest.Body) { b.Drop(4, 5, 6, 7) })
	w.want(history.Empty, slot+2, 1)
}

// overrideFirstSite moves the authority to the second site by force, and waits until that votes.
func (w *world) overrideFirstSite(change func(*manifest.Body)) {
	w.installAt(4, func(b *manifest.Body) {
		moveTo(1, true)(b)
		b.Authorities[0].ForcedFrom = w.slot() + 2
		change(b)
	})
	w.Run(10 * period)
}

func TestForcedVotersPruneNothingUntilTheOldOnesAreBackOrRevoked(t *testing.T) {
	tooltest.Slow(t)
	for _, back := range []bool{true, false} {
		w := newWorld(t, firstSiteAlone(2))
		old := w.save()
		w.Run(5 * period)
		for _, h := range w.Hosts[:4] {
			h.Crash()
		}
		w.overrideFirstSite(func(*manifest.Body) {})
		w.dated = true
		next := w.saveAt(4, "next")
		w.Run(time.Minute)
		w.prune(next+1, 4, 5, 6, 7)
		if got := w.read(4, old); got.State == history.Archived {
			t.Fatal("a tally that none of them has seen is called archived")
		}
		if back {
			for _, h := range w.Hosts[:4] {
				h.Start()
			}
			w.wantWhole(old, 4, 5, 6, 7)
		} else {
			w.installAt(4, func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
			w.Run(time.Minute)
		}
		if w.prune(next+1, 4, 5, 6, 7); w.held(4, next).Record != nil {
			t.Errorf("old voters back: %v. The new ones still cannot prune", back)
		}
	}
}

func TestMarkOfALeftForcedTermHidesNoTallyOfTheKeptBranch(t *testing.T) {
	w := newWorld(t, firstSiteAlone(2))
	kept, common := w.save(), w.Hosts[0].Chain
	w.Run(5 * period)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.overrideFirstSite(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	w.dated = true
	left := w.saveAt(4, "left")
	w.Run(time.Minute)
	if w.prune(left+1, 4, 5, 6, 7) == 0 {
		t.Fatal("nothing is pruned")
	}
	for _, h := range w.Hosts[:4] {
		h.Start()
	}
	w.leave(common, moveTo(1, true))
	w.wantWhole(kept, 4, 5, 6, 7)
}

func TestReadmittedMachinesDoNotPassForTheFirstTermsFounders(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(6, 5))
	slot := w.save()
	id := w.idOf(slot)
	for _, h := range w.Hosts[:5] {
		h.Crash()
	}
	w.Run(10 * period)
	w.installAt(5, func(b *manifest.Body) {
		readmit(b, 0, 1, 2, 3)
		b.Authorities[0].ForcedFrom = w.slot() + 2
	})
	for _, h := range w.Hosts[:4] {
		h.Unmake()
		h.Signer, h.Chain = sim.Cheap.NewSigner(keys.Seed{100, byte(h.ID)}), w.Hosts[5].Chain
		h.Start()
	}
	w.Run(time.Minute)
	w.dated = true
	w.saveAt(0, "next")
	if got := w.read(0, slot); got.State == history.Empty {
		t.Error("the saved slot reads empty")
	}
	w.wantNotSavedAgain(0, id, slot)
	w.Hosts[4].Start()
	w.wantWhole(slot, 0, 1, 2, 3)
}

func TestOverrideBesideARestoredVoterFreesNoID(t *testing.T) {
	tooltest.Slow(t)
	overrideBesideARestoredVoter(t, false)
}

func TestOverrideThatFollowsTheRevocationsFreesNoID(t *testing.T) {
	tooltest.Slow(t)
	overrideBesideARestoredVoter(t, true)
}

// The two that are left meet every quorum, but one of them has an old disk, and the other had missed the round.
func overrideBesideARestoredVoter(t *testing.T, revokedFirst bool) {
	w := newWorld(t, layout(8, 5))
	w.save()
	image := w.Hosts[3].Disk.Copy()
	w.Hosts[4].Crash()
	w.dated = true
	slot := w.save()
	id := w.idOf(slot)
	for _, h := range w.Hosts[:3] {
		h.Crash()
	}
	w.restart(3, image)
	w.Hosts[4].Start()
	w.Run(5 * period)
	replace := func(b *manifest.Body) {
		a := &b.Authorities[0]
		a.Voters, a.Openers = []manifest.AgentID{3, 4, 5, 6, 7}, []manifest.HostID{5}
		b.Drop(0, 1, 2)
	}
	if revokedFirst {
		w.installAt(5, replace)
		w.Run(10 * period)
	}
	w.installAt(5, func(b *manifest.Body) {
		replace(b)
		b.Authorities[0].ForcedFrom = w.slot() + 2
	})
	w.Run(time.Minute)
	w.saveAt(5, "next")
	w.wantNotSavedAgain(5, id, slot)
}

func TestIDOfLostHistoryStaysRefusedAfterPruningAndAMove(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	w.dated = true
	slot := w.save()
	id := w.idOf(slot)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.overrideFirstSite(func(b *manifest.Body) {
		b.Drop(0, 1, 2, 3)
		b.Archivers, b.ArchiveKeep = []manifest.HostID{5, 6}, time.Minute
	})
	next := w.saveAt(4, "next")
	if !w.RunUntil(time.Hour, func() bool { return w.Hosts[4].Node.Rounds.History.Log(0).Pruned(next) }) {
		t.Fatal("nothing is pruned")
	}
	w.installAt(4, moveTo(2, true))
	w.Run(time.Minute)
	w.saveAt(8, "moved")
	w.wantNotSavedAgain(8, id, slot)
	// An id from after the loss is free, though its date has been pruned.
	opened, err := w.try(8, question(tally.Dated("late", next)))
	if w.Run(2 * period); err != nil || !w.saved[opened.Motion.Slot.Number] {
		t.Errorf("a later id is not saved: %v", err)
	}
}
