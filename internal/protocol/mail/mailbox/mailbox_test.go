package mailbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	long    = time.Hour
	diamond = "a-b b-d a-c c-d"
)

func TestMessageIsQueuedThenAcknowledgedThenConsumed(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.stuck = true
	w.drops = func(core.HostID, core.Packet) bool { return true }
	m := a.send(c, 100, long)
	w.await(time.Second, mailbox.Queued, m)
	w.drops = nil
	w.await(5*time.Second, mailbox.Acknowledged, m)
	c.stuck = false
	w.await(time.Second, mailbox.Consumed, m)
	for _, host := range w.Hosts {
		if usage := host.Node.Mailbox.Usage(); usage != (mailbox.Usage{}) {
			t.Errorf("host %s still holds %+v", host.Name, usage)
		}
	}
}

func TestPayloadsOfEverySizeArriveWhole(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a := w.agent("a")
	for _, to := range []*agent{w.agent("c"), a} {
		for _, size := range []int{0, 1, 8 << 10, mailbox.MaxBytes, 3, mailbox.MaxBytes} {
			a.send(to, size, long)
		}
	}
	w.await(10*time.Second, mailbox.Consumed, w.all()...)
}

func TestPacketsAreSealedAndGoodOnlyOnce(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	var seen []core.Packet
	w.drops = func(at core.HostID, p core.Packet) bool {
		if bytes.Contains(p.Payload, []byte("secret")) {
			t.Fatal("a payload crossed the mesh in the clear")
		}
		if at == c.host.ID {
			seen = append(seen, p)
		}
		return false
	}
	w.await(time.Second, mailbox.Consumed, a.sendMany(c, 3, 100, long)...)
	w.drops = nil
	replay := func() {
		c.host.Do(func(n *node.Node) {
			for _, p := range seen {
				n.Env.Ports[core.PortMail](p)
				for i := range p.Payload {
					altered := p
					altered.Payload = slices.Clone(p.Payload)
					altered.Payload[i] ^= 1
					n.Env.Ports[core.PortMail](altered)
					altered.Payload = p.Payload[:i]
					n.Env.Ports[core.PortMail](altered)
				}
			}
		})
	}
	replay()
	w.await(time.Second, mailbox.Consumed, a.send(c, 100, long))

	// Only the keys stand in the way now: neither host nor agent remembers the stream.
	c.absent = true
	restart(c.host, sim.NewDisk())
	w.Run(3 * time.Second)
	replay()
	if c.host.Node.Mailbox.Usage().Inbox != 0 {
		t.Fatal("a new incarnation took packets that were sealed for the last")
	}
}

// A thief has both hosts' long-term keys, and can make any statement with them but the ephemeral keys.
func TestStolenHostKeysDoNotGiveTheChannelsSecret(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.Host("a"), w.Host("b")
	secret, err := a.Node.Presence.Shared(b.ID)
	longTerm, _ := a.Node.Env.Signer.Shared(b.Node.Env.Signer.SealKey())
	restart(a, nil)
	w.Run(time.Second)
	next, _ := a.Node.Presence.Shared(b.ID)
	if err != nil || secret == longTerm || secret == next {
		t.Errorf("the secret is %x, and %x after a restart; the hosts' keys give %x; error %v", secret, next, longTerm, err)
	}
}

func TestLosingEitherDiskLosesAndRepeatsNothing(t *testing.T) {
	for _, lost := range [][]string{{"a"}, {"c"}, {"a", "c"}} {
		for _, empty := range []bool{false, true} {
			w := newWorld(t, "a-b b-c", 1)
			a, c := w.agent("a"), w.agent("c")
			c.stuck = true
			w.await(time.Second, mailbox.Acknowledged, a.sendMany(c, 5, 100, long)...)
			backups := map[string]*sim.Disk{"a": a.host.Disk.Copy(), "c": c.host.Disk.Copy()}
			c.stuck = false
			w.await(time.Second, mailbox.Consumed, a.sendMany(c, 5, 100, long)...)
			c.stuck = true
			w.await(time.Second, mailbox.Acknowledged, a.sendMany(c, 5, 100, long)...)
			w.Partition(a.host.ID)
			w.await(time.Second, mailbox.Queued, a.sendMany(c, 5, 100, long)...)
			for _, name := range lost {
				if empty {
					backups[name] = sim.NewDisk()
				}
				restart(w.Host(name), backups[name])
			}
			w.Heal()
			c.stuck = false
			w.await(20*time.Second, mailbox.Consumed, w.all()...)
		}
	}
}

func TestAcknowledgedMessageOutlivesItsSender(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.absent = true
	c.reconnect()
	m := a.send(c, 100, long)
	w.await(time.Second, mailbox.Acknowledged, m)
	a.host.Crash()
	c.absent = false
	restart(c.host, nil)
	w.Run(mailbox.StartGrace + time.Second)
	if m.delivered == 0 {
		t.Fatal("the message was not on its receiver's disk")
	}
}

func TestQueuedMessageOutlivesItsAgent(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.host.Crash()
	m := a.send(c, 100, long)
	w.await(time.Second, mailbox.Queued, m)
	m.state, m.mayHave = mailbox.Undeliverable, true // The agent will not send it again.
	restart(a.host, nil)
	c.host.Start()
	w.Run(5 * time.Second)
	if m.delivered == 0 {
		t.Fatal("the message was not on its sender's disk")
	}
}

func TestExpiryLeavesAGapAndLaterMessagesFlowOn(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 10, long))
	w.drops = func(core.HostID, core.Packet) bool { return true }
	left := a.send(c, 10, 3*time.Second)
	w.Run(2 * time.Second)
	before, stayed, after, last := a.send(c, 10, long), a.send(c, 10, time.Second), a.send(c, 10, long), a.send(c, 10, time.Second)
	w.await(1500*time.Millisecond, mailbox.Undeliverable, left, stayed, last)
	if !left.mayHave || !stayed.mayHave {
		t.Errorf("without the receiver's word, may have arrived is %v and %v", left.mayHave, stayed.mayHave)
	}
	w.drops = nil
	w.await(5*time.Second, mailbox.Consumed, before, after)
	w.Run(time.Second)
	for _, m := range []*message{left, stayed, last} {
		if !m.inGap || m.delivered != 0 {
			t.Errorf("expired message %d: in a gap %v, delivered at %v", m.sequence, m.inGap, m.delivered)
		}
	}
}

func TestMessageThatARelayHoldsPastItsExpiryIsNotDelivered(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 10, long))
	w.Link(w.Host("b").ID, c.host.ID).Delay = 900 * time.Millisecond
	held := a.send(c, 10, 500*time.Millisecond)
	w.Run(5 * time.Second)
	if held.delivered != 0 || !held.inGap {
		t.Errorf("delivered at %v, in a gap %v", held.delivered, held.inGap)
	}
}

func TestWrongClocksExpireNothing(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.absent = true
	c.reconnect()
	a.host.ClockError = -4 * time.Hour
	messages := a.sendMany(c, 3, 10, time.Minute)
	w.await(time.Second, mailbox.Acknowledged, messages...)
	a.host.ClockError, c.host.ClockError, c.absent = 4*time.Hour, 4*time.Hour, false
	restart(c.host, nil)
	w.await(10*time.Second, mailbox.Consumed, messages...)
}

func TestOldDiskAndClockDoNotReviveAnExpiredMessage(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	b.host.Crash()
	a.send(b, 10, long)
	w.Run(2 * time.Second)
	expired, wanted := a.send(b, 10, 10*time.Second), a.send(b, 10, long)
	w.await(time.Second, mailbox.Queued, expired, wanted)
	backup := a.host.Disk.Copy()
	w.await(time.Minute, mailbox.Undeliverable, expired)
	a.host.ClockError = -time.Hour
	b.host.Start()
	restart(a.host, backup)
	w.await(5*time.Second, mailbox.Consumed, a.sent[b.id][0], wanted)
	if expired.delivered != 0 {
		t.Error("a message was delivered long after its expiry")
	}
}

func TestAQueuedMessageNeedsNoSecondOfferAfterTheClockWentBack(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b"), Seed: 1})
	a, b := mesh.Hosts[0], mesh.Hosts[1]
	b.Crash()
	a.Do(func(n *node.Node) {
		payloads, _ := mailbox.Pack([][]byte{[]byte("open")})
		if _, _, err := n.Mailbox.Send(mailbox.Batch{Stream: mailbox.Stream{From: 0, To: 1}, Payloads: payloads, Expiry: time.Hour}); err != nil {
			t.Fatal(err)
		}
	})
	mesh.Run(time.Second)
	a.ClockError = -4 * time.Hour
	restart(a, a.Disk.Copy())
	b.Start()
	if !mesh.RunUntil(5*time.Second, func() bool { return b.Node.Mailbox.Usage().Inbox > 0 }) {
		t.Fatal("the message has not reached the receiver's host")
	}
}

func TestAbsentReceiverHoldsUpOnlyItsOwnStreams(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b b-c", 1)
	a, b, c := w.agent("a"), w.agent("b"), w.agent("c")
	c.absent = true
	c.reconnect()
	// Each sender may keep 16 MiB for c, and c's host may take 16 MiB in all.
	for range 18 {
		a.send(c, mailbox.MaxBytes, long)
		b.send(c, mailbox.MaxBytes, long)
		w.Run(100 * time.Millisecond)
	}
	w.Run(10 * time.Second)
	byState := map[mailbox.State][]*message{}
	for _, m := range w.all() {
		byState[m.state] = append(byState[m.state], m)
	}
	queued, acknowledged, refused := byState[mailbox.Queued], byState[mailbox.Acknowledged], byState[mailbox.Refused]
	if len(queued) == 0 || len(acknowledged) == 0 || len(refused) == 0 || !errors.Is(refused[0].refusal, mailbox.ErrFull) {
		t.Fatalf("want both boxes full: %d queued, %d acknowledged, %d refused", len(queued), len(acknowledged), len(refused))
	}
	w.await(2*time.Second, mailbox.Consumed, a.send(b, mailbox.MaxBytes, long), b.send(a, 10, long), c.send(a, 10, long))
	c.absent = false
	c.reconnect()
	w.await(30*time.Second, mailbox.Consumed, slices.Concat(queued, acknowledged)...)
}

func TestFullDiskRefusesSendsAndPromisesNothing(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	a.stuck, b.stuck, a.host.Disk.Full = true, true, true
	sent, received := a.send(b, 10, long), b.send(a, 10, long)
	w.Run(2 * time.Second)
	if sent.state != 0 && sent.state != mailbox.Refused || received.state != mailbox.Queued || received.delivered == 0 {
		t.Fatalf("sent is in state %d; received is in state %d, delivered at %v", sent.state, received.state, received.delivered)
	}
	refused := a.send(b, 10, long)
	w.await(time.Second, mailbox.Refused, refused)
	if !errors.Is(refused.refusal, mailbox.ErrDisk) {
		t.Fatalf("refused with %v", refused.refusal)
	}
	a.host.Disk.Full = false
	w.await(5*time.Second, mailbox.Acknowledged, received)
	b.stuck = false
	w.await(time.Second, mailbox.Consumed, a.send(b, 10, long))
}

func TestFlowLeavesARelayThatDropsOneWay(t *testing.T) {
	for _, victim := range []string{"a", "d"} {
		w := newWorld(t, diamond, 1)
		a, d := w.agent("a"), w.agent("d")
		var relay core.HostID
		w.drops = func(_ core.HostID, p core.Packet) bool {
			relay = p.Path[1]
			return false
		}
		w.await(time.Second, mailbox.Consumed, a.send(d, 10, long))
		w.drops = func(at core.HostID, p core.Packet) bool { return at == w.Host(victim).ID && p.Path[1] == relay }
		w.await(2*time.Second, mailbox.Consumed, a.sendMany(d, 10, 5000, long)...)
	}
}

func TestSlowLinkIsFilledButNotFlooded(t *testing.T) {
	tooltest.Slow(t)
	const rate = 3_000_000 / 8
	w := newWorld(t, "a-b b-c", 1)
	a, b, c := w.agent("a"), w.agent("b"), w.agent("c")
	slow := w.Link(b.host.ID, c.host.ID)
	slow.BytesPerSecond, slow.Delay = rate, 10*time.Millisecond
	start, before := w.Now(), slow.Bytes
	w.await(time.Minute, mailbox.Consumed, a.sendMany(c, 4, mailbox.MaxBytes, long)...)
	payload := 4.0 * mailbox.MaxBytes
	if used, carried := payload/rate/(w.Now()-start).Seconds(), float64(slow.Bytes-before)/payload; used < 0.7 || carried > 1.15 {
		t.Errorf("the payload used %.2f of the link, which carried %.2f times its bytes", used, carried)
	}
}

func TestQuietChannelSendsNothing(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	w.await(time.Second, mailbox.Consumed, w.agent("a").send(w.agent("c"), 10, long))
	w.Run(time.Second)
	w.drops = func(at core.HostID, _ core.Packet) bool {
		t.Errorf("host %d got a packet at %v", at, w.Now())
		return false
	}
	w.Run(time.Minute)
}

// Relays that hold packets to fill frames make round trips vary as queues do.
func TestSteadyFlowKeepsUpOnALongUnevenPath(t *testing.T) {
	tooltest.Slow(t)
	var edges []string
	for i := range 16 {
		edges = append(edges, fmt.Sprintf("h%d-h%d", i, i+1))
	}
	w := newWorld(t, strings.Join(edges, " "), 1)
	from, to := w.agents[0], w.agents[16]
	w.await(5*time.Second, mailbox.Consumed, from.send(to, 10, long))
	for i := range core.HostID(16) {
		w.Link(i, i+1).Jitter = 30 * time.Millisecond
	}
	var last *message
	for range 250 {
		last = from.send(to, 4000, long)
		w.Run(40 * time.Millisecond)
	}
	w.Run(time.Second)
	if last.delivered == 0 {
		t.Error("a flow of 100 kB a second fell over a second behind")
	}
}

// stuckDisk holds its syncs back until told.
type stuckDisk struct {
	core.Disk
	syncs []func(error)
}

func (d *stuckDisk) Sync(done func(error)) { d.syncs = append(d.syncs, done) }

func TestReceiptsWaitForBothDisksAndDeliveryOnlyForTheSenders(t *testing.T) {
	for name, before := range map[string]mailbox.State{"a": 0, "b": mailbox.Queued} {
		w := newWorld(t, "a-b", 1)
		w.agent("b").stuck = true
		env := w.Host(name).Node.Env
		disk := &stuckDisk{Disk: env.Disk}
		env.Disk = disk
		m := w.agent("a").send(w.agent("b"), 10, long)
		w.Run(2 * time.Second)
		if m.state != before || (m.delivered == 0) != (name == "a") {
			t.Errorf("with no sync on %s, the message is in state %d, and was delivered at %v", name, m.state, m.delivered)
		}
		w.Host(name).Do(func(*node.Node) {
			for _, done := range disk.syncs {
				disk.Disk.Sync(done)
			}
		})
		w.await(time.Second, mailbox.Acknowledged, m)
	}
}
