package mailbox_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// postInBriefSession sends "open" in a brief session. A failing disk refuses it.
func postInBriefSession(t *testing.T, h *sim.Host, stream mailbox.Stream) {
	t.Helper()
	payloads, err := mailbox.Pack([][]byte{[]byte("open")})
	if err != nil {
		t.Fatal(err)
	}
	h.Do(func(n *node.Node) {
		_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: 1, Payloads: payloads, Expiry: 10 * time.Second, NoLateRepeats: true})
	})
}

// confirmOverAFailingDisk has four brief sessions from a consumed at c while the disk of one of the two takes no writes.
// That host crashes once they are old enough to be forgotten.
func confirmOverAFailingDisk(t *testing.T, name string) *keeper {
	t.Helper()
	mesh := newCrowd()
	a, b, c, failing := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host(name)
	a.Node.Mailbox.Limits.Kept, c.Node.Mailbox.Limits.Kept = 1, 1
	for session := range uint64(4) {
		postInBriefSession(t, a, toHere(session+1))
	}
	mesh.Run(2 * time.Second)
	failing.Disk.Full = true
	k := &keeper{host: c}
	for session := range uint64(4) { // Any new session has a host look for old ones.
		k.pollFor(mesh, 45*time.Second)
		postInBriefSession(t, a, mailbox.Stream{To: there, Session: session + 1})
		postInBriefSession(t, b, fromThere(session+1))
	}
	k.pollFor(mesh, 2*time.Second)
	failing.Crash()
	failing.Disk.Full = false
	failing.Start()
	k.pollFor(mesh, 15*time.Second)
	return k
}

func TestCursorKeepsASessionUntilItsHostHasTheConfirmOnDisk(t *testing.T) {
	if k := confirmOverAFailingDisk(t, "c"); len(k.texts) != 8 || slices.Contains(k.story, "gap") {
		t.Errorf("the agent got %q, want 8 messages and no gap", k.story)
	}
}

func TestSessionInUseGoesOnWhileAFailingDiskKeepsTheCursorFull(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	r, session, taken := read(mesh, b, 1), uint64(1), 0
	payloads, err := mailbox.Pack([][]byte{[]byte("open")})
	if err != nil {
		t.Fatal(err)
	}
	send := func(session, first uint64) (err error) {
		a.Do(func(n *node.Node) {
			_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: mailbox.Stream{To: 1, Session: session}, First: first, Payloads: payloads, Expiry: 5 * time.Second, NoLateRepeats: session > 1})
		})
		if err == nil {
			taken++
		}
		mesh.Run(5 * time.Second)
		return err
	}
	b.Disk.Full = true
	for ; session <= 100; session++ {
		err = send(session, 1)
	}
	if inUse := send(1, 2); !errors.Is(err, mailbox.ErrFull) || inUse != nil || len(r.texts) != taken {
		t.Fatalf("the last new session got %v, the one in use %v, and %d of %d came", err, inUse, len(r.texts), taken)
	}
	b.Disk.Full = false
	_ = send(session, 1) // Its refusal has the host ask again.
	if err := send(session+1, 1); err != nil || len(r.texts) != taken {
		t.Errorf("with the disk mended, a new session got %v, and %d of %d came", err, len(r.texts), taken)
	}
}

// consumeWhileTheOldHostIsDown moves a receiver from b, which is down with a copy of "open", to c. It reads that there, and then a loses its disk, and c forgets the session.
func consumeWhileTheOldHostIsDown(t *testing.T) (mesh *sim.Mesh, b *sim.Host, r *reader) {
	t.Helper()
	return consumeAndRestart(t, func(*sim.Disk) *sim.Disk { return sim.NewDisk() })
}

func consumeAndRestart(t *testing.T, next func(*sim.Disk) *sim.Disk) (mesh *sim.Mesh, b *sim.Host, r *reader) {
	t.Helper()
	body := sim.Layout("a-b b-c a-c")
	body.Agents = append(body.Agents, manifest.Agent{Name: "here", Host: 1})
	mesh = sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	postInBriefSession(t, a, toHere(1))
	mesh.Run(2 * time.Second)
	b.Crash()
	move(t, mesh, here, c)
	r = read(mesh, c, here)
	mesh.Run(5 * time.Second)
	restart(a, next(a.Disk))
	a.Node.Mailbox.Limits.Kept, c.Node.Mailbox.Limits.Kept = 1, 1
	for session := range uint64(5) {
		postInBriefSession(t, a, toHere(session+2))
		mesh.Run(45 * time.Second)
	}
	if len(r.texts) != 6 || r.forgotten == 0 {
		t.Fatalf("the agent got %q, and forgot %d sessions", r.story, r.forgotten)
	}
	r.story = nil
	return mesh, b, r
}

func TestOldHostThatIsBackLateMakesNoGapOfAConsumedMessage(t *testing.T) {
	mesh, b, r := consumeWhileTheOldHostIsDown(t)
	for range 2 {
		restart(b, b.Disk.Copy())
		mesh.Run(40 * time.Second)
		r.want(t)
	}
}

// The old host has not heard of the move, and writes to its disk between its two starts.
func TestOldHostRemembersItsDowntimeOverAnotherRestart(t *testing.T) {
	mesh, b, r := consumeWhileTheOldHostIsDown(t)
	mesh.Partition(b.ID)
	b.Chain = tooltest.Must(mesh.Chain.UpTo(1))
	b.Start()
	mustPost(t, b, mailbox.Stream{From: 1, To: 1, Session: 1}, 1, "a note")
	mesh.Run(5 * time.Second)
	restart(b, nil)
	mesh.Heal()
	b.Install(mesh.Chain)
	mesh.Run(40 * time.Second)
	r.want(t)
}

func TestOldHostWhoseClockAloneMissedItsDowntimeMakesNoGap(t *testing.T) {
	bringTheOldHostBack(t, "b").want(t)
	mesh, b, r := consumeWhileTheOldHostIsDown(t)
	b.ClockError = -time.Hour
	b.Start()
	mesh.Run(40 * time.Second)
	r.want(t)
}

// bringTheOldHostBack starts it once the clocks of some hosts have gone back by nearly all of its downtime.
func bringTheOldHostBack(t *testing.T, slow ...string) *reader {
	t.Helper()
	mesh, b, r := consumeWhileTheOldHostIsDown(t)
	for _, name := range slow {
		mesh.Host(name).ClockError = -220 * time.Second
	}
	r.marks = nil
	b.Start()
	mesh.Run(40 * time.Second)
	return r
}

func TestNoClockMakesAGapOfAConsumedMessageWhileItsSendersHostHasItsDisk(t *testing.T) {
	mesh, b, r := consumeAndRestart(t, (*sim.Disk).Copy)
	for _, h := range mesh.Hosts {
		h.ClockError = -220 * time.Second
	}
	b.Start()
	mesh.Run(40 * time.Second)
	r.want(t)
}
