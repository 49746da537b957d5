package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// wantNoneExpired waits for every final receipt, and returns the share of the messages that was consumed. The rest must have been refused.
func wantNoneExpired(w *world, expiry time.Duration) (consumed float64) {
	w.t.Helper()
	w.Run(expiry + 2*time.Second)
	w.checkReceipts()
	for _, m := range w.all() {
		if m.state == mailbox.Consumed {
			consumed++
		} else if !errors.Is(m.refusal, mailbox.ErrCongested) {
			w.t.Fatalf("message %d to agent %d, due by %v, is in state %d", m.sequence, m.to, m.deadline, m.state)
		}
	}
	return consumed / float64(len(w.all()))
}

// The link carries a third of what is offered.
func TestFullPathRefusesWhatWouldExpireAndStaysFull(t *testing.T) { overfillPath(t, 3000) }

// Refusals can empty the lane for a moment. The size decides when.
func TestLastingOverloadIsNeverTakenForANewBurst(t *testing.T) {
	tooltest.Slow(t)
	for size := 2950; size < 3050; size += 5 {
		overfillPath(t, size)
	}
}

func overfillPath(t *testing.T, size int) {
	t.Helper()
	const expiry = 6 * time.Second
	w := newWorld(t, "a-b b-c", 1)
	w.Link(w.Host("b").ID, w.Host("c").ID).BytesPerSecond = 20_000
	for range 600 {
		w.agent("a").send(w.agent("c"), size, expiry)
		w.Run(50 * time.Millisecond)
	}
	if consumed := wantNoneExpired(w, expiry); consumed < 0.2 {
		t.Errorf("only %.2f was consumed", consumed)
	}
}

// The payloads fit in the link. A packet for each, with its headers and its answer, does not.
func TestSmallMessagesShareAPacketOnAFullLink(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 6 * time.Second
	w := newWorld(t, "a-x b-x c-x e-x x-y y-d", 1)
	w.Link(w.Host("x").ID, w.Host("y").ID).BytesPerSecond = 25_000
	for range 600 {
		for _, from := range []string{"a", "b", "c", "e"} {
			w.agent(from).send(w.agent("d"), 40, expiry)
		}
		w.Run(40 * time.Millisecond)
	}
	if consumed := wantNoneExpired(w, expiry); consumed < 0.9 {
		t.Errorf("only %.2f was consumed", consumed)
	}
}

// Answers keep coming, so there is no timeout, and no later packet shows the earlier ones to be overtaken.
func TestFlowThatLeavesAQueueTakesItsMessagesAlong(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before, a, d := step(), w.agent("a"), w.agent("d")
	var last *message
	for a.host.Node.Routes.Path(d.host.ID)[1] == before && used.Delay < time.Second {
		last = a.send(d, 100, 8*time.Second)
		w.Run(50 * time.Millisecond)
		used.Delay += 9 * time.Millisecond
	}
	w.Run(used.Delay / 3)
	if last.delivered == 0 {
		t.Errorf("the last message still waits in a queue of %v", used.Delay)
	}
}

// If the cause of the silence is a full link, more than this would keep it full.
func TestLookingForPathsCostsAboutAsMuchAsTheTrafficDid(t *testing.T) {
	tooltest.Slow(t)
	const receivers, size, seconds = 12, 800, 10
	edges := "a-p a-q a-r a-s p-x q-x r-y s-y p-y r-x"
	for i := range receivers {
		edges += fmt.Sprintf(" x-e%[1]d y-e%[1]d", i)
	}
	w, lost := newWorld(t, edges, 1), 0
	for second := range 2 * seconds {
		if second == seconds {
			w.drops = func(_ core.HostID, p core.Packet) bool {
				if p.Origin == w.Host("a").ID && !p.Flooded {
					lost += len(p.Payload)
				}
				return true
			}
		}
		for i := range receivers {
			w.agent("a").send(w.agent(fmt.Sprint("e", i)), size, long)
			w.Run(time.Second / receivers)
		}
	}
	if usual := receivers * size * seconds; lost > 5*usual/2 {
		t.Errorf("%d bytes went on finding paths for %d", lost, usual)
	}
}

func TestStallOfEveryHostLeadsToNoRefusal(t *testing.T) {
	const expiry = 20 * time.Second
	w := newWorld(t, "a-b b-c", 1)
	for step := range 400 {
		for _, h := range w.Hosts {
			switch step {
			case 100:
				h.Pause()
			case 250:
				h.Resume()
			}
		}
		w.agent("a").send(w.agent("c"), 2000, expiry)
		w.Run(20 * time.Millisecond)
	}
	w.await(expiry, mailbox.Consumed, w.all()...)
}

func TestLargeMessageAmongSmallOnesLeadsToNoRefusal(t *testing.T) {
	const expiry = 6 * time.Second
	w := newWorld(t, "a-b b-c", 1)
	w.Link(w.Host("b").ID, w.Host("c").ID).BytesPerSecond = 150_000
	for step := range 100 {
		w.agent("a").send(w.agent("c"), 200, expiry)
		if step%50 == 20 {
			w.agent("a").send(w.agent("c"), 100<<10, expiry)
		}
		w.Run(100 * time.Millisecond)
	}
	w.await(expiry, mailbox.Consumed, w.all()...)
}

// For 3 s the link is far too slow, and then it has room for the backlog.
func TestSteadyFlowIsNotRefusedInABriefSqueeze(t *testing.T) {
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 400_000
	stream(w, 10*time.Second, 2000, expiry)
	link.BytesPerSecond = 12_000
	stream(w, 3*time.Second, 2000, expiry)
	link.BytesPerSecond = 400_000
	stream(w, 5*time.Second, 2000, expiry)
	w.await(expiry, mailbox.Consumed, w.all()...)
}

// The path has room for all, and a round trip that varies as on busy hosts. So far it has carried only what it was given.
func TestLargeMessagesInALightFlowLeadToNoRefusalOnASlowPath(t *testing.T) {
	tooltest.Slow(t)
	for large, expiry := range map[int]time.Duration{1: 8 * time.Second, 3: 30 * time.Second} {
		w := newWorld(t, "a-b b-c", 1)
		link := w.Link(w.Host("b").ID, w.Host("c").ID)
		for step := range 300 {
			link.Delay = time.Duration(150+step%7*50) * time.Millisecond
			if w.agent("a").send(w.agent("c"), 200, expiry); step%100 == 50 {
				w.agent("a").sendMany(w.agent("c"), large, 100<<10, expiry)
			}
			w.Run(100 * time.Millisecond)
		}
		w.await(expiry, mailbox.Consumed, w.all()...)
	}
}

func TestPathIsNotCalledFullBeforeItHasAnsweredTheBacklog(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 6 * time.Second
	for delay, size := range map[time.Duration]int{20 * time.Millisecond: 50 << 10, 150 * time.Millisecond: 100 << 10} {
		for seed := range 3 {
			w := newWorld(t, "a-b b-c", uint64(1+seed))
			for step := range 300 {
				w.Link(w.Host("b").ID, w.Host("c").ID).Delay = delay + time.Duration((step+seed)%7*50)*time.Millisecond
				if w.agent("a").send(w.agent("c"), 200, expiry); step%100 == 50 {
					w.agent("a").sendMany(w.agent("c"), 2, size, expiry)
				}
				w.Run(100 * time.Millisecond)
			}
			w.await(expiry, mailbox.Consumed, w.all()...)
		}
	}
}

// Answers keep coming, so there is no timeout, and no later packet shows the earlier ones to be overtaken.
func TestBurstInATricklingPathGoesAgainByAnother(t *testing.T) {
	const expiry = 8 * time.Second
	w, _, used := flowThroughDiamond(t)
	for rate := 4000; rate > 1000; rate -= 50 {
		used.BytesPerSecond = rate
		w.agent("a").send(w.agent("d"), 300, expiry)
		w.Run(40 * time.Millisecond)
	}
	wantNoneExpired(w, expiry)
}

// Sixty flows lose their path at once. The other has room for them, but not for tries, copies and probes without end.
func lookForPaths(t *testing.T, seed uint64, expiry time.Duration) *world {
	const side = 8
	edges := "west-dropper dropper-east west-p p-q q-east"
	for i := range side {
		edges += fmt.Sprintf(" w%[1]d-west w%[1]d-w%[2]d e%[1]d-east e%[1]d-e%[2]d", i, (i+1)%side)
	}
	w := newWorld(t, edges, seed)
	w.Link(w.Host("p").ID, w.Host("q").ID).BytesPerSecond = 160_000
	dropper := w.Host("dropper").ID
	for step := range 40 {
		if step == 8 {
			w.drops = func(_ core.HostID, p core.Packet) bool { return !p.Flooded && slices.Contains(p.Path, dropper) }
		}
		for i := range side * side {
			w.agent(fmt.Sprint("w", i%side)).send(w.agent(fmt.Sprint("e", i/side)), 500, expiry)
			w.Run(500 * time.Millisecond / (side * side))
		}
	}
	return w
}

func TestLookingForPathsDoesNotFillTheOneThatIsLeft(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 8 * time.Second
	for seed := range uint64(32) {
		if consumed := wantNoneExpired(lookForPaths(t, 1+seed, expiry), expiry); consumed < 0.75 {
			t.Errorf("only %.2f was consumed", consumed)
		}
	}
}
