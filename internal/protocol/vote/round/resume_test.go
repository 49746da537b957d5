package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// stillWaits matches what the stories say of a handover that has not ended.
const stillWaits = "(still saves|still in term|no quorum by the deadline|is handing over|too few voters can tell)"

// closesBesideADeadVoter reports whether a round gets an outcome, though host 1 is restarted in it. backup is from just before the round.
func closesBesideADeadVoter(w *world, restart func(backup *sim.Disk)) bool {
	w.Hosts[3].Crash()
	w.swallow(quorum.CallEndorse)
	backup := w.Hosts[1].Disk.Copy()
	slot := w.propose(0)
	w.Run(period / 2)
	restart(backup)
	w.tap = nil
	w.Run(30 * period)
	return w.known(0, slot).Record != nil
}

// After a power cut host 1 may have an old disk, and only the dead host could say that no tally was locked.
func TestRoundInWhichAVoterRestartsClosesThoughAnotherOfFourIsDead(t *testing.T) {
	tooltest.ExpectFailure(t, "KH4", "is overdue")
	w := newWorld(t, 4)
	if !closesBesideADeadVoter(w, func(*sim.Disk) { w.restart(1, nil) }) {
		t.Error("the slot is overdue")
	}
}

func TestVoterDoesWithoutRefereesOnlyIfEachOfItsStartsWasVouchedFor(t *testing.T) {
	tooltest.Slow(t)
	for name, mishap := range map[string]func(*world, *sim.Host, *sim.Disk){
		"":             func(*world, *sim.Host, *sim.Disk) {},
		"a power cut":  func(_ *world, h *sim.Host, _ *sim.Disk) { h.Boot++ },
		"an old disk":  func(_ *world, h *sim.Host, backup *sim.Disk) { h.Crash(); h.Disk = backup },
		"a long stop":  func(w *world, h *sim.Host, _ *sim.Disk) { h.Crash(); w.Run(core.VouchedFor + time.Second) },
		"damaged rows": func(_ *world, h *sim.Host, _ *sim.Disk) { h.Do(func(n *node.Node) { n.Env.RowsLost.Fire("pending") }) },
	} {
		w := poweredWorld(t, 4)
		closes := closesBesideADeadVoter(w, func(backup *sim.Disk) {
			mishap(w, w.Hosts[1], backup)
			w.restart(1, nil)
			w.Run(period / 4)
			w.restart(1, nil)
		})
		if closes != (name == "") {
			t.Errorf("after two restarts and %q, the slot closes: %t", name, closes)
		}
	}
}

func restartWhileAHandoverWaits(w *world) {
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[2].Crash()
	w.Hosts[1].Boot = 0
	w.restart(1, nil)
	w.Run(5 * period)
	w.dated = true
	w.publish(0, changeRules)
	w.wantTerm(1)
	w.restart(3, nil)
	w.Run(100 * period)
	if w.savesIn(0) == 0 {
		w.t.Error("bug: three of four voters are up, and save no round")
	}
}

// startWithAManifest has as many voters dead as may be, and one more stopped while a manifest comes.
func startWithAManifest(w *world, dated bool, wait time.Duration) {
	w.want(round.Saved, w.propose(0), period)
	for _, h := range w.Hosts[1 : 2+len(w.Hosts)/3] {
		h.Crash()
	}
	w.dated = dated
	w.publish(0, changeRules)
	w.Run(5 * period)
	w.Hosts[1].Start()
	w.Run(wait)
	if w.savesIn(0) == 0 {
		w.t.Errorf("bug: a quorum of %d voters is up, and saves no round", len(w.Hosts))
	}
}

func TestTermOfFourVotesOnThoughAVoterRestartsWhileItsHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", "bug: ")
	restartWhileAHandoverWaits(newWorld(t, 4))
}

func TestTermOfFourVotesOnWhenAStoppedVoterStartsWithAManifest(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", "bug: ")
	startWithAManifest(newWorld(t, 4), true, 100*period)
}

func TestRestartOnAMachineThatStaysOnStopsNoVotingAtAHandover(t *testing.T) {
	tooltest.Slow(t)
	restartWhileAHandoverWaits(poweredWorld(t, 4))
	for _, voters := range []int{4, 7, 10, 13} {
		startWithAManifest(poweredWorld(t, voters), false, 5*period)
	}
}

// That is what a switch of releases does.
func TestIDWithNoDateIsSavedOnceThoughABareQuorumRestartsTogether(t *testing.T) {
	w := poweredWorld(t, 7)
	w.Hosts[5].Crash()
	w.Hosts[6].Crash()
	first := w.want(round.Saved, w.propose(0), period, 0)
	for host := range 5 {
		w.restart(host, nil)
	}
	w.Run(3 * period)
	w.want(round.Saved, w.propose(0), period)
	if again := sure(w.try(0, question(first.Motion.ID))); !again.Repeated {
		t.Error("the first id is opened again")
	}
}

func TestOnlyVoterClosesTheRoundInWhichItsProcessDied(t *testing.T) {
	body := sim.Layout(complete(3))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:1]
	w := worldOf(t, sim.Options{Body: body, Boot: 1})
	w.Hosts[0].SyncDelay = period / 10
	slot := w.propose(0)
	w.Run(period / 4)
	w.restart(0, nil)
	w.want(round.Failed, slot, 10*period, 0)
}

func TestStartThatPromisesNothingCostsNoVoucher(t *testing.T) {
	tooltest.Slow(t)
	for _, lasts := range []time.Duration{0, 5 * time.Millisecond, 150 * time.Millisecond} {
		for _, restored := range []bool{false, true} {
			w := poweredWorld(t, 4)
			h := w.Hosts[1]
			closes := closesBesideADeadVoter(w, func(backup *sim.Disk) {
				h.Crash()
				h.SyncTime = 200 * time.Millisecond
				h.Start()
				w.Run(lasts)
				if h.Crash(); restored {
					h.Disk = backup
				}
				h.SyncTime = time.Millisecond
				w.Run(10 * time.Millisecond)
				h.Start()
			})
			if closes == restored {
				t.Errorf("after a start of %v, with an old disk: %v, the slot closes: %v", lasts, restored, closes)
			}
		}
	}
}

func TestStartWithNoStorePassesItsVoucherOn(t *testing.T) {
	w := poweredWorld(t, 4)
	if !closesBesideADeadVoter(w, func(*sim.Disk) {
		w.Hosts[1].StartWithoutStore()
		w.Run(2 * period)
		w.Hosts[1].RegainStore()
	}) {
		t.Error("the slot is overdue")
	}
}

func TestVoucherEndsNoDoubtOfADiskThatWasPutBackUnderASlowClock(t *testing.T) {
	w := poweredWorld(t, 4)
	h := w.Hosts[1]
	backup := h.Disk.Copy()
	w.Run(2 * time.Minute)
	if closesBesideADeadVoter(w, func(*sim.Disk) {
		h.ClockError = -time.Minute
		w.restart(1, backup)
		w.Run(period / 4)
		h.ClockError = 0
		w.restart(1, nil)
	}) {
		t.Error("the slot closes with no referees")
	}
}
