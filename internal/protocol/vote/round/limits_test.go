package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Each story reports whether the hosts did what one would wish. With its fault that is an expected failure, and without it a control.
func TestKnownIssuesOfRoundsAndTerms(t *testing.T) {
	tooltest.Slow(t)
	for bug, story := range map[string]func(t *testing.T, fault bool) bool{
		"FR3": outsiderReadsATallyOfAWait, "PA2": orderStaysInForceInAQueue, "KW13": overrideLeavesOneTermSaving,
		"KH2": oldTermVotesOnAfterAStart, "KH3": termEndsAfterItsRound, "KL4": slotIsSavedAsAPartitionHeals,
		"XC2": roundOutlastsARotation, "K13": tallyOutlastsOldDisks, "K16": endorsedTallyHasItsWinner,
		"K29": idIsSavedBesideADeadVoter, "K32": slotTakesARoundInItsTime, "K33": voterVotesOnInAWait, "K34": voterKnowsByTheDeadline,
		"K35": roundPassesASilentRelay, "K36": hostIsInformedWhileMostAreDown, "K27": actingHostGetsItsSlot, "PS4": handoverLosesNoRound,
		"K29b": datedIDIsSavedAfterAHandover,
	} {
		t.Run(bug+"-control", func(t *testing.T) {
			if !story(t, false) {
				t.Error("it fails without the fault")
			}
		})
		t.Run("expected-"+bug, func(t *testing.T) {
			tooltest.ExpectFailure(t, bug, "the fault shows")
			if !story(t, true) {
				t.Error("the fault shows")
			}
		})
	}
}

func either[T any](fault bool, faulty, sound T) T {
	if fault {
		return faulty
	}
	return sound
}

// The fault is that no voter stays.
func outsiderReadsATallyOfAWait(t *testing.T, fault bool) bool {
	body := sim.Layout(complete(9))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Partition(4, 5, 6, 7)
	w.publish(0, func(b *manifest.Body) {
		b.Authorities[0].Voters = either(fault, []manifest.AgentID{4, 5, 6, 7}, []manifest.AgentID{2, 3, 4, 5})
	})
	w.Run(period)
	slot := w.want(round.Saved, w.propose(0), period, 0).Slot
	return w.slots(8, slot, 1)[0].State == round.Saved
}

// The fault is that the last term's voters are away.
func orderStaysInForceInAQueue(t *testing.T, fault bool) bool {
	w := queued(t, sim.Cheap, func(w *world) { w.Partition(4, 5, 6, 7) }, []manifest.AgentID{4, 5, 6, 7}, either(fault, []manifest.AgentID{8, 9}, []manifest.AgentID{6, 7}))
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Heal()
	w.Run(10 * period)
	w.wantTerm(either[uint64](fault, 2, 3))
	return w.Hosts[0].Node.Rounds.Terms.Confirmed(record)
}

// The fault is that the old voters are cut off.
func overrideLeavesOneTermSaving(t *testing.T, fault bool) bool {
	w := twoElectorates(t)
	if fault {
		w.Partition(0, 1, 2, 3)
	}
	w.publish(4, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].Openers, b.Authorities[0].Proposers, b.Authorities[0].ForcedFrom = []manifest.HostID{4}, nil, w.slot()+1
	})
	w.Run(5 * period)
	w.dated = true
	if w.savesIn(4) != 2 {
		t.Fatal("the forced term saves nothing")
	}
	return w.savesIn(0) != 1
}

// The fault is that all start with their clocks behind.
func oldTermVotesOnAfterAStart(t *testing.T, fault bool) bool {
	w := waitingHandover(t)
	w.Run(10 * time.Minute)
	w.setClocks(either(fault, -5*time.Minute, 0))
	for host := range 5 {
		w.restart(host, nil)
	}
	w.Run(5 * time.Second)
	w.setClocks(0)
	w.Run(10 * period)
	return w.savesIn(0) != 0
}

func (w *world) saveUnderClocks(off time.Duration) {
	w.setClocks(off)
	w.want(round.Saved, w.propose(0), period)
	w.setClocks(0)
}

func termEndsAfterItsRound(t *testing.T, fault bool) bool {
	w := newWorld(t, 4)
	w.saveUnderClocks(either(fault, 4*time.Hour, 0))
	w.publish(0, changeRules)
	w.Run(10 * period)
	return w.savesIn(0) == 2
}

func slotTakesARoundInItsTime(t *testing.T, fault bool) bool {
	w := newWorld(t, 4)
	slot := w.slot() + 11
	w.saveUnderClocks(either(fault, 10*period, 0))
	for w.slot() < slot-1 {
		w.nextSlot()
	}
	return w.savesIn(0) != 0
}

// The fault is that the standby has opened the slot too, on its side.
func slotIsSavedAsAPartitionHeals(t *testing.T, fault bool) bool {
	body := sim.Layout(complete(4))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 2}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Partition(2, 3)
	if w.nextSlot(); fault {
		w.propose(2)
	}
	slot := sure(w.try(0, question("shed"))).Motion.Slot.Number
	w.Run(period / 20)
	w.Heal()
	w.reconnect([]core.HostID{2, 3})
	w.Run(5 * period)
	return w.known(0, slot).State == round.Saved
}

// The fault is that all voters get new keys, and not one.
func roundOutlastsARotation(t *testing.T, fault bool) bool {
	w := newWorld(t, 5)
	w.choose = func(manifest.AgentID) int { return silent }
	slot := w.propose(0)
	w.Run(period / 10)
	w.rekey(0, true, either(fault, []int{0, 1, 2, 3, 4}, []int{4})...)
	w.Run(15 * period)
	return w.known(0, slot).State == round.Saved
}

// Host 4 misses a tally. Host 0 denies it, host 1 is restored, and host 3 is cut off. The fault is that host 2 is restored too.
func tallyOutlastsOldDisks(t *testing.T, fault bool) bool {
	w := newWorld(t, 5)
	w.Run(time.Minute)
	disks := []*sim.Disk{w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy(), either(fault, w.Hosts[2].Disk.Copy(), nil)}
	w.Partition(4)
	slot := w.want(round.Saved, w.propose(0), period, 0, 1, 2, 3).Slot
	w.Run(5 * period)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.Heal()
	for host, disk := range disks {
		w.restart(host, disk)
	}
	w.Run(time.Minute)
	return w.slots(4, slot, 1)[0].State != round.Empty
}

// The fault is that the opener leaves out one of three ballots for yes.
func endorsedTallyHasItsWinner(t *testing.T, fault bool) bool {
	w := newWorld(t, 4)
	w.choose = func(agent manifest.AgentID) int { return either(agent == 0, no, yes) }
	r := w.rogue()
	m := r.motion("shed")
	value := r.tally(m, r.ballots(m, 0, 1, 2, 3)[:either(fault, 3, 4)])
	return len(r.endorsements(value, 0, 1, 2)) < 3 || r.Count(value.Tally, m).Winner == yes
}

// The fault is that the id has no date.
func idIsSavedBesideADeadVoter(t *testing.T, fault bool) bool {
	w := newWorld(t, 4)
	w.Hosts[3].Crash()
	w.restart(1, nil)
	w.Run(time.Minute)
	w.dated = !fault
	return w.savesIn(0) != 0
}

// An old voter dies, and the new one restarts. The fault is that the id is dated before their handover.
func datedIDIsSavedAfterAHandover(t *testing.T, fault bool) bool {
	w := twoElectorates(t)
	w.dated = true
	w.want(round.Saved, w.propose(0), period, 0)
	early := w.fresh("shed")
	w.amend(0, func(a *manifest.Authority) {
		a.Voters, a.Openers = []manifest.AgentID{0, 1, 2, 4}, []manifest.HostID{4}
	})
	w.Run(3 * period / 2)
	w.Hosts[0].Crash()
	w.restart(4, nil)
	w.Run(time.Minute)
	w.nextSlot()
	opened, err := w.try(4, either(fault, early, w.fresh("shed")))
	w.Run(period)
	return err == nil && w.known(4, opened.Motion.Slot.Number).State == round.Saved
}

// The fault is that the voter's disk is new.
func voterVotesOnInAWait(t *testing.T, fault bool) bool {
	w := growing(t, sim.Cheap, nothingElse)
	w.restart(1, either(fault, sim.NewDisk(), nil))
	w.Run(time.Minute)
	w.Hosts[3].Crash()
	w.dated = true
	return w.savesIn(0) != 0
}

// Two hosts of twelve run. The fault is that one has a new disk.
func hostIsInformedWhileMostAreDown(t *testing.T, fault bool) bool {
	w := newWorld(t, 12)
	for _, h := range w.Hosts[2:] {
		h.Crash()
	}
	w.restart(1, either(fault, sim.NewDisk(), nil))
	w.Run(time.Minute)
	return w.Hosts[1].Node.Quarantine.Informed()
}

// The fault is that the voter is cut off once it has the motion.
func voterKnowsByTheDeadline(t *testing.T, fault bool) bool {
	w := newWorld(t, 5)
	slot := w.propose(0)
	if w.RunUntil(period, func() bool { _, held := w.Hosts[4].Node.Rounds.History.Log(0).Held(slot); return held }); fault {
		w.Partition(4)
	}
	w.Run(period)
	return w.known(4, slot).State != round.Overdue
}

// The fault is that the relay is the only way to two of the four voters.
func roundPassesASilentRelay(t *testing.T, fault bool) bool {
	body := sim.Layout("a-b c-d b-relay relay-c" + either(fault, "", " a-d"))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(0), period, 0)
	w.Hosts[4].Pause()
	return w.savesIn(0) != 0
}

// The fault is that a standby has claimed the slot for a proposer, which does not come back.
func actingHostGetsItsSlot(t *testing.T, fault bool) bool {
	w := worldWithOpeners(t, 0, 1)
	w.want(round.Saved, w.propose(0), period, 0)
	if w.nextSlot(); fault {
		w.Hosts[1].Do(func(n *node.Node) { n.Rounds.ClaimNext(0, "refused") })
	}
	return w.savesIn(0) != 0
}

// The fault is that the voters restart while several terms wait.
func handoverLosesNoRound(t *testing.T, fault bool) bool {
	tooltest.Slow(t)
	return roundsLostToAQueue(t, either(fault, 8, 1), fault) == 0
}
