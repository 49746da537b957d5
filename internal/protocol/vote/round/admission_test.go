package round_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// leftOut proposes in so many slots, and counts those that the opener leaves out for a lack of processor time.
func (w *world) leftOut(slots int) (count int) {
	for range slots {
		w.nextSlot()
		_, err := w.try(0, question(fmt.Sprint("in ", w.slot())))
		if errors.Is(err, round.ErrLeftOut) {
			count++
		}
	}
	return count
}

// starve has every round miss its deadline and stay overdue, on overloaded hosts.
func starve(t *testing.T, saturated bool) *world {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host == 0 || call.Kind == quorum.CallMotion }
	for _, host := range w.Hosts {
		host.Overload, host.Saturated = pace.MaxOverload, saturated
	}
	return w
}

func TestSaturatedOpenerLetsOverdueSlotsCloseFirstButNotForEver(t *testing.T) {
	w := starve(t, true)
	w.leftOut(1)
	if left := w.leftOut(4); left < 4 {
		t.Errorf("%d of 4 slots were left out behind an overdue one", left)
	}
	if left := w.leftOut(3); left == 3 {
		t.Error("a slot that cannot close goes on holding new rounds back")
	}
}

func TestMeshWithIdleTimeLeavesNoSlotOutWhenRoundsFail(t *testing.T) {
	tooltest.Slow(t)
	if left := starve(t, false).leftOut(40); left > 0 {
		t.Errorf("%d slots were left out", left)
	}
}

func TestSlotsAreLeftOutOnlyUntilTheOverloadHasGone(t *testing.T) {
	tooltest.Slow(t)
	for name, relieve := range map[string]func(*world){
		"idle time":    func(w *world) { w.Hosts[0].Saturated = false },
		"no queue":     func(w *world) { w.Hosts[0].Overload, w.tap = 0, nil },
		"quick rounds": func(w *world) { w.tap = nil },
		"slow rounds that are in time": func(w *world) {
			w.tap, w.choose = nil, func(agent manifest.AgentID) int { return []int{yes, yes, no, silent}[agent] }
			w.delayLinks(75 * time.Millisecond)
		},
	} {
		w := starve(t, true)
		if left := w.leftOut(60); left < 40 || left > 57 {
			t.Errorf("%d of 60 slots were left out, want about five in six", left)
		}
		relieve(w)
		w.leftOut(8)
		if left := w.leftOut(40); left > 0 {
			t.Errorf("with %s, %d slots were left out", name, left)
		}
	}
}

func TestUrgentProposalOpensASlotThatWouldBeLeftOut(t *testing.T) {
	w := starve(t, true)
	if w.leftOut(2) != 1 {
		t.Fatal("the second slot was not left out")
	}
	w.Hosts[0].Do(func(n *node.Node) {
		if _, err := n.Rounds.Submit(&round.Proposal{Question: question("trip"), Urgent: true}); err != nil {
			t.Error(err)
		}
	})
}

// standbyOfAStarvedMesh has a standby step in for the next slot, and read the present one, as a proposer does that sees no round.
func standbyOfAStarvedMesh(t *testing.T) (stepIn func(), claims, requests *int) {
	w, claims, requests := starve(t, true), new(int), new(int)
	w.leftOut(1)
	for port, count := range map[core.Port]*int{core.PortClaim: claims, core.PortHistory: requests} {
		env := w.Hosts[3].Node.Env
		deliver := env.Ports[port]
		env.Ports[port] = func(p core.Packet) { *count++; deliver(p) }
	}
	return func() {
		w.leftOut(1)
		w.Hosts[1].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, w.slot()+1, question("standby")) })
		w.Hosts[0].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, w.slot()+1, question("ahead")) })
		w.slots(1, w.slot(), 1)
	}, claims, requests
}

func TestSlotThatIsLeftOutCostsNoClaimAndNoSurvey(t *testing.T) {
	stepIn, claims, requests := standbyOfAStarvedMesh(t)
	for range 3 {
		stepIn()
	}
	if *claims > 0 || *requests > 0 {
		t.Errorf("a voter heard %d claims and %d requests for history", *claims, *requests)
	}
}

func TestStandbyOfAStarvedMeshGetsToClaimInTheEnd(t *testing.T) {
	stepIn, claims, _ := standbyOfAStarvedMesh(t)
	for range 20 {
		stepIn()
	}
	if *claims == 0 {
		t.Error("the standby has claimed nothing in 20 slots")
	}
}

// A call and its replies take 1.2 s, so a closer's steps outlast several turns.
func TestSlowClosersOfAnOverloadedMeshGetFewRivals(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 16)
	closers := map[[2]uint64]bool{}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if call.View > 0 {
			closers[[2]uint64{call.Slot.Number, call.Turn}] = true
		}
		return call.View > 0 || call.Kind != quorum.CallEndorse
	}
	const slots = 5
	for range slots {
		w.delayLinks(time.Millisecond)
		slot := w.propose(0)
		w.Run(period / 2)
		w.delayLinks(600 * time.Millisecond)
		for _, h := range w.Hosts {
			h.Overload = pace.MaxOverload
		}
		w.want(round.Failed, slot, time.Minute)
	}
	if len(closers) > 2*slots {
		t.Errorf("closers took up %d turns for %d slots", len(closers), slots)
	}
}

func TestOverloadedVotersAwaitARecordThatIsALittleLate(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Run(5 * period)
	asked := 0
	for _, h := range w.Hosts {
		h.Overload, h.Node.Env.LoadUntil[core.Strained] = pace.MaxOverload, time.Hour
		deliver := h.Node.Env.Ports[core.PortHistory]
		h.Node.Env.Ports[core.PortHistory] = func(p core.Packet) { asked++; deliver(p) }
	}
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		if call.View > 0 {
			asked++
		}
		return host == 0 || call.Kind != quorum.CallOutcome
	}
	slot := w.propose(0)
	w.Run(period + 900*time.Millisecond)
	if asked > 0 {
		t.Errorf("%d calls and requests were made for it", asked)
	}
	w.want(round.Saved, slot, period)
}
