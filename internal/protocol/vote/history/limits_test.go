package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Each story here has a test that is expected to fail, and a control that leaves out its trigger.

func revokeArchivers(t *testing.T, hosts ...manifest.HostID) {
	w := sharing(t, 4)
	slot := w.save()
	if w.Run(time.Minute); w.mayRetire(0, true, hosts...) {
		w.amend(func(b *manifest.Body) { b.Drop(hosts...) })
	}
	w.want(history.Saved, slot, 0)
}

func TestTallyOutlivesTheRevocationOfOneHolder(t *testing.T) { revokeArchivers(t, 4) }

func TestTallyOutlivesTheRevocationOfAllItsHolders(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "UH7", "is archived")
	revokeArchivers(t, 4, 5)
}

func startAgainAsNew(t *testing.T, hosts int) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	id := w.idOf(slot)
	w.Partition(3)
	for _, h := range w.Hosts[:hosts] {
		h.Unmake()
	}
	for _, h := range w.Hosts[:hosts] {
		h.Start()
	}
	w.Run(time.Minute)
	w.wantNotSavedAgain(0, id, slot)
}

func TestIDOutlastsOneFolderFromBeforeItsFirstStart(t *testing.T) { startAgainAsNew(t, 1) }

func TestIDOutlastsAQuorumsFoldersFromBeforeTheirFirstStart(t *testing.T) {
	tooltest.ExpectFailure(t, "PB3", "saved")
	startAgainAsNew(t, 3)
}

func signInTwoOffices(t *testing.T, apart bool) {
	w := newWorld(t, layout(4, 4))
	if apart {
		w.Partition(3)
	}
	w.installAt(0, winning(600))
	w.Run(period)
	w.installAt(3, winning(700))
	w.Heal()
	if w.Run(time.Minute); w.Hosts[0].Chain.Latest().Hash != w.Hosts[3].Chain.Latest().Hash {
		t.Error("the mesh stays split")
	}
}

func TestHostsAgreeOnManifestsThatWereSignedInTurn(t *testing.T) { signInTwoOffices(t, false) }

func TestHostsAgreeOnManifestsThatWereSignedApart(t *testing.T) {
	tooltest.ExpectFailure(t, "QC7", "stays split")
	signInTwoOffices(t, true)
}

func moveAwayFromAnEmptySlot(t *testing.T, forced bool) {
	w := newWorld(t, firstSiteAlone(2))
	slot := w.save() + 2
	w.Run(5 * period)
	if forced {
		for _, h := range w.Hosts[:4] {
			h.Crash()
		}
		w.overrideFirstSite(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	} else {
		w.amend(moveTo(1, true))
	}
	if w.Run(30 * time.Second); w.Hosts[4].Node.Rounds.History.Log(0).Stranded(slot) {
		t.Fatal("the slot is stranded, so no list of its time is whole")
	}
	w.want(history.Empty, slot, 4)
}

func TestEmptySlotOfVotersThatHandedOverIsKnown(t *testing.T) { moveAwayFromAnEmptySlot(t, false) }

func TestEmptySlotOfOverriddenVotersIsKnown(t *testing.T) {
	tooltest.ExpectFailure(t, "RH2", "is stranded")
	moveAwayFromAnEmptySlot(t, true)
}

func timeReadWithout(t *testing.T, dead int, overload time.Duration) {
	w := newWorld(t, layout(5, 4))
	slot := w.save() + 1
	w.Run(5 * period)
	for _, h := range w.Hosts[:dead] {
		h.Pause()
	}
	w.Hosts[4].Overload = overload
	began := w.Now()
	if w.read(4, slot); w.Now()-began > 5*time.Second {
		t.Errorf("the read took %v", w.Now()-began)
	}
}

func TestReadWithAQuorumEndsInFiveSeconds(t *testing.T) { timeReadWithout(t, 1, 0) }

func TestReadWithNoQuorumEndsInFiveSeconds(t *testing.T) {
	timeReadWithout(t, 2, 0)
}

func TestReadWithNoQuorumEndsInFiveSecondsOnAnOverloadedHost(t *testing.T) {
	tooltest.ExpectFailure(t, "KH10", "the read took")
	timeReadWithout(t, 2, 100*time.Millisecond)
}

func TestTallyIsReadInFiveSecondsJustAfterAnyMachineFails(t *testing.T) {
	for dead := range 7 {
		body := sim.Layout("a-b b-c c-d d-e e-f f-g g-h h-a")
		body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:4]
		w := newWorld(t, body)
		slot := w.save()
		w.Hosts[dead].Pause()
		began := w.Now()
		if got := w.read(7, slot); got.State != history.Saved || w.Now()-began > 5*time.Second {
			t.Errorf("without host %d it reads %v after %v", dead, got.State, w.Now()-began)
		}
	}
}
