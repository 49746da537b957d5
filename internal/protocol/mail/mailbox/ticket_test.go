package mailbox_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOlderReceiverDoesNotEndTheNewerWhateverTheClocksOfTheirStarts(t *testing.T) {
	tooltest.Slow(t)
	for _, clocks := range [][2]time.Duration{{0, 0}, {0, to1970}, {time.Hour, 0}} {
		mesh := newCrowd()
		c := mesh.Host("c")
		attach := attacher(c)
		var old, ticket uint64
		c.ClockError = clocks[0]
		restart(c, nil)
		mesh.Run(time.Minute)
		for range 300_000 { // As plain calls do.
			attach(0, nil)
		}
		attach(0, &old)
		c.ClockError = clocks[1]
		restart(c, nil)
		mesh.Run(time.Second)
		newer := attach(0, &ticket)
		older := attach(old, nil)
		mesh.Run(time.Second)
		if *newer != nil || !errors.Is(*older, mailbox.ErrReplaced) {
			t.Errorf("under clocks %v the older ended with %v, and the newer with %v", clocks, *older, *newer)
		}
		attach(0, nil)
		overtaken := attach(ticket, nil)
		mesh.Run(time.Second)
		if !errors.Is(*overtaken, mailbox.ErrReplaced) {
			t.Errorf("under clocks %v a receiver that a plain call had ended came back with %v", clocks, *overtaken)
		}
	}
}

// attacher returns a function that attaches a receiver with a ticket, and returns where to find why it ended.
func attacher(c *sim.Host) func(ticket uint64, shown *uint64) *error {
	return func(ticket uint64, shown *uint64) *error {
		ended := new(error)
		c.Do(func(n *node.Node) {
			port := n.Mailbox.Attach(here, func(mailbox.Update) bool { return true }, func(err error) { *ended = err })
			if port.Resume(ticket); shown != nil {
				*shown = port.Ticket()
			}
		})
		return ended
	}
}

// outliveAnOlderReceiver attaches a new one to a host that is cut off, and whose disk and clock have gone back. Both come back after some event.
func outliveAnOlderReceiver(t *testing.T, event func(*sim.Mesh, func())) {
	t.Helper()
	outliveOnAnotherDisk(t, false, event)
	outliveOnAnotherDisk(t, true, event)
}

func outliveOnAnotherDisk(t *testing.T, newDisk bool, event func(*sim.Mesh, func())) {
	t.Helper()
	mesh := newCrowd()
	c := mesh.Host("c")
	attach := attacher(c)
	var old, ticket uint64
	backup := c.Disk.Copy()
	restart(c, nil)
	mesh.Run(time.Second)
	attach(0, &old)
	mesh.Partition(c.ID)
	if c.ClockError = to1970; newDisk {
		backup = sim.NewDisk()
	}
	restart(c, backup)
	attach(0, &ticket)
	event(mesh, func() { attach(ticket, &ticket) })
	newer, older := attach(ticket, nil), attach(old, nil)
	if *newer != nil || !errors.Is(*older, mailbox.ErrReplaced) {
		t.Errorf("the older ended with %v, and the newer with %v", *older, *newer)
	}
}

func TestOlderReceiverDoesNotEndTheNewerThoughDiskAndClockWentBack(t *testing.T) {
	meet := func(mesh *sim.Mesh, _ func()) {
		mesh.Heal()
		mesh.Run(10 * time.Second)
	}
	outliveAnOlderReceiver(t, func(*sim.Mesh, func()) {})
	outliveAnOlderReceiver(t, meet)
	outliveAnOlderReceiver(t, func(mesh *sim.Mesh, reconnect func()) {
		meet(mesh, nil)
		reconnect()
		restart(mesh.Host("c"), nil)
	})
}

func TestOlderReceiverDoesNotEndOneFromAStartThatMetNobody(t *testing.T) {
	tooltest.ExpectFailure(t, "QE7", "the older ended with <nil>")
	outliveAnOlderReceiver(t, func(mesh *sim.Mesh, _ func()) { restart(mesh.Host("c"), nil) })
}
