package round_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// leftOut proposes in so many slots, and counts those that the opener leaves out for a lack of processor time.
func (w *world) leftOut(slots int) (count int) {
	for range slots {
		w.nextSlot()
		_, err := w.try(0, question(fmt.Sprint("in ", w.slot())))
		if err != nil && strings.Contains(err.Error(), "short of processor time") {
			count++
		}
	}
	return count
}

// starve has every round miss its deadline, on overloaded hosts.
func starve(t *testing.T, saturated bool) *world {
	w := newWorld(t, 4)
	w.swallow(round.CallEndorse, 1, 2, 3)
	for _, host := range w.Hosts {
		host.Overload, host.Saturated = pace.MaxOverload, saturated
	}
	return w
}

func TestSaturatedMeshLeavesSlotsOutUntilItsOverloadHasGone(t *testing.T) {
	w := starve(t, true)
	if left := w.leftOut(3); left > 0 {
		t.Errorf("%d slots were left out after no more failures than a stall causes", left)
	}
	w.leftOut(30)
	if left := w.leftOut(60); left < 40 || left > 57 {
		t.Errorf("%d of 60 slots were left out, want about five in six", left)
	}
	w.Hosts[0].Overload = 0
	if left := w.leftOut(20); left > 0 {
		t.Errorf("%d slots were left out with time to spare", left)
	}
}

func TestMeshThatIsOnlyBusyLeavesNoSlotOutWhenRoundsFail(t *testing.T) {
	if left := starve(t, false).leftOut(40); left > 0 {
		t.Errorf("%d slots were left out", left)
	}
}

func TestOneQuickRoundEndsAllCuts(t *testing.T) {
	w := starve(t, true)
	w.leftOut(30)
	w.tap = nil
	w.leftOut(20)
	if left := w.leftOut(20); left > 0 {
		t.Errorf("%d slots were left out while rounds were quick", left)
	}
}

// The mesh is no longer saturated, only busy. One agent is silent and votes are close, so each round is slow, but in time.
func TestCutsEndOnceRoundsAreSavedInTime(t *testing.T) {
	w := newWorld(t, 7)
	for _, h := range w.Hosts {
		h.Overload, h.Saturated = 50*time.Millisecond, true
	}
	w.swallow(round.CallEndorse)
	w.leftOut(40)
	w.tap = nil
	for _, h := range w.Hosts {
		h.Saturated = false
	}
	w.choose = func(agent manifest.AgentID) int { return []int{yes, yes, yes, no, no, no, silent}[agent] }
	w.delayLinks(75 * time.Millisecond)
	if left := w.leftOut(150); left > 30 {
		t.Errorf("%d of 150 slots were left out", left)
	}
}

func TestSaturatedOpenerLetsOverdueSlotsCloseFirstButNotForEver(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *round.Call) bool { return host == 0 || call.Kind == round.CallMotion }
	w.leftOut(3)
	w.Hosts[0].Overload, w.Hosts[0].Saturated = pace.MaxOverload, true
	if left := w.leftOut(3); left < 3 {
		t.Errorf("%d of 3 slots were left out behind two overdue ones", left)
	}
	if left := w.leftOut(3); left == 3 {
		t.Error("slots that cannot close go on holding new rounds back")
	}
}

// A call and its replies take 1.2 s, so a closer's steps outlast several turns.
func TestSlowClosersOfAnOverloadedMeshGetFewRivals(t *testing.T) {
	w := newWorld(t, 16)
	closers := map[[2]uint64]bool{}
	w.tap = func(_ core.HostID, call *round.Call) bool {
		if call.View > 0 {
			closers[[2]uint64{call.Slot.Number, call.Turn}] = true
		}
		return call.View > 0 || call.Kind != round.CallEndorse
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
		h.Overload = pace.MaxOverload
		deliver := h.Node.Env.Ports[core.PortHistory]
		h.Node.Env.Ports[core.PortHistory] = func(p core.Packet) { asked++; deliver(p) }
	}
	w.tap = func(host core.HostID, call *round.Call) bool {
		if call.View > 0 {
			asked++
		}
		return host == 0 || call.Kind != round.CallOutcome
	}
	slot := w.propose(0)
	w.Run(period + 900*time.Millisecond)
	if asked > 0 {
		t.Errorf("%d calls and requests were made for it", asked)
	}
	w.want(round.Saved, slot, period)
}
