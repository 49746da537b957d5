package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var fibre = manifest.Line{Rate: 100_000_000, Delay: 2 * time.Millisecond, HasDelay: true}

// startWatching has hosts report their links.
func startWatching(w *world) {
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Watch.Start() })
	}
}

// crowdOut has a host's ticks follow each other, and each last for so long, as when votes leave them few slices.
func crowdOut(h *sim.Host, length time.Duration) {
	env, ends := h.Node.Env, time.Duration(0)
	h.WorkTime = 16 * time.Millisecond
	env.Tick.Watch(func() {
		if ends == 0 {
			ends = env.Now() + length
		}
		for env.Now() < ends {
			if !env.Affords(100 * time.Microsecond) {
				return
			}
		}
		ends = 0
	})
	env.Ticked.Watch(env.WantTick)
}

// Four flows bring it 800 kB a second, which is three updates in each of its ticks.
func TestHubWithLongTicksGivesItsAgentAllThatComes(t *testing.T) {
	const expiry = 10 * time.Second
	w := newLines(t, "a-h b-h c-h d-h", fibre)
	crowdOut(w.Host("h"), 500*time.Millisecond)
	for range 150 {
		for _, from := range []string{"a", "b", "c", "d"} {
			w.agent(from).send(w.agent("h"), 10_000, expiry)
		}
		w.Run(50 * time.Millisecond)
	}
	w.await(expiry, mailbox.Consumed, w.all()...)
}

// The sender carries no votes, so its own load says nothing of the hub's.
func TestIdleSenderKeepsItsRateThroughAHubThatPutsRoundsFirst(t *testing.T) {
	const expiry = 10 * time.Second
	for _, pause := range []time.Duration{700 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		w := newLines(t, "a-x x-y y-z z-c", fibre)
		stream(w, 2*time.Second, 3000, expiry)
		for range 14 {
			w.Host("y").Pause()
			stream(w, pause, 3000, expiry)
			w.Host("y").Resume()
			stream(w, 50*time.Millisecond, 3000, expiry)
		}
		w.await(expiry, mailbox.Consumed, w.all()...)
	}
}

// Each frame takes it so long that it seems to pause like such a hub, until its end has reported it.
func TestLinkThatIsReportedSlowIsNotTakenForAHub(t *testing.T) {
	const expiry = 8 * time.Second
	w := newLines(t, "a-b b-c", fibre)
	startWatching(w)
	w.Link(w.Host("b").ID, w.Host("c").ID).BytesPerSecond = 20_000
	stream(w, expiry, 4000, expiry)
	w.Run(expiry)
	later := stream(w, 2*expiry, 4000, expiry)
	w.Run(2 * expiry)
	for _, m := range later {
		if m.state != mailbox.Consumed && m.state != mailbox.Refused {
			t.Fatalf("message %d is in state %d", m.sequence, m.state)
		}
	}
}

// Both short paths lead through x. The third has sixteen hops, and a round trip of 2 s.
func TestFlowSoonTakesALongWayRoundAHubThatDies(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 10 * time.Second
	edges := "a-p p-x x-q q-c p-m m-x x-n n-q a-r1 r15-c"
	for i := 1; i < 15; i++ {
		edges += fmt.Sprintf(" r%d-r%d", i, i+1)
	}
	w := newLines(t, edges, fibre)
	for i := 1; i < 15; i++ {
		w.Link(w.Host(fmt.Sprint("r", i)).ID, w.Host(fmt.Sprint("r", i+1)).ID).Delay = 60 * time.Millisecond
	}
	startWatching(w)
	lade(w)
	stream(w, 6*time.Second, 3500, expiry)
	w.Host("x").Crash()
	stream(w, 15*time.Second, 3500, expiry)
	w.await(expiry, mailbox.Consumed, w.all()...)
	for _, m := range w.all() {
		if took := m.delivered - (m.deadline - expiry); took > 5*time.Second {
			t.Fatalf("message %d took %v", m.sequence, took)
		}
	}
}
