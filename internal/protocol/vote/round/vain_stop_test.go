package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The liar is host 0, which votes in both terms. The rest of the next term is there at first, and is then cut off.
func TestLiarStopsNoTermWhileTheNextHasNoQuorum(t *testing.T) {
	tooltest.Slow(t)
	for name, show := range map[string]func(r *rogue, earlier, postdated *tally.Readiness) *tally.Readiness{
		"nothing":          func(*rogue, *tally.Readiness, *tally.Readiness) *tally.Readiness { return nil },
		"its own word":     func(r *rogue, _, _ *tally.Readiness) *tally.Readiness { return r.readiness() },
		"an old readiness": func(_ *rogue, earlier, _ *tally.Readiness) *tally.Readiness { return earlier },
		"a post-dated answer": func(r *rogue, _, postdated *tally.Readiness) *tally.Readiness {
			return &tally.Readiness{Number: r.Slot.Number, Old: r.readiness().Old, Next: postdated.Next}
		},
		"a redated answer": func(r *rogue, earlier, _ *tally.Readiness) *tally.Readiness {
			return &tally.Readiness{Number: r.Slot.Number, Old: r.readiness().Old, Next: earlier.Next}
		},
	} {
		t.Run(name, func(t *testing.T) {
			body := sim.Layout(complete(8))
			a := &body.Authorities[0]
			a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{1}, nil
			w := worldOf(t, sim.Options{Body: body})
			r := w.rogue()
			w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
			w.Hosts[1].Pause() // The honest driver.
			w.publish(2, func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 5, 6, 7} })
			w.Run(20 * time.Millisecond)
			later := w.slot() + 10
			earlier, postdated := r.at(1, w.slot()+1).readiness(), r.at(1, later).readiness()
			if earlier.Old.Members.Count() < 3 || earlier.Next.Members.Count() < 3 {
				t.Fatal("the terms were never ready")
			}
			w.Partition(5, 6, 7)
			w.Hosts[1].Resume()
			w.Run(9 * period)
			w.tap, r = nil, r.at(1, later)
			if stops := r.signedShares(&quorum.Call{Kind: quorum.CallStop, Ready: show(r, earlier, postdated)}, 1, 2, 3); len(stops) > 0 {
				t.Errorf("%d voters stopped", len(stops))
			}
			w.Run(5 * period)
			w.want(round.Saved, w.propose(1), period, 1)
		})
	}
}

// Hosts 1 and 2 voted with their clocks ahead, and cannot stop. If host 3 did, the term would need the liar for its rounds.
func TestLiarStopsNoVoterWhileTooManyOthersCannotStop(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		return host == 1 || host == 2 || call.Kind == quorum.CallMotion
	}
	w.setClocks(2 * time.Minute)
	w.propose(0)
	w.Run(period / 4)
	w.setClocks(0)
	w.Run(period)
	w.tap = nil
	w.publish(0, changeRules)
	w.Run(period)
	if stopped := w.rogue().at(1, w.slot()+1).stop(3)[0].Stopped.Members.Count(); stopped > 0 {
		t.Error("the voter stopped")
	}
}

// waitingHandover publishes a manifest whose new voters are cut off.
func waitingHandover(t *testing.T) *world {
	w := twoElectorates(t)
	w.Partition(5, 6, 7)
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(period)
	return w
}

func TestOldTermVotesOnAfterABlackoutWhileTheNextHasNoQuorum(t *testing.T) {
	tooltest.Slow(t)
	w := waitingHandover(t)
	for host := range 5 {
		w.Hosts[host].Crash()
	}
	for host := range 5 {
		w.Run(time.Minute)
		w.Hosts[host].Start()
	}
	w.Run(5 * period)
	w.wantTerm(1)
	w.Heal()
	w.Run(5 * period)
	w.wantTerm(2)
}

// Host 2 and the liar could complete the stop that host 1 has forgotten. Hosts 1 and 3 would then help the liar to a second tally.
func TestVoterThatForgotItsStopIsNotReleasedWhileTheStopCouldBeCertified(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	r := w.rogue()
	at := w.slot() + 2
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		return call.Slot.Number == at || call.Kind <= quorum.CallOverdue
	} // No honest driver gets through.
	w.Hosts[4].Crash()
	w.publish(1, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(20 * time.Millisecond)
	backup := w.Hosts[1].Disk.Copy()
	if r.at(1, at).stop(1, 2)[0].Stopped.Members.Count() != 2 {
		t.Fatal("the voters did not stop")
	}
	w.restart(1, backup)
	w.Run(20 * period)
	r = w.rogue()
	if ballots := r.ballots(r.motion("second"), 1, 3); ballots[0] != nil || ballots[1] == nil {
		t.Errorf("the restored voter gave a ballot: %t; the one that never stopped: %t", ballots[0] != nil, ballots[1] != nil)
	}
}

func TestVoterWhoseDiskHasNotSeenTheWaitTakesNoWordThatItsTermGoesOn(t *testing.T) {
	tooltest.Slow(t)
	w := waitingHandover(t)
	w.restart(1, sim.NewDisk())
	w.restart(2, nil)
	w.Run(20 * period)
	r := w.rogue()
	if ballots := r.ballots(r.motion("m"), 1, 2); ballots[0] != nil || ballots[1] == nil {
		t.Errorf("the voter with the empty disk gave a ballot: %t; the one with its own: %t", ballots[0] != nil, ballots[1] != nil)
	}
}

func TestClocksThatJumpAheadWhileAVoterAsksToBeReleasedPutOffNoHandover(t *testing.T) {
	w := waitingHandover(t)
	w.restart(1, nil)
	w.Run(period)
	w.setClocks(4 * time.Hour)
	w.Run(5 * period)
	w.setClocks(0)
	w.Heal()
	w.Run(5 * period)
	w.wantTerm(2)
}

// Host 1 starts with its clock hours ahead, and the liar asks it to sign no stop until then. The handover needs host 1.
func TestLiarBarsNoStopOfAVoterThatOnceStartedWithItsClockAhead(t *testing.T) {
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	stopAfterAFastStart(t, 0)
}

func TestLiarBarsNoStopOfAVoterThatOnceStartedWithItsClockAheadWithAVoucher(t *testing.T) {
	stopAfterAFastStart(t, 1)
}

func stopAfterAFastStart(t *testing.T, boot uint64) {
	for name, waits := range map[string]bool{"with no handover in sight": false, "while one waits": true} {
		t.Run(name, func(t *testing.T) {
			w := worldOf(t, sim.Options{Body: sim.Layout(complete(4)), Seed: 1, Boot: boot})
			asked := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: w.slot() + 1000}))
			w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind <= quorum.CallOverdue }
			if waits {
				w.publish(0, changeRules)
				w.Run(period)
			} else {
				asked.Slot.Term = 0
			}
			w.Hosts[1].ClockError = 4 * time.Hour
			w.restart(1, nil)
			w.Run(period)
			w.Hosts[3].Do(func(n *node.Node) { n.Rounds.History.Log(0).AskUnstopped(asked, func() {}) })
			w.Run(period)
			w.Hosts[3].Crash()
			w.Hosts[1].ClockError, w.tap = 0, nil
			if !waits {
				w.publish(0, changeRules)
			}
			w.Run(10 * period)
			w.wantTerm(2)
		})
	}
}

// Each of the others needs host 1's promise before it votes again.
func TestOldTermVotesOnThoughAVoterStartedWithItsClockBehind(t *testing.T) {
	w := waitingHandover(t)
	w.Hosts[1].ClockError = -time.Hour
	for host := range 5 {
		w.restart(host, nil)
	}
	w.Run(5 * time.Second)
	w.setClocks(0)
	w.Run(10 * period)
	w.wantTerm(1)
}

// The clocks are corrected before any neighbour hears them, so only the manifest's date shows that this is no jump ahead.
func TestOldTermVotesOnThoughAllVotersStartedWithTheirClocksBeforeTheManifest(t *testing.T) {
	w := waitingHandover(t)
	w.setClocks(-time.Hour)
	for host := range 5 {
		w.restart(host, nil)
	}
	w.setClocks(0)
	w.Run(10 * period)
	w.wantTerm(1)
}

// Hosts 0 to 2 save a tally under clocks that are hours ahead. Host 1 then loses its disk, and the liar needs its stop.
func TestVoterWithANewDiskSignsNoStopBeforeASlotThatOthersShowItWasUsed(t *testing.T) {
	for name, lost := range map[string]quorum.CallKind{"as a record": quorum.CallGaveUp, "as a lock": quorum.CallOutcome} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.tap = func(host core.HostID, call *quorum.Call) bool {
				return host != 3 && call.Kind != lost && call.View == 0
			}
			w.setClocks(4 * time.Hour)
			w.want(round.Saved, w.propose(0), period/8, 0)
			w.setClocks(0)
			w.restart(0, sim.NewDisk()) // As a liar would, it shows nothing.
			w.restart(1, sim.NewDisk())
			w.Run(5 * period)
			w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
			w.publish(0, changeRules)
			w.Run(period)
			if ready := w.rogue().at(1, w.slot()+1).signedShares(&quorum.Call{Kind: quorum.CallMayStop}, 1); len(ready) > 0 {
				t.Error("the voter is ready to stop")
			}
		})
	}
}

func TestVoterIsReadyForATermToWhichARecentSlotWasCeded(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
	w.publish(0, changeRules)
	w.Run(3 * period)
	r := w.rogue()
	old := r.at(1, w.slot()-2).Agreement
	lock := &tally.Lock{Value: tally.Value{Slot: old.Slot, Ceded: true}, View: 1}
	ceded := &tally.Handover{Slot: old.Slot, Successor: 2, Only: lock, Stopped: w.thief().certify(old, old.ClosingDigest(w.Hosts[1].Chain, lock))}
	w.tell(0, &quorum.Call{Kind: quorum.CallTerms, Slot: old.Slot, Cession: ceded}, 1)
	w.Run(50 * time.Millisecond)
	if len(r.at(2, w.slot()+1).signedShares(&quorum.Call{Kind: quorum.CallMayStart}, 1)) == 0 {
		t.Error("it signs no readiness")
	}
}
