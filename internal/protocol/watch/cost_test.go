package watch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStandbysRepeatASummaryOnlyOnceTheActingHostIsGone(t *testing.T) {
	tooltest.Slow(t)
	body := outsider(8, 3)
	body.Authorities[0].Openers = []core.HostID{0, 1, 2}
	w := newWorld(t, body)
	slot := w.rounds(3).Slot.Number
	w.floods = 0
	if w.Run(time.Minute); w.floods > 0 {
		t.Errorf("the standbys flooded %d times", w.floods)
	}
	w.Hosts[0].Crash()
	w.Run(15 * time.Second)
	w.Hosts[7].Crash()
	w.Hosts[7].Start()
	w.Run(4 * time.Second)
	if last, _ := w.watches[7].Ledger(0).Last(); last.Slot != slot {
		t.Errorf("a host that starts later knows of slot %d, want %d", last.Slot, slot)
	}
}

func TestCrowdThatIsNotCountedIsNamedAtOnceAndSaysSoInTurn(t *testing.T) {
	tooltest.Slow(t)
	const hosts, unheard = 64, 20
	w := newWorld(t, sim.Layout(ring(hosts, 8)))
	crowd := w.Hosts[hosts-unheard:]
	for _, h := range crowd {
		h.Node.Gather.Reply = func(*gather.Incoming, []byte) {}
	}
	said := func() int {
		return len(slices.DeleteFunc(slices.Clone(crowd), func(h *sim.Host) bool { return w.watches[3].Report(h.ID).Faults != watch.NotCounted }))
	}
	w.rounds(3)
	if missing := w.watches[3].Judge(0).Missing; len(missing) != unheard || said() > unheard/2 {
		t.Errorf("%d hosts are named as missing, and %d have said so", len(missing), said())
	}
	if w.rounds(12); said() != unheard {
		t.Errorf("in the end %d have said so", said())
	}
}
