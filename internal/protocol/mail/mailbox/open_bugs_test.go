package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Only the answers are slow, so the receiver's host knows the sender's clock to within 2.2 s.
func TestNoGapComesEarlyThoughAnswersAreSlow(t *testing.T) {
	tooltest.ExpectFailure(t, "SC5", "a gap came")
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	env := b.Node.Env
	for port, receive := range env.Ports {
		if receive != nil {
			env.Ports[port] = func(p core.Packet) { env.After(2200*time.Millisecond, func() { receive(p) }) }
		}
	}
	restart(c, nil)
	mesh.Run(6 * time.Second)
	var deadlines []time.Duration
	c.Do(func(n *node.Node) {
		var port *mailbox.Port
		port = n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				for _, deadline := range deadlines[d.First-1:][:d.Gap] {
					if early := deadline - mesh.Now(); early > time.Second {
						t.Errorf("a gap came %v before the expiry", early)
					}
				}
			}
			n.Env.After(0, func() { _ = n.Mailbox.Confirm(port.Cursor()) })
			return true
		}, func(error) {})
		port.Receive()
	})
	for n := range uint64(60) {
		expiry := time.Duration([]int{2, 4, 30, 3, 1}[n%5]) * time.Second
		deadlines = append(deadlines, mesh.Now()+expiry)
		if err := post(b, fromThere(1), n+1, "open", expiry); err != nil {
			t.Fatal(err)
		}
		mesh.Run(300 * time.Millisecond)
	}
	mesh.Run(8 * time.Second)
}

// About one seed in twelve fails. The sweep begins with one that has, and stops at the first.
func TestFlowsCrossRingsInTimeWhateverTheSeed(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "KL3", "a message from host")
	for seed := uint64(3); seed < 39 && !t.Failed(); seed++ {
		crossRings(t, seed)
	}
}

func TestConsumedMessageStaysAwayAfterAHungDiskAndABlackout(t *testing.T) {
	tooltest.ExpectFailure(t, "XM1", "the agent got")
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
	disk := c.Disk.Copy()
	c.Node.Env.Disk = &stuckDisk{Disk: c.Node.Env.Disk}
	read(mesh, c, here)
	mustPost(t, a, toHere(1), 2, "close")
	if mesh.Run(10 * time.Second); statesOf(mesh, a, toHere(1), 2)[0] != mailbox.Consumed {
		return
	}
	a.Crash()
	restart(c, disk)
	cursorless := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	cursorless.want(t)
}

func TestMessageConsumedOnAHostWithNoStoreStaysAway(t *testing.T) {
	tooltest.ExpectFailure(t, "BC5", "the agent got")
	consumeBetweenRestarts(t, (*sim.Host).StartWithoutStore)
}

func TestMessageConsumedBetweenRestartsStaysAway(t *testing.T) {
	if !consumeBetweenRestarts(t, (*sim.Host).Start) {
		t.Error("the sender was not told that it is consumed")
	}
}

// consumeBetweenRestarts reports whether the sender was told so. Only then must the message stay away.
func consumeBetweenRestarts(t *testing.T, start func(*sim.Host)) bool {
	t.Helper()
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
	c.Crash()
	start(c)
	read(mesh, c, here)
	if mesh.Run(20 * time.Second); statesOf(mesh, a, toHere(1), 1)[0] != mailbox.Consumed {
		return false
	}
	a.Crash()
	c.Crash()
	c.RegainStore()
	c.Start()
	cursorless := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	cursorless.want(t)
	return true
}
