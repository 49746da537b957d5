package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOutsiderReadsATallyWhileAMoveToOtherHostsWaits(t *testing.T) {
	tooltest.ExpectFailure(t, "FR3", "bug: ")
	body := sim.Layout(complete(9))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Partition(4, 5, 6, 7)
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(period)
	slot := w.propose(0)
	w.want(round.Saved, slot, period, 0)
	if state := w.slots(8, slot, 1)[0].State; state != round.Saved {
		t.Errorf("bug: it reads %v", state)
	}
}

func TestOrderStaysInForceThoughTheLastQueuedTermKeepsNoVoter(t *testing.T) {
	tooltest.ExpectFailure(t, "PA2", "bug: ")
	w := queued(t, sim.Cheap, func(w *world) { w.Partition(4, 5, 6, 7) }, []manifest.AgentID{4, 5, 6, 7}, []manifest.AgentID{8, 9})
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Heal()
	w.Run(10 * period)
	w.wantTerm(2)
	if !w.Hosts[0].Node.Rounds.Terms.Confirmed(record) {
		t.Error("bug: it is unconfirmed")
	}
}

func TestOverrideGivesNoSlotTwoTalliesWhileTheOldVotersAreCutOff(t *testing.T) {
	tooltest.ExpectFailure(t, "KW13", "bug: ")
	w := twoElectorates(t)
	w.Partition(0, 1, 2, 3)
	w.publish(4, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].Openers, b.Authorities[0].Proposers, b.Authorities[0].ForcedFrom = []manifest.HostID{4}, nil, w.slot()+1
	})
	w.Run(5 * period)
	w.dated = true
	if w.savesIn(4) == 2 && w.savesIn(0) == 1 {
		t.Error("bug: both terms save rounds")
	}
}

func TestOldTermVotesOnThoughAllVotersStartedWithTheirClocksBehind(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KH2", "bug: ")
	w := waitingHandover(t)
	w.Run(10 * time.Minute)
	w.setClocks(-5 * time.Minute)
	for host := range 5 {
		w.restart(host, nil)
	}
	w.Run(5 * time.Second)
	w.setClocks(0)
	w.Run(10 * period)
	if w.savesIn(0) == 0 {
		t.Error("bug: no round is saved")
	}
}

func TestTermEndsThoughItSavedARoundUnderClocksThatWereAhead(t *testing.T) {
	tooltest.ExpectFailure(t, "KH3", "bug: ")
	w := newWorld(t, 4)
	w.setClocks(4 * time.Hour)
	w.want(round.Saved, w.propose(0), period)
	w.setClocks(0)
	w.publish(0, changeRules)
	w.Run(10 * period)
	if w.savesIn(0) != 2 {
		t.Error("bug: the handover waits")
	}
}

func TestSlotOfABlackoutIsSoonEmpty(t *testing.T) {
	tooltest.ExpectFailure(t, "KH5", "bug: ")
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	w := worldOf(t, sim.Options{Body: body})
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.Run(time.Hour)
	slot := w.slot() - 10
	w.restartAll()
	w.Run(time.Minute)
	if state := w.slots(2, slot, 1)[0].State; state != round.Empty {
		t.Errorf("bug: it reads %v", state)
	}
}

func TestFalseShareConvictsItsSender(t *testing.T) {
	tooltest.ExpectFailure(t, "KS7", "bug: ")
	w := newWorld(t, 4)
	w.guilty[3] = true
	w.Hosts[2].Crash() // So that the opener needs the forger's share.
	env, good := w.Hosts[3].Node.Env, 1
	env.Signer = badShares{env.Signer, &good}
	w.propose(0)
	w.Run(period - 100*time.Millisecond)
	if !w.Hosts[0].Node.Env.Standing.Quarantined(3) {
		t.Error("bug: it is only left out")
	}
}

func TestSavedSlotOutlastsTheRestoreOfEveryDisk(t *testing.T) {
	tooltest.ExpectFailure(t, "PB3", "bug: ")
	w := newWorld(t, 4)
	var backups []*sim.Disk
	for _, h := range w.Hosts {
		backups = append(backups, h.Disk.Copy())
	}
	slot := w.want(round.Saved, w.propose(0), period).Slot
	for _, h := range w.Hosts {
		h.Crash()
	}
	for host, backup := range backups {
		w.restart(host, backup)
	}
	w.Run(time.Minute)
	if w.slots(2, slot, 1)[0].State == round.Empty {
		t.Error("bug: it reads empty")
	}
}
