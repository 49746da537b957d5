package history_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Hosts 1 to 3 lose power with the tally's lock on their disks, and come back to a mark that covers it.
func TestIDOfALockedTallyStaysTakenOnceAMarkCoversItsSlot(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 5)
	body.Archivers, body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 5}, []manifest.HostID{0, 1}, nil
	w := (&world{t: t, dated: true, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = 2 * period }}).start(body)
	for range 4 {
		w.save()
	}
	slot := w.open()
	for w.held(0, slot).Record == nil {
		w.Run(100 * time.Microsecond)
	}
	id := w.held(0, slot).Motion.ID
	for _, h := range w.Hosts[1:4] {
		h.Crash()
	}
	if !w.RunUntil(5*time.Minute, func() bool { return w.Hosts[4].Node.Rounds.History.Log(0).Archived(slot) }) {
		t.Fatal("no mark covers the slot")
	}
	w.Hosts[0].Crash()
	w.tap = func(_ core.HostID, p core.Packet) bool { return !bytes.Contains(p.Payload, []byte(id)) } // The mark comes before the record.
	for _, h := range w.Hosts[1:4] {
		h.Start()
	}
	w.Run(5 * period)
	w.tap = nil
	w.Run(time.Minute)
	w.restart(4, sim.NewDisk())
	w.Run(time.Minute)
	w.wantNotSavedAgain(1, id, slot)
}
