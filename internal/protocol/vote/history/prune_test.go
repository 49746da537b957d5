package history_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// saveWithoutLast saves a round of which the last host sees only the motion, and leaves that host cut off.
func (w *world) saveWithoutLast() uint64 {
	w.t.Helper()
	host := len(w.Hosts) - 1
	slot := w.open()
	w.RunUntil(period, func() bool { return w.held(host, slot).State != 0 })
	w.Partition(core.HostID(host))
	w.Run(3 * period)
	if state := w.held(host, slot).State; !w.saved[slot] || state != history.Overdue {
		w.t.Fatalf("saved: %v, and %v on the host that is cut off", w.saved[slot], state)
	}
	return slot
}

func TestPrunedSlotIsNeverClosedByAHostThatMissedItsEnd(t *testing.T) {
	for name, healFirst := range map[string]bool{"healed before the disks go": true, "healed afterwards": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(5, 5))
			old := []*sim.Disk{w.Hosts[0].Disk.Copy(), sim.NewDisk(), w.Hosts[2].Disk.Copy(), sim.NewDisk()}
			slot := w.saveWithoutLast()
			w.prune(slot+1, 0, 1, 2, 3)
			w.wantHolders(slot)
			if healFirst {
				w.Heal()
			}
			for host, disk := range old {
				w.restart(host, disk)
				w.Run(5 * period)
			}
			w.Heal()
			w.Run(30 * period)
			w.want(history.Archived, slot)
			w.save()
		})
	}
}

func TestPrunedSlotStaysArchivedWhenEveryDiskIsReplaced(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	slot, kept := w.save(), w.save()
	w.prune(kept, 0, 1, 2, 3)
	w.Run(period)
	w.wantHolders(slot)
	for host := range w.Hosts {
		w.restart(host, sim.NewDisk())
		w.Run(5 * period)
	}
	w.want(history.Archived, slot)
	w.want(history.Saved, kept)
}

func TestMotionNamesThePreviousRoundThoughAllWerePruned(t *testing.T) {
	for name, newDisk := range map[string]bool{"its own disk": false, "a new disk": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(4, 4))
			pruned := w.save()
			w.Run(3 * period)
			w.prune(pruned+1, 0, 1, 2, 3)
			w.wantHolders(pruned)
			if newDisk {
				w.restart(0, sim.NewDisk())
			}
			w.Run(5 * period)
			if got := w.held(1, w.save()).Motion.Previous; got != pruned {
				t.Errorf("it names slot %d, want %d", got, pruned)
			}
		})
	}
}

func TestHostsThatPrunedBeforeThereWereMarksCertifyTheirOwn(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	first, second, kept := w.save(), w.save(), w.save()
	w.Run(period)
	for host, below := range []uint64{kept, second, kept + 1000, 0} {
		w.Hosts[host].Crash()
		disk := w.Hosts[host].Disk
		disk.Delete("outcomes", rowKey(first))
		disk.Put("round-marks", rowKey(1), binary.AppendUvarint(nil, below))
		disk.Delete("round-marks", []byte("custody")) // So it has not been converted.
		if below > second {
			disk.Delete("outcomes", rowKey(second))
		}
		w.Hosts[host].Disk = disk.Copy()
	}
	for _, h := range w.Hosts {
		h.Start()
	}
	w.Run(10 * period)
	for _, host := range []int{2, 0, 1, 3} {
		w.replaceDisk(host, sim.NewDisk())
	}
	w.want(history.Archived, first)
	w.want(history.Saved, second) // Host 3 had kept it, and no new disk was shown an archive.
	// One host's mark reached far ahead, and certifies nothing by itself.
	w.want(history.Saved, kept)
	w.save()
}

func TestNoHostDeletesWithoutAMark(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 3)
	w.Run(10 * time.Minute)
	w.wantHolders(slot, 0, 1, 2, 3)
	w.prune(slot+1, 2)
	w.Run(period)
	w.wantHolders(slot, 0, 1)
	w.want(history.Saved, slot)
}

func TestNoHostDeletesUntilAQuorumHasSyncedTheMark(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(period)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Rounds.History.Show(0, slot+1) })
	}
	w.Hosts[2].Disk.Full, w.Hosts[3].Disk.Full = true, true
	w.prune(slot+1, 0)
	w.wantHolders(slot, 0, 1, 2, 3)
	w.Hosts[2].Disk.Full = false
	w.Run(10 * time.Minute)
	w.pruneAgain()
	w.wantHolders(slot)
}

func TestHostsThatWereShownDifferentArchivesEachDeleteTheirPart(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	first, second := w.save(), w.save()
	w.Run(period)
	w.prune(second, 0)
	w.prune(second+1, 1)
	w.Run(period)
	w.wantHolders(first, 2, 3)
	w.wantHolders(second, 0, 1, 2, 3)
	w.prune(second+1, 2)
	w.Run(period)
	w.wantHolders(first, 3)
	w.wantHolders(second, 0, 3)
}

// markBy makes a mark with the keys of the first three voters, under term 1.
func (w *world) markBy(stage history.Stage, below uint64) *history.Mark {
	mark := &history.Mark{Slot: tally.Slot{Term: 1, Number: below}, Stage: stage}
	a, _ := tally.Of(w.Chain, mark.Slot)
	var shares []keys.Share
	for member := range 3 {
		mark.Certificate.Members.Add(member)
		shares = append(shares, sim.Cheap.NewSigner(w.Secrets[member].Signing).SignShare([]int{0}, mark.Digest(a)))
	}
	mark.Certificate.Sum, _ = sim.Cheap.Add(shares...)
	return mark
}

func TestKeysOfAnEndedTermDeleteNothingAndBarNoLaterSlot(t *testing.T) {
	w := newWorld(t, layout(8, 4))
	early := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{4, 5, 6, 7} })
	late := w.save()
	w.Hosts[1].Do(func(n *node.Node) {
		n.Rounds.History.Log(0).ShowMark(w.markBy(history.Claimed, late+1000))
		n.Rounds.History.Log(0).ShowMark(w.markBy(history.Synced, late+1000))
	})
	w.Run(5 * period)
	w.replaceDisk(5, sim.NewDisk())
	for _, slot := range []uint64{early, late} {
		if w.held(5, slot).State != history.Saved || w.held(6, slot).State != history.Saved {
			t.Errorf("slot %d is held by hosts %v", slot, w.holders(slot))
		}
	}
	w.save()
}

func TestMarkOutlivesItsElectorate(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(8, 4))
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{4, 5, 6, 7} })
	for host := range w.Hosts {
		w.restart(host, sim.NewDisk())
		w.Run(5 * period)
	}
	w.want(history.Archived, slot)
}

func TestPruningUnderClocksThatAreAheadBarsNoTrueSlot(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.setClocks(5 * 365 * 24 * time.Hour)
	future := w.save()
	w.Run(10 * period)
	w.prune(future+1, 0, 1, 2, 3)
	w.setClocks(0)
	present := w.save()
	if latest := w.Hosts[1].Node.Rounds.Latest(0, 1); latest[0].Slot != present {
		t.Errorf("the latest round is given as slot %d, want %d", latest[0].Slot, present)
	}
}

func TestSavedIDIsNotOpenedAgainAfterAPrune(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.restart(0, nil)
	if _, err := w.try(0, question("motion 1")); !errors.Is(err, round.ErrIDInUse) {
		t.Errorf("proposing the id again gave %v", err)
	}
	w.ageBy(history.RememberIDs + time.Hour)
	if rows, _ := w.stored(0, "motion-ids", "pruned-ids"); rows != 0 {
		t.Errorf("%d rows of ids are left a day later", rows)
	}
}

func TestSavedIDGivesItsRoundOnANewlyNamedStandby(t *testing.T) {
	for name, indexed := range map[string]bool{"indexed as it was saved": true, "stored by the first release": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(4, 4))
			slot := w.save()
			w.Run(2 * period)
			if h := w.Hosts[3]; !indexed {
				h.Disk.Delete("motion-ids", append(make([]byte, 4), "motion 1"...))
				h.Disk.Delete("round-marks", rowKey(17))
				w.restart(3, h.Disk.Copy())
			}
			w.amend(func(b *manifest.Body) {
				b.Authorities[0].Openers, b.Authorities[0].Proposers = []manifest.HostID{3}, nil
			})
			if opened, err := w.try(3, question("motion 1")); err != nil || !opened.Repeated || opened.Motion.Slot.Number != slot {
				t.Errorf("got %+v, %v; want the round of slot %d", opened, err, slot)
			}
		})
	}
}

func TestVotersSaveNoIDTwiceForAnOpenerThatHasLostIt(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.replaceDisk(0, sim.NewDisk())
	opened, err := w.try(0, question("motion 1"))
	w.Run(5 * period)
	if err == nil && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id was saved twice")
	}
}

func TestHostKeepsARecordThatTheOthersStillLack(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.open()
	w.RunUntil(period, func() bool { return w.saved[slot] })
	for _, h := range w.Hosts {
		h.Node.Env.Ports[core.PortRound], h.Node.Env.Ports[core.PortGather] = func(core.Packet) {}, func(core.Packet) {}
	}
	w.tap = func(core.HostID, core.Packet) bool { return false } // Or they would fetch it at the deadline.
	w.Run(2 * period)
	w.wantHolders(slot, 0)
	w.tap = nil
	w.prune(slot+1, 0)
	w.wantHolders(slot, 0)
}

func TestPrunedIDsOutliveEveryDisk(t *testing.T) {
	tooltest.Slow(t)
	body := layout(4, 4)
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, time.Second
	w := newWorld(t, body)
	const rounds = 140 // More than one page.
	var last uint64
	for range rounds {
		last = w.open()
	}
	w.Run(period)
	w.prune(last+1, 0, 1, 2, 3)
	w.wantHolders(last)
	for host := range w.Hosts {
		w.replaceDisk(host, sim.NewDisk())
	}
	for _, id := range []string{"motion 1", fmt.Sprint("motion ", rounds)} {
		if _, err := w.try(0, question(id)); !errors.Is(err, round.ErrIDInUse) {
			t.Errorf("proposing %q again gave %v", id, err)
		}
	}
}

func TestHostThatMissedTheEndOfAPrunedRoundLearnsItsID(t *testing.T) {
	w := newWorld(t, layout(5, 5))
	slot := w.saveWithoutLast()
	w.prune(slot+1, 0, 1, 2, 3)
	w.Heal()
	w.Run(10 * period)
	if first, taken := w.Hosts[4].Node.Rounds.History.Log(0).RoundOf("motion 1"); !taken || first.State != history.Archived {
		t.Errorf("the id's round is %v, and taken: %v", first.State, taken)
	}
}

func TestOneVotersWordUsesUpNoID(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.Hosts[3].Disk.Put("pruned-ids", rowKey(slot), []byte("motion 2"))
	w.replaceDisk(0, sim.NewDisk())
	w.save()
}

func TestReadOfAnOverdueSlotAsksTheVoters(t *testing.T) {
	w := newWorld(t, layout(5, 5))
	slot := w.saveWithoutLast()
	began := w.Now()
	w.want(history.Overdue, slot, 4)
	if took := w.Now() - began; took > period {
		t.Errorf("a host that is cut off answered after %v", took)
	}
	w.Hosts[4].Node.Env.Ports[core.PortRound] = func(core.Packet) {} // No closer tells it.
	w.Hosts[4].Node.Env.Ports[core.PortGather] = func(core.Packet) {}
	w.Heal()
	w.Run(period / 2)
	w.want(history.Saved, slot, 4)
}

// A relay lets through only the answers of a third of the voters, which could all be liars that hide a mark.
func TestStartingVoterIsNotInformedByAFewThatARelayPicks(t *testing.T) {
	tooltest.Heavy(t)
	w := newWorld(t, layout(40, 40))
	w.tap = func(to core.HostID, p core.Packet) bool { return to != 39 || p.Origin < 13 }
	w.restart(39, sim.NewDisk())
	w.Run(15 * period)
	if w.Hosts[39].Node.Rounds.History.Log(0).Informed() {
		t.Error("13 of 40 voters were enough")
	}
	w.tap = nil
	if !w.RunUntil(time.Minute, w.Hosts[39].Node.Rounds.History.Log(0).Informed) {
		t.Error("all were not enough")
	}
}

// Host 3 never heard of the round. If host 0 deleted it, a liar and one lost disk would be the end of it.
func TestHostKeepsARecordThatAnotherVoterNeverHeardOf(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.Partition(3)
	slot := w.save()
	w.Run(3 * period)
	w.Heal()
	w.Run(period)
	w.prune(slot+1, 0)
	w.wantHolders(slot, 0, 1, 2)
}

func TestUpgradedVotersOfEveryTermPruneThoughTheyCannotFinishComparing(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 4} })
	w.Run(time.Minute)
	w.amend(func(b *manifest.Body) { b.Drop(3) })
	w.Hosts[2].Crash()
	for _, host := range []int{0, 1, 4} {
		disk := w.Hosts[host].Disk.Copy()
		disk.Delete("round-marks", []byte("custody"))
		disk.Delete("round-marks", rowKey(23))
		w.Hosts[host].Crash()
		w.Hosts[host].Disk = disk
	}
	for _, host := range []int{0, 1, 4} {
		w.Hosts[host].Start()
	}
	if w.Run(time.Minute); !w.catchingUp(0) {
		t.Fatal("it has finished comparing")
	}
	if w.prune(slot+1, 0, 1); w.held(1, slot).Record != nil {
		t.Error("nothing is pruned")
	}
}
