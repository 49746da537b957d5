package mailbox_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// offer sends 500 kB a second from a to b for a while.
func offer(w *world, d time.Duration) {
	for range d / (20 * time.Millisecond) {
		w.agent("a").send(w.agent("b"), 10_000, long)
		w.Run(20 * time.Millisecond)
	}
	w.Run(time.Second)
}

// Timers also ring late on a machine that has a fifth of its time to spare, so they are no reason to refuse.
func TestOverloadedHostSlowsItsAgentsAndRefusesNothingThatItCanCarry(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b", 1)
	for _, overload := range []time.Duration{pace.MaxOverload * 3 / 4, pace.MaxOverload, 0} {
		w.Host("a").Overload, w.Host("a").Saturated = overload, overload > 0
		offer(w, 10*time.Second)
		if w.agent("a").pause != overload {
			t.Errorf("at an overload of %v, the agent was asked to pause for %v", overload, w.agent("a").pause)
		}
	}
	w.await(2*time.Second, mailbox.Consumed, w.all()...)
}

func TestRefusalHoldsUpNoLaterBatch(t *testing.T) {
	const expiry = 8 * time.Second
	w, link := chain(t)
	link.BytesPerSecond = 20_000
	stream(w, 5*time.Second, 3000, expiry)
	for i := range 200 { // Their deadlines differ, so each is a batch.
		w.agent("a").send(w.agent("c"), 1000, expiry+time.Duration(i%2)*time.Minute)
	}
	w.Run(30 * time.Millisecond)
	refused := 0
	for _, m := range w.all()[100:] {
		if m.due {
			t.Fatalf("message %d has to be sent again", m.sequence)
		}
		if errors.Is(m.refusal, mailbox.ErrCongested) {
			refused++
		}
	}
	if refused < 50 || refused > 150 {
		t.Errorf("%d of 200 were refused", refused)
	}
}

// A large message now and then costs little, and so do messages that wait for a receiver which is down.
func TestOverloadedHostRefusesNothingOfALightSender(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	a.host.Overload, a.host.Saturated = pace.MaxOverload, true
	b.host.Crash()
	for i := range 200 {
		a.send(b, 200, long)
		if i%100 < 3 {
			a.send(b, 500<<10, long)
		}
		w.Run(50 * time.Millisecond)
	}
	b.host.Start()
	w.await(20*time.Second, mailbox.Consumed, w.all()...)
}

// countingDisk adds up what is written.
type countingDisk struct {
	core.Disk
	bytes int
}

func (d *countingDisk) Put(table core.Table, key, value []byte) {
	d.bytes += len(value)
	d.Disk.Put(table, key, value)
}

func TestOnlyItsSendersHostWritesAMessageThatIsSoonConsumed(t *testing.T) {
	tooltest.Slow(t)
	for _, overload := range []time.Duration{0, pace.MaxOverload / 2} {
		w := newWorld(t, "a-b", 1)
		var disks []*countingDisk
		for _, h := range w.Hosts {
			disk := &countingDisk{Disk: h.Node.Env.Disk}
			disks, h.Node.Env.Disk, h.Overload = append(disks, disk), disk, overload
		}
		offer(w, 20*time.Second)
		for i, disk := range disks {
			if disk.bytes > 500_000+[]int{10_000_000, 0}[i] {
				t.Errorf("at an overload of %v, host %d wrote %d bytes for 10 MB of messages", overload, i, disk.bytes)
			}
		}
	}
}

func TestLoneMessagesBetweenNeighboursWaitForNothing(t *testing.T) {
	w, a, b := newTinyPair(1)
	r, limit := read(w, b, 1), 2*w.Link(a.ID, b.ID).Delay+2*time.Millisecond
	for n := range uint64(200) {
		if err := post(a, mailbox.Stream{To: 1, Session: 1}, n+1, "x", long); err != nil {
			t.Fatal(err)
		}
		if !w.RunUntil(limit, func() bool { return a.Node.Mailbox.Usage().Outbox == 0 }) {
			t.Fatalf("message %d was not consumed within %v; %d have arrived", n+1, limit, len(r.texts))
		}
	}
}

func TestStreamFillsAFastLinkBetweenNeighbours(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	link := w.Link(a.host.ID, b.host.ID)
	link.BytesPerSecond, link.Delay = 100_000_000/8, 2*time.Millisecond
	began := w.Now()
	messages := a.sendMany(b, 240, 64<<10, long)
	w.await(time.Minute, mailbox.Consumed, messages...)
	if rate := 240 * (64 << 10) / (messages[239].delivered - began).Seconds(); rate < 10e6 {
		t.Errorf("%.1f MB a second", rate/1e6)
	}
}

func TestStreamKeepsItsRateThroughRelays(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-x x-y y-b", 1)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).BytesPerSecond = 100_000_000 / 8
	}
	w.await(8*time.Second, mailbox.Consumed, w.agent("a").sendMany(w.agent("b"), 200, 64<<10, long)...)
}

// The relay in use stands still halfway through. Both the batches and the wait for it must leave time for the other.
func TestOverloadedHostsLeaveUrgentMessagesTimeToGoRoundAFault(t *testing.T) {
	tooltest.Slow(t)
	for at := 100; at < 130; at += 3 {
		urgentMessagesGoRoundAFault(t, at)
	}
}

func urgentMessagesGoRoundAFault(t *testing.T, at int) {
	const expiry = 2 * time.Second
	w, step, _ := flowThroughDiamond(t)
	relay := w.Hosts[step()]
	for _, h := range w.Hosts {
		h.Overload = pace.MaxOverload
	}
	for i := range 200 {
		if i == at {
			relay.Pause()
		}
		w.agent("a").send(w.agent("d"), 100, expiry)
		w.Run(50 * time.Millisecond)
	}
	w.await(expiry, mailbox.Consumed, w.all()...)
	w.Run(15 * time.Second)
	w.await(5*time.Second, mailbox.Consumed, w.agent("a").send(w.agent("d"), 100, long))
	if pause := w.agent("a").pause; pause != pace.MaxOverload {
		t.Errorf("long after the last urgent message, the agent is asked to pause for %v", pause)
	}
}

// laden is the loop of a host that uses a third of a core.
type laden struct{ core.Loop }

func (l laden) Used() time.Duration { return l.Now() / 3 }

// lade has every host seem busy with rounds.
func lade(w *world) {
	for _, h := range w.Hosts {
		env := h.Node.Env
		env.Loop, env.RoundPackets = laden{env.Loop}, func() uint64 { return uint64(env.Now().Milliseconds()) }
	}
}

// Each of two hubs has no time for messages in three quarters of every period.
func TestFlowKeepsItsRateThroughHubsThatPutRoundsFirst(t *testing.T) {
	const expiry, quarter = 30 * time.Second, 500 * time.Millisecond
	w := newWorld(t, "a-x x-y y-c", 1)
	lade(w)
	stream(w, 10*time.Second, 2000, expiry)
	x, y := w.Host("x"), w.Host("y")
	for range 12 {
		for _, step := range []func(){x.Pause, y.Resume, y.Pause, x.Resume} {
			step()
			stream(w, quarter, 2000, expiry)
		}
	}
	y.Resume()
	w.await(expiry, mailbox.Consumed, w.all()...)
	for _, m := range w.all() {
		if took := m.delivered - (m.deadline - expiry); took > 5*time.Second {
			t.Fatalf("message %d took %v", m.sequence, took)
		}
	}
}

func TestLadenHostsStillMakeGoodUseOfAFullLink(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 30 * time.Second
	w, link := chain(t)
	lade(w)
	link.BytesPerSecond = 20_000
	stream(w, time.Minute, 2000, expiry)
	if share := wantNoneExpired(w, expiry); share < 0.44 {
		t.Errorf("a link for half of the messages carried %.2f of them", share)
	}
}

func TestLargeMessageAcrossIdleHostsWaitsForFewTicks(t *testing.T) {
	w := newWorld(t, "a-x x-y y-b", 1)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).BytesPerSecond = 1_000_000_000 / 8
	}
	m, sent := w.agent("a").send(w.agent("b"), 1<<20, long), w.Now()
	w.await(time.Minute, mailbox.Consumed, m)
	if took := m.delivered - sent; took > 200*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}
