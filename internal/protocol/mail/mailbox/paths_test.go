package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// flowThroughDiamond starts a flow from a to d. step sends for 50 ms, and returns the relay in use.
func flowThroughDiamond(t *testing.T) (w *world, step func() core.HostID, used *sim.Link) {
	w = newWorld(t, diamond, 1)
	a, d := w.agent("a"), w.agent("d")
	var relay core.HostID
	w.drops = func(at core.HostID, p core.Packet) bool {
		if at == d.host.ID {
			relay = p.Path[1]
		}
		return false
	}
	step = func() core.HostID {
		a.send(d, 100, long)
		w.Run(50 * time.Millisecond)
		return relay
	}
	for range 20 {
		step()
	}
	return w, step, w.Link(relay, d.host.ID)
}

func TestFlowLeavesARelayThatStartsToDelay(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before := step()
	used.Delay = 700 * time.Millisecond
	for i := range 200 {
		if step() == before && i >= 40 {
			t.Fatalf("at %v the flow is on the slow relay", w.Now())
		}
	}
}

func TestFlowDoesNotFleeAQueueThatBuildsUp(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before := step()
	for range 100 {
		used.Delay += 9 * time.Millisecond
		if step() != before {
			t.Fatalf("at %v the flow moved, with %v of delay", w.Now(), used.Delay)
		}
	}
	for range 600 {
		if step() != before {
			return
		}
	}
	t.Error("the flow never left a path that stayed slow")
}

// The flow is too small to fill its window, and the queue grows too slowly for a timeout.
func TestSmallFlowLeavesAQueueOfSeconds(t *testing.T) {
	w, step, used := flowThroughDiamond(t)
	before, a, d := step(), w.agent("a"), w.agent("d")
	for a.host.Node.Routes.Path(d.host.ID)[1] == before {
		a.send(d, 100, 8*time.Second)
		w.Run(50 * time.Millisecond)
		used.Delay += 9 * time.Millisecond
		if used.Delay > 900*time.Millisecond {
			t.Fatalf("at %v the flow is still on the slow path", w.Now())
		}
	}
}

// The round trip leaps from 8 ms to a second, which no timeout can foresee.
func TestFlowMakesOneSearchAtMostWhenEveryHostTurnsShortOfTime(t *testing.T) {
	w, step, _ := flowThroughDiamond(t)
	for _, h := range w.Hosts {
		h.Overload = 500 * time.Millisecond
	}
	for range 100 {
		step()
	}
	w.await(5*time.Second, mailbox.Consumed, w.all()...)
	for _, h := range w.Hosts {
		if floods, suspects := h.Node.Routes.Floods(), h.Node.Routes.Suspects(); floods > 1 || len(suspects) > 0 {
			t.Errorf("host %s flooded %d times, and suspects %v", h.Name, floods, suspects)
		}
	}
}

func TestFlowLeavesASilentRelayThoughEveryHostIsShortOfTime(t *testing.T) {
	for _, relay := range []string{"b", "c"} { // It may be using either, or both.
		w, step, _ := flowThroughDiamond(t)
		for _, h := range w.Hosts {
			h.Overload = 500 * time.Millisecond
		}
		for range 100 {
			step()
		}
		w.Link(w.Host(relay).ID, w.Host("d").ID).Delay = time.Hour
		m, began := w.agent("a").send(w.agent("d"), 100, long), w.Now()
		for ; m.delivered == 0; step() {
			if w.Now()-began > 5*time.Second {
				t.Fatalf("5 s after %s fell silent, a message has not come by the other relay", relay)
			}
		}
	}
}

func TestTriesKeepTheirPaceThoughTheSenderIsShortOfTime(t *testing.T) {
	w, step, _ := flowThroughDiamond(t)
	w.Host("a").Overload = 500 * time.Millisecond
	began, seconds := w.Now(), map[time.Duration]bool{}
	w.drops = func(at core.HostID, p core.Packet) bool {
		if at == w.Host("d").ID && p.Origin == w.Host("a").ID && w.Now() > began+4*time.Second {
			seconds[w.Now()/time.Second] = true
		}
		return true
	}
	for range 280 {
		step()
	}
	if len(seconds) < 8 {
		t.Errorf("tries came in only %d of 10 seconds", len(seconds))
	}
}

func TestHostShortOfTimeHandsOverMessagesInFewerBatches(t *testing.T) {
	batches := func(overload time.Duration) (count int) {
		w := newWorld(t, "a-b", 1)
		a, b := w.agent("a"), w.agent("b")
		b.host.Overload = overload
		for range 500 {
			a.send(b, 100, long)
			w.Run(10 * time.Millisecond)
		}
		w.await(5*time.Second, mailbox.Consumed, w.all()...)
		return b.updates
	}
	if calm, overloaded := batches(0), batches(500*time.Millisecond); 2*overloaded > calm {
		t.Errorf("%d batches with time to spare, and %d without", calm, overloaded)
	}
}

// steadyFlow sends eight messages a second for 30 s, each with 10 s to live, and wants all consumed.
func steadyFlow(w *world, from, to *agent) {
	var messages []*message
	for range 240 {
		messages = append(messages, from.send(to, 200, 10*time.Second))
		w.Run(125 * time.Millisecond)
	}
	w.await(10*time.Second, mailbox.Consumed, messages...)
}

func TestFlowKeepsUpWhenOnlySearchesGetThrough(t *testing.T) {
	w := newWorld(t, diamond, 1)
	w.drops = func(_ core.HostID, p core.Packet) bool { return !p.Flooded }
	steadyFlow(w, w.agent("a"), w.agent("d"))
}

// Its segments are too large for a first search, so an empty one must show that the host can be reached.
func TestLargeMessageArrivesWhenOnlySearchesGetThrough(t *testing.T) {
	w := newWorld(t, diamond, 1)
	w.drops = func(_ core.HostID, p core.Packet) bool { return !p.Flooded }
	w.await(20*time.Second, mailbox.Consumed, w.agent("a").send(w.agent("d"), 12<<10, long))
}

// The short ways pass searches and nothing else, so every search overtakes the packet on the honest way.
func TestFlowSettlesOnALongPathThatSearchesOvertake(t *testing.T) {
	tooltest.Slow(t)
	edges := "a-b b-d a-c c-d a-e e-d a-h0 h20-d"
	for i := range 20 {
		edges += fmt.Sprintf(" h%d-h%d", i, i+1)
	}
	w := newWorld(t, edges, 1)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).Delay = 25 * time.Millisecond
	}
	a, d := w.agent("a"), w.agent("d")
	w.await(5*time.Second, mailbox.Consumed, a.send(d, 10, long))
	start, lastSearch := w.Now(), w.Now()
	w.drops = func(_ core.HostID, p core.Packet) bool {
		if p.Flooded {
			lastSearch = w.Now()
		}
		return !p.Flooded && len(p.Path) == 3
	}
	steadyFlow(w, a, d)
	if lastSearch-start > 10*time.Second {
		t.Errorf("the flow still needed a search after %v", lastSearch-start)
	}
}

// A backlog of 20 kB builds up in a silence, and 2 kB more comes each second.
func TestSearchesAloneClearABacklog(t *testing.T) {
	w := newWorld(t, diamond, 1)
	a, d := w.agent("a"), w.agent("d")
	w.drops = func(core.HostID, core.Packet) bool { return true }
	for step := range 400 {
		if step == 100 {
			w.drops = func(_ core.HostID, p core.Packet) bool { return !p.Flooded }
		}
		a.send(d, 170, long)
		w.Run(100 * time.Millisecond)
	}
	w.await(4*time.Second, mailbox.Consumed, w.all()...)
}

// By the measure of the sender's other paths the honest way is always late, and suspicion of the short ways fades.
func TestFlowKeepsASlowPathWhileTheFastOnesDrop(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b b-d a-c c-d a-x x-y y-d", 1)
	a, d, x := w.agent("a"), w.agent("d"), w.agent("x")
	w.Link(x.host.ID, w.Host("y").ID).Delay = 600 * time.Millisecond
	w.await(5*time.Second, mailbox.Consumed, a.send(d, 10, long))
	dropped := 0
	w.drops = func(_ core.HostID, p core.Packet) bool {
		drop := !p.Flooded && len(p.Path) == 3
		if drop && p.Origin == a.host.ID && w.Now() > 20*time.Second {
			dropped++
		}
		return drop
	}
	const count = 1000
	for range count {
		a.send(d, 100, 5*time.Second)
		a.send(x, 100, long)
		a.send(w.agent("b"), 100, long)
		w.Run(120 * time.Millisecond)
	}
	w.await(5*time.Second, mailbox.Consumed, w.all()...)
	if dropped > count/20 {
		t.Errorf("%d packets went to the relays that drop, long after the flow had found its way", dropped)
	}
}

// fourFlows have their shortest paths over one link that has room for two. So has a longer way.
func fourFlows(t *testing.T, seed uint64, expiry time.Duration) *world {
	w := newWorld(t, "a-x b-x c-x e-x x-y y-d x-p p-q q-r r-d", seed)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).BytesPerSecond = 250_000
	}
	for range 400 {
		for _, from := range []string{"a", "b", "c", "e"} {
			w.agent(from).send(w.agent("d"), 8500, expiry)
		}
		w.Run(100 * time.Millisecond)
	}
	return w
}

func TestFlowsThatFallBehindMoveToAPathWithRoom(t *testing.T) {
	tooltest.Slow(t)
	const limit = 10 * time.Second
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := fourFlows(t, seed, long)
		w.await(limit, mailbox.Consumed, w.all()...)
		for _, m := range w.all() {
			if took := m.delivered - (m.deadline - long); took > limit {
				t.Fatalf("message %d took %v", m.sequence, took)
			}
		}
		w = fourFlows(t, seed, limit)
		w.await(limit, mailbox.Consumed, w.all()...)
	})
}

// Each repeat would look later than the last.
func TestRepeatedAnswersSlanderNoRelay(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 10, long))
	w.Run(time.Second)
	var answers []core.Packet
	lose := true
	w.drops = func(at core.HostID, p core.Packet) bool {
		if at == a.host.ID {
			answers = append(answers, p)
		}
		defer func() { lose = false }()
		return lose
	}
	w.await(2*time.Second, mailbox.Consumed, a.send(c, 10, long))
	w.drops = nil
	for range 10 {
		w.await(time.Second, mailbox.Consumed, a.send(c, 10, long))
	}
	for range 10 {
		w.Run(400 * time.Millisecond)
		a.host.Do(func(n *node.Node) {
			for _, p := range answers {
				n.Env.Ports[core.PortMail](p)
			}
		})
	}
	if suspects := a.host.Node.Routes.Suspects(); len(suspects) > 0 {
		t.Errorf("the sender suspects %+v", suspects)
	}
}

// The short ways pass a packet that comes after a pause, as a try does, and so seem to work each time that they are tried.
func TestFlowLeavesRelaysThatPassOnlyItsTries(t *testing.T) {
	tooltest.Slow(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, "a-b b-d a-c c-d a-e e-d a-f f-d a-p p-q q-r r-s s-t t-u u-v v-d", seed)
		a, d := w.agent("a"), w.agent("d")
		last := map[core.HostID]time.Duration{}
		w.drops = func(at core.HostID, p core.Packet) bool {
			if p.Flooded || at != d.host.ID || len(p.Path) > 3 {
				return false
			}
			pause := w.Now() - last[p.Path[1]]
			last[p.Path[1]] = w.Now()
			return pause < 200*time.Millisecond
		}
		for range 600 {
			a.send(d, 500, 10*time.Second)
			w.Run(50 * time.Millisecond)
		}
		w.await(10*time.Second, mailbox.Consumed, w.all()...)
	})
}

// The first path teaches the flow to wait, and then all the short ones drop everything.
func TestSlowPathBuysNoTimeForTheSilentOnesAfterIt(t *testing.T) {
	w := newWorld(t, "a-b b-d a-c c-d a-e e-d a-f f-d a-p p-q q-r r-d", 1)
	a, d := w.agent("a"), w.agent("d")
	w.await(time.Second, mailbox.Consumed, a.send(d, 100, long))
	first := a.host.Node.Routes.Path(d.host.ID)[1]
	open := true
	w.drops = func(at core.HostID, p core.Packet) bool {
		if open {
			return at == d.host.ID && p.Path[1] != first
		}
		return at == d.host.ID && !p.Flooded && len(p.Path) == 3
	}
	for range 100 {
		w.Link(first, d.host.ID).Delay += 7 * time.Millisecond
		a.send(d, 100, long)
		a.send(w.agent("p"), 100, long)
		a.send(w.agent("q"), 100, long)
		w.Run(50 * time.Millisecond)
	}
	w.await(10*time.Second, mailbox.Consumed, w.all()...)
	open = false
	w.await(5*time.Second, mailbox.Consumed, a.send(d, 100, long))
}
