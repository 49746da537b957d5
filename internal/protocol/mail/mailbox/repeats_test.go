package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func (r *reader) wantTexts(t *testing.T, texts ...string) {
	t.Helper()
	if !slices.Equal(r.texts, texts) {
		t.Errorf("the agent got %q, want %q", r.story, texts)
	}
}

// mustSkipTo is mustPost for a sender that is done with the session's earlier messages.
func mustSkipTo(t *testing.T, h *sim.Host, stream mailbox.Stream, first uint64, text string) {
	t.Helper()
	payloads, err := mailbox.Pack([][]byte{[]byte(text)})
	h.Do(func(n *node.Node) {
		_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: first, Skip: first - 1, Payloads: payloads, Expiry: long})
	})
	if err != nil {
		t.Fatal(err)
	}
}

// "open" waits with a life that nobody can place, and "close" behind it. Only "open" is repeated.
func TestRepeatBehindALaterMessageThatStillWaitsComes(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Run(5 * time.Second)
	restart(a, nil)
	mustPost(t, a, toHere(2), 1, "open")
	k.pollFor(mesh, 30*time.Second)
	k.wantMarks(t, "^hello", "^~open", "^close")
}

// The former host's disk has only "close", so that gets the first place. The sender then repeats both, in order.
func TestRepeatsComeInTheirOrderThoughAFormerHostPlacedTheLaterFirst(t *testing.T) {
	mesh := newCrowd()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mustPost(t, b, fromThere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	backUpQueued(t, mesh, b, fromThere(2), "open")
	restart(b, sim.NewDisk())
	backUpQueued(t, mesh, b, fromThere(3), "close")
	move(t, mesh, there, a)
	b.Start()
	mustPost(t, a, fromThere(2), 1, "open")
	mustPost(t, a, fromThere(3), 1, "close")
	mesh.Run(8 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

// The receiver's host holds "open" from a life that it cannot place. It restarts, and drops the new host's first copies while it waits for the former one.
func TestMovedSendersRepeatIsNotTakenForLaterThanWhatFollowedIt(t *testing.T) {
	mesh := newCrowd()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(1), 1, "hello")
	k.pollFor(mesh, 5*time.Second)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	backUpQueued(t, mesh, a, fromThere(2), "open")
	a.Start()
	mesh.Run(8 * time.Second)
	a.Crash()
	move(t, mesh, there, b)
	restart(k.host, nil)
	mustPost(t, b, fromThere(2), 1, "open")
	mustPost(t, b, fromThere(3), 1, "close")
	mesh.Run(8 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

// The receiver keeps no cursor, and both hosts forget that it consumed "open". A blackout of busy hosts does that too.
func TestSkipOverForgottenMessagesMakesNoUnmarkedGap(t *testing.T) {
	for consumed, want := range map[uint64][]string{0: {"gap?", "^close"}, 2: {"^close"}} {
		for _, pause := range []time.Duration{0, 5 * time.Second} {
			mesh := newCrowd()
			a, c := mesh.Host("a"), mesh.Host("c")
			read(mesh, c, here)
			mustPost(t, a, toHere(1), 1, "hello")
			mesh.Run(5 * time.Second)
			disks := []*sim.Disk{a.Disk.Copy(), c.Disk.Copy()}
			mustPost(t, a, toHere(1), 2, "open")
			mesh.Run(time.Second)
			restart(a, disks[0])
			restart(c, disks[1])
			r := read(mesh, c, here)
			mesh.Run(pause)
			payloads, _ := mailbox.Pack([][]byte{[]byte("close")})
			a.Do(func(n *node.Node) {
				_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: 3, Skip: 2, Consumed: consumed, Payloads: payloads, Expiry: long})
			})
			mesh.Run(5 * time.Second)
			r.wantMarks(t, want...)
		}
	}
}

// Only "open" is known to be later than "hello". The life that took "close" knows of none but the one that took "open".
func TestMessageThatFollowsAWaitingOneIsNotGivenUpWithABackups(t *testing.T) {
	mesh := newCrowd()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	backup := backUpQueued(t, mesh, a, toHere(1), "old")
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "hello")
	k.pollFor(mesh, 5*time.Second)
	restart(b, sim.NewDisk())
	restart(a, backup)
	mustPost(t, a, toHere(3), 1, "open")
	mesh.Run(5 * time.Second)
	restart(a, nil)
	backUpQueued(t, mesh, a, toHere(4), "close")
	a.Start()
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

func TestRepeatIsNotAcknowledgedOverAGapThatARestartHasRead(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	postBrief(t, a, toHere(1), 1, "open")
	mesh.Run(5 * time.Second)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(1), 1, "open")
	restart(c, nil)
	mesh.Run(5 * time.Second)
	if got := statesOf(mesh, a, toHere(1), 1); !slices.Equal(got, []mailbox.State{mailbox.Queued}) {
		t.Errorf("its state is %v", got)
	}
}

// A neighbour names the life that took "hello" only after "open" has left. Nobody can be asked again.
func TestMessageGoesByWhatALaterOneOfItsLifeKnows(t *testing.T) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	b.Crash()
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(3 * time.Second)
	b.Start()
	mesh.Run(3 * time.Second)
	mustPost(t, a, toHere(2), 2, "close")
	mesh.Run(time.Second)
	a.Crash()
	restart(k.host, nil)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

func TestWaitsForTheMessagesOfSeveralBackupsDoNotAddUp(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	var backups []*sim.Disk
	for session := range uint64(3) {
		backups = append(backups, backUpQueued(t, mesh, a, toHere(session+1), "old"))
		restart(a, sim.NewDisk())
	}
	mustPost(t, a, toHere(4), 1, "hello")
	for _, backup := range backups {
		k.pollFor(mesh, 2*time.Second)
		restart(a, backup)
	}
	mustPost(t, a, toHere(5), 1, "last")
	k.pollFor(mesh, mailbox.ResendGrace)
	k.wantTexts(t, "hello", "last")
}

// Its former host was told to forget the session, which had gone on elsewhere.
func TestSenderThatComesBackLosesNothingOfASessionThatWentOn(t *testing.T) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mesh.Partition(b.ID)
	mustPost(t, b, fromThere(1), 1, "open")
	mustPost(t, b, fromThere(1), 2, "close")
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(1), 1, "open")
	k.pollFor(mesh, 8*time.Second)
	mesh.Heal()
	k.pollFor(mesh, 8*time.Second)
	move(t, mesh, there, b)
	mustSkipTo(t, b, fromThere(1), 2, "close")
	k.pollFor(mesh, 8*time.Second)
	k.wantTexts(t, "open", "close")
}

// The former host says nothing of "lost", whose session has gone on, so no gap stands between the other two.
func TestRepeatThatFillsAFormerHostsPlaceIsMarked(t *testing.T) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mustPost(t, b, fromThere(2), 1, "hello")
	mesh.Partition(b.ID)
	mustPost(t, b, fromThere(1), 1, "open")
	mustPost(t, b, fromThere(2), 2, "lost")
	mustPost(t, b, fromThere(3), 1, "close")
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(2), 1, "hello")
	k.pollFor(mesh, 8*time.Second)
	mesh.Heal()
	mesh.Run(5 * time.Second)
	mustPost(t, a, fromThere(1), 1, "open")
	mustPost(t, a, fromThere(3), 1, "close")
	k.pollFor(mesh, 5*time.Second)
	k.wantMarks(t, "^hello", "^open", "^close")
}

// An old disk gives "open" the first place. The sender's host has it last, and the receiver has had a later life than its first.
func TestRepeatThatGivesWayLeavesNoGapBehindALaterMessage(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	backup := k.host.Disk.Copy()
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "hello")
	k.pollFor(mesh, 5*time.Second)
	postBrief(t, a, toHere(3), 1, "expires")
	mustPost(t, a, toHere(4), 1, "status")
	mustPost(t, a, toHere(1), 1, "open")
	restart(k.host, backup)
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "hello", "gap", "status?", "open?")
}

// The host restarts in the millisecond in which its last message expires, so its guess at the skipped one's deadline is 0.
func TestSkipCutsNoAcknowledgedMessageShortWhateverTheClockReads(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	restart(k.host, nil)
	mesh.Run(time.Second)
	payloads, _ := mailbox.Pack([][]byte{[]byte("expires")})
	a.Do(func(n *node.Node) {
		_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: 2, Skip: 1, Payloads: payloads, Expiry: time.Nanosecond})
	})
	mesh.Run(20 * time.Millisecond)
	restart(a, nil)
	mesh.Heal()
	mesh.Run(8 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.wantTexts(t, "open")
}

// "open" is lost from the inbox and comes again. Long after, its life turns out to have no place, and only its sender's host knows of the repeat.
func TestMessageThatWasOnceMissingIsStillAskedForWhenItsTurnComes(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Run(8 * time.Second)
	loseRow(k.host, "mail-inbox", 0)
	mesh.Run(15 * time.Second)
	mustPost(t, a, toHere(2), 1, "open")
	k.pollFor(mesh, 30*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

// Each repeat is found too late only as its turn comes: it was sent after "last", which must not pass the one that is not repeated.
func TestWaitsForTheRepeatsOfManySessionsDoNotAddUp(t *testing.T) {
	const sessions = 12
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mesh.Partition(a.ID)
	for n := range uint64(sessions + 1) {
		mustPost(t, a, toHere(n+1), 1, "old")
	}
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	mesh.Heal()
	mustPost(t, a, toHere(100), 1, "first")
	k.pollFor(mesh, 4*time.Second)
	restart(a, backup)
	mesh.Run(3 * time.Second)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(101), 1, "last")
	for n := range uint64(sessions) {
		mustPost(t, a, toHere(n+1), 1, "old")
	}
	mesh.Run(3 * time.Second)
	k.pollFor(mesh, mailbox.ResendGrace+3*time.Second)
	if !slices.Contains(k.texts, "last") {
		t.Errorf("the agent got only %q", k.story)
	}
}
