package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Default limits, one restored disk, and an agent that keeps its cursor. The sender's host is only out of reach.
func TestOneOldDiskRepeatsNothingToAnAgentThatKeptItsCursor(t *testing.T) {
	tooltest.Slow(t)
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

// postBetweenGaps lets the odd ones of 24 messages expire at the receiver's host.
func postBetweenGaps(t *testing.T, mesh *sim.Mesh) {
	t.Helper()
	for n := uint64(1); n <= 24; n += 2 {
		postBrief(t, mesh.Host("a"), toHere(1), n, "expires")
		mustPost(t, mesh.Host("a"), toHere(1), n+1, "lasts")
	}
	mesh.Run(5 * time.Second)
}

func consumedOf(mesh *sim.Mesh) (numbers []uint64) {
	mesh.Run(5 * time.Second)
	mesh.Host("a").Node.Mailbox.Receipts(toHere(1), func(receipts []mailbox.Receipt, _ error) {
		for _, r := range receipts {
			for n := r.First; n <= r.Last && r.State == mailbox.Consumed; n++ {
				numbers = append(numbers, n)
			}
		}
	})
	mesh.Run(time.Second)
	return numbers
}

func TestReceiptsAreExactForMoreGapsThanACursorLists(t *testing.T) {
	mesh := newCrowd()
	postBetweenGaps(t, mesh)
	k := &keeper{host: mesh.Host("c")}
	k.pollFor(mesh, time.Second)
	if got := consumedOf(mesh); len(k.story) != 24 || !slices.Equal(got, []uint64{2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24}) {
		t.Errorf("the agent got %q, and these are called consumed: %v", k.story, got)
	}
}

// The host holds message 18, for which the agent has had a gap from a later disk.
func TestMoreGapsThanACursorListsMakeNoMissedMessageConsumed(t *testing.T) {
	mesh := newCrowd()
	postBetweenGaps(t, mesh)
	c, had := mesh.Host("c"), mailbox.Mark{}
	for _, n := range []uint64{1, 3, 5, 7, 9, 11, 13, 15, 17, 18, 19, 21, 23} {
		had.Sequence = n - 1
		had = had.Miss(n).Keep(8)
	}
	restart(c, nil)
	mesh.Run(time.Second)
	c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm([]mailbox.Position{{Stream: toHere(1), Mark: had}}) })
	if got := consumedOf(mesh); slices.Contains(got, 18) || !slices.Contains(got, 20) {
		t.Errorf("these are called consumed: %v", got)
	}
}

// The host with a new disk hears of the session from its sender's host first, by a message that it has no room for.
func TestCursorKeepsALiveSessionThatItsHostHasDeliveredNothingOf(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	k.pollFor(mesh, 2*time.Second)
	restart(k.host, sim.NewDisk())
	k.host.Node.Mailbox.Limits.BoxBytes = 1 << 10 // The next message finds no room.
	mustPost(t, a, toHere(1), 2, strings.Repeat("x", 2000))
	mesh.Run(3 * time.Second)
	k.pollFor(mesh, time.Second)
	if len(k.cursor) != 1 || k.cursor[0].Sequence != 1 {
		t.Errorf("the cursor is %v", k.cursor)
	}
}

func TestUpdateThatWasTurnedDownForgetsNoSessionThatHasGoneOn(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	c.Node.Mailbox.Limits.Kept = 0
	k := &keeper{host: c}
	mustPost(t, a, toHere(3), 1, "the first of a life is never forgotten")
	postOnce(t, a, mailbox.Batch{Stream: toHere(1), First: 1, Expiry: 2 * time.Second})
	k.pollFor(mesh, 2*time.Second)
	stalled, offered := true, false
	var forgotten []mailbox.Stream
	c.Do(func(n *node.Node) {
		n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			if offered = offered || len(u.Forget) > 0; !stalled {
				forgotten = append(forgotten, u.Forget...)
			}
			return !stalled
		}, func(error) {}).Receive()
	})
	mesh.Run(70 * time.Second)
	mustPost(t, a, toHere(2), 1, "has the host look for sessions to forget")
	mesh.Run(time.Second)
	mustPost(t, a, toHere(1), 2, "goes on")
	mesh.Run(time.Second)
	stalled = false
	mesh.Run(time.Second)
	if !offered || len(forgotten) > 0 {
		t.Errorf("the session was to be forgotten: %v; the agent is told to forget %v", offered, forgotten)
	}
}
