package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Every other message expires while the receiver's host is down. The first of them had left, so that an earlier start may have handed it over.
func TestJoinedGapThatBeginsWithADoubtedOneSaysNothingAgainstNewMessages(t *testing.T) {
	const count = 4 * mark.FewGaps
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	mustPost(t, a, toHere(2), 1, "hello")
	mesh.Run(time.Second)
	c.Crash()
	expiry := 3 * time.Second
	for number := uint64(1); number <= count; number++ {
		if err := post(a, toHere(1), number, "x", []time.Duration{long, expiry}[number%2]); err != nil {
			t.Fatal(err)
		}
		if number == 1 {
			mesh.Run(2 * time.Second)
			expiry = time.Second
		}
	}
	mesh.Run(1050 * time.Millisecond) // The first still waits for a late confirm.
	c.Start()
	c.Do(func(n *node.Node) {
		port := n.Mailbox.Attach(here, func(mailbox.Update) bool { return true }, func(error) {})
		port.Receive()
		n.Env.After(5*time.Second, func() {
			cursor := port.Cursor()
			for i := range cursor {
				cursor[i].Mark = cursor[i].Keep(mark.FewGaps)
			}
			_ = n.Mailbox.Confirm(cursor)
		})
	})
	mesh.Run(10 * time.Second)
	var receipts []mailbox.Receipt
	a.Do(func(n *node.Node) {
		n.Mailbox.Receipts(toHere(1), func(all []mailbox.Receipt, _ error) { receipts = all })
	})
	mesh.Run(time.Second)
	if len(receipts) != count {
		t.Fatalf("the receipts are %v", receipts)
	}
	for _, r := range receipts {
		if want := []mailbox.State{mailbox.Consumed, mailbox.Undeliverable}[r.First%2]; r.State != want {
			t.Errorf("message %d is in state %d, want %d", r.First, r.State, want)
		}
	}
}
