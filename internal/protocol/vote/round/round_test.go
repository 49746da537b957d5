package round_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestRoundIsSavedOnEveryHostWithRealSignatures(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout("a-b b-c c-d d-e"), Suite: keys.Standard})
	result := w.want(round.Saved, w.propose(0), period/4)
	if result.Late || result.Count.Winner != yes || result.Record.View != 0 {
		t.Errorf("got late %v, winner %d, view %d", result.Late, result.Count.Winner, result.Record.View)
	}
}

func TestOpenerWaitsForBallotsThatCouldChangeTheResult(t *testing.T) {
	w := newWorld(t, 7)
	w.choose = func(agent manifest.AgentID) int { return []int{yes, yes, yes, no, no, no, yes}[agent] }
	w.Hosts[6].Pause()
	slot := w.propose(0)
	w.Run(period / 3)
	w.Hosts[6].Resume()
	if result := w.want(round.Saved, slot, period/2); result.Count.Winner != yes {
		t.Errorf("the slow host's deciding vote was left out: %s", result.Reason)
	}
}

func TestMissingBallotsNeverPickAWinner(t *testing.T) {
	w := newWorld(t, 7)
	w.choose = func(agent manifest.AgentID) int { return []int{yes, yes, yes, no, silent, no, no}[agent] }
	w.Hosts[5].Crash()
	w.Hosts[6].Crash()
	result := w.want(round.Saved, w.propose(0), period)
	if result.Count.Winner != tally.Undecided || !result.Count.Inconclusive || result.Count.Silent != 1 || result.Late {
		t.Errorf("got %+v, late %v; want inconclusive in time, with one silent", result.Count, result.Late)
	}
}

func TestQuorumNeedsAgentsAsWellAsHosts(t *testing.T) {
	body := sim.Layout(complete(4))
	for _, name := range []string{"x", "y"} {
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: name, Host: 3})
	}
	w := worldOf(t, sim.Options{Body: body})
	w.Hosts[3].Pause()
	slot := w.propose(0)
	w.Run(2 * period)
	if own, other := w.known(0, slot), w.known(1, slot); own.State != round.Failed || !strings.Contains(own.Reason, "3 of 6 agents") || other.State != round.Overdue {
		t.Fatalf("the opener says %v (%s) and a voter %v; want failed and overdue", own.State, own.Reason, other.State)
	}
	w.Hosts[3].Resume()
	if result := w.want(round.Failed, slot, 5*time.Second); !strings.Contains(result.Reason, "no quorum") {
		t.Errorf("voters were not told why: %s", result.Reason)
	}
}

func TestClosersFinishWhatADeadOpenerLeft(t *testing.T) {
	for name, c := range map[string]struct {
		lost quorum.CallKind
		by   []core.HostID
		want round.State
	}{
		"no endorsement":        {quorum.CallEndorse, nil, round.Failed},
		"no voter has the lock": {quorum.CallCommit, nil, round.Failed},
		"one has the lock":      {quorum.CallCommit, []core.HostID{1, 2}, round.Saved},
		"nobody was told":       {quorum.CallOutcome, nil, round.Saved},
		"one was told":          {quorum.CallOutcome, []core.HostID{1, 2}, round.Saved},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.swallow(c.lost, c.by...)
			for _, h := range w.Hosts { // Or a voter that has committed would fetch the record, and need no closer.
				h.Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
			}
			slot := w.propose(0)
			w.Run(period / 2)
			w.Hosts[0].Crash()
			w.tap = nil
			if result := w.want(c.want, slot, 2*period, 3, 2, 1); result.Late != (c.want == round.Saved) {
				t.Errorf("late is %v", result.Late)
			}
			if first := w.results[1][0]; first.State != round.Overdue {
				t.Errorf("at the deadline a voter said %v", first.State)
			}
		})
	}
}

func TestMotionIDIsOpenedAgainOnlyAfterItFailed(t *testing.T) {
	w := newWorld(t, 4)
	w.swallow(quorum.CallEndorse)
	failed := w.propose(0)
	w.nextSlot()
	if again, err := w.try(1, question("motion 1")); err != nil || !again.Repeated || again.Motion.Slot.Number != failed {
		t.Fatalf("an undecided id opened again: %+v, %v", again, err)
	}
	w.want(round.Failed, failed, period)
	w.tap = nil
	w.nextSlot()
	second, err := w.try(0, question("motion 1"))
	if err != nil || second.Repeated {
		t.Fatalf("a failed id did not open again: %v", err)
	}
	w.want(round.Saved, second.Motion.Slot.Number, period)
	w.Run(3 * period)
	if third, err := w.try(2, question("motion 1")); err != nil || third.Motion.Hash != second.Motion.Hash {
		t.Errorf("a saved id opened again on a standby: %v", err)
	}
	other := question("motion 1")
	other.Payload = []byte("something else")
	if _, err := w.try(0, other); !errors.Is(err, round.ErrIDInUse) {
		t.Errorf("another question under a saved id got %v", err)
	}
}

func TestVoteTellsCountedLateAndRefusedApart(t *testing.T) {
	w := newWorld(t, 4)
	w.choose = func(manifest.AgentID) int { return silent }
	slot := w.propose(0)
	w.Run(period / 10)
	want := func(host int, agent manifest.AgentID, slot uint64, choice int, verdict round.Verdict) {
		t.Helper()
		w.Hosts[host].Do(func(n *node.Node) {
			if got, why := n.Rounds.Vote(agent, 0, slot, choice); got != verdict {
				t.Errorf("got verdict %d (%s), want %d", got, why, verdict)
			}
		})
	}
	want(1, 2, slot, yes, round.Refused) // Another host's agent.
	want(1, 1, slot, 2, round.Refused)
	want(1, 1, slot+1, yes, round.Refused)
	want(1, 1, slot, no, round.Counted)
	want(1, 1, slot, no, round.Counted)
	want(1, 1, slot, yes, round.Refused)
	if result := w.want(round.Saved, slot, period); !slices.Equal(result.Count.Votes, []int{0, 1}) {
		t.Errorf("the tally has %v", result.Count.Votes)
	}
	want(2, 2, slot, yes, round.Late)
}

func TestRollSaysWhoseVoteIsMissingAndWhy(t *testing.T) {
	w := newWorld(t, 10)
	var last round.RollCall
	w.Hosts[0].Node.Rounds.Rolls.Watch(func(r round.RollCall) { last = r })
	w.Hosts[8].Crash()
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[9].Disk.Full = true
	w.want(round.Saved, w.propose(0), period)
	w.want(round.Saved, w.propose(0), period)
	w.Run(period)
	silent, refused := slices.Collect(last.Roll.Silent.All()), slices.Collect(last.Roll.Refused.All())
	if !slices.Equal(silent, []int{8}) || !slices.Equal(refused, []int{9}) || !strings.Contains(last.Refusal, "disk") {
		t.Errorf("silent %v, refused %v saying %q", silent, refused, last.Refusal)
	}
}
