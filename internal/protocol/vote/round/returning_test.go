package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// returnBeforeASlot has the acting host a die with the relay x, which cuts off the voters nearest to it. The standby b takes over.
// Host a returns some time before a slot, and x just after it. In that slot a and b are given one question.
func returnBeforeASlot(t *testing.T, before time.Duration) {
	const a, x, y, b = 0, 2, 3, 4
	edges := "a-n n-x x-y y-b"
	for i := range 8 {
		edges += fmt.Sprintf(" n-s%d y-u%d b-v%d b-w%d", i, i, i, i)
	}
	body := sim.Layout(edges)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{a, b}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Link(x, y).Delay, w.Link(y, b).Delay = 20*time.Millisecond, 40*time.Millisecond
	w.decide(a, 3)
	w.nextSlot()
	w.Hosts[a].Crash()
	w.Hosts[x].Crash()
	for range 3 {
		w.decide(b, 6)
	}
	w.nextSlot()
	w.Run(period - before%period)
	w.Hosts[a].Start()
	w.After(400*time.Millisecond, w.Hosts[x].Start)
	w.Run(before)
	q, slot := w.fresh("shed"), w.slot()
	tooltest.Must(w.try(b, q))
	_, err := w.try(a, q)
	if w.Run(3 * period); w.known(b, slot).State != round.Saved {
		t.Errorf("the slot is %v, and the host that returned said %v", w.known(b, slot).State, err)
	}
}

func TestActingHostThatHasJustReturnedSpoilsNoSlot(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "PK4", "the slot is failed")
	for _, ms := range []int{800, 900, 1600, 1900} { // Whom it asks first is drawn.
		returnBeforeASlot(t, time.Duration(ms)*time.Millisecond)
	}
}

func TestActingHostThatReturnedAWhileAgoSpoilsNoSlot(t *testing.T) {
	tooltest.Slow(t)
	returnBeforeASlot(t, 2*period+1100*time.Millisecond)
}
