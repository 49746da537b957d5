package round_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// restart crashes a host and starts it from the given disk, or from its own.
func (w *world) restart(host int, disk *sim.Disk) {
	h := w.Hosts[host]
	h.Crash()
	if disk != nil {
		h.Disk = disk
	}
	h.Start()
}

// poweredWorld has machines that stay on when their hosts restart.
func poweredWorld(t *testing.T, hosts int) *world {
	return worldOf(t, sim.Options{Body: sim.Layout(complete(hosts)), Seed: 1, Boot: 1})
}

// wantVotes checks that a host's ballot counts, in a mesh of four, by making the quorum need it.
func (w *world) wantVotes(host int) {
	w.t.Helper()
	spare := w.Hosts[1+host%3]
	spare.Pause()
	if result := w.want(round.Saved, w.propose(0), period, 0); !result.Count.Members.Has(host) {
		w.t.Errorf("host %d was not counted", host)
	}
	spare.Resume()
}

func TestSavedTallySurvivesABlackoutBeforeAnyVoterLearnedOfIt(t *testing.T) {
	tooltest.Slow(t)
	for _, hosts := range []int{1, 2, 4, 10} {
		body := sim.Layout(complete(max(hosts, 2)))
		body.Authorities[0].Voters = body.Authorities[0].Voters[:hosts]
		w := worldOf(t, sim.Options{Body: body})
		w.swallow(quorum.CallOutcome)
		slot := w.propose(0)
		w.want(round.Saved, slot, period/2, 0)
		for _, h := range w.Hosts {
			h.Crash()
		}
		w.tap = nil
		if hosts > 1 {
			w.Hosts[0].Disk = sim.NewDisk()
		}
		for _, h := range w.Hosts {
			h.Start()
		}
		w.want(round.Saved, slot, 5*time.Second)
	}
}

func TestRoundCutShortByABlackoutIsClosed(t *testing.T) {
	w := newWorld(t, 7)
	w.swallow(quorum.CallEndorse)
	slot := w.propose(0)
	w.Run(50 * time.Millisecond)
	w.tap = nil
	for host := range w.Hosts {
		w.restart(host, nil)
	}
	w.want(round.Failed, slot, 5*time.Second)
}

// Host 3 never saw the lock and host 1 has forgotten it. With a third host that hid its own, they would fail a saved round.
func TestRolledBackVoterRecoversTheLockBeforeItHelpsToClose(t *testing.T) {
	w := newWorld(t, 4)
	backup := w.Hosts[1].Disk.Copy()
	certified := false
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		certified = certified || call.Kind == quorum.CallKeep
		return host != 3 && call.Kind != quorum.CallKeep
	}
	slot := w.propose(0)
	if !w.RunUntil(period/2, func() bool { return certified }) {
		t.Fatal("the opener has no record")
	}
	w.Hosts[0].Crash()
	w.Run(period / 20) // The record is still on its way, and must meet the tap.
	w.restart(1, backup)
	w.tap = nil
	w.Run(5 * period)
	if result := w.known(1, slot); result.State != round.Overdue {
		t.Fatalf("without a quorum of others, the restored host says %v", result.State)
	}
	w.restart(0, nil)
	w.want(round.Saved, slot, 5*time.Second)
}

func TestRestartedHostGivesNoSecondVoteInASlot(t *testing.T) {
	for name, c := range map[string]struct {
		disk  func(*sim.Host) *sim.Disk
		clock time.Duration
	}{
		"intact disk":                 {func(*sim.Host) *sim.Disk { return nil }, 0},
		"intact disk, clock set back": {func(*sim.Host) *sim.Disk { return nil }, -300 * time.Millisecond},
		"old disk":                    {func(h *sim.Host) *sim.Disk { return h.Disk.Copy() }, 0},
		"empty disk":                  {func(*sim.Host) *sim.Disk { return sim.NewDisk() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			disk := c.disk(w.Hosts[1])
			// The opener lacks a quorum, and so keeps sending the motion to all that it has not heard.
			w.Hosts[2].Pause()
			w.Hosts[3].Pause()
			asked := 0
			w.choose = func(agent manifest.AgentID) int {
				if agent != 1 {
					return yes
				}
				asked++
				return silent
			}
			w.propose(0)
			w.Run(100 * time.Millisecond)
			w.Hosts[1].ClockError = c.clock
			w.restart(1, disk)
			w.Run(period - 200*time.Millisecond)
			if asked != 1 {
				t.Errorf("the agent was asked %d times", asked)
			}
			w.Hosts[2].Resume()
			w.Hosts[3].Resume()
			w.Run(period)
			w.wantVotes(1)
		})
	}
}

func TestClockThatJumpedAheadLocksNobodyOut(t *testing.T) {
	for _, jumped := range [][]int{{1}, {0, 1, 2}} {
		w := newWorld(t, 4)
		for _, host := range jumped {
			w.Hosts[host].ClockError = 4 * time.Hour
		}
		w.want(round.Saved, w.propose(0), period, 0)
		w.restart(1, nil)
		w.Run(period)
		for _, h := range w.Hosts {
			h.ClockError = 0
		}
		w.propose(0)
		w.Run(period)
		w.wantVotes(1)
	}
}

func TestFullDiskCostsOnlyThatHostsVote(t *testing.T) {
	w := newWorld(t, 4)
	w.Hosts[0].Disk.Full = true
	for range 2 {
		if result := w.want(round.Saved, w.propose(1), period); result.Record.Committed.Members.Has(0) {
			t.Error("a host committed without a sync")
		}
	}
	w.Hosts[0].Disk.Full = false
	w.Run(period)
	w.wantVotes(0)
}

// A motion that the opener could forget might be followed by a second in the same slot, which is what a twin sends.
func TestNoMotionLeavesAHostThatCannotWriteItDown(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		t.Errorf("host %d got a call of kind %d", host, call.Kind)
		return true
	}
	w.nextSlot()
	opened := sure(w.try(0, question("shed")))
	w.Hosts[0].Disk.Full = true // Before the sync.
	w.Run(3 * period)
	if !w.failed[opened.Motion.Hash] {
		t.Error("the proposer was not told that its round has failed")
	}
	if _, err := w.try(0, question("shed")); err == nil || !strings.Contains(err.Error(), "disk") {
		t.Errorf("a proposal on a full disk gave %v", err)
	}
	w.tap, w.Hosts[0].Disk.Full = nil, false
	w.nextSlot()
	w.want(round.Saved, sure(w.try(0, question("shed"))).Motion.Slot.Number, period)
}

func TestVoteWithAClockFarAheadHoldsUpNoOtherAuthoritysHandover(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Authorities = append(body.Authorities, body.Authorities[0])
	body.Authorities[1].Name = "second"
	w := worldOf(t, sim.Options{Body: body})
	for _, h := range w.Hosts {
		h.ClockError = 4 * time.Hour
	}
	w.nextSlot()
	w.Hosts[0].Do(func(n *node.Node) { sure(n.Rounds.Propose(1, question("shed"))) })
	w.Run(period)
	for i, h := range w.Hosts {
		h.ClockError = 0
		w.restart(i, nil)
	}
	w.Run(3 * period)
	w.publish(0, changeRules)
	w.Run(2 * period)
	w.wantTerm(2)
}

func TestTalliesAreCopiedBackToHostsThatLackThem(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 7)
	w.Partition(6)
	var slots []uint64
	for range 70 { // More than two pages.
		slots = append(slots, w.propose(0))
	}
	w.Heal()
	w.restart(5, sim.NewDisk())
	w.Run(10 * time.Second)
	w.propose(0)
	for _, slot := range slots {
		w.want(round.Saved, slot, 5*time.Second, 5, 6)
	}
}

// watcher returns a world of four voters, and a fifth host at the edge that neither votes nor opens.
func watcher(t *testing.T) *world {
	body := sim.Layout(complete(4) + " h3-auditor")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	return worldOf(t, sim.Options{Body: body})
}

func wantStates(t *testing.T, results []round.Result, states ...round.State) {
	t.Helper()
	for i, result := range results {
		if result.State != states[i] {
			t.Errorf("slot %d of the listing is %v (%s), want %v", i, result.State, result.Reason, states[i])
		}
	}
}

func TestAnyHostListsSlotsAsSavedFailedOrEmpty(t *testing.T) {
	w := watcher(t)
	first := w.propose(0)
	w.nextSlot()
	w.swallow(quorum.CallEndorse)
	w.want(round.Failed, w.propose(0), 2*period, 0, 1, 2, 3)
	w.Hosts[0].Crash()
	wantStates(t, w.slots(4, first, 5), round.Saved, round.Empty, round.Failed, round.InProgress, round.InProgress)
}

func TestHostWithoutItsHistorySaysCatchingUpAndNeverEmpty(t *testing.T) {
	w := newWorld(t, 4)
	slot := w.propose(0)
	w.Run(3 * period)
	w.Partition(1)
	w.restart(1, sim.NewDisk())
	wantStates(t, w.slots(1, slot, 1), round.CatchingUp)
	w.Heal()
	w.Run(10 * time.Second)
	wantStates(t, w.slots(1, slot, 1), round.Saved)
}

func TestPrunedSlotsAreArchivedAndNotCopiedBack(t *testing.T) {
	w := watcher(t)
	old, kept := w.propose(0), w.propose(0)
	w.Run(3 * period)
	deleted := 0
	for _, h := range w.Hosts[:3] {
		h.Do(func(n *node.Node) { n.Rounds.History.Prune(0, kept, func(n int) { deleted += n }) })
	}
	w.Run(period)
	w.restart(0, nil)
	w.Run(period)
	if deleted != 3 || w.known(0, old).State != 0 {
		t.Fatalf("%d records deleted, and the old slot is %v", deleted, w.known(0, old).State)
	}
	w.Hosts[3].Do(func(n *node.Node) { n.Rounds.History.Prune(0, kept, func(int) {}) })
	wantStates(t, w.slots(4, old, 2), round.Archived, round.Saved)
}

func TestBacklogOfALongPartitionClosesSoonAfterItHeals(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 7)
	w.Partition(0, 1, 2)
	var slots []uint64
	for range 30 {
		slots = append(slots, w.propose(0))
	}
	w.Run(period)
	w.Heal()
	w.Run(5 * time.Second)
	for _, slot := range slots {
		w.want(round.Failed, slot, 0)
	}
}

// Each step takes longer than a deadline here, so closers that gave up or overtook each other too soon would never finish.
func TestSlotsCloseOnAMeshThatIsTooSlowForAnyRound(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 7)
	for _, h := range w.Hosts {
		h.WorkTime = period / 3
	}
	var slots []uint64
	for range 10 {
		slots = append(slots, w.propose(0))
	}
	for _, slot := range slots {
		if !w.RunUntil(time.Minute, func() bool { return w.known(1, slot).Record != nil }) {
			t.Fatalf("slot %d never closed", slot-slots[0])
		}
	}
}

func TestSlotsCloseWhenEachStepTakesHalfADeadline(t *testing.T) {
	tooltest.Slow(t)
	var ring []string
	for i := range 24 {
		ring = append(ring, fmt.Sprintf("h%d-h%d", i, (i+1)%24))
	}
	w := worldOf(t, sim.Options{Body: sim.Layout(strings.Join(ring, " "))})
	for i := range core.HostID(24) {
		w.Link(i, (i+1)%24).Delay = period / 32 // A quorum is 8 hops away.
	}
	w.Hosts[12].Crash()
	var slots []uint64
	for range 12 {
		slots = append(slots, w.propose(0))
		// No round is saved by its deadline here. Closers need three steps more, and must keep up.
		if len(slots) > 6 && w.known(1, slots[len(slots)-7]).Record == nil {
			t.Errorf("slot %d is still open 10 s after its deadline", len(slots)-7)
		}
	}
}

// Host 0 holds 3 of 7 agents, and saves a round with hosts 2 and 3. One of those that loses its disk shows host 0 what it would see if that one lied.
func saveWithAHeavyVoter(t *testing.T) (*world, uint64) {
	tooltest.Slow(t)
	body := sim.Layout(complete(4))
	for i, host := range []core.HostID{0, 0, 1} {
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("extra", i), Host: host})
	}
	w := worldOf(t, sim.Options{Body: body})
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 1 || call.Kind == quorum.CallMotion }
	slot := w.propose(0)
	w.want(round.Saved, slot, period/2, 0)
	w.Run(period / 20)
	return w, slot
}

func TestHeavyVoterThatLostItsDiskNeverFailsASavedRound(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K13", "a second outcome")
	w, slot := saveWithAHeavyVoter(t)
	for _, host := range []int{0, 2, 3} {
		w.restart(host, sim.NewDisk())
	}
	w.tap = nil
	w.Run(10 * period)
	if result := w.known(1, slot); result.State != round.Overdue {
		t.Errorf("with no sure witness of the lock, host 1 says %v", result.State)
	}
	w.dated = true
	w.want(round.Saved, w.propose(0), period)
}

// Host 3 is cut off at first.
func TestHeavyVoterThatLostItsDiskBesideOneLiarFindsItsSavedRound(t *testing.T) {
	w, slot := saveWithAHeavyVoter(t)
	w.Partition(3)
	for _, host := range []int{0, 2} {
		w.restart(host, sim.NewDisk())
	}
	w.tap = nil
	w.Run(10 * period)
	if result := w.known(1, slot); result.State != round.Overdue {
		t.Errorf("with no sure witness of the lock, host 1 says %v", result.State)
	}
	w.Heal()
	w.want(round.Saved, slot, 10*period, 1)
}

func TestReaderAsksAgainForARecordWhoseFirstPageWasLost(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	w := worldOf(t, sim.Options{Body: body})
	slot := w.propose(0)
	w.Run(3 * period)
	env, heard := w.Hosts[4].Node.Env, map[core.HostID]bool{}
	deliver := env.Ports[core.PortHistory]
	env.Ports[core.PortHistory] = func(p core.Packet) {
		if heard[p.Origin] {
			deliver(p)
		}
		heard[p.Origin] = true
	}
	wantStates(t, w.slots(4, slot, 1), round.Saved)
}

func TestRestartedHostSendsAroundANeighbourThatWasAlreadyGone(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout("a-b b-d a-c c-e e-d")})
	a, d := w.Host("a"), w.Host("d").ID
	w.Host("b").Crash()
	w.restart(int(a.ID), nil)
	a.Do(func(n *node.Node) { n.Routes.Send(d, core.PortRound, core.ClassRound, nil) })
	w.Run(period / 20)
	a.Do(func(n *node.Node) {
		n.Routes.Send(d, core.PortRound, core.ClassRound, nil)
		if path, sent := n.Routes.Send(d, core.PortRound, core.ClassRound, nil); !sent {
			t.Errorf("it still sends along %v", path)
		}
	})
}

func TestNoMotionLeavesAHostWhoseSyncOutlastsTheDeadline(t *testing.T) {
	w := newWorld(t, 4)
	w.nextSlot()
	w.Hosts[0].SyncDelay, w.Hosts[0].SyncTime = period, 9*period
	opened := sure(w.try(0, question("shed")))
	slot := opened.Motion.Slot.Number
	w.restart(1, nil) // It copies what host 0 holds.
	w.Run(4 * period)
	if !w.failed[opened.Motion.Hash] {
		t.Error("the proposer was not told that its round has failed")
	}
	for host := range w.Hosts {
		if state := w.known(host, slot).State; state != 0 {
			t.Errorf("host %d holds the round as %v", host, state)
		}
	}
}

// The opener keeps the record to itself, and no closer gets through while the disks of the three that committed are replaced.
func TestLockOutlivesItsHoldersDisksWhenTheyAreReplacedInTurn(t *testing.T) {
	for _, old := range []bool{false, true} {
		w := newWorld(t, 4)
		w.tap = func(host core.HostID, call *quorum.Call) bool {
			return call.View == 0 && call.Kind != quorum.CallOutcome && (host != 3 || call.Kind == quorum.CallMotion)
		}
		disks := []*sim.Disk{sim.NewDisk(), sim.NewDisk(), sim.NewDisk()}
		for host := 0; old && host < 3; host++ {
			disks[host] = w.Hosts[host].Disk.Copy()
		}
		slot := w.propose(0)
		w.want(round.Saved, slot, period/2, 0)
		w.Run(period / 20)
		for host, disk := range disks {
			w.restart(host, disk)
			w.Run(period / 20)
			if !w.RunUntil(time.Minute, func() bool { return !w.Hosts[host].Node.Rounds.Status()[0].CatchingUp }) {
				t.Fatalf("host %d never caught up", host)
			}
		}
		w.tap = nil
		w.want(round.Saved, slot, 10*period)
	}
}

func TestOnlyVoterClosesNoSlotWhoseOutcomeItsDiskMayLack(t *testing.T) {
	for name, c := range map[string]struct {
		backupAt quorum.CallKind
		want     round.State
	}{"before its endorsement": {quorum.CallEndorse, round.Overdue}, "with its lock": {quorum.CallOutcome, round.Saved}} {
		t.Run(name, func(t *testing.T) {
			body := sim.Layout(complete(3))
			a := &body.Authorities[0]
			a.Voters, a.Openers, a.Proposers = a.Voters[1:2], []manifest.HostID{0}, nil
			w := worldOf(t, sim.Options{Body: body})
			var backup *sim.Disk
			w.tap = func(_ core.HostID, call *quorum.Call) bool {
				if call.Kind == c.backupAt && backup == nil {
					backup = w.Hosts[1].Disk.Copy()
				}
				return true
			}
			slot := w.propose(0)
			w.want(round.Saved, slot, period, 0, 1)
			w.Partition(0)
			w.restart(1, backup)
			w.Run(10 * period)
			if state := w.known(1, slot).State; state != c.want {
				t.Errorf("the slot is %v", state)
			}
			w.Heal()
			w.want(round.Saved, slot, time.Minute, 1)
		})
	}
}

// Host 0 opens a round that gets no further, and crashes. The slot is ceded to host 1 alone, which has restarted since.
func TestOnlyVoterClosesACededSlotFromBeforeItsTermThoughItHasRestarted(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{1} })
	slot := w.propose(0)
	w.Run(period / 8)
	w.Hosts[0].Crash()
	w.Run(2 * period)
	w.restartAll()
	w.Run(period)
	w.tap = nil
	if term := w.want(round.Failed, slot, time.Minute, 1).Record.Slot.Term; term != 2 {
		t.Errorf("term %d has closed the slot", term)
	}
}

func TestSavedTallyOutlastsABlackoutFromWhichOneOfFourDoesNotReturn(t *testing.T) {
	for lost := range 4 {
		w := newWorld(t, 4)
		slot := w.propose(0)
		w.want(round.Saved, slot, period)
		w.Run(period / 20)
		for _, h := range w.Hosts {
			h.Crash()
		}
		for i, h := range w.Hosts {
			if i != lost {
				h.Start()
			}
		}
		w.want(round.Saved, slot, 30*period)
	}
}
