package round_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The squatter lies among the voters. The honest opener, host 0, reaches them across the middle or through another region.
const squatter = 8

var squattersVoters = []core.HostID{3, 4, 5, 6, 7}

// squat has a host call a vote as each slot begins, whatever the others have claimed. It claims them all too, so nobody waits for its answer.
func (w *world) squat() {
	h := w.Hosts[squatter]
	w.guilty[h.ID], h.Node.Env.Ports[core.PortClaim] = true, func(core.Packet) {}
	w.After(period-w.Now()%period, func() {
		h.Do(func(n *node.Node) {
			slot := tally.Slot{Term: 1, Number: w.slot()}
			claim := standby.Claim{Incarnation: n.Env.Incarnation, Serial: slot.Number, Slots: []uint64{slot.Number, slot.Number + 1, slot.Number + 2, slot.Number + 3}}
			n.Env.Net.Flood(nil, core.PortClaim, core.ClassRound, claim.Encode())
			m := &tally.Motion{Slot: slot, Question: question(fmt.Sprint("squat ", slot.Number)), Opened: n.Env.Wall(), VoteWithin: period / 2}
			m.Sign(n.Env.Sign)
			call := &quorum.Call{Kind: quorum.CallMotion, Slot: slot, Value: &tally.Value{Slot: slot, Motion: m}}
			n.Gather.NewSeries(0, n.Env.Now()+period).Call(gather.Request{Payload: call.Encode(), Listeners: squattersVoters})
		})
		w.squat()
	})
}

func squattersRegion(t *testing.T) *world {
	tooltest.Slow(t)
	body := sim.Layout(loopEdges())
	a := &body.Authorities[0]
	a.Openers, a.Proposers, a.Voters = []manifest.HostID{0, squatter}, nil, []manifest.AgentID{3, 4, 5, 6, 7}
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.want(round.Saved, w.propose(0), period, 0)
	return w
}

// waitsBesideASquatter has host 0 propose in every slot once the region is cut. It returns how many slots each of its tallies took, and then how many are left.
func waitsBesideASquatter(t *testing.T, slots int, cut func(*world)) (waits []uint64) {
	w := squattersRegion(t)
	last := w.slot()
	cut(w)
	w.squat()
	for range slots {
		for w.nextSlot(); w.Now()%period < period/2; w.Run(period / 20) {
			if _, err := w.try(0, question(fmt.Sprint("honest ", w.slot()))); !errors.Is(err, round.ErrAsksOthers) {
				break
			}
		}
	}
	for _, r := range w.results[0] {
		if r.State == round.Saved && r.Slot > last {
			waits, last = append(waits, r.Slot-last), r.Slot
		}
	}
	return append(waits, w.slot()-last)
}

// dropClaims has the voters hear no claim that has crossed the middle, which passes all else.
func (w *world) dropClaims() {
	relay := w.Hosts[middle].Node.Relay
	sign := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(slices.Clone(draft.Slices[i].Packets), func(p block.Packet) bool { return p.Entry.Port() == core.PortClaim })
		}
		return sign(draft)
	}
}

func TestHonestOpenerGetsItsTurnsBesideASquatterAcrossACutRegion(t *testing.T) {
	for name, cut := range map[string]func(*world){
		"a dropper": (*world).cutRegion, "a dropper of claims": (*world).dropClaims, "a dead relay": func(w *world) { w.Hosts[middle].Crash() },
	} {
		if waits := waitsBesideASquatter(t, 50, cut); slices.Max(waits) > 4 {
			t.Errorf("behind %s, its tallies took %v slots", name, waits)
		}
	}
}

// The honest opener claims a slot that it owns. Only then does the rogue begin.
func TestFirstTurnIsKeptBesideASquatterThatBidesItsTime(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "IC6b", "want it certified as saved")
	w := squattersRegion(t)
	w.dropClaims()
	for w.nextSlot(); w.slot()%2 == 0; {
		w.nextSlot()
	}
	slot := w.slot() + 1
	w.Hosts[0].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, slot, question("honest")) })
	w.squat()
	w.nextSlot()
	w.Run(period / 10)
	for w.Hosts[0].Node.Rounds.Shown(0, slot) == nil || w.Hosts[0].Node.Rounds.Shown(0, slot).Opener() != 0 {
		if _, err := w.try(0, question("honest")); err != nil && !errors.Is(err, round.ErrAsksOthers) {
			t.Fatal(err)
		}
		w.Run(period / 20)
	}
	w.want(round.Saved, slot, 3*period, 0)
}
