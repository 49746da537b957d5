package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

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
	restoreDisksAfterASave(t, 4)
}

func TestSavedSlotOutlastsABlackoutAndTheRestoreOfOneDisk(t *testing.T) { restoreDisksAfterASave(t, 1) }

func restoreDisksAfterASave(t *testing.T, disks int) {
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
		if host >= disks {
			backup = nil
		}
		w.restart(host, backup)
	}
	w.Run(time.Minute)
	if w.slots(2, slot, 1)[0].State == round.Empty {
		t.Error("bug: it reads empty")
	}
}
