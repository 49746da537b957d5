package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// holder is a program on Exchange that keeps its deliveries when it connects again, and confirms them when it is told to.
type holder struct {
	host *sim.Host
	// names says that it tells its host what it holds, as the Go library does.
	names          bool
	ticket         uint64
	cursor, latest []mailbox.Position
	reader
}

func (h *holder) connect() {
	h.host.Do(func(n *node.Node) {
		port := n.Mailbox.Attach(here, h.take, func(error) {})
		_ = n.Mailbox.Confirm(h.cursor)
		if port.Resume(h.ticket); h.names {
			port.Hold(h.latest)
		}
		h.ticket = port.Ticket()
	})
}

func (h *holder) take(u mailbox.Update) bool {
	for _, d := range u.Deliveries {
		i := slices.IndexFunc(h.latest, func(at mailbox.Position) bool { return at.Stream == d.Stream })
		if i < 0 {
			i, h.latest = len(h.latest), append(h.latest, mailbox.Position{Stream: d.Stream})
		}
		if at := &h.latest[i]; d.First > at.Sequence {
			at.Sequence, at.Life = d.First-1+d.Gap+uint64(d.Payloads.Count()), max(at.Life, d.Life)
			h.note(d)
		}
	}
	return true
}

func (h *holder) confirm() {
	h.cursor = slices.Clone(h.latest)
	h.host.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(h.cursor) })
}

// replaceDisks gives the receiver's host a new one, and the sender's the one given.
func (h *holder) replaceDisks(mesh *sim.Mesh, senders *sim.Disk) {
	restart(h.host, sim.NewDisk())
	restart(mesh.Host("a"), senders)
	h.connect()
}

// backUpQueued returns a backup with a message that has not left. The host is left stopped.
func backUpQueued(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream, text string) *sim.Disk {
	t.Helper()
	mesh.Partition(h.ID)
	mustPost(t, h, stream, 1, text)
	mesh.Run(time.Second)
	h.Crash()
	mesh.Heal()
	return h.Disk.Copy()
}

// Tags are random, so each number of restarts draws anew which of two lives has the higher.
func TestBackupOvertakesNothingThoughAHostForgotWhatItsReceiverHeld(t *testing.T) {
	tooltest.Slow(t)
	for restarts := range 16 {
		mesh := newCrowd()
		a, h := mesh.Host("a"), &holder{host: mesh.Host("c"), names: restarts%2 == 0}
		for range restarts {
			restart(a, nil)
		}
		h.connect()
		mustPost(t, a, toHere(1), 1, "hello")
		mesh.Run(5 * time.Second)
		backup := backUpQueued(t, mesh, a, toHere(2), "open")
		h.replaceDisks(mesh, sim.NewDisk())
		mustSkipTo(t, a, toHere(1), 2, "close")
		mesh.Run(5 * time.Second)
		h.confirm()
		h.replaceDisks(mesh, backup)
		mustPost(t, a, toHere(3), 1, "last")
		mesh.Run(20 * time.Second)
		h.wantTexts(t, "hello", "close", "last")
	}
}

func TestBackupOvertakesNoMessageThatItsReceiverStillHolds(t *testing.T) {
	holdAMessageOverLostDisks(t, false)
}

func holdAMessageOverLostDisks(t *testing.T, untold bool) {
	mesh := newCrowd()
	a, h := mesh.Host("a"), &holder{host: mesh.Host("c"), names: !untold}
	h.connect()
	backup := backUpQueued(t, mesh, a, toHere(1), "open")
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(5 * time.Second)
	h.replaceDisks(mesh, backup)
	mesh.Run(20 * time.Second)
	h.want(t, "close", "gap")
}

func TestHeldMessagesOfTwoLivesEndConsumedAfterARestart(t *testing.T) {
	mesh := newCrowd()
	a, h := mesh.Host("a"), &holder{host: mesh.Host("c"), names: true}
	h.connect()
	for session := range uint64(2) {
		restart(a, nil)
		mustPost(t, a, toHere(session+1), 1, "open")
		mesh.Run(5 * time.Second)
	}
	h.replaceDisks(mesh, nil)
	mesh.Run(20 * time.Second)
	h.confirm()
	mesh.Run(time.Second)
	if got := statesOf(mesh, a, toHere(1), 1); !slices.Equal(got, []mailbox.State{mailbox.Consumed}) {
		t.Errorf("the first ended as %v", got)
	}
}

// The sender's former host is cut off before the move. The receiver's is then put back to before it, and hears only that host.
func TestFormerHostOvertakesNothingThoughTheMoveIsForgotten(t *testing.T) {
	for away, expiry := range map[time.Duration]time.Duration{0: long, 8 * time.Second: 30 * time.Second} {
		mesh := newTriangle()
		a, b, k, before := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}, mesh.Chain
		mesh.Partition(b.ID)
		mustPost(t, b, fromThere(1), 1, "open")
		backup := k.host.Disk.Copy()
		amend(t, mesh, func(draft *manifest.Draft) { draft.Agents[there].Host = a.ID }, b)
		mustPost(t, a, fromThere(2), 1, "close")
		k.pollFor(mesh, 2*time.Minute)

		k.host.Crash()
		mesh.Heal()
		mesh.Partition(a.ID)
		k.host.Chain = before
		restart(k.host, backup)
		mesh.Run(away)
		k.host.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(k.cursor) })
		mesh.Run(2 * time.Second)
		if err := post(b, fromThere(3), 1, "anew", expiry); err != nil { // A manifest that never comes must not stop the pair for good.
			t.Fatal(err)
		}
		mesh.Run(time.Second)
		k.pollFor(mesh, 30*time.Second)
		k.want(t, "close", "gap", "anew")
	}
}

// newTriangle is newCrowd with a third link.
func newTriangle() *sim.Mesh {
	body := sim.Layout("a-b b-c c-a")
	body.Agents = newCrowd().Chain.Latest().Agents
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(5 * time.Second)
	return mesh
}
