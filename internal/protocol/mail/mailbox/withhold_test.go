package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestConsumedMessageStaysAwayAfterAHungDiskAndABlackout(t *testing.T) {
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

func TestConfirmThatNoDiskTakesMakesNoLaterMessageUndeliverable(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
	mend := hang(c)
	read(mesh, c, here)
	for n := range uint64(8) {
		postBrief(t, a, toHere(1), n+2, "reading")
		mesh.Run(time.Second)
	}
	mesh.Run(3 * time.Second)
	if got := statesOf(mesh, a, toHere(1), 9); got[0] != mailbox.Acknowledged || !slices.Equal(got[1:], slices.Repeat([]mailbox.State{mailbox.Consumed}, 8)) {
		t.Errorf("while the disk hangs, the states are %v", got)
	}
	mend()
	mesh.Run(time.Second)
	if got := statesOf(mesh, a, toHere(1), 9); !slices.Equal(got, slices.Repeat([]mailbox.State{mailbox.Consumed}, 9)) {
		t.Errorf("the states are %v", got)
	}
}

// The Go library gives a message up a second after its expiry.
func TestSendersHungDiskPutsOffNoReceiptPastItsExpiry(t *testing.T) {
	mesh := newCrowd()
	a := mesh.Host("a")
	postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
	var consumed uint64
	a.Do(func(n *node.Node) {
		n.Mailbox.Attach(0, noteConsumed(&consumed), func(error) {}).Send(mailbox.Batch{Stream: toHere(1), First: 2, Payloads: tooltest.Must(mailbox.Pack([][]byte{nil})), Expiry: 3 * time.Second})
	})
	mesh.Run(time.Second)
	a.Node.Env.Disk = &stuckDisk{Disk: a.Node.Env.Disk}
	read(mesh, mesh.Host("c"), here)
	if mesh.Run(2500 * time.Millisecond); consumed != 2 {
		t.Errorf("the sender has been told of %d", consumed)
	}
}

func TestReceiptDoesNotWaitForTheExpiryOfALaterMessage(t *testing.T) {
	for _, hung := range []string{"a", "c"} {
		mesh := newCrowd()
		var consumed uint64
		mesh.Host("a").Do(func(n *node.Node) {
			port := n.Mailbox.Attach(0, noteConsumed(&consumed), func(error) {})
			for i, expiry := range []time.Duration{4 * time.Second, long} {
				port.Send(mailbox.Batch{Stream: toHere(1), First: uint64(1 + i), Payloads: tooltest.Must(mailbox.Pack([][]byte{nil})), Expiry: expiry})
			}
		})
		mesh.Run(2 * time.Second)
		mend := hang(mesh.Host(hung))
		read(mesh, mesh.Host("c"), here)
		if mesh.Run(2500 * time.Millisecond); consumed != 1 {
			t.Errorf("the disk of %s hangs, and the sender has been told of %d", hung, consumed)
		}
		if mesh.Run(4 * time.Second); consumed != 1 {
			t.Errorf("the disk of %s has hung for long, and the sender has been told of %d", hung, consumed)
		}
		mend()
		if mesh.Run(time.Second); consumed != 2 {
			t.Errorf("the disk of %s is back, and the sender has been told of %d", hung, consumed)
		}
	}
}

func noteConsumed(last *uint64) func(mailbox.Update) bool {
	return func(u mailbox.Update) bool {
		for _, r := range u.Receipts {
			if r.State == mailbox.Consumed {
				*last = r.Last
			}
		}
		return true
	}
}

// hang has a host's syncs wait for the function that it returns.
func hang(h *sim.Host) (end func()) {
	env := h.Node.Env
	disk := &stuckDisk{Disk: env.Disk}
	env.Disk = disk
	return func() {
		h.Do(func(*node.Node) {
			env.Disk = disk.Disk
			for _, done := range disk.syncs {
				env.Disk.Sync(done)
			}
		})
	}
}

func TestWithheldReceiptComesHoweverTheHangEnds(t *testing.T) {
	tooltest.Slow(t)
	for name, end := range map[string]func(a, c *sim.Host, before *sim.Disk, mend func()){
		"the disk is back":                func(_, _ *sim.Host, _ *sim.Disk, mend func()) { mend() },
		"it has lost the confirm":         func(_, c *sim.Host, before *sim.Disk, _ func()) { restart(c, before) },
		"it is replaced":                  func(_, c *sim.Host, _ *sim.Disk, _ func()) { restart(c, sim.NewDisk()) },
		"both hosts restart, and lose it": func(a, c *sim.Host, before *sim.Disk, _ func()) { restart(a, nil); restart(c, before) },
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, c := mesh.Host("a"), mesh.Host("c")
			afterAGap := func(n uint64) {
				a.Do(func(at *node.Node) {
					_, _, _ = at.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: n, Skip: 1, Payloads: tooltest.Must(mailbox.Pack([][]byte{nil})), Expiry: long})
				})
			}
			afterAGap(2)
			mesh.Run(time.Second)
			before, mend := c.Disk.Copy(), hang(c)
			read(mesh, c, here)
			for n := uint64(4); n < 60; n += 2 {
				afterAGap(n)
				mesh.Run(300 * time.Millisecond)
			}
			want := func(state mailbox.State) {
				t.Helper()
				if mesh.Run(10 * time.Second); statesOf(mesh, a, toHere(1), 58)[1] != state {
					t.Fatalf("the states are %v, and the second should be %d", statesOf(mesh, a, toHere(1), 58), state)
				}
			}
			want(mailbox.Acknowledged)
			restart(a, nil)
			want(mailbox.Acknowledged)
			end(a, c, before, mend)
			want(mailbox.Consumed)
		})
	}
}
