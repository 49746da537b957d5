package round_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Only their opener, which has no vote, knows of these rounds. No closer ever takes up the older ones.
func TestSlotsThatNobodyClosesHoldUpNoLaterOne(t *testing.T) {
	body := sim.Layout(complete(5))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{4}, nil
	w := worldOf(t, sim.Options{Body: body})
	for _, h := range w.Hosts[:4] {
		ports := &h.Node.Env.Ports
		for _, port := range []core.Port{core.PortRound, core.PortGather} {
			deliver := ports[port]
			ports[port] = func(p core.Packet) {
				if !bytes.Contains(p.Payload, []byte("stuck")) {
					deliver(p)
				}
			}
		}
	}
	for i := range 20 {
		w.nextSlot()
		if _, err := w.try(4, question(fmt.Sprint("stuck ", i))); err != nil {
			t.Fatal(err)
		}
	}
	w.Partition(4)
	slot := w.propose(4)
	w.Run(3 * period)
	w.Heal()
	if !w.RunUntil(10*period, func() bool { return w.known(4, slot).Record != nil }) {
		t.Error("the slot has no certified outcome")
	}
}
