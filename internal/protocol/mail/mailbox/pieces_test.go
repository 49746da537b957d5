package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Six agents keep sending large messages, the same way as the small ones or the way of their receipts.
func TestSmallMessagesAndReceiptsWaitForNoLargeOne(t *testing.T) {
	tooltest.Slow(t)
	const senders = 6
	for _, c := range []struct {
		edges      string
		rate, size int
		backwards  bool
	}{
		{"a-b", 2_000_000 / 8, 200_000, false},
		{"a-b", 2_000_000 / 8, mailbox.MaxBytes, false},
		{"a-b", 2_000_000 / 8, mailbox.MaxBytes, true},
		{"b-x a-y x-y", 100_000_000 / 8, mailbox.MaxBytes, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			body := sim.Layout(c.edges)
			hostOf := func(name string) (id manifest.HostID) {
				for body.Hosts[id].Name != name {
					id++
				}
				return id
			}
			from, to, first := "a", "b", mailbox.AgentID(len(body.Agents))
			if c.backwards {
				from, to = to, from
			}
			for i := range senders + 1 {
				body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("bulk", i), Host: hostOf([]string{to, from}[min(i, 1)])})
			}
			mesh := sim.New(sim.Options{Body: body})
			for _, link := range mesh.Chain.Latest().Links {
				mesh.Link(link.A, link.B).BytesPerSecond = c.rate
			}
			mesh.Run(time.Second)
			a, b, large := mesh.Host("a"), mesh.Host("b"), string(make([]byte, c.size))
			small, bulk := read(mesh, b, mailbox.AgentID(b.ID)), read(mesh, mesh.Host(to), first)
			stream, sent := mailbox.Stream{From: mailbox.AgentID(a.ID), To: mailbox.AgentID(b.ID), Session: 1}, uint64(0)
			for range 100 {
				for i := range mailbox.AgentID(senders) {
					if mesh.Host(from).Node.Mailbox.Usage().Outbox < 16<<20 {
						_ = post(mesh.Host(from), mailbox.Stream{From: first + 1 + i, To: first}, 0, large, long) // Until it is refused.
					}
				}
				sent++
				if err := post(a, stream, sent, "open", 4*time.Second); err != nil {
					t.Fatal(err)
				}
				mesh.Run(200 * time.Millisecond)
				if missing := int(sent) - len(small.texts); missing > 5 {
					t.Fatalf("at %v, %d small messages are on their way", mesh.Now(), missing)
				}
			}
			mesh.Run(5 * time.Second)
			wantAllConsumed(t, mesh, a, stream, sent)
			if least := min(c.rate, 1<<20) * 25 / 2; len(bulk.texts)*c.size < least {
				t.Errorf("only %d large messages arrived", len(bulk.texts))
			}
		})
	}
}

func wantAllConsumed(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream, last uint64) {
	t.Helper()
	var got []mailbox.Receipt
	h.Do(func(n *node.Node) { n.Mailbox.Receipts(stream, func(r []mailbox.Receipt, _ error) { got = r }) })
	mesh.Run(time.Second)
	if len(got) != 1 || got[0].First != 1 || got[0].Last != last || got[0].State != mailbox.Consumed {
		t.Errorf("the receipts are %+v", got)
	}
}

func TestPiecesPastTheirLimitAreRefused(t *testing.T) {
	newCrowd().Host("c").Do(func(n *node.Node) {
		held := 0
		for pair := byte(0); held <= 4*mailbox.MaxBytes; pair++ {
			piece := append([]byte{9, pair % 100, 2, 0, 1}, make([]byte, 8<<10-1)...)
			held += 8 << 10
			if err := n.Mailbox.Hear(there, piece); (err != nil) != (held > 4*mailbox.MaxBytes) {
				t.Fatalf("with %d bytes in pieces: %v", held, err)
			}
		}
	})
}

func TestLargestMessageGetsItsTurnAmongSmallerFiles(t *testing.T) {
	const senders = 8
	body := sim.Layout("a-b")
	for i := range senders {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("bulk", i)})
	}
	mesh := sim.New(sim.Options{Body: body})
	a, b := mesh.Host("a"), mesh.Host("b")
	mesh.Link(a.ID, b.ID).BytesPerSecond = 16_000_000 / 8
	mesh.Run(time.Second)
	r := read(mesh, b, 1)
	for step := range 150 {
		for i := range mailbox.AgentID(senders) {
			if a.Node.Mailbox.Usage().Outbox < 12<<20 {
				from := 2 + (i+mailbox.AgentID(step))%senders
				_ = post(a, mailbox.Stream{From: from, To: 1}, 0, string(make([]byte, 350_000+10_000*int(from))), long) // Until it is refused.
			}
		}
		if step == 10 {
			mustPost(t, a, mailbox.Stream{To: 1}, 0, string(make([]byte, mailbox.MaxBytes)))
		}
		mesh.Run(100 * time.Millisecond)
		for _, text := range r.texts {
			if len(text) == mailbox.MaxBytes {
				return
			}
		}
		r.texts, r.story = nil, nil
	}
	t.Error("it has not come in 14 s, though its share of the link carries it in 5")
}
