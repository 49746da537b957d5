package history_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// No host is faulty. A manifest moves the archivers' role from hosts 4 and 5 to hosts 6 and 7.
func TestMovingTheArchiversLosesNoTally(t *testing.T) {
	tooltest.Slow(t)
	body := layout(8, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	old := w.save()
	w.age()
	w.wantHolders(old, 4, 5)
	w.amend(func(b *manifest.Body) {
		b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), []manifest.HostID{6, 7}
	})
	w.Run(10 * time.Minute)
	w.wantHolders(old, 6, 7)
	w.want(history.Saved, old)
}

func TestFormerArchiverKeepsAllUntilTwoPresentOnesHoldIt(t *testing.T) {
	tooltest.Heavy(t)
	body := layout(8, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	var slots []uint64
	for range 300 { // More than a batch.
		slots = append(slots, w.save())
	}
	w.age()
	name := func(archivers ...manifest.HostID) {
		w.amend(func(b *manifest.Body) { b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), archivers })
		w.Run(5 * time.Minute)
	}
	for _, host := range []int{4, 5, 7} {
		w.Hosts[host].Crash()
	}
	name(6, 7)
	if a, _ := w.Hosts[6].Node.Rounds.History.Archiving(); !a.Refilling {
		t.Error("with both former archivers down, a new one does not say that it is refilling")
	}
	w.restart(4, nil)
	w.restart(5, sim.NewDisk())
	w.Run(5 * time.Minute)
	w.wantHolders(slots[0], 4, 6)
	w.restart(7, nil)
	w.Run(5 * time.Minute)
	for _, back := range [][]int{{6, 7}, {4, 5}} {
		name(manifest.HostID(back[0]), manifest.HostID(back[1]))
		for _, slot := range slots {
			w.wantHolders(slot, back...)
		}
		if a, _ := w.Hosts[back[0]].Node.Rounds.History.Archiving(); a.Refilling {
			t.Errorf("host %d still says that it is refilling", back[0])
		}
	}
}

func TestArchiversFetchARoundThatTheyMissedBeforeVotersDeleteIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	missed := w.save()
	w.save()
	w.Run(2 * time.Minute)
	for _, host := range []int{4, 5} {
		w.Hosts[host].Disk.Delete("outcomes", rowKey(missed))
	}
	w.age()
	w.wantHolders(missed, 4, 5)
}

// Only one archiver is swapped. The one that stays is down for a while, and comes back with a new disk: one lost disk in all.
func TestSwappingOneArchiverSurvivesOneLostDisk(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	old := w.save()
	w.age()
	w.Hosts[5].Crash()
	w.amend(func(b *manifest.Body) {
		b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), []manifest.HostID{5, 6}
	})
	w.restart(5, sim.NewDisk())
	w.Run(10 * time.Minute)
	w.wantHolders(old, 5, 6)
}

// Both archivers are stolen. Neither votes, and all four voters are honest. Agents take 300 ms to vote.
func TestTwoArchiversStopNoRound(t *testing.T) {
	tooltest.Slow(t)
	for _, attack := range []bool{false, true} {
		w := &world{t: t, saved: map[uint64]bool{}}
		w.Mesh = sim.New(sim.Options{Body: withArchivers(), Seed: 1, Build: func(env *core.Env) *node.Node {
			n := node.New(env)
			n.Rounds.Motions.Watch(func(open round.Open) {
				for _, agent := range open.Agents {
					env.After(300*time.Millisecond, func() { n.Rounds.Vote(agent, 0, open.Motion.Slot.Number, 0) })
				}
			})
			n.Rounds.Results.Watch(func(r history.Result) { w.saved[r.Slot] = w.saved[r.Slot] || r.State == history.Saved })
			return n
		}})
		w.Run(2 * period)
		first, saved := w.save(), 0
		for i := range 10 {
			w.nextSlot()
			slot := w.slot()
			for _, host := range []int{4, 5} {
				if attack {
					w.Hosts[host].Do(func(n *node.Node) { n.Rounds.History.Log(0).GiveReceipt(slot + 1) })
				}
			}
			_, _ = w.Hosts[0].Propose(0, question(string(rune('a'+i))))
			w.Run(period * 9 / 10)
			if w.saved[slot] {
				saved++
			}
		}
		if saved < 10 || w.held(0, first).Record == nil {
			t.Errorf("attack %v: %d of 10 rounds saved; a tally 20 s old is held by hosts %v; the last slot reads %v", attack, saved, w.holders(first), w.read(1, w.slot()).State)
		}
	}
}

// Term 1 (hosts 0-3) has ended and its keys are stolen. Term 2 is hosts 3-6. Honest voter 3 is restored from a backup
// made before the change, and hears from the thief (host 2) first. Term 2 has one liar, host 4.
func TestEndedTermBarsNoSlotThroughARestoredVoter(t *testing.T) {
	tooltest.Slow(t)
	for _, liar := range []bool{false, true} {
		w := newWorld(t, layout(7, 4))
		w.save()
		backup, first := w.Hosts[3].Disk.Copy(), w.Hosts[3].Chain
		w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{3, 4, 5, 6} })
		late := w.save()
		far := late + 1_000_000_000

		w.Partition(2, 3)
		for _, host := range []int{2, 3} {
			w.Hosts[host].Crash()
			w.Hosts[host].Chain = first
		}
		w.restart(2, nil)
		w.restart(3, backup)
		w.Run(time.Second)
		w.Hosts[2].Do(func(n *node.Node) { n.Rounds.History.Log(0).ShowMark(w.markBy(history.Synced, far)) })
		w.Run(time.Second)
		w.Hosts[2].Crash()
		w.Heal()
		w.Run(5 * period)
		if w.Hosts[3].Chain.Latest().Number != 2 {
			t.Fatal("the restored voter has not learned of the change")
		}
		if liar { // It signs what it is asked to, and asks the others to.
			w.Hosts[4].Do(func(n *node.Node) { n.Rounds.History.Log(0).Lie(far) })
		}
		w.Run(10 * time.Minute)
		var barred []int
		for _, host := range []int{0, 3, 5, 6} {
			if w.Hosts[host].Node.Rounds.History.Log(0).Archived(w.slot() + 1000) {
				barred = append(barred, host)
			}
		}
		_, err := w.try(0, question("next"))
		if len(barred) > 0 {
			t.Errorf("liar %v: honest hosts %v take all slots of the next 63 years for archived; proposing gives: %v", liar, barred, err)
		}
		if liar { // Nor does a further manifest help.
			w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 5, 6} })
			w.Run(time.Minute)
			if _, err := w.try(0, question("after")); err != nil {
				t.Errorf("after another change of electorate: %v", err)
			}
		}
	}
}

// One voter alone has been shown an archive. A past slot below that then gets a
// round, and one other voter is away. Three of four voters are honest, running and joined.
func TestVoterThatWasShownAnArchiveAloneStillHelpsToClose(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		w := newWorld(t, layout(4, 4))
		w.nextSlot()
		unused := w.slot()
		last := w.save()
		w.Run(3 * period)
		if pruned {
			w.prune(last+1, 3)
		}
		w.Hosts[1].Do(func(n *node.Node) {
			a, _ := tally.Of(n.Env.Chain, tally.Slot{Term: 1, Number: unused})
			m := &tally.Motion{Slot: a.Slot, Question: question("old"), Opened: a.Start(), VoteWithin: a.Deadline / 2}
			m.Sign(n.Env.Sign)
			for _, to := range []core.HostID{0, 2} {
				n.Env.Routes.Send(to, core.PortRound, core.ClassRound, quorum.Notice(n.Env, &quorum.Call{Kind: quorum.CallOverdue, Slot: a.Slot, Value: &tally.Value{Slot: a.Slot, Motion: m}}))
			}
		})
		w.Run(50 * time.Millisecond)
		w.Hosts[1].Crash()
		w.Run(10 * time.Minute)
		if state := w.held(0, unused).State; state == history.Overdue {
			t.Errorf("pruned %v: the slot is still %v after 10 minutes, and pruning on host 0 then deletes %d", pruned, state, w.prune(last+1, 0, 2))
		}
	}
}

func TestMarkOverSlotsThatAreStillToComeIsNotTaken(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Hosts[3].Do(func(n *node.Node) { n.Rounds.History.Log(0).ShowMark(w.markBy(history.Synced, slot+1000)) })
	w.Run(5 * period)
	w.save()
}

// The thief's mark ends at the present, so only the start of the next term shows that it is false.
func TestEndedTermsMarkStopsWhereTheNextTermBegan(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(7, 4))
	w.save()
	backup, first := w.Hosts[3].Disk.Copy(), w.Hosts[3].Chain
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{3, 4, 5, 6} })
	late := w.save()
	w.Partition(2, 3)
	for _, host := range []int{2, 3} {
		w.Hosts[host].Crash()
		w.Hosts[host].Chain = first
	}
	w.restart(2, nil)
	w.restart(3, backup)
	w.Run(2 * period)
	w.Hosts[2].Do(func(n *node.Node) { n.Rounds.History.Log(0).ShowMark(w.markBy(history.Synced, late+1)) })
	w.Run(time.Second)
	if !w.Hosts[3].Node.Rounds.History.Log(0).Archived(late) {
		t.Fatal("the restored voter has not taken the mark")
	}
	w.Hosts[2].Crash()
	w.Heal()
	w.Run(5 * period)
	w.restart(3, nil)
	w.Run(5 * period)
	w.Hosts[4].Do(func(n *node.Node) { n.Rounds.History.Log(0).Lie(late + 1) })
	w.Run(10 * time.Minute)
	for _, host := range []int{3, 5, 6} {
		if w.Hosts[host].Node.Rounds.History.Log(0).Archived(late) || w.held(host, late).State != history.Saved {
			t.Errorf("host %d takes a slot of the new term for archived, or lacks its tally", host)
		}
	}
}

// strand has three of seven voters die in a round. One returns and the others are revoked, so the slot can never close.
func (w *world) strand() (slot uint64) {
	slot = w.open()
	w.RunUntil(period, func() bool { return w.held(1, slot).State != 0 })
	for _, host := range []int{4, 5, 6} {
		w.Hosts[host].Crash()
	}
	w.Run(10 * period)
	w.restart(4, nil)
	w.Run(10 * period)
	w.amend(func(b *manifest.Body) { b.Drop(5, 6) })
	w.Run(time.Minute)
	if state := w.held(1, slot).State; state != history.Overdue {
		w.t.Fatalf("the slot is %v", state)
	}
	return slot
}

func TestSlotThatCannotCloseHoldsUpNoPruning(t *testing.T) {
	tooltest.Heavy(t)
	t.Run("by archivers", func(t *testing.T) {
		body := layout(9, 7)
		body.Archivers = []manifest.HostID{7, 8}
		w := newWorld(t, body)
		stranded, reason := w.strand(), ""
		later := w.save()
		w.age()
		w.wantHolders(later, 4, 7, 8) // Its run of slots began under seven voters.
		w.want(history.Archived, stranded)
		w.Hosts[0].Do(func(n *node.Node) {
			_ = n.Rounds.Read(0, stranded, func(r history.Result) { reason = r.Reason }) // An error leaves no reason.
		})
		if !w.RunUntil(time.Minute, func() bool { return strings.Contains(reason, "stranded") }) {
			t.Errorf("of a slot whose outcome no archive has, it says %q", reason)
		}
	})
	t.Run("by the operator", func(t *testing.T) {
		w := newWorld(t, layout(7, 7))
		w.strand()
		later := w.save()
		w.Run(period)
		w.prune(later+1, 0, 1, 2, 3, 4)
		w.Run(period)
		w.wantHolders(later)
	})
}

// The operator's archive began after the archivers had taken the first tally off the voters, so it lacks that one.
func TestOperatorsWordCoversNothingThatAHostCopiesAfterwards(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.wantHolders(old, 4, 5)
	later := w.save()
	w.Run(period)
	w.prune(later+1, 0, 1, 2, 3)
	name := func(archivers ...manifest.HostID) {
		w.amend(func(b *manifest.Body) { b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), archivers })
		w.Run(10 * time.Minute)
	}
	name(0, 1)
	w.wantHolders(old, 0, 1)
	name()
	w.wantHolders(old, 0, 1)
	w.prune(later+1, 0, 1)
	w.Run(time.Minute)
	w.wantHolders(old)
}
