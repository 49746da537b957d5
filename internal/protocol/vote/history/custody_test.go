package history_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// sites returns hosts in sites of four. The first site votes, and the first host of each site may open.
func sites(count int) manifest.Body {
	body := layout(4*count, 4)
	main := &body.Authorities[0]
	main.Proposers, main.Openers = nil, nil
	for site := range count {
		main.Openers = append(main.Openers, manifest.HostID(4*site))
	}
	return body
}

// moveTo gives the authority to a site. With alone set, only that site opens its rounds.
func moveTo(site int, alone bool) func(*manifest.Body) {
	return func(b *manifest.Body) {
		main := &b.Authorities[0]
		main.Voters = nil
		for agent := range b.Agents {
			if int(b.Agents[agent].Host)/4 == site {
				main.Voters = append(main.Voters, manifest.AgentID(agent))
			}
		}
		if alone {
			main.Openers = []manifest.HostID{manifest.HostID(4 * site)}
		}
	}
}

// firstSiteAlone returns sites of which only the first has ever had to do with the authority.
func firstSiteAlone(count int) manifest.Body {
	body := sites(count)
	moveTo(0, true)(&body)
	return body
}

func (w *world) catchingUp(host int) bool {
	return w.Hosts[host].Node.Rounds.History.Log(0).CatchingUp()
}

// wantWhole waits until the hosts say that they have caught up, and then looks into their stores.
func (w *world) wantWhole(slot uint64, hosts ...int) {
	w.t.Helper()
	for _, host := range hosts {
		if !w.RunUntil(time.Minute, func() bool { return !w.catchingUp(host) }) {
			w.t.Fatalf("host %d never caught up", host)
		}
		if w.held(host, slot).Record == nil {
			w.t.Fatalf("host %d says that it has caught up, and holds slot %d as %v", host, slot, w.held(host, slot).State)
		}
	}
}

// wantSavedOnce proposes a saved id again, until the host gives an answer.
func (w *world) wantSavedOnce(host int, id string, slot uint64) {
	w.t.Helper()
	for range 4 {
		opened, err := w.try(host, question(id))
		w.Run(2 * period)
		if err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
			w.t.Fatalf("%q is saved in slot %d and again in %d", id, slot, opened.Motion.Slot.Number)
		}
		if (err == nil && opened.Repeated && opened.Motion.Slot.Number == slot) || errors.Is(err, round.ErrIDInUse) {
			return
		}
	}
	w.t.Fatalf("%q never gave its round", id)
}

// wantNotSavedAgain proposes a saved id again, and takes a refusal for an answer.
func (w *world) wantNotSavedAgain(host int, id string, slot uint64) {
	w.t.Helper()
	opened, err := w.try(host, question(id))
	if w.Run(2 * period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		w.t.Fatalf("%q is saved in slot %d and again in %d", id, slot, opened.Motion.Slot.Number)
	}
}

// muteHistory drops all that some hosts are sent about history, until the function that it returns is called.
func (w *world) muteHistory(hosts ...core.HostID) (unmute func()) {
	w.tap = func(to core.HostID, _ core.Packet) bool { return !slices.Contains(hosts, to) }
	return func() { w.tap = nil }
}

func TestNewVotersTakeNoOtherNewVotersWordForTheHistory(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	unmute := w.muteHistory(0, 1, 2, 3)
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for host := 4; host < 8; host++ {
		if copying := w.Hosts[host].Node.Rounds.History.Copying(); !w.catchingUp(host) || len(copying) != 1 || len(copying[0].Silent) != 4 {
			t.Fatalf("host %d has heard no old voter, and says %+v", host, copying)
		}
	}
	if status, _ := w.Hosts[1].Node.Rounds.StatusOf(0); !status.HandingOver {
		t.Error("the old term has stopped for voters that lack its ids")
	}
	unmute()
	w.wantWhole(slot, 4, 5, 6, 7)
	w.Run(5 * period)
	w.wantSavedOnce(4, "motion 1", slot)
}

func TestLastRoundOfATermReachesTheNewVoters(t *testing.T) {
	w := newWorld(t, sites(2))
	w.save()
	w.nextSlot()
	w.install(moveTo(1, false))
	w.Run(period / 2)
	opened, err := w.Hosts[0].Propose(0, question("last"))
	if err != nil {
		t.Fatal(err)
	}
	last := opened.Motion.Slot.Number
	w.Run(period / 4)
	if !w.saved[last] {
		t.Fatal("the old term did not save its last round")
	}
	w.Run(2 * period)
	w.wantWhole(last, 4, 5, 6, 7)
}

func TestHistoryFollowsTwoMovesInARow(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	slot := w.save()
	w.install(moveTo(1, true))
	w.amend(moveTo(2, true))
	w.Run(5 * period)
	w.wantWhole(slot, 8, 9, 10, 11)
	w.wantSavedOnce(8, "motion 1", slot)
}

func TestVotersThatReturnLearnWhatWasSavedMeanwhile(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	w.save()
	w.amend(moveTo(1, true))
	opened, err := w.try(4, question("away"))
	if err != nil {
		t.Fatal(err)
	}
	w.Run(period)
	w.amend(moveTo(0, true))
	w.wantWhole(opened.Motion.Slot.Number, 0, 1, 2, 3)
	w.wantSavedOnce(0, "away", opened.Motion.Slot.Number)
}

func TestHeirsAnswerForATermWhoseHostsAreGone(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.wantWhole(slot, 4, 5, 6, 7)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	for host := 4; host < 8; host++ {
		w.replaceDisk(host, sim.NewDisk())
		w.wantWhole(slot, host)
	}
}

func TestRetiredAuthoritysTalliesOutliveEveryDisk(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true })
	for host := range 4 {
		w.replaceDisk(host, sim.NewDisk())
		w.wantWhole(slot, host)
	}
	w.want(history.Saved, slot)
}

func TestFormerVotersWithNewDisksDenyNoTally(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	for host := range 4 {
		w.restart(host, sim.NewDisk())
	}
	w.Run(2 * period)
	w.want(history.Saved, slot)
	w.read(4, slot+1)
	w.Run(2 * period)
	w.want(history.Empty, slot+1)
}

func TestNewDiskVotesPastADeadVoterButWaitsForItToBeWhole(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Hosts[3].Crash()
	w.restart(1, sim.NewDisk())
	w.Run(time.Minute)
	w.dated = true
	w.save()
	if copying := w.Hosts[1].Node.Rounds.History.Copying(); len(copying) != 1 || !slices.Equal(copying[0].Silent, []core.HostID{3}) {
		t.Fatalf("host 1 says %+v", copying)
	}
	w.Hosts[3].Start()
	w.wantWhole(slot, 1)
}

// Hosts 0 and 1 lose their disks together. Host 2 was down for the round, and host 3, which holds it, is slow to answer.
func TestVotersThatLostTheirDisksTogetherSaveNoIDAgain(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(5 * period)
	w.Hosts[2].Crash()
	slot := w.save()
	w.save() // Its sync puts the first record on disk.
	w.Hosts[3].Crash()
	w.Hosts[2].Start()
	w.restart(0, sim.NewDisk())
	w.restart(1, sim.NewDisk())
	w.Run(period / 2)
	if opened, err := w.Hosts[0].Propose(0, question("motion 2")); err == nil {
		t.Fatalf("the id is opened again, in slot %d", opened.Motion.Slot.Number)
	}
	w.Run(time.Minute)
	w.Hosts[3].Start()
	w.wantWhole(slot, 0, 1)
	w.wantSavedOnce(0, "motion 2", slot)
}

// Hosts 0 to 2 are the same in both runs, so they cannot vote in one and wait in the other.
func TestTwoNewDisksWaitForADeadVoterAndNameItUntilItIsBackOrRevoked(t *testing.T) {
	tooltest.Slow(t)
	for name, savesUnseen := range map[string]bool{"it alone holds a tally": true, "it holds nothing more": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(4, 4))
			w.save()
			w.Run(5 * period)
			if savesUnseen {
				w.Hosts[2].Crash()
			}
			slot := w.save()
			w.save() // Its sync puts the first record on disk.
			w.Hosts[2].Crash()
			w.Hosts[3].Crash()
			w.Hosts[2].Start()
			w.restart(0, sim.NewDisk())
			w.restart(1, sim.NewDisk())
			w.Run(time.Minute)
			for _, id := range []string{"motion 2", "new"} {
				if opened, err := w.try(0, question(id)); err == nil && !opened.Repeated {
					t.Fatalf("%q is opened, in slot %d", id, opened.Motion.Slot.Number)
				}
			}
			w.dated = true
			w.save()
			w.dated = false
			if copying := w.Hosts[0].Node.Rounds.History.Copying(); len(copying) != 1 || copying[0].HasIDs || !slices.Equal(copying[0].Silent, []core.HostID{3}) {
				t.Fatalf("host 0 says %+v", copying)
			}
			if savesUnseen {
				w.Hosts[3].Start()
				w.wantSavedOnce(0, "motion 2", slot)
			} else {
				w.amend(func(b *manifest.Body) { b.Drop(3); b.Hosts[3].Revoked = true })
				w.dated = true
			}
			w.wantWhole(slot, 0, 1)
			w.save()
		})
	}
}

func TestOnlyVoterWithANewDiskAsksTheArchivers(t *testing.T) {
	body := layout(3, 1)
	body.Archivers, body.Authorities[0].Openers = []manifest.HostID{1, 2}, []manifest.HostID{0}
	body.Authorities[0].Proposers = nil
	w := newWorld(t, body)
	slot := w.save()
	w.Run(3 * time.Minute)
	unmute := w.muteHistory(1, 2)
	w.restart(0, sim.NewDisk())
	w.Run(5 * period)
	w.want(history.CatchingUp, slot, 0)
	unmute()
	w.wantWhole(slot, 0)
	w.wantSavedOnce(0, "motion 1", slot)
}

func TestNewVotersWaitForTheIDsOfPrunedRounds(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.Run(5 * period)
	w.prune(slot+1, 0, 1, 2, 3)
	unmute := w.muteHistory(1, 2, 3)
	w.amend(moveTo(1, true))
	w.Run(20 * time.Second)
	unmute()
	w.Run(time.Minute)
	w.wantSavedOnce(4, "motion 1", slot)
}

func TestArchiversThatReturnAsVotersKnowTheIDsThatTheyHold(t *testing.T) {
	tooltest.Slow(t)
	body := firstSiteAlone(2)
	body.Archivers = []manifest.HostID{0, 1, 2}
	w := newWorld(t, body)
	w.save()
	w.amend(moveTo(1, true))
	for host := range 4 {
		w.restart(host, nil)
	}
	opened, err := w.try(4, question("away"))
	if err != nil {
		t.Fatal(err)
	}
	w.Run(3 * time.Minute)
	w.amend(moveTo(0, true))
	w.wantSavedOnce(0, "away", opened.Motion.Slot.Number)
}

func TestEarlierReleasesDiskVotesAtOnceAndFetchesWhatItLacks(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for host := 4; host < 8; host++ {
		disk := w.Hosts[host].Disk.Copy()
		w.Hosts[host].Crash()
		disk.Delete("round-marks", []byte("custody"))
		disk.Delete("round-marks", rowKey(31))
		disk.Delete("outcomes", rowKey(slot))
		w.Hosts[host].Disk = disk
	}
	unmute := w.muteHistory(0, 1, 2, 3)
	for _, h := range w.Hosts[4:] {
		h.Start()
	}
	w.Run(2 * period)
	w.dated = true
	opened, err := w.try(4, w.fresh("next"))
	if w.Run(period); err != nil || !w.saved[opened.Motion.Slot.Number] || !w.catchingUp(5) {
		t.Fatalf("the term does not vote, or calls itself whole: %v", err)
	}
	unmute()
	w.wantWhole(slot, 4, 5, 6, 7)
}

func TestRotatedVoterStrandsNoSlot(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.amend(func(b *manifest.Body) {
		b.Hosts[1] = setup.Enrol(b.Hosts[1].Name, "sim:0", sim.Cheap.NewSigner(keys.Seed{4}), len(b.Hosts[1].Seats))
		b.SetRotations(w.Chain.Latest())
	})
	if w.Hosts[0].Node.Rounds.History.Log(0).Stranded(slot) {
		t.Error("the slot counts as stranded, though all its voters are there")
	}
}

func TestArchiverSaysThatItRefillsThoughItKnowsNoMark(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	unmute := w.muteHistory(5)
	w.restart(4, sim.NewDisk())
	w.Run(time.Minute)
	if a, _ := w.Hosts[4].Node.Rounds.History.Archiving(); !a.Refilling {
		t.Fatal("an empty archiver that has heard nobody does not say that it is refilling")
	}
	unmute()
	w.Run(time.Minute)
	w.wantHolders(old, 4, 5)
}

func TestArchiverRefillsWhatItsStoreHasLost(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.Hosts[4].Do(func(n *node.Node) {
		n.Env.Disk.Delete("outcomes", rowKey(old))
		n.Env.RowsLost.Fire("outcomes")
		if a, _ := n.Rounds.History.Archiving(); !a.Refilling {
			t.Error("the archiver does not say that it is refilling")
		}
	})
	w.Run(time.Second)
	w.wantHolders(old, 4, 5)
}

func TestNothingIsDeletedUntilEveryArchiverHoldsIt(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 4)
	body.Archivers = []manifest.HostID{4, 5, 6}
	w := newWorld(t, body)
	w.Hosts[6].Crash()
	old := w.save()
	w.age()
	w.wantHolders(old, 0, 1, 2, 3, 4, 5)
	w.Hosts[6].Start()
	w.Run(10 * time.Minute)
	w.wantHolders(old, 4, 5, 6)
}

func TestStepOfAllClocksDeletesNoTallyInForceAndForgetsNoID(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	expired := w.save()
	lasting := question("lasting")
	lasting.ValidFor = time.Hour
	opened, err := w.try(0, lasting)
	if err != nil {
		t.Fatal(err)
	}
	w.Run(5 * period)
	w.setClocks(48 * time.Hour)
	w.Run(period)
	if unshown := w.Hosts[1].Node.Rounds.History.ToShow(0, w.Hosts[1].Node.Rounds.History.Log(0).Shown(), 10); len(unshown) != 1 {
		t.Errorf("%d rounds may be pruned, want only the one that has expired", len(unshown))
	}
	w.prune(expired+1, 0, 1, 2, 3)
	w.setClocks(0)
	w.wantHolders(opened.Motion.Slot.Number, 0, 1, 2, 3)
	w.wantSavedOnce(0, "motion 1", expired)
}

func TestIdleSlotsReadEmptyAfterARestartOfALargeHost(t *testing.T) {
	body := layout(4, 4)
	for _, host := range []manifest.HostID{0, 0, 0, 0, 1} {
		id := len(body.Agents)
		body.Agents = append(body.Agents, manifest.Agent{Name: "extra" + string(rune('a'+id)), Host: host})
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(id))
	}
	w := newWorld(t, body)
	slot := w.save()
	w.Run(5 * period)
	w.replaceDisk(0, nil)
	w.want(history.Empty, slot+3)
}

func TestShorterDeadlineLetsNoReadEndARunningRound(t *testing.T) {
	body := layout(5, 4)
	body.Authorities[0].Deadline = 10 * period
	w := newWorld(t, body)
	w.nextSlot()
	slot := w.slot()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Deadline = period })
	if got := w.read(4, slot); got.State != history.InProgress {
		t.Errorf("a slot whose round may run for %v more reads %v", 5*period, got.State)
	}
}

func TestSavedSlotIsReadWhileTheNextTermsHostsAreDown(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	slot := w.save()
	for _, h := range w.Hosts[4:8] {
		h.Crash()
	}
	w.amend(moveTo(1, true))
	w.want(history.Saved, slot, 8)
}

func TestRestoredVoterWaitsForTheRoundsThatItMissedBeforeItIsReady(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(time.Minute)
	backup := w.Hosts[1].Disk.Copy()
	slot := w.save()
	w.tap = func(to core.HostID, _ core.Packet) bool { return to != 1 || w.Hosts[1].Node.Env.Now() > time.Second/4 }
	w.restart(1, backup)
	w.Run(0)
	if !w.RunUntil(time.Minute, w.Hosts[1].Node.Env.CatchUp.Complete) || w.Hosts[1].Node.Env.Now() < time.Second/4 {
		t.Fatalf("it is ready after %v, before it has heard of slot %d", w.Hosts[1].Node.Env.Now(), slot)
	}
}

func TestVotersThatReturnAfterARestartCopyBeforeTheOldTermStops(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	w.save()
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for host := range 4 {
		w.restart(host, w.Hosts[host].Disk.Copy())
	}
	w.Run(5 * period)
	w.muteHistory(4, 5, 6, 7)
	w.amend(moveTo(0, true))
	if status, _ := w.Hosts[5].Node.Rounds.StatusOf(0); !status.HandingOver {
		t.Error("the old term has stopped for voters that lack its ids")
	}
}

// The last host to start is slow to be heard, and meanwhile the others save their first tally.
func TestHostThatStartedBeforeTheFirstTallyVotesOnItsGreetings(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(30, 30))
	unmute := w.muteHistory(29)
	w.restart(29, sim.NewDisk())
	w.Run(5 * period)
	w.save()
	unmute()
	w.tap = func(to core.HostID, p core.Packet) bool { return p.Origin != 29 || to == 29 || !history.AsksForPage(p) }
	if !w.RunUntil(time.Minute, func() bool { return w.Hosts[29].Node.Rounds.History.Log(0).Recall("any", 1).Kept }) {
		t.Error("it never votes")
	}
}

func TestSlotOfAMiddleTermReadsEmptyInAListingThatBeginsInALostOne(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	first := w.save()
	w.amend(moveTo(1, true))
	w.wantWhole(first, 4, 5, 6, 7)
	w.Run(5 * period)
	idle := w.slot() - 2
	w.amend(func(b *manifest.Body) { b.Drop(1, 2, 3) })
	w.amend(func(b *manifest.Body) { b.Authorities[0].Deadline += period })
	var listed []history.Result
	w.Hosts[5].Do(func(n *node.Node) {
		if err := n.Rounds.Slots(0, first, int(idle-first)+1, func(r []history.Result) { listed = r }); err != nil {
			t.Fatal(err)
		}
	})
	if w.Run(time.Minute); listed[len(listed)-1].State != history.Empty {
		t.Errorf("it reads %v", listed[len(listed)-1].State)
	}
}

func TestNewDiskVotesAfterAnUpgradeThoughTheFormerVotersAreOff(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		h.Crash()
		disk.Delete("round-marks", []byte("custody"))
		disk.Delete("round-marks", rowKey(31))
		h.Disk = disk
	}
	for _, h := range w.Hosts[4:7] {
		h.Start()
	}
	w.dated = true
	for host := 4; host < 7; host++ {
		w.Run(5 * period)
		w.restart(host, sim.NewDisk())
		w.Run(5 * period)
		opened, err := w.try(4, w.fresh(fmt.Sprint("after disk ", host)))
		if w.Run(period); err != nil || !w.saved[opened.Motion.Slot.Number] || !w.catchingUp(host) {
			t.Fatalf("with a new disk on host %d the term does not vote, or calls itself whole: %v", host, err)
		}
		w.wantNotSavedAgain(4, "motion 1", slot)
	}
}

func TestSlotsOfAStepOfAllClocksIntoThePastAreSoonEmpty(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(9*time.Second - w.Now()%(10*time.Second))
	from := w.slot()
	w.setClocks(-50 * time.Second)
	for host, h := range w.Hosts { // After a larger step a host begins anew by itself, with all that it has written.
		h.Do(func(*node.Node) {})
		w.Run(time.Millisecond)
		w.restart(host, h.Disk.Copy())
	}
	w.Run(6 * time.Second)
	w.setClocks(0)
	below := w.slot() + 2
	w.Run(8 * time.Second)
	for slot := from; slot < below; slot++ {
		w.want(history.Empty, slot, 1)
	}
}

// The earlier release moved the authority and left its history behind.
func TestUpgradedVotersSaveNoIDThatOnlyTheFormerOnesHold(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save()
	w.amend(moveTo(1, true))
	w.Run(time.Minute)
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		h.Crash()
		disk.Delete("round-marks", []byte("custody"))
		disk.Delete("round-marks", rowKey(31))
		disk.Delete("outcomes", rowKey(slot))
		h.Disk = disk
	}
	for _, h := range w.Hosts[4:] {
		h.Start()
	}
	w.Run(5 * period)
	opened, err := w.try(4, question("motion 1"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id is saved again")
	}
}
