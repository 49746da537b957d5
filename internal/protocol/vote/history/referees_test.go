package history_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// hiddenTally has all but the last voter save a round. Host 0 then hides it, host 1 loses it, and host 2 is cut off.
func hiddenTally(w *world, emptied bool) (slot uint64, id string) {
	w.Run(time.Minute)
	hiding, backup, last := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy(), w.Hosts[len(w.Hosts)-1]
	if emptied {
		backup = sim.NewDisk()
	}
	last.Crash()
	slot = w.save()
	id = w.idOf(slot)
	w.Partition(2)
	w.restart(0, hiding)
	w.restart(1, backup)
	last.Start()
	w.Run(time.Minute)
	return slot, id
}

func TestNoIDIsSavedAgainBesideALiarAndALostDisk(t *testing.T) {
	tooltest.Slow(t)
	for variant := range 16 {
		voters, emptied, dated, firstEver := 4+variant&1, variant&2 != 0, variant&4 != 0, variant&8 != 0
		t.Run(fmt.Sprintf("%d voters, emptied %t, dated %t, first round %t", voters, emptied, dated, firstEver), func(t *testing.T) {
			w := newWorld(t, layout(voters, voters))
			if w.dated = dated; !firstEver {
				w.save()
			}
			slot, id := hiddenTally(w, emptied)
			w.wantNotSavedAgain(0, id, slot)
			w.dated = true
			w.save()
			w.Heal()
			w.wantWhole(slot, 0, 1)
			w.wantSavedOnce(0, id, slot)
		})
	}
}

func TestRestoredVoterLetsNoOtherDiskBeReplacedUntilItHasHeardItsReferees(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	slot, _ := hiddenTally(w, false)
	if !w.catchingUp(1) || len(w.Hosts[1].Node.Rounds.History.Copying()) == 0 {
		t.Fatal("it says that it has copied its history, and the only holder has not answered")
	}
	w.Heal()
	w.wantWhole(slot, 1)
	w.replaceDisk(2, sim.NewDisk())
	w.want(history.Saved, slot)
}

func TestRefusalForWantOfRefereesNamesThemAndOffersAnIDThatIsSaved(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Hosts[3].Crash()
	w.restart(0, nil)
	w.Run(5 * period)
	_, err := w.try(0, question("shed"))
	if !errors.Is(err, round.ErrAwaitsReferees) || !strings.Contains(err.Error(), "h3") {
		t.Fatalf("got %v", err)
	}
	w.saveAt(0, strings.Split(err.Error(), `"`)[1])
}

func TestFiveVotersSaveAnyIDWithOneDeadAndOneRestarted(t *testing.T) {
	w := newWorld(t, layout(5, 5))
	slot := w.save()
	w.Hosts[3].Crash()
	w.replaceDisk(0, sim.NewDisk())
	w.replaceDisk(1, nil)
	w.save()
	w.wantSavedOnce(0, "motion 1", slot)
}

func TestBallotsServeAsTheRefereesWordWhileNoHistoryGetsThrough(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(5 * period)
	w.muteHistory(1, 2)
	w.restart(1, nil)
	w.restart(2, nil)
	w.Run(5 * period)
	w.nextSlot()
	w.Hosts[3].BusyUntil = w.Now() + period + period/4 // Its ballot comes last.
	if slot := w.save(); w.held(0, slot).Count.Members.Count() != 4 {
		t.Error("the tally lacks a referee's ballot")
	}
	w.Hosts[3].Crash()
	slot := w.open()
	w.Run(2 * period)
	if result := w.held(0, slot); result.State != history.Failed || !strings.Contains(result.Reason, tally.DateMark) {
		t.Errorf("with a referee dead, the round is %v: %s", result.State, result.Reason)
	}
}

func TestDatedIDIsSavedAfterABlackoutAndOnNewDisksThoughNoHistoryGetsThrough(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.muteHistory(0, 1, 2, 3)
	for host, disk := range []*sim.Disk{sim.NewDisk(), sim.NewDisk(), nil} {
		w.restart(host, disk)
	}
	w.Hosts[3].Crash()
	w.Run(period)
	w.dated = true
	w.save()
}

func TestIDIsNotOpenedBeforeItsDate(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	if _, err := w.try(0, question(tally.Dated("far", w.slot()+100))); !errors.Is(err, tally.ErrInvalid) {
		t.Errorf("an id that is dated far ahead gives %v", err)
	}
	date := w.slot() + 3
	if slot := w.saveAt(0, tally.Dated("soon", date)); slot != date {
		t.Errorf("an id that is dated slot %d is saved in %d", date, slot)
	}
}

func TestIDsThatMayLieInLostHistoryAreRefusedForADayByNewDisksToo(t *testing.T) {
	const day = 10 * time.Minute
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.RememberFor = day }}).start(firstSiteAlone(2))
	old := w.save()
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.overrideFirstSite(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	for host := 4; host < 8; host++ {
		w.replaceDisk(host, sim.NewDisk())
		for _, id := range []string{"motion 1", tally.Dated("old", old)} {
			if _, err := w.try(4, question(id)); !errors.Is(err, round.ErrHistoryLost) {
				t.Fatalf("%q gives %v", id, err)
			}
		}
		w.saveAt(4, tally.Dated("new", w.slot()+1))
	}
	w.Run(day)
	w.saveAt(4, "after a day")
}

func TestVersion4sDiskKeepsWhatItsRefereesHadShown(t *testing.T) {
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.wantWhole(slot, 4, 5, 6, 7)
	start := sure(tally.Decode(w.Hosts[4].Node.Rounds.Terms.Boundaries()[0], tally.ReadBoundaries)).Last().Start
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		h.Crash()
		var row wire.Writer
		row.Bool(true)
		for _, number := range []uint64{2, start, 2, 0, slot - 5, 1} {
			row.Uint(number)
		}
		disk.Put("round-marks", []byte("custody"), []byte{1})
		disk.Put("round-marks", rowKey(23), row)
		disk.Delete("round-marks", rowKey(31))
		h.Disk = disk
	}
	for _, h := range w.Hosts[4:] {
		h.Start()
	}
	w.wantWhole(slot, 4, 5, 6, 7)
	w.wantSavedOnce(4, "motion 1", slot)
	w.saveAt(4, "next")
}

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Host 0 hides the id, host 1 has lost it, and host 3 never had it. Host 2 names it, and is then cut off.
func TestPrunedIDThatOneRefereeNamesIsNotSavedAgain(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(5 * period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.wantHolders(slot)
	for _, host := range []int{0, 3} {
		w.Hosts[host].Do(func(n *node.Node) {
			n.Env.Disk.Delete("pruned-ids", rowKey(slot))
			n.Env.Disk.Delete("motion-ids", append(make([]byte, 4), "motion 1"...))
		})
	}
	w.replaceDisk(1, sim.NewDisk())
	w.save()
	w.Partition(2)
	w.wantNotSavedAgain(0, "motion 1", slot)
}

// Host 1's clock is ahead as terms 2 and 3 begin in one slot, so it takes them for older than its own start, and doubts its disk again. Host 3 answers late.
func TestVoterThatDoubtsItsDiskAgainFindsNoLossInThatDoubt(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	w.save()
	w.Run(time.Minute)
	unmute := w.muteHistory(3)
	w.Hosts[1].ClockError = 4 * time.Hour
	w.install(func(b *manifest.Body) { b.Authorities[0].WinPermille++ })
	w.install(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 4} })
	w.RunUntil(time.Minute, func() bool { return w.Hosts[1].Node.Rounds.Terms.Of(0).Certified().Last().Term == 3 })
	w.Hosts[1].ClockError = 0
	w.Run(10 * period)
	unmute()
	w.Run(time.Minute)
	if why, _ := w.Hosts[1].Node.Rounds.History.Log(0).Hindrance("undated"); why != "" {
		t.Errorf("it refuses an id, since %s", why)
	}
}

func TestVoterWhoseRefereesAnsweredWhileItsDiskWasFullSoonGoesByThem(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(5 * period)
	h := w.Hosts[3]
	disk := h.Disk.Copy()
	disk.Full = true
	w.restart(3, disk)
	w.Run(2 * period)
	disk.Full = false
	if w.Run(period); len(h.Node.Rounds.History.Copying()) > 0 {
		t.Error("it still doubts its disk")
	}
}
