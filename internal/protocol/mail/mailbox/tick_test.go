package mailbox_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

type syncCounter struct {
	core.Disk
	syncs int
}

func (d *syncCounter) Sync(done func(error)) {
	d.syncs++
	d.Disk.Sync(done)
}

func TestBusyHostQueuesPromptMessagesSoonInFewSyncs(t *testing.T) {
	tooltest.Slow(t)
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b")})
	mesh.Run(time.Second)
	a := mesh.Host("a")
	disk := &syncCounter{Disk: a.Node.Env.Disk}
	a.Node.Env.Disk = disk
	var sentAt []time.Duration
	queued, slowest := 0, time.Duration(0)
	port := a.Node.Mailbox.Attach(0, func(u mailbox.Update) bool {
		for _, r := range u.Receipts {
			if r.State <= mailbox.Acknowledged && int(r.First) <= queued+1 && int(r.Last) > queued {
				queued, slowest = int(r.Last), max(slowest, mesh.Now()-sentAt[queued])
			}
		}
		return true
	}, func(error) {})
	payloads, _ := mailbox.Pack([][]byte{make([]byte, 160)})
	for n := range uint64(4000) {
		sentAt = append(sentAt, mesh.Now())
		a.Do(func(*node.Node) {
			port.Send(mailbox.Batch{Stream: mailbox.Stream{To: 1, Session: 1}, First: n + 1, Payloads: payloads, Expiry: long, Prompt: true})
		})
		mesh.Run(5 * time.Millisecond)
	}
	mesh.Run(time.Second)
	// The library and the pipe may each add a tick.
	if queued != len(sentAt) || slowest > 350*time.Millisecond-2*core.TickGap || disk.syncs > 1600 {
		t.Errorf("in 20 s, %d messages were queued within %v by %d syncs", queued, slowest, disk.syncs)
	}
}

func TestHostThatIsShortOfTimeWritesNoMessageThatIsOnlySlow(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	b := w.Host("b")
	disk := &countingDisk{Disk: b.Node.Env.Disk}
	b.Node.Env.Disk, b.Overload = disk, 200*time.Millisecond
	w.agent("b").stuck = true
	offer(w, time.Second)
	w.agent("b").stuck = false
	w.await(time.Second, mailbox.Consumed, w.all()...)
	if disk.bytes > 10_000 {
		t.Errorf("it wrote %d bytes", disk.bytes)
	}
}

func TestSenderHearsAtOnceWhenMuchIsConsumed(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	w.await(time.Second, mailbox.Consumed, a.send(b, 1, long))
	a.stuck, b.stuck = true, true
	a.send(a, 1, long) // So that none of the others is lone.
	messages := a.sendMany(b, 40, 32<<10, long)
	w.await(5*time.Second, mailbox.Acknowledged, messages...)
	w.Run(2 * time.Second)
	b.stuck = false
	w.await(80*time.Millisecond, mailbox.Consumed, messages...)
}

// A busy host puts off writing the first message, and meanwhile saves the gap that the second leaves.
func TestBusyHostTakesNoUnwrittenMessageForPartOfALaterGap(t *testing.T) {
	mesh := newCrowd()
	a, c, stream := mesh.Host("a"), mesh.Host("c"), mailbox.Stream{To: here, Session: 1}
	var err error
	for range 60 {
		err = errors.Join(err, post(c, mailbox.Stream{From: here, To: 2}, 0, "company", long))
	}
	err = errors.Join(err, post(a, stream, 1, "open", long), post(a, stream, 2, "stale", 200*time.Millisecond))
	mesh.Run(500 * time.Millisecond)
	c.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
	mesh.Run(100 * time.Millisecond)
	c.Node.Env.Disk.Scan("mail-inbox", nil, func(_, _ []byte) bool {
		t.Fatal("a message has been written")
		return false
	})
	restart(c, nil)
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	if err != nil || !slices.Equal(r.texts, []string{"open"}) {
		t.Errorf("the receiver got %q, and the sends returned %v", r.texts, err)
	}
}
