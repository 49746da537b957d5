package round_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (w *world) setClocks(off time.Duration) {
	for _, h := range w.Hosts {
		h.ClockError = off
	}
}

func (w *world) restartAll() {
	for host := range w.Hosts {
		w.restart(host, nil)
	}
}

func TestSlotsThatAllClocksJumpedOverAreNotEmptyAndStillSave(t *testing.T) {
	for name, restarts := range map[string]int{"while running": 0, "across restarts": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			skipped := w.slot() + 10
			w.setClocks(4 * time.Hour)
			for range restarts {
				w.restartAll()
				w.Run(period)
			}
			wantStates(t, w.slots(2, skipped, 2), round.CatchingUp, round.CatchingUp)
			w.setClocks(0)
			for w.slot() < skipped-1 {
				w.nextSlot()
			}
			w.want(round.Saved, w.propose(0), period)
		})
	}
}

func TestVoterThatStartsAheadOnAnEmptyDiskPledgesNoSlotThatIsStillToCome(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	w := worldOf(t, sim.Options{Body: body})
	w.Hosts[1].ClockError = 4 * time.Hour
	w.restart(1, sim.NewDisk())
	w.Run(period)
	w.slots(1, w.slot(), history.MaxSpan)
	w.Hosts[1].ClockError = 0
	w.Run(2 * period)
	w.wantVotes(1)
}

// emptyAhead has every clock run ahead, lists as empty a slot that passes meanwhile, and corrects the clocks.
func (w *world) emptyAhead() uint64 {
	w.t.Helper()
	const ahead = 20
	w.setClocks(ahead * period)
	slot := w.slot() + ahead + 7
	w.Run(10 * period)
	wantStates(w.t, w.slots(2, slot, 1), round.Empty)
	w.setClocks(0)
	return slot
}

func TestSlotListedAsEmptyNeverSavesATally(t *testing.T) {
	for _, blackout := range []bool{false, true} {
		w := newWorld(t, 4)
		empty := w.emptyAhead()
		if blackout {
			w.restartAll()
		}
		for w.slot() < empty-2 {
			w.nextSlot()
		}
		w.want(round.Saved, w.propose(0), period/2)
		w.want(round.Failed, w.propose(0), 2*period)
		w.want(round.Saved, w.propose(0), period/2)
	}
}

func TestSlotListedAsEmptyIsNotHandedToVotersWhoMadeNoPledge(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	empty := w.emptyAhead()
	w.amend(0, toSecondElectorate)
	for w.slot() < empty-1 {
		w.nextSlot()
	}
	w.want(round.Failed, w.propose(0), 2*period, 0)
	w.Run(2 * period)
	if result := w.want(round.Saved, w.propose(0), period, 0); result.Record.Slot.Term != 2 {
		t.Errorf("term %d still saves", result.Record.Slot.Term)
	}
}

func TestVoterThatCannotSyncItsPledgeCallsNoSlotEmpty(t *testing.T) {
	w := watcher(t)
	slot := w.slot()
	w.Run(3 * period)
	w.Hosts[0].Disk.Full, w.Hosts[1].Disk.Full = true, true
	wantStates(t, w.slots(4, slot, 1), round.CatchingUp)
	w.Hosts[0].Disk.Full = false
	wantStates(t, w.slots(4, slot, 1), round.Empty)
}

func TestSlotsOfAnOutageAreEmptyOnceTheHostsHaveRunAsLongAgain(t *testing.T) {
	const outage = 5 * time.Minute
	w := newWorld(t, 4)
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.Run(outage)
	last := w.slot() - 1
	w.restartAll()
	w.Run(4 * period)
	wantStates(t, w.slots(2, last, 3)[:1], round.CatchingUp)
	wantStates(t, w.slots(2, last+2, 1), round.Empty)
	w.Run(outage)
	wantStates(t, w.slots(2, last, 1), round.Empty)
}

// forgetLock has a blackout strike once host 0 holds a lock. The others ran an earlier release, and come back without their unsynced endorsements.
func (w *world) forgetLock() (slot uint64, lock *tally.Lock) {
	w.want(round.Saved, w.propose(0), period/2)
	var synced []*sim.Disk
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		disk.Put("round-marks", []byte("lease\x00\x00\x00\x00"), disk.Get("round-marks", []byte("voting-lease\x00\x00\x00\x00")))
		disk.Delete("round-marks", []byte("custody")) // So it has not been converted.
		synced = append(synced, disk)
	}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		lock = cmp.Or(lock, call.Lock())
		return call.Kind != quorum.CallCommit
	}
	slot = w.propose(0)
	w.Run(period / 8)
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.tap = nil
	for host := 1; host < len(w.Hosts); host++ {
		w.restart(host, synced[host])
	}
	return slot, lock
}

func TestVotersThatMayHaveForgottenAnEndorsementCallNoSlotEmptyWithoutTheRest(t *testing.T) {
	w := newWorld(t, 7)
	slot, _ := w.forgetLock()
	w.Run(10 * period)
	wantStates(t, w.slots(2, slot, 1), round.CatchingUp)
	w.restart(0, nil)
	w.want(round.Saved, slot, 5*period)
}

// Here every voter has forgotten the round, and only the opener, which has no vote, knows of its lock.
func TestLockThatComesToLightAfterItsSlotWasListedAsEmptySavesNothing(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Voters = body.Authorities[0].Voters[1:]
	w := worldOf(t, sim.Options{Body: body})
	slot, lock := w.forgetLock()
	w.Run(10 * period)
	wantStates(t, w.slots(2, slot, 1), round.Empty)
	shown := 0
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		shown += int(call.Rank)
		return true
	}
	w.Hosts[1].Do(func(n *node.Node) { n.Rounds.ShowLock(lock) })
	w.Run(10 * period)
	if result := w.known(1, slot); shown == 0 || result.State == round.Saved {
		t.Errorf("closers showed the lock %d times, and the slot is %v", shown, result.State)
	}
}

func TestUnusedSlotBeforeABlackoutIsEmptyOnceAllAreBackOrAnHourHasPassed(t *testing.T) {
	tooltest.Slow(t)
	for dead, wait := range []time.Duration{10 * period, time.Hour} {
		w := newWorld(t, 7)
		unused := w.propose(0) + 1
		w.Run(2 * period)
		w.restartAll()
		for _, h := range w.Hosts[:dead] {
			h.Crash()
		}
		w.Run(wait)
		wantStates(t, w.slots(2, unused, 1), round.Empty)
	}
}

func TestHostThatIsCutOffDoesNotSayThatASlotIsStillOpen(t *testing.T) {
	w := newWorld(t, 4)
	w.nextSlot()
	if state := w.slots(3, w.slot(), 1)[0].State; state != round.InProgress {
		t.Errorf("with the voters' word the slot reads %v", state)
	}
	w.Partition(3)
	slot := w.propose(0)
	w.want(round.Saved, slot, period/4, 0)
	if state := w.slots(3, slot, 1)[0].State; state != round.CatchingUp {
		t.Errorf("a saved slot reads %v", state)
	}
}

// The machines' own clocks run on while the processes are stopped, and never jump. The wall clocks jump another hour.
func TestSlotsThatPassedWhileTheMachinesRanAreSoonEmpty(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	w := worldOf(t, sim.Options{Body: body})
	for _, h := range w.Hosts {
		h.Boot = 1
	}
	w.restartAll()
	w.Run(time.Minute)
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.Run(time.Hour)
	passed, skipped := w.slot()-10, w.slot()+100
	w.setClocks(time.Hour)
	w.restartAll()
	w.Run(time.Minute)
	if was, coming := w.slots(2, passed, 1)[0].State, w.slots(2, skipped, 1)[0].State; was != round.Empty || coming != round.CatchingUp {
		t.Errorf("a slot that has passed reads %v, and one that was skipped %v", was, coming)
	}
}
