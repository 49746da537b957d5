package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// confirmOverAFailingDisk has four brief sessions from a consumed at c while the disk of one of the two takes no writes.
// That host crashes once they are old enough to be forgotten.
func confirmOverAFailingDisk(t *testing.T, name string) {
	t.Helper()
	mesh := newCrowd()
	a, b, c, failing := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host(name)
	a.Node.Mailbox.Limits.Kept, c.Node.Mailbox.Limits.Kept = 1, 1
	payloads, err := mailbox.Pack([][]byte{[]byte("open")})
	if err != nil {
		t.Fatal(err)
	}
	send := func(h *sim.Host, stream mailbox.Stream) {
		h.Do(func(n *node.Node) { // A failing disk refuses it.
			_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: 1, Payloads: payloads, Expiry: 10 * time.Second, NoLateRepeats: true})
		})
	}
	for session := range uint64(4) {
		send(a, toHere(session+1))
	}
	mesh.Run(2 * time.Second)
	failing.Disk.Full = true
	k := &keeper{host: c}
	for session := range uint64(4) { // Any new session has a host look for old ones.
		k.pollFor(mesh, 45*time.Second)
		send(a, mailbox.Stream{To: there, Session: session + 1})
		send(b, fromThere(session+1))
	}
	k.pollFor(mesh, 2*time.Second)
	failing.Crash()
	failing.Disk.Full = false
	failing.Start()
	k.pollFor(mesh, 15*time.Second)
	if len(k.texts) != 8 || slices.Contains(k.story, "gap") {
		t.Errorf("the agent got %q, want 8 messages and no gap", k.story)
	}
}

func TestCursorKeepsASessionUntilItsHostHasTheConfirmOnDisk(t *testing.T) {
	confirmOverAFailingDisk(t, "c")
}
