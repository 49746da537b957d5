package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// chain returns a world in which a reaches c through b, and the link from b to c.
func chain(t *testing.T) (*world, *sim.Link) {
	w := newWorld(t, "a-b b-c b-d", 1)
	return w, w.Link(w.Host("b").ID, w.Host("c").ID)
}

// stream has a send a message to c every 50 ms.
func stream(w *world, d time.Duration, size int, expiry time.Duration) (messages []*message) {
	const gap = 50 * time.Millisecond
	for range d / gap {
		messages = append(messages, w.agent("a").send(w.agent("c"), size, expiry))
		w.Run(gap)
	}
	return messages
}

func TestFarOverloadedPathKeepsTimeInHandForLosingHalfItsRate(t *testing.T) {
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 40_000
	stream(w, 10*time.Second, 8000, expiry)
	link.BytesPerSecond /= 2
	stream(w, 5*time.Second, 8000, expiry)
	wantNoneExpired(w, expiry)
}

func TestFullPathThatFallsSilentTakesMessagesAgain(t *testing.T) {
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 20_000
	stream(w, 5*time.Second, 3000, expiry)
	w.Host("c").Crash()
	stream(w, expiry/2+time.Second, 100, expiry)
	waiting := stream(w, time.Second, 100, expiry)
	w.Host("c").Start()
	w.await(expiry, mailbox.Consumed, waiting...)
}

// The window takes several long round trips to open, and the rate meanwhile is not the path's.
func TestBacklogOnALongEmptyPathLeadsToNoRefusal(t *testing.T) {
	const expiry = 6 * time.Second
	w, link := chain(t)
	link.Delay = 150 * time.Millisecond
	w.await(expiry, mailbox.Consumed, stream(w, time.Second, 100, expiry)...)
	w.agent("a").sendMany(w.agent("c"), 40, 10_000, expiry)
	stream(w, 3*time.Second, 100, expiry)
	w.await(expiry, mailbox.Consumed, w.all()...)
}

// Both flows come from one host, and so share one queue at the relay.
func TestBulkFlowLeavesLittleInTheWayOfItsHostsOthers(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b b-x x-c x-d", 1)
	w.Link(w.Host("b").ID, w.Host("x").ID).BytesPerSecond = 3_000_000 / 8
	w.agent("a").sendMany(w.agent("c"), 100, 64<<10, long)
	for range 40 {
		w.Run(250 * time.Millisecond)
		m, sent := w.agent("a").send(w.agent("d"), 100, long), w.Now()
		w.RunUntil(time.Second, func() bool { return m.delivered != 0 })
		if took := w.Now() - sent; took > 400*time.Millisecond {
			t.Fatalf("a small message took %v", took)
		}
	}
}

func TestPathThatSlowsForGoodIsNotTakenForAQueueForEver(t *testing.T) {
	const delay = 400 * time.Millisecond
	w, link := chain(t)
	stream(w, time.Second, 100, long)
	link.Delay = delay
	stream(w, 25*time.Second, 100, long)
	messages := stream(w, 2*time.Second, 100, long)
	w.await(5*time.Second, mailbox.Consumed, messages...)
	for _, m := range messages {
		if took := m.delivered - (m.deadline - long); took > 3*delay/2 {
			t.Fatalf("message %d took %v", m.sequence, took)
		}
	}
}

// Answers keep coming, so the path is never silent for long. Trials get through nowhere.
func TestTricklingPathIsGivenUpBeforeItsMessagesExpire(t *testing.T) {
	const expiry = 4 * time.Second
	w, step, used := flowThroughDiamond(t)
	a, d, relay := w.agent("a"), w.agent("d"), step()
	w.drops = func(at core.HostID, p core.Packet) bool {
		return at == d.host.ID && p.Path[1] != relay
	}
	for a.host.Node.Routes.Path(d.host.ID)[1] == relay {
		a.send(d, 100, expiry)
		w.Run(50 * time.Millisecond)
		used.Delay += 10 * time.Millisecond
		if used.Delay > expiry/3 {
			t.Fatalf("the flow is still on a path that takes %v each way", used.Delay)
		}
	}
}

// A dead host costs its senders a try a second, and their relays nothing. Those who only owe it a status try ever less often.
func TestHostThatStaysSilentIsTriedSparingly(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b b-c c-d b-e e-c c-f f-d", 1)
	a, d := w.agent("a"), w.agent("d")
	sent, probes := map[core.HostID]int{}, 0
	w.drops = func(at core.HostID, p core.Packet) bool {
		sent[p.Origin]++
		if p.Origin == a.host.ID && at != d.host.ID {
			probes++
		}
		return at == a.host.ID && p.Origin == d.host.ID || at == d.host.ID && w.Now() > 2*time.Second
	}
	a.send(d, 100, long)
	w.Run(4 * time.Minute)
	clear(sent)
	probes = 0
	w.Run(time.Minute)
	if probes > 30 || sent[d.host.ID] > 20 {
		t.Errorf("in the fifth minute there were %d probes, and the receiver's host sent %d packets", probes, sent[d.host.ID])
	}
}

// Both ways take over 4 s to answer, and lose most packets, as full queues would.
func TestTriesSlowDownOnceTheyAreAnsweredLate(t *testing.T) {
	const expiry = 8 * time.Second
	w, _, _ := flowThroughDiamond(t)
	a, d, tries := w.agent("a"), w.agent("d"), 0
	for _, relay := range []string{"b", "c"} {
		w.Link(w.Host(relay).ID, d.host.ID).Delay = 2200 * time.Millisecond
	}
	w.drops = func(at core.HostID, _ core.Packet) bool {
		if at == d.host.ID && w.Now() > 12*time.Second {
			tries++
		}
		return at == d.host.ID && w.Rand.IntN(4) > 0
	}
	for range 120 {
		a.send(d, 100, expiry)
		w.Run(500 * time.Millisecond)
	}
	if tries > 100 {
		t.Errorf("%d packets came in 50 s", tries)
	}
}

// The way back was slow when the receiver's host compared the clocks, and is quick when it reports the gap.
func TestNoMessageIsCalledUndeliverableBeforeItsExpiry(t *testing.T) {
	const expiry = 4 * time.Second
	w, link := chain(t)
	link.Delay = 500 * time.Millisecond
	restart(w.Host("c"), nil)
	w.Run(5 * time.Second)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Minute, mailbox.Consumed, stream(w, 4*time.Second, 100, long)...)
	c.absent = true
	c.reconnect()
	late := a.send(c, 100, expiry)
	w.Run(time.Second)
	link.Delay = 2 * time.Millisecond
	w.Run(expiry - 1400*time.Millisecond)
	c.absent = false
	c.reconnect()
	w.RunUntil(time.Second, late.final)
	if late.state == mailbox.Undeliverable && w.Now() < late.deadline {
		t.Errorf("it was given up %v early", late.deadline-w.Now())
	}
}

// A burst may take half of the expiry. A flow that stays behind must keep time in hand, for a path that fails.
func TestFlowThatStaysBehindKeepsAShorterBacklogThanABurst(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 40_000
	slowest := func(messages []*message) (took time.Duration) {
		for _, m := range messages {
			took = max(took, m.delivered-(m.deadline-expiry))
		}
		return took
	}
	early, late := stream(w, 6*time.Second, 6000, expiry), stream(w, 12*time.Second, 6000, expiry)
	wantNoneExpired(w, expiry)
	if burst, steady := slowest(early), slowest(late); 4*steady > 3*burst {
		t.Errorf("the slowest message took %v at first, and %v later", burst, steady)
	}
}

func TestBurstOnAPathThatWasLatelyFullIsRefusedAtOnce(t *testing.T) {
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 20_000
	burstAfterALull(w, 12_000, expiry)
}

// The burst's first packet takes so long that its path times out, and is then heard again.
func TestBurstGainsNoCreditByAFalseOutage(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 8 * time.Second
	for size := 11_000; size <= 14_000; size += 1000 {
		w, link := chain(t)
		link.BytesPerSecond = 20_000
		burstAfterALull(w, size, expiry)
	}
}

func burstAfterALull(w *world, size int, expiry time.Duration) {
	stream(w, 3*time.Second, 3000, expiry)
	stream(w, 7*time.Second, 100, expiry)
	stream(w, time.Second, size, expiry)
	wantNoneExpired(w, expiry)
}

func TestSteadyFlowIsNotRefusedInASqueezeOfUnderHalfItsExpiry(t *testing.T) {
	const expiry = 30 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 1_000_000
	stream(w, 15*time.Second, 1000, expiry)
	link.BytesPerSecond = 4000
	stream(w, 14*time.Second, 1000, expiry)
	link.BytesPerSecond = 1_000_000
	stream(w, 10*time.Second, 1000, expiry)
	w.await(expiry, mailbox.Consumed, w.all()...)
}
