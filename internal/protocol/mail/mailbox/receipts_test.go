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

// alternate has so many messages that last wait at the receiver's host, each behind one that has expired. It returns their numbers.
func alternate(t *testing.T, mesh *sim.Mesh, count uint64) (lasting []uint64) {
	t.Helper()
	for n := uint64(1); n < 2*count; n += 2 {
		postBrief(t, mesh.Host("a"), toHere(1), n, "expires")
		mustPost(t, mesh.Host("a"), toHere(1), n+1, "lasts")
		lasting = append(lasting, n+1)
	}
	mesh.Run(5 * time.Second)
	return lasting
}

func TestEveryConfirmedMessageBetweenGapsEndsConsumed(t *testing.T) {
	for name, mishap := range map[string]func(mesh *sim.Mesh, k *keeper){
		"nothing":                      func(*sim.Mesh, *keeper) {},
		"the receiver's host restarts": func(_ *sim.Mesh, k *keeper) { restart(k.host, nil) },
		"both restart before the sender's has heard": func(mesh *sim.Mesh, k *keeper) {
			mesh.Host("a").Crash()
			k.pollFor(mesh, 5*time.Second)
			restart(k.host, nil)
			mesh.Host("a").Start()
		},
		"only the cursor is left to tell": func(mesh *sim.Mesh, k *keeper) {
			mesh.Host("a").Crash()
			k.pollFor(mesh, 5*time.Second)
			restart(k.host, sim.NewDisk())
			mesh.Host("a").Start()
		},
	} {
		mesh := newCrowd()
		want, k := alternate(t, mesh, 300), &keeper{host: mesh.Host("c")}
		mishap(mesh, k)
		k.pollFor(mesh, 10*time.Second)
		if got := consumedOf(mesh); len(k.texts) != len(want) || !slices.Equal(got, want) {
			t.Errorf("%s: the agent got %d of %d messages, and %d are called consumed", name, len(k.texts), len(want), len(got))
		}
	}
}

// Such an agent joins all but eight of the gaps that it has been given, and confirms one message at a time.
func TestGapsThatAnAgentJoinsDoubtNothingThatItsHostHandedOver(t *testing.T) {
	mesh := newCrowd()
	want, c := alternate(t, mesh, 20), mesh.Host("c")
	port := holdUnconfirmed(mesh, c)
	mesh.Run(time.Second)
	given := port.Cursor()[0]
	for n := range given.Sequence {
		at := mailbox.Position{Stream: given.Stream, Mark: given.Keep(8).Through(n + 1)}
		c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm([]mailbox.Position{at}) })
		mesh.Run(20 * time.Millisecond)
	}
	if got := consumedOf(mesh); !slices.Equal(got, want) {
		t.Errorf("these are called consumed: %v", got)
	}
}

func TestConsumedReceiptsComeHoweverManyMessagesExpiredBetween(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	want, k := alternate(t, mesh, 9000), &keeper{host: mesh.Host("c")}
	k.pollFor(mesh, 20*time.Second)
	if got := consumedOf(mesh); !slices.Equal(got, want) {
		t.Errorf("the agent got %d of %d messages, and %d are called consumed", len(k.texts), len(want), len(got))
	}
}

func TestMessageThatItsAgentCannotTakeYetStillExpiresAndIsWithheld(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	r, full := &reader{}, true
	c.Do(func(n *node.Node) {
		n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				if !full {
					r.story = append(r.story, tell(d)...)
				}
			}
			return !full
		}, func(error) {}).Receive()
	})
	postBrief(t, b, fromThere(1), 1, "expires")
	mustPost(t, a, toHere(1), 1, "revoked")
	mustPost(t, b, fromThere(1), 2, "lasts")
	mesh.Run(5 * time.Second)
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Drop(a.ID)
		draft.Hosts[a.ID].Revoked = true
	})
	mesh.Run(time.Second)
	full = false
	mesh.Run(time.Second)
	slices.Sort(r.story)
	r.want(t, "gap", "gap", "lasts")
}

// The host stops before its disk has the message, and its agent sends that again behind a short one of another session.
func TestMessageThatItsHostNeverWroteIsNotGivenUpEarly(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	backup := a.Disk.Copy()
	a.Node.Env.Disk = &stuckDisk{Disk: a.Node.Env.Disk}
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	rotate(t, mesh, a)
	restart(a, backup)
	mesh.Run(2 * time.Second)
	r := read(mesh, c, here)
	postBrief(t, a, toHere(2), 1, "short")
	mesh.Run(2 * time.Second)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	r.want(t, "short", "open")
}

func TestStalledReceiversLeaveRoomForTheOtherAgentsOfTheirHost(t *testing.T) {
	body := sim.Layout("a-b")
	const senders, stalled = 30, 4
	for i := range senders + stalled {
		body.Agents = append(body.Agents, manifest.Agent{Name: "agent" + strings.Repeat("x", i+1), Host: manifest.HostID(min(i/senders, 1))})
	}
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	a, b := mesh.Host("a"), mesh.Host("b")
	b.Node.Mailbox.Limits.BoxBytes = 2 << 20
	for to := range mailbox.AgentID(stalled) {
		to += 2 + senders
		b.Do(func(n *node.Node) {
			n.Mailbox.Attach(to, func(mailbox.Update) bool { return true }, func(error) {}).Receive()
		})
		for from := range mailbox.AgentID(senders) {
			for n := range uint64(40) {
				mustPost(t, a, mailbox.Stream{From: from + 2, To: to, Session: 1}, n+1, strings.Repeat("x", 3000))
			}
		}
		mesh.Run(5 * time.Second)
	}
	r := read(mesh, b, 1)
	mustPost(t, a, mailbox.Stream{To: 1, Session: 1}, 1, strings.Repeat("open", 800))
	mesh.Run(2 * time.Second)
	if len(r.texts) != 1 {
		t.Errorf("the agent got %d messages, and the inbox holds %d bytes", len(r.texts), b.Node.Mailbox.Usage().Inbox)
	}
}

func TestSenderWhoseHostLosesItsDiskLaterIsStillToldWhatWasConsumed(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	const gaps, last = 2000, 4001 // Nearly as many as a session may have.
	want := alternate(t, mesh, gaps)
	k.pollFor(mesh, 10*time.Second)
	mustPost(t, a, toHere(1), last, "lasts")
	k.pollFor(mesh, 2*time.Second)
	restart(a, sim.NewDisk())
	mesh.Run(3 * time.Second)
	for n := range uint64(last) {
		mustPost(t, a, toHere(1), n+1, "again")
	}
	if got := consumedOf(mesh); !slices.Equal(got, append(want, last)) {
		t.Errorf("%d of %d are called consumed", len(got), len(want)+1)
	}
}

func TestCursorAloneTellsOfTheMessagesBetweenItsLastGaps(t *testing.T) {
	tooltest.Slow(t)
	mesh, want := confirmUnheard(t, true)
	if got := consumedOf(mesh); len(got) < 2048 || !slices.Equal(got, want[len(want)-len(got):]) {
		t.Errorf("%d of %d messages are called consumed", len(got), len(want))
	}
}

// confirmUnheard has the receiver confirm messages between 3,000 gaps, while their sender's host is down.
func confirmUnheard(t *testing.T, loseDisk bool) (*sim.Mesh, []uint64) {
	t.Helper()
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	want := alternate(t, mesh, 3000)
	a.Crash()
	if k.pollFor(mesh, 10*time.Second); loseDisk {
		restart(k.host, sim.NewDisk())
	}
	a.Start()
	if k.pollFor(mesh, 10*time.Second); len(k.texts) != len(want) {
		t.Errorf("the agent got %d of %d messages", len(k.texts), len(want))
	}
	return mesh, want
}

// Version 3's library joins all but 8 gaps.
func TestAfterARestartOnlyMessagesWithinAJoinedGapAreNotKnownToBeConsumed(t *testing.T) {
	mesh, want := confirmAsVersion3(t, true)
	if got := consumedOf(mesh); !slices.Equal(got, want[len(want)-8:]) {
		t.Errorf("%d of %d confirmed messages are called consumed", len(got), len(want))
	}
}

func confirmAsVersion3(t *testing.T, restarted bool) (*sim.Mesh, []uint64) {
	t.Helper()
	mesh := newCrowd()
	want, c := alternate(t, mesh, 20), mesh.Host("c")
	if restarted {
		restart(c, nil)
	}
	port := holdUnconfirmed(mesh, c)
	mesh.Run(5 * time.Second)
	given := port.Cursor()[0]
	given.Mark = given.Keep(8)
	c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm([]mailbox.Position{given}) })
	return mesh, want
}

// The status for message 25 is on its way as the agent repeats the others, of which its host has just lost all but two.
func TestStatusThatCrossesRepeatsTellsEveryGapApart(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	postBrief(t, a, toHere(1), 1, "expires")
	mustPost(t, a, toHere(1), 2, "lasts")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	postBetweenGaps(t, mesh)
	k.pollFor(mesh, time.Second)
	want := consumedOf(mesh)
	mustPost(t, a, toHere(1), 25, "lasts")
	mesh.Run(time.Second)
	restart(a, backup)
	mesh.Run(5 * time.Second)
	mesh.Link(a.ID, mesh.Host("b").ID).Delay = 600 * time.Millisecond
	k.pollFor(mesh, 400*time.Millisecond)
	for n := uint64(3); n <= 24; n++ {
		mustPost(t, a, toHere(1), n, "again")
	}
	if got := consumedOf(mesh); len(want) != 12 || !slices.Equal(got, want) {
		t.Errorf("%v were consumed, and %v are called so", want, got)
	}
}
