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

// voteYes has every host's agent vote in a slot.
func (w *world) voteYes(slot uint64) {
	for host, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Rounds.Vote(manifest.AgentID(host), 0, slot, yes) })
	}
}

func TestRunningRoundIsKeptHoweverManyFollowIt(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout(complete(4))
	body.Authorities[0].Deadline = 400 * period
	w := worldOf(t, sim.Options{Body: body})
	w.choose = func(manifest.AgentID) int { return silent }
	first := w.propose(0)
	for range 140 {
		w.propose(0)
	}
	w.voteYes(first)
	w.want(round.Saved, first, period)
}

// stranded saves a tally, loses two of four voters, opens 110 rounds in vain, and forces a handover that brings in hosts 4 and 5.
func stranded(t *testing.T) (w *world, saved uint64) {
	body := sim.Layout(complete(6))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w = worldOf(t, sim.Options{Body: body})
	saved = w.propose(0)
	w.Run(period / 2)
	w.Hosts[2].Crash()
	w.Hosts[3].Crash()
	for range 110 {
		w.propose(0)
	}
	w.publish(0, func(b *manifest.Body) {
		b.Authorities[0].Voters, b.Authorities[0].ForcedFrom = []manifest.AgentID{0, 1, 4, 5}, w.slot()+2
	})
	w.Run(10 * period)
	return w, saved
}

func TestStrandedSlotsHideNoOlderTallyFromNewVoters(t *testing.T) {
	tooltest.Slow(t)
	w, saved := stranded(t)
	w.want(round.Saved, saved, 10*period, 4, 5)
}

func TestStrandedSlotsKeepNoSlotOfTheNextTermOverdue(t *testing.T) {
	tooltest.Slow(t)
	w, _ := stranded(t)
	w.Partition(4, 5)
	w.dated = true
	slot := w.propose(0)
	w.Run(2 * period)
	w.Heal()
	w.want(round.Failed, slot, 10*period)
}

func TestSlotClosesLongBeforeALongPeriodEnds(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Authorities[0].Period, body.Authorities[0].Deadline = time.Minute, period
	w := worldOf(t, sim.Options{Body: body})
	w.Run(time.Minute - w.Now())
	w.tap = func(host core.HostID, _ *quorum.Call) bool { return host < 2 }
	slot := sure(w.try(0, question("m"))).Motion.Slot.Number
	w.Run(3 * period)
	w.tap = nil
	w.want(round.Failed, slot, 5*period, 0, 1, 2)
}

func TestNoRoundOpensUnderClocksThatAreYearsBeforeTheManifest(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	w := worldOf(t, sim.Options{Body: body})
	const rollover = 1024 * 7 * 24 * time.Hour
	w.setClocks(-rollover)
	r := w.rogue().at(1, w.slot()-uint64(rollover/period))
	if _, err := w.try(0, question("m")); err == nil {
		t.Error("the opener opened a round")
	}
	if replies := r.ballots(r.motion("m"), 1, 2, 3); len(replies) > 0 {
		t.Error("the voters took a round up")
	}
}

func TestFalseSignatureOnAPresentRoundIsChargedToItsSender(t *testing.T) {
	r := newWorld(t, 4).rogue()
	forged := r.motion("m")
	forged.Statement.Signature[0]++
	r.ballots(forged, 1)
	checked := r.ask(&quorum.Call{Kind: quorum.CallMotion, Value: &tally.Value{Slot: r.Slot, Motion: r.motion("m")}}, 1, 2)
	if len(checked) != 1 {
		t.Errorf("%d of two voters checked its next motion, where one had seen the forgery", len(checked))
	}
}
