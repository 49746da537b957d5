package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// loopHosts lie on one loop. Hosts 0 and 4 open for 0, 1, 3, 4 and 5, so the short way between the two sides crosses host 2, and the long way another region.
const loopHosts, middle = 48, 2

var regionVoters = []int{0, 1, 3, 4, 5}

func newRegion(t *testing.T) *world { return newRegionAmong(t, loopHosts) }

func loopEdges() (edges string) {
	for host := range loopHosts {
		edges += fmt.Sprintf(" h%d-h%d", host, (host+1)%loopHosts)
	}
	return edges
}

// newRegionAmong adds hosts in a dead end, which only make the mesh large, and are down.
func newRegionAmong(t *testing.T, hosts int) *world {
	tooltest.Slow(t)
	edges := loopEdges()
	for host := loopHosts; host < hosts; host++ {
		edges += fmt.Sprintf(" h%d-h%d", map[bool]int{true: loopHosts / 2, false: loopHosts + (host-loopHosts-1)/8}[host == loopHosts], host)
	}
	body := sim.Layout(edges)
	a := &body.Authorities[0]
	a.Openers, a.Proposers, a.Voters = []manifest.HostID{0, 4}, nil, []manifest.AgentID{0, 1, 3, 4, 5}
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	for _, h := range w.Hosts[loopHosts:] {
		h.Crash()
	}
	w.want(round.Saved, w.propose(0), period, regionVoters...)
	return w
}

// cutRegion has the host in the middle drop all that it should pass on, and say nothing of it.
func (w *world) cutRegion() {
	relay := w.Hosts[middle].Node.Relay
	sign := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = nil
		}
		return sign(draft)
	}
}

func TestCalmRoundIsUnknownInOtherRegionsButCanBeReadThere(t *testing.T) {
	w, far, heard := newRegion(t), loopHosts/2, 0
	for _, port := range []core.Port{core.PortGather, core.PortClaim, core.PortBundles} {
		w.Hosts[far].Node.Env.Ports[port] = func(core.Packet) { heard++ }
	}
	slot := w.propose(0)
	w.want(round.Saved, slot, period, regionVoters...)
	if w.Run(period); heard > 0 {
		t.Errorf("a far host was given %d of its packets", heard)
	}
	if read := w.slots(far, slot, 1); read[0].State != round.Saved {
		t.Errorf("a far host reads the round as %v", read[0].State)
	}
}

func TestEveryRoundIsSavedAndToldAcrossACutRegion(t *testing.T) {
	w := newRegion(t)
	w.cutRegion()
	for range 5 {
		if r := w.want(round.Saved, w.propose(0), period-10*time.Millisecond, regionVoters...); r.Late {
			t.Errorf("the round of slot %d was late", r.Slot)
		}
	}
}

func TestStandbyTakesOverAcrossACutRegion(t *testing.T) {
	w := newRegion(t)
	w.cutRegion()
	env, claims := w.Hosts[0].Node.Env, 0
	deliver := env.Ports[core.PortClaim]
	env.Ports[core.PortClaim] = func(p core.Packet) { claims++; deliver(p) }
	if w.want(round.Saved, w.propose(4), period, regionVoters...); claims == 0 {
		t.Error("the acting host was not asked")
	}
}

func TestLargeMotionsAreSavedInEverySlotAcrossACutRegionOfALargeMesh(t *testing.T) {
	w := newRegionAmong(t, scope.Large)
	w.Hosts[middle].Crash()
	for i := range 20 {
		w.nextSlot()
		q := question(fmt.Sprint("large ", i))
		q.Payload = make([]byte, 8000)
		slot := sure(w.try(0, q)).Motion.Slot.Number
		if r := w.want(round.Saved, slot, period-10*time.Millisecond, regionVoters...); r.Late {
			t.Errorf("round %d was late", i)
		}
	}
}

func TestSlotOfASmallMotionIsClosedInTimeAcrossACutRegionOfALargeMesh(t *testing.T) {
	closeAcrossACut(t, 100)
}

func TestSlotOfALargeMotionIsClosedInTimeAcrossACutRegionOfALargeMesh(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN13b", "want it certified")
	closeAcrossACut(t, 8000)
}

func closeAcrossACut(t *testing.T, payload int) {
	w := newRegionAmong(t, scope.Large)
	w.Hosts[middle].Crash()
	w.Run(10 * period)
	w.swallow(quorum.CallEndorse)
	w.nextSlot()
	q := question("lost")
	q.Payload = make([]byte, payload)
	w.want(round.Failed, sure(w.try(0, q)).Motion.Slot.Number, period+5*time.Second, regionVoters...)
}

func TestAuthorityMovesToAnotherRegion(t *testing.T) {
	w := newRegion(t)
	w.publish(0, func(b *manifest.Body) {
		b.Authorities[0].Openers, b.Authorities[0].Voters = []manifest.HostID{24}, []manifest.AgentID{22, 23, 24, 25, 26}
	})
	w.Run(5 * period)
	if r := w.want(round.Saved, w.propose(24), period, 22, 23, 24, 25, 26); r.Motion.Slot.Term != 2 {
		t.Errorf("the round is of term %d", r.Motion.Slot.Term)
	}
}
