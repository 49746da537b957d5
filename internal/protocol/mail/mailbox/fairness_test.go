package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The agent on c deals with its messages in the order given, and confirms each run before it works on it.
func TestOneSenderKeepsNoOtherFromAnAgent(t *testing.T) {
	tooltest.Slow(t)
	for _, each := range []time.Duration{100 * time.Microsecond, time.Millisecond} {
		mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c a-c")})
		mesh.Run(time.Second)
		a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
		var queue []mailbox.Delivery
		c.Do(func(n *node.Node) {
			n.Mailbox.Attach(2, func(u mailbox.Update) bool { queue = append(queue, u.Deliveries...); return true }, func(error) {}).Receive()
		})
		got := false
		var work func()
		work = func() {
			wait := 10 * time.Millisecond
			if len(queue) > 0 {
				d := queue[0]
				queue, got, wait = queue[1:], got || d.From == 0 && d.Payloads.Count() > 0, time.Duration(d.Payloads.Count())*each
				at := mailbox.Position{Stream: d.Stream, Mark: mailbox.Mark{Sequence: d.First + uint64(d.Payloads.Count()) + d.Gap - 1}}
				c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm([]mailbox.Position{at}) })
			}
			mesh.After(wait, work)
		}
		work()
		junk, _ := mailbox.Pack(slices.Repeat([][]byte{{0}}, mailbox.MaxMessages))
		b.Do(func(n *node.Node) {
			for i := range uint64(1900) {
				batch := mailbox.Batch{Stream: mailbox.Stream{From: 1, To: 2, Session: 1}, First: 1 + i*mailbox.MaxMessages, Payloads: junk, Expiry: time.Hour}
				if _, _, err := n.Mailbox.Send(batch); err != nil {
					t.Fatal(err)
				}
			}
		})
		mesh.Run(30 * time.Second)
		if err := post(a, mailbox.Stream{To: 2, Session: 1}, 1, string(make([]byte, mailbox.MaxBytes)), 30*time.Second); err != nil {
			t.Fatal(err)
		}
		if !mesh.RunUntil(30*time.Second, func() bool { return got }) {
			t.Errorf("at %v a message, the other sender's expired behind the burst", each)
		}
	}
}

func TestReaderThatConfirmsOnlyAtTheEndGetsEverything(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	w.agent("b").stuck = true
	messages := w.agent("a").sendMany(w.agent("b"), 10_000, 20, long)
	w.Run(15 * time.Second)
	if messages[len(messages)-1].delivered == 0 {
		t.Error("delivery has stopped short of 4 MiB")
	}
}

// Agents 2 to 11 are on a, and 12 to 31 on b. None of them reads.
func newManyAgents() *sim.Mesh {
	body := sim.Layout("a-b")
	for i := range 30 {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("agent", i), Host: manifest.HostID(min(i/10, 1))})
	}
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	return mesh
}

func TestAgentsThatFillTheOutboxLeaveRoomForTheRest(t *testing.T) {
	tooltest.Slow(t)
	mesh := newManyAgents()
	a := mesh.Host("a")
	mesh.Host("b").Crash()
	fill := func(from mailbox.AgentID) {
		for to := mailbox.AgentID(12); to < 32; to++ {
			for _, size := range []int{mailbox.MaxBytes, 1 << 10} {
				text, err := string(make([]byte, size)), error(nil)
				for err == nil {
					err = post(a, mailbox.Stream{From: from, To: to}, 0, text, long)
				}
				if !errors.Is(err, mailbox.ErrFull) {
					t.Fatal(err)
				}
			}
		}
	}
	fill(2)
	if err := post(a, mailbox.Stream{From: 3, To: 1}, 0, string(make([]byte, mailbox.MaxBytes)), long); err != nil {
		t.Errorf("after one agent has taken all it can: %v", err)
	}
	for from := mailbox.AgentID(3); from < 12; from++ {
		fill(from)
	}
	if err := post(a, mailbox.Stream{To: 1}, 0, string(make([]byte, 256<<10)), long); err != nil {
		t.Errorf("after all others have: %v", err)
	}
	if held := a.Node.Mailbox.Usage().Outbox; held > 32<<20 {
		t.Errorf("the outbox holds %d bytes", held)
	}
}

func TestAbsentAgentsLeaveRoomInTheInboxForOneThatReads(t *testing.T) {
	tooltest.Slow(t)
	mesh := newManyAgents()
	a, b, large := mesh.Host("a"), mesh.Host("b"), string(make([]byte, mailbox.MaxBytes))
	for n := range mailbox.AgentID(80) {
		_ = post(b, mailbox.Stream{From: 12 + n%20, To: 2 + n%10}, 0, large, long) // Until it is refused.
		_ = post(a, mailbox.Stream{From: 2 + n%10, To: 2 + n%10}, 0, large, long)
	}
	mesh.Run(20 * time.Second)
	r := read(mesh, a, 0)
	err := post(b, mailbox.Stream{From: 1}, 0, large[:100_000], long)
	mesh.Run(2 * time.Second)
	if held := a.Node.Mailbox.Usage().Inbox; err != nil || len(r.texts) != 1 || held > 32<<20 || held < 20<<20 {
		t.Errorf("the reader got %d messages, the send returned %v, and the inbox holds %d bytes", len(r.texts), err, held)
	}
}
