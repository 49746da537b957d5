package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The answers that a pause has held up are the last that the flow hears of its path before it loses a packet.
func TestPauseOnAPathDoesNotPutOffTheRepeatOfALaterPacket(t *testing.T) {
	for _, paused := range []string{"a", "b", "c"} {
		for _, pause := range []time.Duration{3 * time.Second, 8 * time.Second} {
			w := newWorld(t, "a-b b-c", 1)
			a, c := w.agent("a"), w.agent("c")
			for range 20 {
				a.send(c, 100, 10*time.Second)
				w.Run(50 * time.Millisecond)
			}
			for last := a.send(c, 100, 10*time.Second); last.delivered == 0; {
				w.Run(time.Millisecond)
			}
			w.Host(paused).Pause()
			w.Run(pause)
			w.Host(paused).Resume()
			w.Run(200 * time.Millisecond)
			w.drops = func(core.HostID, core.Packet) bool { return true }
			m := a.send(c, 100, 10*time.Second)
			w.Run(200 * time.Millisecond)
			w.drops = nil
			w.Run(2500 * time.Millisecond)
			if m.delivered == 0 {
				t.Errorf("after %s paused for %v, a lost message has not been repeated in 2.5 s", paused, pause)
			}
		}
	}
}

// The relay holds an answer for longer than the messages can afford, and the tries of that time are lost.
func TestOnlyPathIsTakenBackAtItsFirstLateAnswer(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, b, c := w.agent("a"), w.Host("b"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 100, 10*time.Second))
	for last := a.send(c, 100, 10*time.Second); last.delivered == 0; {
		w.Run(time.Millisecond)
	}
	b.Pause()
	w.Run(3 * time.Second)
	large := a.send(c, 20_000, 10*time.Second)
	w.Run(time.Second)
	w.drops = func(at core.HostID, p core.Packet) bool { return at == c.host.ID && len(p.Payload) < 2000 }
	b.Resume()
	w.Run(300 * time.Millisecond)
	if large.delivered == 0 {
		t.Error("the flow still waits for the answer to a try")
	}
}

// The ring is idle, and the other way round it is healthy throughout.
func TestLateConfirmGetsPastARelayThatHasJustFallenSilent(t *testing.T) {
	tooltest.Slow(t)
	for _, expiry := range []time.Duration{4 * time.Second, 30 * time.Second} {
		for _, left := range []time.Duration{3500 * time.Millisecond, 2500 * time.Millisecond, 1500 * time.Millisecond, time.Second, 500 * time.Millisecond, 100 * time.Millisecond} {
			w := newWorld(t, "a-b b-c c-d d-e e-f f-g g-a", 1)
			a, d := w.agent("a"), w.agent("d")
			w.await(2*time.Second, mailbox.Consumed, a.send(d, 10, expiry))
			d.stuck = true
			m := a.send(d, 10, expiry)
			w.Run(expiry - left)
			w.Partition(w.Host("b").ID)
			d.stuck = false
			w.Run(left + 2*time.Second)
			if m.state != mailbox.Consumed {
				t.Errorf("confirmed with %v of %v left, it ends in state %d", left, expiry, m.state)
			}
		}
	}
}

// The links are idle but for the flow, and carry twice what it offers.
func TestBacklogOfAnOutageIsNoReasonToRefuse(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(3) {
		w := newWorld(t, "a-b b-c c-d d-e", seed)
		for host := range core.HostID(4) {
			link := w.Link(host, host+1)
			link.BytesPerSecond, link.Delay, link.Jitter = 100_000, 20*time.Millisecond, 20*time.Millisecond
		}
		a, e := w.agent("a"), w.agent("e")
		offer := func(d time.Duration) {
			for range d / (100 * time.Millisecond) {
				a.send(e, 5000, 30*time.Second)
				w.Run(100 * time.Millisecond)
			}
		}
		offer(8 * time.Second)
		w.Partition(w.Host("c").ID)
		offer(16 * time.Second)
		w.Heal()
		offer(10 * time.Second)
		w.await(30*time.Second, mailbox.Consumed, w.all()...)
	}
}
