package mailbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func move(t *testing.T, mesh *sim.Mesh, agent mailbox.AgentID, to *sim.Host) {
	t.Helper()
	amend(t, mesh, func(draft *manifest.Draft) { draft.Agents[agent].Host = to.ID })
	mesh.Run(time.Second)
}

func fromThere(session uint64) mailbox.Stream {
	return mailbox.Stream{From: there, To: here, Session: session}
}

// leaveQueued has "open" wait at b for c, which is down, and then moves its sender to a.
func leaveQueued(t *testing.T) (mesh *sim.Mesh, a, b, c *sim.Host) {
	t.Helper()
	mesh = newCrowd()
	a, b, c = mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	c.Crash()
	mustPost(t, b, fromThere(1), 1, "open")
	mesh.Run(time.Second)
	move(t, mesh, there, a)
	return mesh, a, b, c
}

func TestMessageThatAMovedSenderLeftBehindIsAGapAheadOfItsNext(t *testing.T) {
	mesh, a, b, c := leaveQueued(t)
	mustPost(t, a, fromThere(2), 1, "close")
	b.Crash() // So that its gap cannot come first by chance.
	b.Start()
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, "gap", "close?")
	if held := b.Node.Mailbox.Usage().Outbox; held > 0 {
		t.Errorf("the former host still holds %d bytes", held)
	}
}

func TestMovedSenderCanSendAgainWhatItLeftBehind(t *testing.T) {
	mesh, a, _, c := leaveQueued(t)
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	mustPost(t, a, fromThere(1), 1, "open")
	mesh.Run(5 * time.Second)
	r.want(t, "open?")
}

func TestMessageThatARetiredSenderLeftBehindIsAGap(t *testing.T) {
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	c.Crash()
	mustPost(t, b, fromThere(1), 1, "open")
	amend(t, mesh, func(draft *manifest.Draft) { draft.Agents[there].Retired = true })
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	r.want(t, "gap")
}

func TestFormerHostThatIsDownHoldsUpAMovedSenderOnlyBriefly(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, a)
	move(t, mesh, there, b)
	a.Crash()
	r := read(mesh, c, here)
	postBrief(t, b, fromThere(1), 1, "urgent")
	mesh.Run(2 * time.Second)
	r.want(t, "urgent")
}

func TestAgentThatIsMovedBackGetsNothingThatItConsumedElsewhere(t *testing.T) {
	for _, senderIsUp := range []bool{true, false} {
		mesh := newCrowd()
		a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
		mustPost(t, a, toHere(1), 1, "open")
		mesh.Run(2 * time.Second)
		move(t, mesh, here, b)
		mustPost(t, a, toHere(1), 2, "close")
		elsewhere := read(mesh, b, here)
		mesh.Run(2 * time.Second)
		elsewhere.want(t, "open?", "close")
		if !senderIsUp {
			a.Crash()
		}
		move(t, mesh, here, c)
		back := read(mesh, c, here)
		mesh.Run(5 * time.Second)
		back.want(t)
	}
}

// The receiver's host says that it has room again while the sender's has the agent elsewhere.
func TestPairThatWaitedForRoomGoesOnWhenItsReceiverIsMovedBack(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	c.Node.Mailbox.Limits = tiny
	for n := range uint64(8) {
		mustPost(t, a, toHere(1), n+1, strings.Repeat("x", 10_000))
	}
	mesh.Run(2 * time.Second)
	mesh.Partition(c.ID)
	read(mesh, c, here)
	mesh.Run(time.Second)
	move(t, mesh, here, b)
	read(mesh, b, here)
	mesh.Heal()
	mesh.Run(20 * time.Second)
	move(t, mesh, here, c)
	r := read(mesh, c, here)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(10 * time.Second)
	r.want(t, "open")
}

func postOnce(t *testing.T, h *sim.Host, b mailbox.Batch) {
	t.Helper()
	var err error
	b.Payloads, _ = mailbox.Pack([][]byte{[]byte("text")})
	b.NoLateRepeats = true
	h.Do(func(n *node.Node) { _, _, err = n.Mailbox.Send(b) })
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoSessionIsForgottenBeforeItsGapHasCome(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	c.Crash()
	for session := range uint64(300) {
		postOnce(t, a, mailbox.Batch{Stream: toHere(session + 1), First: 1, Expiry: time.Second})
	}
	mesh.Run(70 * time.Second)
	mustPost(t, a, toHere(1000), 1, "last")
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, append(slices.Repeat([]string{"gap"}, 300), "last")...)
}

func TestForgottenSessionGoesOnWithNoGapForWhatWasConsumed(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	r := read(mesh, c, here)
	for session := range uint64(300) {
		postOnce(t, a, mailbox.Batch{Stream: toHere(session + 1), First: 1, Expiry: 2 * time.Second})
		mesh.Run(time.Second / 2)
	}
	for session := range uint64(100) { // Each has both hosts look for sessions to forget.
		postOnce(t, a, mailbox.Batch{Stream: toHere(session + 1000), First: 1, Expiry: 2 * time.Second})
		mesh.Run(time.Second)
	}
	r.story = nil
	postOnce(t, a, mailbox.Batch{Stream: toHere(2), First: 2, Skip: 1, Consumed: 1, Expiry: long})
	mesh.Run(2 * time.Second)
	r.want(t, "text")
}

// The old host is the further off, so its gap cannot come first by chance.
func TestExpiredMessageFromANewHostDoesNotEndTheWaitForTheFormer(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	mesh.Link(a.ID, b.ID).Delay = 200 * time.Millisecond
	move(t, mesh, there, a)
	c.Crash()
	mustPost(t, a, fromThere(1), 1, "open")
	move(t, mesh, there, b)
	postBrief(t, b, fromThere(2), 1, "expires")
	mustPost(t, b, fromThere(2), 2, "close")
	mesh.Run(5 * time.Second)
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, "gap", "gap", "close?")
}

func TestMessageThatWaitedWhileBothItsAgentsMovedDoesNotFollowALaterOne(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(1), 1, "open")
	mesh.Run(2 * time.Second)
	a.Crash()
	move(t, mesh, there, b)
	move(t, mesh, here, b)
	mustPost(t, b, fromThere(2), 1, "close")
	elsewhere := read(mesh, b, here)
	mesh.Run(5 * time.Second)
	elsewhere.want(t, "close?") // Within one host, a plain numbered send is always marked.
	move(t, mesh, here, c)
	back := read(mesh, c, here)
	mesh.Run(15 * time.Second)
	back.want(t, "gap")
}

// The receiver's first host learns of both moves from its folder, so it sees neither happen.
func TestMessageThatWaitedOnAStoppedHostDoesNotFollowALaterOne(t *testing.T) {
	for name, forget := range map[string]func(mesh *sim.Mesh, a *sim.Host) *sim.Host{
		"its sender moves": func(mesh *sim.Mesh, a *sim.Host) *sim.Host {
			a.Crash()
			move(t, mesh, there, mesh.Host("b"))
			return mesh.Host("b")
		},
		"its sender's disk is lost": func(mesh *sim.Mesh, a *sim.Host) *sim.Host {
			restart(a, sim.NewDisk())
			mesh.Run(3 * time.Second)
			return a
		},
	} {
		mesh := newCrowd()
		a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
		move(t, mesh, there, a)
		mustPost(t, a, fromThere(1), 1, "open")
		mesh.Run(2 * time.Second)
		c.Crash()
		sender := forget(mesh, a)
		move(t, mesh, here, b)
		mustPost(t, sender, fromThere(2), 1, "close")
		elsewhere := read(mesh, b, here)
		mesh.Run(5 * time.Second)
		move(t, mesh, here, c)
		c.Start()
		back := read(mesh, c, here)
		mesh.Run(20 * time.Second)
		if !slices.Equal(elsewhere.texts, []string{"close"}) || !slices.Equal(back.story, []string{"gap"}) {
			t.Errorf("%s: the agent got %q, and then %q", name, elsewhere.story, back.story)
		}
	}
}

func TestMovedReceiverKeepsOverARestartWhatCameAfterItsMove(t *testing.T) {
	mesh := newCrowd()
	a, b := mesh.Host("a"), mesh.Host("b")
	move(t, mesh, here, b)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	a.Crash()
	restart(b, nil)
	r := read(mesh, b, here)
	mesh.Run(5 * time.Second)
	r.want(t, "open?")
}

// The receiver's word that it has no room crosses the manifest, so the old host waits and never says that its sender has left.
func TestPairThatWaitedForRoomTellsItsGapsAfterItsSenderMoves(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	c.Node.Mailbox.Limits.BoxBytes = 16 << 10
	mustPost(t, b, fromThere(1), 1, strings.Repeat("x", 20_000))
	mesh.Run(time.Second)
	b.Node.Env.ManifestChanged.Watch(func() { _ = b.Node.Mailbox.Hear(here, []byte{3, byte(there), byte(here)}) })
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(2), 1, "close")
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, "gap", "close")
}

// The receiver's new host knows nothing of "close", so only the sender's can hold "open" back.
func TestMessageThatASenderLeftBehindIsAGapThoughItComesBack(t *testing.T) {
	mesh, a, b, c := leaveQueued(t)
	b.Crash()
	move(t, mesh, here, a)
	mustPost(t, a, fromThere(2), 1, "close")
	first := read(mesh, a, here)
	mesh.Run(10 * time.Second)
	first.want(t, "close?")
	move(t, mesh, there, b)
	move(t, mesh, here, c)
	b.Start()
	c.Start()
	mesh.Run(3 * time.Second)
	mustPost(t, b, fromThere(3), 1, "last")
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, "gap", "last")
}

// A gap bears no mark of a repeat, so the host waits for the word of the sender's.
func TestGapThatAReceiverConfirmedElsewhereDoesNotComeAgainOnItsReturn(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	postBrief(t, a, toHere(1), 1, "expires")
	mesh.Run(4 * time.Second)
	move(t, mesh, here, b)
	elsewhere := read(mesh, b, here)
	mesh.Run(5 * time.Second)
	elsewhere.want(t, "gap")
	amend(t, mesh, func(draft *manifest.Draft) { draft.Agents[here].Host = c.ID })
	back := read(mesh, c, here)
	mesh.Run(15 * time.Second)
	back.want(t)
}

func TestAcknowledgedMessageOfAHostThatIsOnlyRetiredComes(t *testing.T) {
	mesh := newCrowd()
	a := mesh.Host("a")
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
	r := read(mesh, mesh.Host("c"), here)
	mesh.Run(5 * time.Second)
	r.want(t, "open")
}

// Such a manifest may have meant a revocation, and the next one, in the newest format, says no more.
func TestMessageOfAHostThatAnOlderFormatRetiredIsWithheld(t *testing.T) {
	body := sim.Layout("a-b b-c")
	body.Settings, body.Authorities = manifest.DefaultSettings, nil
	body.Settings.Version = 2
	mesh := sim.New(sim.Options{Body: body})
	a, c := mesh.Host("a"), mesh.Host("c")
	mustPost(t, a, mailbox.Stream{To: 2, Session: 1}, 1, "open")
	mesh.Run(3 * time.Second)
	c.Crash()
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Settings.Version = 2
		draft.Drop(a.ID)
	})
	amend(t, mesh, func(*manifest.Draft) {})
	c.Start()
	r := read(mesh, c, 2)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}

// The old host hears that the session has gone on, and the receiver's then loses its disk.
func TestSenderThatComesBackCanSendAgainWhatItLeftBehind(t *testing.T) {
	for _, goneOn := range []bool{false, true} {
		mesh, a, b, c := leaveQueued(t)
		if goneOn {
			b.Crash()
			c.Start()
			mustPost(t, a, fromThere(1), 1, "open")
			mesh.Run(10 * time.Second)
			b.Start()
			mesh.Run(10 * time.Second)
			c.Crash()
		}
		move(t, mesh, there, b)
		restart(a, sim.NewDisk())
		restart(c, sim.NewDisk())
		r := read(mesh, c, here)
		mesh.Run(5 * time.Second)
		mustPost(t, b, fromThere(1), 1, "open")
		mesh.Run(10 * time.Second)
		if !slices.Equal(r.texts, []string{"open"}) {
			t.Errorf("gone on %t: the agent got %q", goneOn, r.story)
		}
	}
}

func TestSkipAtANewHostEndsNoAcknowledgedMessageEarly(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	mustPost(t, b, fromThere(1), 1, "open")
	mesh.Run(2 * time.Second)
	move(t, mesh, there, a)
	c.Crash()
	postOnce(t, a, mailbox.Batch{Stream: fromThere(1), First: 2, Skip: 1, Expiry: time.Second})
	mesh.Run(time.Second / 2)
	restart(a, nil)
	c.Start()
	mesh.Run(10 * time.Second)
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "open?", "gap")
}

func TestSkipOfAMovedSenderHoldsNothingUp(t *testing.T) {
	mesh := newCrowd()
	a := mesh.Host("a")
	move(t, mesh, there, a)
	r := read(mesh, mesh.Host("c"), here)
	postSkipping(t, a, fromThere(1), "close")
	mesh.Run(4 * time.Second)
	r.want(t, "gap", "close")
}

// The first host runs on while its agent is away, and is not heard.
func TestRepeatFromBeforeAMoveDoesNotCountAfterTheSendersReturn(t *testing.T) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mesh.Partition(b.ID)
	postUntil(t, mesh, b, fromThere(1), "open", long, mailbox.Queued)
	restart(b, nil)
	mustPost(t, b, fromThere(1), 1, "open")
	move(t, mesh, there, a)
	mustPost(t, a, fromThere(2), 1, "close")
	k.pollFor(mesh, 10*time.Second)
	move(t, mesh, there, b)
	mesh.Heal()
	k.pollFor(mesh, 10*time.Second)
	mustPost(t, b, fromThere(3), 1, "more")
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "close", "more")
}

// "stale" expires at c. Its gap was heard from a running life, but that was before the receiver was elsewhere.
func TestGapFromBeforeTheReceiverWasAwayVouchesForNoOldMessage(t *testing.T) {
	mesh := newTriangle()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	mustPost(t, a, toHere(1), 1, "open")
	if err := post(a, toHere(2), 1, "stale", time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	mesh.Run(time.Second)
	move(t, mesh, here, b)
	k := &keeper{host: b}
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Partition(c.ID)
	k.pollFor(mesh, 5*time.Second)
	mesh.Heal()
	restart(a, backup)
	move(t, mesh, here, c)
	mesh.Run(3 * time.Second)
	k.host = c
	k.pollFor(mesh, 30*time.Second)
	k.wantTexts(t, "close")
}
