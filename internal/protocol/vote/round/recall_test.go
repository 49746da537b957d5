package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDeadVoterAndANewDiskStopNoHandover(t *testing.T) {
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	handOverBesideANewDisk(t, 4)
}

func TestDeadVoterAndANewDiskStopNoHandoverAmongFive(t *testing.T) {
	handOverBesideANewDisk(t, 5)
}

func handOverBesideANewDisk(t *testing.T, voters int) {
	w := newWorld(t, voters)
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[2].Crash()
	w.restart(1, sim.NewDisk())
	w.Run(5 * period)
	w.rekey(0, true, 3)
	w.wantTerm(2)
}

func TestTermOfFourVotesOnWhileItsHandoverWaitsForADeadRefereeToBeRevoked(t *testing.T) {
	for name, disk := range map[string]*sim.Disk{"a new disk": sim.NewDisk(), "a restart": nil} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.want(round.Saved, w.propose(0), period)
			w.Hosts[2].Crash()
			w.restart(1, disk)
			w.Run(5 * period)
			w.dated = true
			w.publish(0, changeRules)
			w.wantTerm(1)
			if copying := w.Hosts[1].Node.Rounds.History.Copying(); len(copying) != 1 || copying[0].HasIDs || !slices.Equal(copying[0].Silent, []core.HostID{2}) {
				t.Errorf("the restarted voter says %+v", copying)
			}
			w.publish(0, func(b *manifest.Body) { b.Drop(2); b.Hosts[2].Revoked = true })
			w.Run(2 * period)
			w.dated = false
			w.wantTerm(3)
		})
	}
}

func TestRotationIsNoRestartButARestartAfterItIs(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[3].Crash()
	w.rekey(0, true, 1)
	w.wantTerm(2)
	w.restart(1, nil)
	w.Run(5 * period)
	if w.savesIn(0) != 0 {
		t.Error("it has not heard its referees, and endorses an id with no date")
	}
}

// Only host 2 keeps the lock, and it goes down once host 1 has seen it.
func TestVoterKeepsALockThatItWasShownOverARestart(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		return host != 3 && call.Kind != quorum.CallOutcome && call.View == 0
	}
	w.setClocks(4 * time.Hour)
	w.want(round.Saved, w.propose(0), period/8, 0)
	w.setClocks(0)
	w.restart(0, sim.NewDisk()) // As a liar would, it shows nothing.
	w.restart(1, sim.NewDisk())
	w.Run(5 * period)
	w.Hosts[2].Crash()
	w.restart(1, nil)
	w.Run(5 * period)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
	w.publish(0, changeRules)
	w.Run(period)
	if ready := w.rogue().at(1, w.slot()+1).signedShares(&quorum.Call{Kind: quorum.CallMayStop}, 1); len(ready) > 0 {
		t.Error("the voter is ready to stop")
	}
}

func TestEmptiedVoterSignsNoStopBeforeATallyWhoseHolderIsSilent(t *testing.T) {
	w := farTallyOfASilentHolder(t)
	w.publish(0, changeRules)
	w.Run(5 * period)
	w.dated = true
	if w.savesIn(0) != 1 {
		t.Error("the term does not vote on, or has ended before a slot in which it saved a tally")
	}
}

func TestEmptiedVoterHelpsToCertifyNoSecondStart(t *testing.T) {
	if first, second := twoStarts(t); second != 0 {
		t.Errorf("term 2 began in slot %d, and again in %d", first, second)
	}
}

// farTallyOfASilentHolder has hosts 0 to 2 save a tally under clocks that are ahead. Host 2 then goes down, host 0 hides the tally, and host 1 loses it.
func farTallyOfASilentHolder(t *testing.T) *world {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Partition(3)
	backup := w.Hosts[0].Disk.Copy()
	w.setClocks(4 * time.Hour)
	w.want(round.Saved, w.propose(0), period/8, 0, 1, 2)
	w.setClocks(0)
	w.Hosts[2].Crash()
	w.restart(0, backup)
	w.restart(1, sim.NewDisk())
	w.Heal()
	w.Run(5 * period)
	return w
}

// Term 2 has begun among hosts 0 to 2, and host 3 has not heard. Host 0 is the liar. second is 0 if host 3 is shown no start.
func twoStarts(t *testing.T) (first, second uint64) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Partition(3)
	backup := w.Hosts[0].Disk.Copy()
	w.publish(0, changeRules)
	w.wantTerm(2)
	first = sure(tally.Decode(w.Hosts[1].Node.Rounds.Terms.Boundaries()[0], tally.ReadBoundaries)).Last().Start
	w.Hosts[2].Crash()
	w.restart(0, backup)
	w.restart(1, sim.NewDisk())
	w.Heal()
	w.Run(10 * period)
	for _, b := range w.Hosts[3].Node.Rounds.Terms.Boundaries() {
		second = sure(tally.Decode(b, tally.ReadBoundaries)).Last().Start
	}
	return first, second
}

// The old voters have missed the start, and would sign a later stop. Host 4 hides the start, host 5 loses it, and host 7 has not heard of it.
func TestEmptiedVoterOfAnotherElectorateHelpsToCertifyNoSecondStart(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	backup := w.Hosts[4].Disk.Copy()
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host >= 4 || call.Kind != quorum.CallTerms }
	w.Hosts[7].Crash()
	w.amend(4, func(a *manifest.Authority) { toSecondElectorate(a); a.Openers, a.Proposers = []manifest.HostID{4}, nil })
	w.RunUntil(5*period, func() bool { return len(w.Hosts[6].Node.Rounds.Terms.Boundaries()) > 0 })
	if len(w.Hosts[6].Node.Rounds.Terms.Boundaries()) == 0 {
		t.Fatal("the term has not begun")
	}
	w.Hosts[6].Crash()
	w.restart(4, backup)
	w.restart(5, sim.NewDisk())
	w.Hosts[7].Start()
	w.Run(20 * period)
	if len(w.Hosts[7].Node.Rounds.Terms.Boundaries()) > 0 {
		t.Error("the term has begun a second time")
	}
}

// Hosts 1 and 3 see just what they would if host 2 were dead, and host 1 had only been down when the manifest came. Host 0 is the liar.
func TestRestoredVoterSavesNothingInATermThatItHasHelpedToEnd(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Partition(3)
	hiding, backup := w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()
	w.publish(0, changeRules)
	w.wantTerm(2)
	w.Hosts[2].Crash()
	w.Hosts[1].Crash()
	w.restart(0, hiding)
	w.restart(1, backup)
	w.Heal()
	w.Run(20 * period)
	if w.dated = true; w.savesIn(0) == 1 {
		t.Error("term 1 has saved a tally that the boundaries on host 2 make void")
	}
}
