package watch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// wantGrave checks what a host finds of at least the given gravity.
func (w *world) wantGrave(viewer core.HostID, gravity watch.Gravity, want ...watch.Kind) {
	w.t.Helper()
	var got []watch.Kind
	w.watches[viewer].Refresh()
	for _, finding := range w.watches[viewer].Judge(0).Findings {
		if finding.Gravity >= gravity {
			got = append(got, finding.Kind)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("host %d finds %v of gravity %d or more, want %v", viewer, got, gravity, want)
	}
}

func TestABurstOfOrdersLeavesNoConcernAndAHabitThatEndsIsAStopOnEveryHostThoughItRestarts(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	for range 2 {
		w.rounds(6)
		w.Run(time.Minute)
		w.wantGrave(4, watch.Concern)
		w.wantGrave(7, watch.Concern)
	}
	w.rounds(15)
	w.Run(30 * time.Second)
	for _, viewer := range []core.HostID{4, 7} {
		w.wantGrave(viewer, watch.Stop, watch.GoneQuiet)
		w.Hosts[viewer].Crash()
		w.Hosts[viewer].Start()
		w.Run(30 * time.Second)
		w.wantGrave(viewer, watch.Stop, watch.GoneQuiet)
	}
}

func TestVotingHasStoppedOnceTooFewAgentsVoteThoughTheirHostsRunOn(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	w.thinks[0] = time.Hour
	w.rounds(5)
	w.wantGrave(7, watch.Doubt)
	for _, h := range w.Hosts {
		w.thinks[h.ID] = time.Hour
	}
	w.rounds(5)
	w.wantGrave(4, watch.Stop, watch.TooFewAgents)
	w.wantGrave(7, watch.Stop, watch.TooFewAgents)
	if spare := w.watches[4].Judge(0).Spare; spare > 0 {
		t.Errorf("with no agent left, %d hosts are to spare", spare)
	}
	clear(w.thinks)
	w.rounds(1)
	w.wantGrave(7, watch.Doubt)
}

func TestAnOpenersLieAboutFailedRoundsMakesNoOutsiderSayThatVotingHasStopped(t *testing.T) {
	w := newWorld(t, outsider(8, 3))
	motion := w.rounds(1)
	w.Hosts[0].Do(func(n *node.Node) {
		for i := range uint64(watch.StoppedAfter) {
			n.Rounds.Results.Fire(round.Result{Slot: motion.Slot.Number + 1 + i, State: round.Failed, Motion: motion})
		}
	})
	w.Run(3 * period)
	w.wantGrave(7, watch.Stop)
	w.wantGrave(7, watch.Doubt, watch.NoneSaved)
}

func TestOldVoterThatLacksItsOldKeyDoesNotCountTowardsAHandover(t *testing.T) {
	w := newWorld(t, outsider(4, 0))
	w.rounds(1)
	h := w.Hosts[2]
	w.Rekey(h, w.Hosts[0], false)
	h.OldSigners = nil
	h.Start()
	w.Run(time.Minute)
	w.wantFaults(3, map[core.HostID]watch.Faults{h.ID: watch.Keyless})
	w.wantGrave(3, watch.Doubt, watch.OldVotersUnseen)
	if found := w.watches[0].Judge(0).Findings; !slices.ContainsFunc(found, func(f watch.Finding) bool { return f.Kind == watch.OldVotersLost }) {
		t.Errorf("a voter finds %v", found)
	}
}

func TestHostThatVotesInSpiteOfTheFaultThatItReportsLeavesNoFalseStop(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b a-c a-d b-c b-d c-d"))
	w.Hosts[3].Crash()
	w.Run(10 * time.Second)
	w.Hosts[1].Do(func(n *node.Node) {
		n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, []byte{2, 100, byte(watch.WrongClock), 1, 3, 0, 0, 0, 0, 0})
	})
	w.Run(5 * time.Second)
	w.wantGrave(0, watch.Stop, watch.NoQuorum)
	w.rounds(1)
	w.wantGrave(0, watch.Stop)
}

// QmeshHandoverWaits pages on what Terms.HandoverWaits says.
func TestFourVotersWithOneDeadAndOneNewDiskVoteOnAndSayThatTheirHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(5, 2))
	w.rounds(1)
	w.Hosts[2].Crash()
	w.Hosts[1].Crash()
	w.Hosts[1].Disk = sim.NewDisk()
	w.Hosts[1].Start()
	w.Run(time.Minute)
	chain := w.Hosts[0].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(w.Now()), "")
	draft.Authorities[0].WinPermille++
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	w.Hosts[0].Install(tooltest.Must(chain.Extend(draft.Encode())))
	w.Run(time.Minute + period - w.Now()%period + 5*time.Millisecond)

	present := chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now()))
	tooltest.Must(w.Hosts[0].Propose(0, tally.Question{ID: tally.Dated("new", present), Options: []string{"yes", "no"}}))
	w.Run(period)
	for _, host := range []int{0, 1, 3} {
		rounds := w.Hosts[host].Node.Rounds
		if record := rounds.History.Log(0).Record(present); record == nil || !record.Saved() || record.Slot.Term != 1 {
			t.Errorf("host %d lacks the old term's tally", host)
		}
		if !rounds.Terms.HandoverWaits(0) {
			t.Errorf("host %d does not say that the handover waits", host)
		}
	}
}

func TestOrdersByHandAreNoHabit(t *testing.T) {
	tooltest.Slow(t)
	for _, pauses := range [][]int{{0, 4, 4, 4, 4}, {0, 2, 14, 0, 30, 8, 2, 20, 0, 12, 40, 6}} {
		w := newWorld(t, outsider(8, 3))
		for _, seconds := range pauses {
			w.Run(time.Duration(seconds) * time.Second)
			w.rounds(1)
		}
		w.Run(5 * time.Minute)
		w.wantGrave(4, watch.Concern)
		w.wantGrave(7, watch.Concern)
	}
}

func TestProposerThatDiesAgainAfterTwoRoundsIsQuiet(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	for _, count := range []int{14, 2} {
		w.rounds(count)
		w.Run(time.Minute)
		w.wantGrave(4, watch.Stop, watch.GoneQuiet)
		w.wantGrave(7, watch.Stop, watch.GoneQuiet)
	}
}

func TestDeadVoterStaysDownWhileItsNeighbourRestarts(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(5, 2)))
	w.Hosts[4].Crash()
	w.Run(12 * time.Second)
	w.Hosts[3].Crash()
	w.Hosts[3].Start()
	for range 150 {
		w.Run(100 * time.Millisecond)
		if w.watches[0].Refresh(); w.watches[0].Reach(4) == watch.Reached {
			t.Fatalf("at %v the dead voter is within reach", w.Now())
		}
	}
}

func TestDeadVoterStaysDownWhenItGetsANewKey(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(5, 2)))
	w.Hosts[2].Crash()
	w.Run(12 * time.Second)
	w.Rekey(w.Hosts[2], w.Hosts[0], true)
	for range 150 {
		w.Run(100 * time.Millisecond)
		if w.watches[0].Refresh(); w.watches[0].Reach(2) == watch.Reached {
			t.Fatalf("at %v the dead voter is within reach", w.Now())
		}
	}
	w.Hosts[2].Start()
	w.Run(5 * time.Second)
	if w.watches[0].Refresh(); w.watches[0].Reach(2) != watch.Reached {
		t.Error("the voter is out of reach after its start")
	}
}

func TestHostThatWasCutOffCountsNoSpareOnAVoterThatDiedMeanwhile(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(8, 2)))
	w.Run(12 * time.Second)
	w.Partition(0)
	w.Run(10 * time.Second)
	w.Hosts[4].Crash()
	w.Run(10 * time.Second)
	w.Heal()
	for range 3000 {
		w.Run(10 * time.Millisecond)
		w.watches[0].Refresh()
		if j := w.watches[0].Judge(0); j.Spare > 1 && !j.SpareUnknown {
			t.Fatalf("at %v the spare is %d, with seven of eight voters up", w.Now(), j.Spare)
		}
	}
	if j := w.watches[0].Judge(0); j.Spare != 1 || j.SpareUnknown {
		t.Errorf("in the end the spare is %d, and unknown is %t", j.Spare, j.SpareUnknown)
	}
}

func TestNoSpareIsCountedOnVotersBehindAConfinedHost(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("a-b b-c c-a d-f e-f f-b f-c")
	relay := slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == "f" })
	body.Authorities[0].Voters = slices.Delete(slices.Clone(body.Authorities[0].Voters), relay, relay+1)
	w := newWorld(t, body)
	w.Hosts[0].Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(w.Hosts[relay])) })
	w.Run(5 * time.Second)
	w.Host("d").Crash()
	w.Host("e").Crash()
	w.Run(45 * time.Second)
	if j := w.watches[0].Judge(0); j.Spare >= 0 && !j.SpareUnknown {
		t.Errorf("with no quorum the spare is %d", j.Spare)
	}
}

func TestAgentsThatStopWhileNoRoundIsHeldNeedAttention(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	w.rounds(1)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Watch.Listens(manifest.AgentID(h.ID)) })
		w.thinks[h.ID] = time.Hour
	}
	if w.Run(time.Minute); len(w.watches[4].Judge(0).Findings) == 0 {
		t.Error("nothing needs attention, though no agent would vote")
	}
	w.wantGrave(4, watch.Doubt, watch.TooFewAgents)
	for _, h := range w.Hosts {
		h.Crash()
		h.Start()
	}
	w.Run(time.Minute)
	w.wantGrave(4, watch.Doubt, watch.TooFewAgents)
	w.wantGrave(4, watch.Stop)
}

func TestAgentsThatHaveNeverListenedNeedAttention(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	for _, h := range w.Hosts {
		w.thinks[h.ID] = time.Hour
	}
	if w.Run(time.Minute); len(w.watches[4].Judge(0).Findings) == 0 {
		t.Error("nothing needs attention, though no agent would vote")
	}
}

func TestOneVotersRestartIsNoReturnOfTheQuorum(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b b-c c-d d-a a-c b-d"))
	w.rounds(1)
	w.Host("c").Crash()
	w.Host("d").Crash()
	w.rounds(watch.StoppedAfter)
	w.Host("b").Crash()
	w.Run(20 * time.Second)
	w.Host("b").Start()
	w.Run(time.Minute)
	if found := w.watches[0].Judge(0).Findings; slices.ContainsFunc(append(found, w.watches[1].Judge(0).Findings...), func(f watch.Finding) bool { return f.Kind == watch.NoneSavedYet }) {
		t.Errorf("it says that hosts have come back: %v", found)
	}
}
