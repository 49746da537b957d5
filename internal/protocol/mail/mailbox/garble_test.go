package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var garbage = map[string]string{
	"an unknown kind":                "\x01\x63",
	"half a run":                     "\x03\x01\x00\x02",
	"a length past the limit":        "\xff\xff\xff\x7f",
	"a length that swallows records": "\x40\x01",
	"a length that is never reached": "\x80\x80\x40\x01",
}

func (a *agent) garble(to *agent, data string) {
	a.host.Do(func(n *node.Node) { n.Mailbox.Garble(to.id, []byte(data)) })
}

func TestBadRecordLosesAndRepeatsNothing(t *testing.T) {
	tooltest.Slow(t)
	for name, data := range garbage {
		t.Run(name, func(t *testing.T) {
			for _, lossShare := range []float64{0, 0.2} {
				w := newWorld(t, "a-b b-c", 1)
				a, c := w.agent("a"), w.agent("c")
				w.drops = func(core.HostID, core.Packet) bool { return w.Rand.Float64() < lossShare }
				for step := range 100 {
					a.sendMany(c, 2, 10+step*90, long)
					c.send(a, 50, long)
					if step == 20 || step == 70 {
						a.garble(c, data)
					}
					if step == 45 || step == 70 {
						c.garble(a, data)
					}
					w.Run(50 * time.Millisecond)
				}
				w.await(time.Minute, mailbox.Consumed, w.all()...)
			}
		})
	}
}

func TestBadRecordOnAQuietChannelHealsBeforeTheNextMessage(t *testing.T) {
	for name, data := range garbage {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "a-b b-c", 1)
			a := w.agent("a")
			for _, to := range []*agent{w.agent("c"), a} {
				w.await(time.Second, mailbox.Consumed, a.send(to, 10, long))
				a.garble(to, data)
				w.Run(time.Second)
				w.await(time.Second, mailbox.Consumed, a.send(to, 10, long), to.send(a, 10, long))
			}
		})
	}
}

func TestEndlessBadRecordsCauseFewResends(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	b.stuck = true
	const size, seconds = 100 << 10, 10
	held := a.send(b, size, long)
	w.await(time.Second, mailbox.Acknowledged, held)
	link := w.Link(a.host.ID, b.host.ID)
	before := link.Bytes
	for range seconds * 20 {
		b.garble(a, garbage["an unknown kind"])
		w.Run(50 * time.Millisecond)
	}
	if resends := (link.Bytes - before) / size; resends > seconds+5 {
		t.Errorf("the message was sent %d times again in %d s", resends, seconds)
	}
	b.stuck = false
	w.await(5*time.Second, mailbox.Consumed, slices.Concat(w.all(), a.sendMany(b, 3, 10, long))...)
}
