package history_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// loneVoter returns four hosts, of which host 0 alone votes and opens.
func loneVoter() manifest.Body {
	body := layout(4, 1)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0}, nil
	return body
}

func TestOnlyVoterBeginsWithoutItsHelperButWaitsForItWithASecondDisk(t *testing.T) {
	for name, addHelper := range map[string]func(*manifest.Body){
		"a standby":   func(b *manifest.Body) { b.Authorities[0].Openers = []manifest.HostID{0, 3} },
		"an archiver": func(b *manifest.Body) { b.Archivers = []manifest.HostID{3} },
	} {
		t.Run(name, func(t *testing.T) {
			body := loneVoter()
			addHelper(&body)
			w := newWorld(t, body)
			w.Hosts[3].Crash()
			for host := range 3 {
				w.restart(host, sim.NewDisk())
			}
			w.Run(3 * period)
			w.dated = true
			slot := w.save()
			id := w.idOf(slot)

			w.Hosts[3].Start()
			w.Run(3 * time.Minute)
			w.Partition(3)
			w.restart(1, w.Hosts[1].Disk.Copy())
			w.restart(2, w.Hosts[2].Disk.Copy())
			w.restart(0, sim.NewDisk())
			w.Run(time.Minute)
			if _, err := w.try(0, question(id)); err == nil {
				t.Fatal("it opens a saved id again")
			}
			w.Heal()
			w.wantWhole(slot, 0)
			w.wantSavedOnce(0, id, slot)
			w.want(history.Empty, slot+1)
		})
	}
}

func TestOnlyVoterCallsNoSlotEmptyThatItsDiskHasLost(t *testing.T) {
	for _, restored := range []bool{true, false} {
		w := newWorld(t, loneVoter())
		w.save()
		w.Run(time.Minute)
		disk := sim.NewDisk()
		if restored {
			disk = w.Hosts[0].Disk.Copy()
		}
		lost, last := w.save(), w.save()
		w.Run(5 * period)
		w.dated = true
		for _, disk := range []*sim.Disk{disk, nil} {
			w.replaceDisk(0, disk)
			w.Run(time.Minute)
			next := w.save()
			w.want(history.CatchingUp, lost)
			w.want(history.CatchingUp, last)
			if log := w.Hosts[0].Node.Rounds.History.Log(0); !log.Stranded(lost) || log.Record(next).Motion.Previous < last {
				t.Error("an archive would stop at the lost rounds, or pass them as empty")
			}
			w.Run(5 * period)
			w.want(history.Empty, next+1)
		}
	}
}

func TestOnlyVoterCallsItsDowntimeEmptyAfterAPlainRestart(t *testing.T) {
	w := newWorld(t, loneVoter())
	slot := w.save()
	w.Hosts[0].Crash()
	w.Hosts[3].Crash()
	w.Run(5 * period)
	w.Hosts[0].Start()
	w.Run(time.Minute)
	w.want(history.Saved, slot)
	w.want(history.Empty, slot+2)
}

// idOf returns the id of a round that host 0 holds.
func (w *world) idOf(slot uint64) string { return w.held(0, slot).Motion.ID }

// withStandby returns an only voter with four neighbours, of which host 1 is its standby, and new disks on all hosts.
func withStandby(t *testing.T, down ...int) *world {
	body := layout(5, 1)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
	w := newWorld(t, body)
	for _, h := range w.Hosts {
		h.Crash()
		h.Disk = sim.NewDisk()
	}
	for host, h := range w.Hosts {
		if !slices.Contains(down, host) {
			h.Start()
		}
	}
	w.Run(3 * period)
	return w
}

func TestOnlyVoterTakesNoSilenceOfItsNeighboursForAFirstStart(t *testing.T) {
	w := withStandby(t, 3, 4)
	w.dated = true
	slot := w.save()
	id := w.idOf(slot)
	w.Run(time.Minute)
	w.restart(1, w.Hosts[1].Disk.Copy())
	w.Hosts[1].Crash()
	w.Hosts[2].Crash()
	w.restart(0, sim.NewDisk())
	w.Hosts[3].Start()
	w.Hosts[4].Start()
	w.Run(time.Minute)
	if _, err := w.try(0, question(id)); err == nil {
		t.Fatal("it opens a saved id again")
	}
	w.Hosts[1].Start()
	w.wantWhole(slot, 0)
	w.wantSavedOnce(0, id, slot)
}

func TestOnlyVoterSavesNothingThatMostOfItsNeighboursCouldDeny(t *testing.T) {
	w := withStandby(t, 2, 3, 4)
	if _, err := w.try(0, question("early")); err == nil {
		t.Fatal("it opens an id with no date, though most of its neighbours have not said that it never voted")
	}
	if copying := w.Hosts[0].Node.Rounds.History.Copying(); len(copying) != 1 || !slices.Equal(copying[0].Silent, []core.HostID{2, 3, 4}) {
		t.Errorf("it says %+v", copying)
	}
	w.Hosts[2].Start()
	w.Hosts[3].Start()
	w.Run(3 * period)
	w.save()
}

func TestRestoredOnlyVoterCallsNoSlotEmptyOnTheWordOfFewNeighbours(t *testing.T) {
	w := newWorld(t, loneVoter())
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	w.Hosts[3].Crash()
	lost := w.save()
	w.Run(5 * period)
	w.Hosts[1].Crash()
	w.Hosts[2].Crash()
	w.restart(0, backup)
	w.Hosts[3].Start()
	w.Run(time.Minute)
	w.want(history.CatchingUp, lost, 0)
}

func TestRestoredOnlyVoterWaitsForItsStandby(t *testing.T) {
	w := withStandby(t)
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	slot := w.save()
	w.Run(time.Minute)
	w.Partition(1)
	w.restart(0, w.Hosts[0].Disk.Copy())
	w.Run(3 * period)
	w.dated = true
	w.save() // A dated id waits for nobody.
	w.Run(period)
	w.restart(0, backup)
	w.Run(time.Minute)
	if _, err := w.try(0, question("motion 2")); err == nil {
		t.Fatal("it opens a saved id again")
	}
	w.Heal()
	w.wantWhole(slot, 0)
	w.wantSavedOnce(0, "motion 2", slot)
}

func TestRestoredOnlyVoterWaitsForTheNeighbourThatWasUpWhenItLastSaved(t *testing.T) {
	tooltest.Slow(t)
	for name, back := range map[string]int{"the standby": 1, "the neighbour": 2} {
		t.Run(name+" comes back first", func(t *testing.T) {
			body := layout(6, 1)
			body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
			w := newWorld(t, body)
			w.save()
			w.Run(time.Minute)
			backup := w.Hosts[0].Disk.Copy()
			w.Partition(3, 4, 5)
			slot := w.save()
			w.Run(time.Minute)
			for host := range 3 {
				w.Hosts[host].Crash()
			}
			w.Heal()
			w.restart(0, backup)
			w.Run(time.Minute)
			if copying := w.Hosts[0].Node.Rounds.History.Copying(); len(copying) != 1 || copying[0].HasIDs || !slices.Equal(copying[0].Silent, []core.HostID{1, 2}) {
				t.Errorf("it says %+v", copying)
			}
			for _, host := range []int{back, 3 - back} {
				if opened, err := w.try(0, question("motion 2")); err == nil && opened.Motion.Slot.Number != slot {
					t.Fatal("it opens a saved id again")
				}
				w.Hosts[host].Start()
				w.Run(time.Minute)
			}
			w.wantWhole(slot, 0)
			w.wantSavedOnce(0, "motion 2", slot)
		})
	}
}

func TestOnlyVoterWithANewDiskTakesPrunedIDsFromItsStandby(t *testing.T) {
	w := withStandby(t)
	slot := w.save()
	w.Run(5 * period)
	w.prune(slot+1, 0, 1)
	w.wantHolders(slot)
	w.replaceDisk(0, sim.NewDisk())
	w.wantSavedOnce(0, "motion 1", slot)
}

func TestOnlyVoterOfALaterTermVotesAgainWithANewDisk(t *testing.T) {
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(func(b *manifest.Body) {
		moveTo(1, true)(b)
		b.Authorities[0].Voters = b.Authorities[0].Voters[:1]
	})
	w.wantWhole(slot, 4)
	w.install(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	w.Hosts[4].Install(w.Hosts[0].Chain)
	w.Run(5 * period)
	w.restart(4, sim.NewDisk())
	w.Run(time.Minute)
	w.dated = true
	opened, err := w.try(4, w.fresh("next"))
	if w.Run(period); err != nil || !w.saved[opened.Motion.Slot.Number] {
		t.Fatalf("it saves no round: %v", err)
	}
	w.want(history.CatchingUp, slot, 4)
}

func TestOnlyVoterThatIsRestoredFromBeforeItsStandbyWasNamedWaitsForIt(t *testing.T) {
	tooltest.Slow(t)
	for name, down := range map[string]bool{"up": false, "down": true} {
		for _, wiped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, wiped), func(t *testing.T) {
				w := newWorld(t, loneVoter())
				w.save()
				w.Run(time.Minute)
				disk := w.Hosts[0].Disk.Copy()
				if wiped {
					disk = sim.NewDisk()
				}
				w.amend(func(b *manifest.Body) { b.Authorities[0].Openers = []manifest.HostID{0, 1} })
				slot := w.save()
				w.Run(time.Minute)
				if down {
					w.Partition(1)
				}
				unmute := w.muteHistory(0)
				w.restart(0, disk)
				w.Run(10 * period)
				unmute()
				w.Run(10 * period)
				if opened, err := w.try(0, question("motion 2")); err == nil && !opened.Repeated {
					t.Fatal("it opens a saved id again")
				}
				w.Heal()
				w.wantWhole(slot, 0)
				w.wantSavedOnce(0, "motion 2", slot)
				w.save()
			})
		}
	}
}

func TestOnlyVoterWithADeadStandbyVotesOnWhenItGetsANeighbourThatHasNotStarted(t *testing.T) {
	body := layout(5, 1)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
	body.Links = slices.DeleteFunc(body.Links, func(l manifest.Link) bool { return l.A == 0 && l.B == 4 })
	w := newWorld(t, body)
	w.save()
	w.Run(time.Minute)
	w.Hosts[1].Crash()
	w.Hosts[4].Crash()
	w.restart(0, w.Hosts[0].Disk.Copy())
	w.Run(3 * period)
	w.amend(func(b *manifest.Body) { b.Links = slices.Insert(b.Links, 3, manifest.Link{A: 0, B: 4}) })
	w.dated = true
	w.save()
}

func TestOnlyVoterSavesNoIDThatWasLostWithItsDisk(t *testing.T) {
	w := newWorld(t, loneVoter())
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	slot := w.save()
	w.Run(5 * period)
	w.replaceDisk(0, backup)
	w.Run(time.Minute)
	opened, err := w.try(0, question("motion 2"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id is saved again")
	}
}

func TestRestoredOnlyVoterSavesNoIDWhoseOnlyTraceWentWithANeighboursDisk(t *testing.T) {
	w := withStandby(t)
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	w.Partition(3, 4)
	slot := w.save()
	w.Run(time.Minute)
	w.Hosts[0].Crash()
	w.Hosts[1].Crash()
	w.Heal()
	w.restart(2, sim.NewDisk())
	w.restart(0, backup)
	w.Run(time.Minute)
	opened, err := w.try(0, question("motion 2"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id is saved again")
	}
}

func TestRestoredOnlyVoterSavesNoIDThatOnlyItsSilentStandbyHasHeardOf(t *testing.T) {
	w := withStandby(t)
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[0].Disk.Copy()
	w.Partition(2, 3, 4)
	slot := w.save()
	w.Run(period)
	w.Hosts[0].Crash()
	w.Heal()
	w.Partition(1)
	w.restart(0, backup)
	w.Run(time.Minute)
	if opened, err := w.try(0, question("motion 2")); err == nil && opened.Motion.Slot.Number != slot {
		t.Error("it opens the id again")
	}
}
