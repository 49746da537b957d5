package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// slowRounds has a deadline of ten periods, so that rounds overlap.
func slowRounds(t *testing.T) *world {
	body := sim.Layout(complete(4))
	body.Authorities[0].Deadline = 10 * period
	return worldOf(t, sim.Options{Body: body})
}

// count has the voters cast their ballots on the id shed-7, and signs the tally.
func (r *rogue) count() *tally.Value {
	m := &tally.Motion{Slot: r.Slot, Question: question("shed-7"), Opened: r.env.Wall(), VoteWithin: r.Deadline / 2}
	m.Sign(r.env.Sign)
	return r.tally(m, r.ballots(m, 0, 1, 2, 3))
}

func TestVoterThatFollowedTwoRoundsOfAnIDEndorsesOnlyOne(t *testing.T) {
	w := slowRounds(t)
	first := w.rogue()
	earlier := first.count()
	second := w.rogue()
	later := second.count()
	if one, other := second.endorsements(later, 1, 2, 3), first.endorsements(earlier, 1, 2, 3); len(one) != 3 || len(other) != 0 {
		t.Errorf("got %d endorsements of one round, and %d of the other", len(one), len(other))
	}
}

func TestVoterRemembersAnEndorsedIDThroughACrash(t *testing.T) {
	w := slowRounds(t)
	w.want(round.Saved, w.propose(0), period) // Its lease covers the next slot.
	r := w.rogue()
	value := r.count()
	if len(r.endorsements(value, 1, 2)) != 2 {
		t.Fatal("the tally was not endorsed")
	}
	w.Partition(0)
	w.restart(1, nil)
	w.restart(2, nil)
	w.Run(3 * period)
	w.Heal()
	w.Run(period)
	r = w.rogue()
	again := &tally.Motion{Slot: r.Slot, Question: question("shed-7"), Opened: r.env.Wall(), VoteWithin: r.Deadline / 2}
	again.Sign(r.env.Sign)
	if ballots := r.ballots(again, 1, 2, 3); ballots[0] != nil || ballots[1] != nil || ballots[2] == nil {
		t.Errorf("ballots from the endorsers: %t and %t; from the other voter: %t", ballots[0] != nil, ballots[1] != nil, ballots[2] != nil)
	}
}

func TestNoEndorsementLeavesBeforeItIsOnDisk(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	r := w.rogue()
	value := r.count()
	w.Hosts[1].SyncTime = time.Hour
	if got := r.endorsements(value, 1, 2); len(got) != 1 {
		t.Errorf("%d endorsements, with one of two disks stalled", len(got))
	}
}

// Only ballots were cast while the clocks were ahead, and those decide nothing.
func TestLeaseFromAFastClockPutsOffNoHandover(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
	w.setClocks(4 * time.Hour)
	r := w.rogue().at(1, w.slot()+uint64(4*time.Hour/period))
	r.ballots(r.motion("m"), 1, 2, 3)
	w.setClocks(0)
	w.tap = nil
	w.restartAll()
	w.Run(3 * period)
	w.publish(0, changeRules)
	w.wantTerm(2)
}

// The first round is still overdue on the standby when the opener, which knows that it has failed, tries again.
func TestFailedRoundLeavesItsIDWithItsRetry(t *testing.T) {
	w := slowRounds(t)
	w.choose = func(manifest.AgentID) int { return silent }
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host < 2 && call.View == 0 }
	w.nextSlot()
	first := sure(w.try(0, question("shed"))).Motion.Slot.Number
	w.Run(10*period + period/4)
	retry := sure(w.try(0, question("shed"))).Motion.Slot.Number
	w.Run(period / 4)
	w.tap = nil
	w.want(round.Failed, first, 4*period)
	if result, taken := w.Hosts[1].Node.Rounds.History.Log(0).RoundOf("shed"); !taken || result.Slot != retry {
		t.Errorf("the id is taken: %t, by slot %d; the retry runs in %d", taken, result.Slot, retry)
	}
}

func TestStandbyGivesTheRunningRoundOfAnIDHoweverManyWereSavedSince(t *testing.T) {
	body := sim.Layout(complete(4))
	a := &body.Authorities[0]
	a.Deadline, a.Openers, a.Proposers = 60*period, []manifest.HostID{0, 1}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.choose = func(manifest.AgentID) int { return silent }
	slow := w.propose(0)
	w.Run(period / 2)
	w.choose = func(manifest.AgentID) int { return yes }
	for range 15 {
		w.propose(0)
	}
	if opened, err := w.try(1, question("motion 1")); err != nil || opened.Motion.Slot.Number != slow {
		t.Errorf("got %v", err)
	}
}

// The later round's tally may rest on those ballots as its referees' word.
func TestVoterEndorsesNoIDInAnEarlierSlotOnceItHasCastABallotOnIt(t *testing.T) {
	w := slowRounds(t)
	first := w.rogue()
	earlier := first.count()
	w.rogue().count()
	if got := first.endorsements(earlier, 1, 2, 3); len(got) != 0 {
		t.Errorf("got %d endorsements", len(got))
	}
}

// Host 1 alone has endorsed when it is restored. The others have seen only the motion, and may still endorse.
func TestRestoredVoterLeavesAnIDToTheRoundThatItsRefereesStillFollow(t *testing.T) {
	w := slowRounds(t)
	w.want(round.Saved, w.propose(0), period)
	backup, first := w.Hosts[1].Disk.Copy(), w.rogue()
	first.endorsements(first.count(), 1)
	w.restart(1, backup)
	w.Run(2 * period)
	r := w.rogue()
	again := &tally.Motion{Slot: r.Slot, Question: question("shed-7"), Opened: r.env.Wall(), VoteWithin: r.Deadline / 2}
	again.Sign(r.env.Sign)
	if ballots := r.ballots(again, 1, 2); ballots[0] != nil || ballots[1] == nil {
		t.Errorf("a ballot from the restored voter: %t; from another: %t", ballots[0] != nil, ballots[1] != nil)
	}
}

func TestVotersFollowNoMotionBeforeItsIDsDate(t *testing.T) {
	w := newWorld(t, 4)
	r := w.rogue()
	early := &tally.Motion{Slot: r.Slot, Question: question(tally.Dated("shed", r.Slot.Number+1)), Opened: r.env.Wall(), VoteWithin: r.Deadline / 2}
	early.Sign(r.env.Sign)
	if r.ballots(early, 1)[0] != nil {
		t.Error("it casts a ballot")
	}
}

func TestIDThatIsDatedAsAHostStartsOnANewDiskIsSavedBesideADeadVoter(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[3].Crash()
	w.nextSlot()
	w.restart(0, sim.NewDisk())
	w.Run(period / 10)
	q := question(tally.Dated("shed", w.Hosts[0].Node.Rounds.FreshDate(0)))
	w.Run(10 * period)
	w.nextSlot()
	opened, err := w.try(0, q)
	if err != nil {
		t.Fatal(err)
	}
	w.want(round.Saved, opened.Motion.Slot.Number, period)
}
