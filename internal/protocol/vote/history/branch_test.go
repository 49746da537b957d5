package history_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/term"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// leave takes every host back to a chain, gives it another next manifest, and returns the tallies that host 0 has deleted.
func (w *world) leave(common *manifest.Chain, change func(*manifest.Body)) (deleted []uint64) {
	return w.leaveWith(nil, common, change)
}

// leaveWith also shows each host the ids of an archive.
func (w *world) leaveWith(archived map[uint64]string, common *manifest.Chain, change func(*manifest.Body)) (deleted []uint64) {
	draft := common.Latest().Next(sim.Epoch.Add(w.Now()), "kept")
	change(&draft.Body)
	draft.SetTerms(common.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	kept := tooltest.Must(common.Extend(draft.Encode()))
	for _, h := range slices.Backward(w.Hosts) {
		disk := h.Disk.Copy()
		h.Crash()
		if h.Chain.Latest().Number > common.Latest().Number {
			parting := tooltest.Must(round.NewParting(offline{disk}, h.ID, h.Chain, common.Latest(), slog.Default()))
			parting.Leave(map[manifest.AuthorityID]map[uint64]string{0: archived})
			deleted = parting.Histories[0].Saved
		}
		h.Disk, h.Chain = disk, kept
	}
	for _, h := range w.Hosts {
		h.Start()
	}
	w.Run(10 * period)
	return deleted
}

// offline is the disk of a stopped host.
type offline struct{ *sim.Disk }

func (offline) Sync(func(error)) {}
func (offline) Err() error       { return nil }

func winning(permille int) func(*manifest.Body) {
	return func(b *manifest.Body) { b.Authorities[0].WinPermille = permille }
}

func TestTalliesFromBeforeAForkOutliveTheTermsOfTheLeftBranch(t *testing.T) {
	tooltest.Slow(t)
	for name, change := range map[string]func(*manifest.Body){
		"the kept branch has no term of its own": func(*manifest.Body) {},
		"it has another rule under that number":  winning(700),
		"it has other voters under that number":  moveTo(1, false),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sites(2))
			pruned := w.save()
			first := w.save()
			w.amend(winning(550))
			second, common := w.save(), w.Hosts[0].Chain
			w.amend(winning(600))
			left := w.save()
			w.Run(time.Minute)
			if w.prune(pruned+1, 0, 1, 2, 3, 4); len(w.holders(pruned)) > 0 {
				t.Fatal("nothing is pruned")
			}
			if deleted := w.leave(common, change); !slices.Equal(deleted, []uint64{left}) {
				t.Fatalf("host 0 names the tallies %v, want %d", deleted, left)
			}
			w.wantHolders(left)
			w.want(history.Saved, first)
			w.want(history.Saved, second)
			w.want(history.Archived, pruned, 0, 1, 2, 3, 4)
			for id, slot := range map[string]uint64{"motion 1": pruned, "motion 2": first, "motion 3": second, "motion 4": left} {
				w.wantSavedOnce(0, id, slot)
			}
			w.dated = true
			next := w.save()
			if term := w.held(0, next).Record.Slot.Term; term != w.Hosts[0].Chain.Latest().Authorities[0].Term {
				t.Errorf("term %d has saved the next round", term)
			}
			w.amend(winning(800))
			w.save()
			w.replaceDisk(4, sim.NewDisk())
			w.want(history.Saved, next, 4)
			if got := w.read(4, pruned); got.State == history.Empty || got.Unused {
				t.Errorf("a new disk reads the pruned slot as %v", got.State)
			}
		})
	}
}

func TestOldTermVotesOnOnceATermThatNeverBeganIsLeft(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	before, common := w.save(), w.Hosts[0].Chain
	for _, h := range w.Hosts[4:7] {
		h.Crash()
	}
	w.amend(moveTo(1, false))
	waiting := w.save()
	if deleted := w.leave(common, winning(700)); len(deleted) > 0 {
		t.Fatalf("host 0 names the tallies %v", deleted)
	}
	w.want(history.Saved, before)
	w.want(history.Saved, waiting)
	w.wantSavedOnce(0, "motion 2", waiting)
	w.save()
}

func TestVoterThatHasOnlyTheLeftTermsCertificateKeepsItsBranch(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.amend(winning(550))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	w.replaceDisk(1, sim.NewDisk())
	h := w.Hosts[1]
	if _, err := round.NewParting(offline{h.Disk}, h.ID, h.Chain, common.Latest(), slog.Default()); !errors.Is(err, term.ErrOnlyLeftCertificate) {
		t.Errorf("got %v", err)
	}
}

func TestAuthorityOfTheLeftBranchLeavesNothingToOneWithItsIdentifier(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	found := func(name string) func(*manifest.Body) {
		return func(b *manifest.Body) {
			b.Authorities = append(b.Authorities, b.Authorities[0])
			b.Authorities[1].Name, b.Authorities[0].WinPermille = name, 600
		}
	}
	save := func() {
		w.nextSlot()
		opened := tooltest.Must(w.Hosts[0].Propose(1, question("one")))
		w.Run(period)
		if held := w.Hosts[1].Node.Rounds.Known(1, 0, 2); len(held) != 1 || held[0].State != history.Saved || opened.Repeated {
			t.Fatalf("host 1 holds %+v", held)
		}
	}
	w.amend(found("east"))
	save()
	w.leave(common, found("west"))
	save()
}

// Both branches move the authority to the second site. On the kept one that is cut off at first, and then gets no history.
func TestWhatHostsDidForALeftTermCountsForNoneWithItsNumber(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sites(2))
	common := w.Hosts[0].Chain
	w.amend(moveTo(1, false))
	w.Run(time.Minute)
	w.Partition(4, 5, 6, 7)
	w.leave(common, moveTo(1, false))
	for _, h := range w.Hosts[:4] {
		if _, stopped := h.Node.Env.GetNumber("stops", rowKey(1)); stopped {
			t.Fatalf("host %d has stopped", h.ID)
		}
	}
	unmute := w.muteHistory(4, 5, 6, 7)
	w.Heal()
	w.Run(time.Minute)
	if w.Hosts[5].Node.Rounds.History.Log(0).Recall("any", 2).Kept {
		t.Error("host 5 has heard nobody, and takes itself to have the ids")
	}
	unmute()
	w.Run(time.Minute)
	w.saveAt(4, "next")
}

func TestVotersThatHandedOverToALeftTermNeedItsArchiveAndSaveNoneOfItsIDs(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	common := w.Hosts[0].Chain
	w.amend(moveTo(1, true))
	slot := w.saveAt(4, "shed")
	for _, h := range w.Hosts[:4] {
		if !tooltest.Must(round.NewParting(offline{h.Disk}, h.ID, h.Chain, common.Latest(), slog.Default())).NeedsArchive() {
			t.Errorf("host %d would leave without the archive", h.ID)
		}
		h.Disk.Delete("outcomes", rowKey(slot))
	}
	w.leaveWith(map[uint64]string{slot: "shed"}, common, func(*manifest.Body) {})
	w.wantSavedOnce(0, "shed", slot)
	w.save()
}

func TestIDOfALeftTermHidesNoneThatTheKeptBranchSavedInItsSlot(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(time.Minute)
	disk := w.Hosts[1].Disk.Copy()
	disk.Put("pruned-ids", rowKey(slot), []byte("left"))
	disk.Delete("motion-ids", append(make([]byte, 4), "motion 1"...))
	disk.Delete("round-marks", rowKey(17))
	w.restart(1, disk)
	w.Run(5 * period)
	for _, id := range []string{"motion 1", "left"} {
		if _, known := w.Hosts[1].Node.Rounds.History.Log(0).RoundOf(id); !known {
			t.Errorf("the index that was built anew lacks %q", id)
		}
	}
}

// leaveAsTheToolsDemand has the kept manifest name the ends of the left terms.
func (w *world) leaveAsTheToolsDemand(common *manifest.Chain) {
	w.leave(common, func(b *manifest.Body) {
		winning(700)(b)
		tooltest.Must(change.NameLeftEnds(common, w.Hosts[0].Chain, b))
	})
}

func TestSlotThatALeftTermSavedDoesNotReadEmpty(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	slot := w.save()
	w.leaveAsTheToolsDemand(common)
	w.Run(time.Minute)
	if w.read(1, slot).State == history.Empty {
		t.Error("it reads empty")
	}
}

func TestIDThatALeftTermSavedOutlastsTheDisksThatLeft(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	w.save()
	w.leaveAsTheToolsDemand(common)
	for host := range w.Hosts {
		w.replaceDisk(host, sim.NewDisk())
	}
	opened, err := w.try(0, question("motion 1"))
	if w.Run(period); err == nil && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id is saved again")
	}
}
