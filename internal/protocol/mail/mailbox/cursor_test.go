package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Default limits, one restored disk, and an agent that keeps its cursor. The sender's host is only out of reach.
func TestOneOldDiskRepeatsNothingToAnAgentThatKeptItsCursor(t *testing.T) {
	for _, sessions := range []uint64{100, 1100} {
		mesh := newCrowd()
		a, c := mesh.Host("a"), mesh.Host("c")
		k := &keeper{host: c}
		if err := post(a, mailbox.Stream{To: here, Session: 1}, 1, "open", 10*time.Minute); err != nil {
			t.Fatal(err)
		}
		mesh.Run(3 * time.Second)
		backup := c.Disk.Copy()
		for session := range sessions {
			if err := post(a, mailbox.Stream{To: here, Session: 2 + session}, 1, fmt.Sprint("later ", session), 10*time.Minute); err != nil {
				t.Fatal(err)
			}
			if session%20 == 0 {
				k.pollFor(mesh, time.Second)
			}
		}
		for session := range uint64(15) {
			_ = post(a, mailbox.Stream{To: here, Session: 5000 + session}, 1, "last", 10*time.Minute)
			k.pollFor(mesh, time.Second)
		}
		mesh.Partition(a.ID)
		restart(c, backup)
		k.pollFor(mesh, 9*time.Minute)
		if slices.Contains(k.texts[1:], "open") {
			t.Errorf("%d sessions: the agent got %q first, and again as its message %d", sessions, k.texts[0], 2+slices.Index(k.texts[1:], "open"))
		}
	}
}

// fill sends in new sessions until one is refused, and returns that.
func fill(t *testing.T, mesh *sim.Mesh, from *sim.Host, session uint64) uint64 {
	t.Helper()
	for end := session + 1000; session < end; session++ {
		err := post(from, mailbox.Stream{From: mailbox.AgentID(from.ID), To: 1, Session: session}, 1, fmt.Sprint(session), time.Minute)
		if errors.Is(err, mailbox.ErrFull) {
			return session
		}
		mesh.Run(100 * time.Millisecond)
	}
	t.Fatal("no session was refused")
	return 0
}

// The sender's host loses count of its sessions, so only the receiver's can say that the cursor is full.
func TestFullCursorRefusesNewSessionsAndHoldsUpNoOthers(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	r, next := read(mesh, b, 1), fill(t, mesh, a, 1)
	restart(a, sim.NewDisk())
	mesh.Run(time.Second)
	next = fill(t, mesh, a, next)
	mustPost(t, a, mailbox.Stream{To: 1, Session: next - 1}, 2, "in an old session")
	mesh.Run(time.Second)
	if len(r.texts) != int(next) || r.forgotten > 0 || next > 48 {
		t.Errorf("of %d messages, %d have arrived; %d sessions were forgotten", next, len(r.texts), r.forgotten)
	}
}

func TestRepeatIsNotRefusedAsANewSession(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		mesh, _, b := newTinyPair(1)
		from, p := mesh.Host(name), &plainPair{Mesh: mesh, t: t, b: b, letters: make([]*letter, 100)}
		for i := range p.letters {
			p.letters[i] = &letter{}
		}
		stream := mailbox.Stream{From: mailbox.AgentID(from.ID), To: 1, Session: 1}
		mustPost(t, from, stream, 1, "1")
		mesh.Run(time.Second)
		p.poll()
		restart(from, sim.NewDisk())
		p.poll()
		fill(t, mesh, from, 2)
		if post(from, stream, 1, "1", long) != nil { // Another host has to be asked first.
			mesh.Run(time.Second)
			mustPost(t, from, stream, 1, "1")
		}
		mesh.Run(time.Second)
		p.poll()
		var got []mailbox.Receipt
		from.Node.Mailbox.Receipts(stream, func(receipts []mailbox.Receipt, _ error) { got = receipts })
		mesh.Run(time.Second)
		if len(got) != 1 || got[0].State != mailbox.Consumed || p.letters[1].arrivals != 1 {
			t.Errorf("from %s, it arrived %d times, and its receipts are %+v", name, p.letters[1].arrivals, got)
		}
	}
}
