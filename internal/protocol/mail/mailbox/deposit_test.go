package mailbox_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// depositAtC has messages in two alternating sessions acknowledged at c, and moves their receiver to b, which is down.
func depositAtC(t *testing.T, expiry time.Duration, texts ...string) (mesh *sim.Mesh, a, c *sim.Host, k *keeper) {
	t.Helper()
	mesh = newTriangle()
	a, c, k = mesh.Host("a"), mesh.Host("c"), &keeper{host: mesh.Host("b")}
	k.host.Crash()
	for n, text := range texts {
		if err := post(a, toHere(uint64(n%2+1)), uint64(n/2+1), text, expiry); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Run(3 * time.Second)
	move(t, mesh, here, k.host)
	return mesh, a, c, k
}

func wantNoPayloads(t *testing.T, h *sim.Host) {
	t.Helper()
	h.Disk.Scan(rows.In.Runs, nil, func(key, _ []byte) bool {
		t.Errorf("the disk of %s still has the row %x", h.Name, key)
		return true
	})
}

func TestAcknowledgedMessagesOfAMovedReceiverOutliveTheirSendersDisk(t *testing.T) {
	large := strings.Repeat("x", 100<<10)
	for _, repeated := range []bool{false, true} {
		mesh, a, c, k := depositAtC(t, long, "one", "two", large, "four")
		restart(a, sim.NewDisk())
		if mesh.Run(2 * time.Second); repeated {
			mustPost(t, a, toHere(1), 1, "one")
		}
		restart(a, nil)
		mustPost(t, a, toHere(3), 1, "five")
		k.host.Start()
		k.pollFor(mesh, 30*time.Second)
		k.wantMarks(t, "^~one", "~two", "~"+large, "~four", "^five")
		wantNoPayloads(t, c)
	}
}

// They are more than a receiver's host waits for, and their list alone is over 128 KiB.
func TestDepositBringsBackALargeBacklog(t *testing.T) {
	tooltest.Slow(t)
	var texts []string
	for n := range 4000 {
		texts = append(texts, fmt.Sprintf("%600d", n))
	}
	for _, keeperRestarts := range []bool{false, true} {
		mesh, a, c, k := depositAtC(t, long, texts...)
		if mesh.Run(5 * time.Second); keeperRestarts {
			restart(c, nil)
		}
		restart(a, sim.NewDisk())
		k.host.Start()
		k.pollFor(mesh, time.Minute)
		if !slices.Equal(k.texts, texts) {
			t.Errorf("the agent got %d of %d, with a gap at %d", len(k.texts), len(texts), slices.Index(k.story, "gap"))
		}
		wantNoPayloads(t, c)
	}
}

func TestDepositJoinsWhatARestoredDiskHasAndGoesAheadOfNewMessages(t *testing.T) {
	tooltest.Slow(t)
	for _, disk := range []string{"new", "with the first consumed", "with the first waiting"} {
		for _, then := range []string{"nothing", "a new message", "that and a restart"} {
			t.Run(disk+", "+then, func(t *testing.T) {
				mesh := newTriangle()
				a, c, backup := mesh.Host("a"), mesh.Host("c"), sim.NewDisk()
				k, want := &keeper{host: c}, []string{"hello", "one", "two", "three"}
				mustPost(t, a, toHere(1), 1, "hello")
				if mesh.Run(time.Second); disk == "with the first waiting" {
					backup = a.Disk.Copy()
				}
				if k.pollFor(mesh, 2*time.Second); disk == "with the first consumed" {
					backup = a.Disk.Copy()
				}
				mustPost(t, a, toHere(1), 2, "one")
				mustPost(t, a, toHere(2), 1, "two")
				mustPost(t, a, toHere(1), 3, "three")
				mesh.Run(3 * time.Second)
				k.host = mesh.Host("b")
				k.host.Crash()
				move(t, mesh, here, k.host)
				c.Crash()
				if restart(a, backup); then != "nothing" {
					mustPost(t, a, toHere(3), 1, "four")
					want = append(want, "four")
				}
				mesh.Run(2 * time.Second)
				c.Start()
				if mesh.Run(5 * time.Second); then == "that and a restart" {
					restart(a, nil)
				}
				k.host.Start()
				k.pollFor(mesh, 30*time.Second)
				k.wantTexts(t, want...)
				wantNoPayloads(t, c)
			})
		}
	}
}

func TestDepositGoesBehindNoMessageThatHasLeft(t *testing.T) {
	mesh, a, c, k := depositAtC(t, long, "open")
	c.Crash()
	restart(a, sim.NewDisk())
	k.host.Start()
	postUntil(t, mesh, a, toHere(3), "close", long, mailbox.Acknowledged)
	c.Start()
	mesh.Run(30 * time.Second)
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "gap", "close")
}

func TestDepositRevivesNothingThatHasExpiredOrIsConsumed(t *testing.T) {
	mesh, a, c, k := depositAtC(t, 10*time.Second, "open")
	c.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(8 * time.Second)
	c.ClockError = -8 * time.Second
	k.host.Start()
	c.Start()
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "gap")
	wantNoPayloads(t, c)

	mesh, a, _, k = depositAtC(t, long, "open")
	k.host.Start()
	k.pollFor(mesh, 2*time.Second)
	k.want(t, "open?")
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "open?")
}

func TestDepositThatItsKeeperHasAlteredIsNotDelivered(t *testing.T) {
	mesh, a, c, k := depositAtC(t, long, "open")
	c.Crash()
	key := rows.Stream{To: here}.Key()
	c.Disk.Put(rows.In.Runs, key, bytes.Replace(c.Disk.Get(rows.In.Runs, key), []byte("open"), []byte("shut"), 1))
	restart(a, sim.NewDisk())
	c.Start()
	k.host.Start()
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "gap")
}

// Each of two lost disks has met another neighbour, and the third disk hears of the later one first.
func TestDepositOvertakesNothingThatAnotherLostDiskHasSent(t *testing.T) {
	mesh, a, c, k := depositAtC(t, long, "open")
	c.Crash()
	restart(a, sim.NewDisk())
	k.host.Start()
	postUntil(t, mesh, a, toHere(3), "close", long, mailbox.Acknowledged)
	k.pollFor(mesh, 5*time.Second)
	restart(a, sim.NewDisk())
	mesh.Run(3 * time.Second)
	c.Start()
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "close", "gap")
}

func TestDepositFromBeforeAnotherMoveBringsNothingConsumedBack(t *testing.T) {
	mesh, a, c, k := depositAtC(t, long, "open")
	c.Crash()
	k.host.Start()
	k.pollFor(mesh, 6*time.Second)
	k.want(t, "open?")
	restart(a, sim.NewDisk())
	move(t, mesh, here, a)
	c.Start()
	cursorless := read(mesh, a, here)
	if mesh.Run(30 * time.Second); len(cursorless.texts) > 0 {
		t.Errorf("the agent got %q again", cursorless.texts)
	}
}

// The old host is a little slower to hear of the new start than the receiver's.
func TestMessageThatIsSentJustAfterALostDiskWaitsForTheDeposit(t *testing.T) {
	for _, cutOff := range []time.Duration{0, 5 * time.Second} {
		mesh, a, c, k := depositAtC(t, long, "open")
		a.Crash()
		k.host.Start()
		mesh.Run(time.Second)
		mesh.Partition(a.ID)
		restart(a, sim.NewDisk())
		mustPost(t, a, toHere(3), 1, "close")
		mesh.Run(cutOff)
		c.Pause()
		mesh.Heal()
		mesh.RunUntil(10*time.Second, func() bool { _, known := a.Node.Env.Presence.Newest(k.host.ID); return known })
		mesh.Run(500 * time.Millisecond)
		c.Resume()
		k.pollFor(mesh, 30*time.Second)
		k.wantTexts(t, "open", "close")
	}
}

func TestMessageForAMovedReceiverWaitsOnlyForTheOldHostsAnswer(t *testing.T) {
	for down, most := range map[bool]time.Duration{false: time.Second, true: 4 * time.Second} {
		mesh, a, c, k := depositAtC(t, long)
		if k.host.Start(); down {
			c.Crash()
		}
		restart(a, nil)
		mesh.Run(3 * time.Second)
		mustPost(t, a, toHere(1), 1, "open")
		k.pollFor(mesh, most)
		k.wantTexts(t, "open")
	}
}

func TestDepositsOfManyPairsAllComeBack(t *testing.T) {
	tooltest.Slow(t)
	const senders = 300
	mesh := newTriangle()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("b")}
	amend(t, mesh, func(draft *manifest.Draft) {
		for n := range senders {
			draft.Agents = append(draft.Agents, manifest.Agent{Name: fmt.Sprint("sender-", n), Host: a.ID})
		}
	})
	k.host.Crash()
	for n := range mailbox.AgentID(senders) {
		mustPost(t, a, mailbox.Stream{From: there + 1 + n, To: here, Session: 1}, 1, "open")
	}
	mesh.Run(3 * time.Second)
	move(t, mesh, here, k.host)
	restart(a, sim.NewDisk())
	k.host.Start()
	if k.pollFor(mesh, 20*time.Second); len(k.texts) != senders {
		t.Errorf("the agent got %d of %d", len(k.texts), senders)
	}
}

func TestDepositThatIsLostWithItsChannelIsMadeAgain(t *testing.T) {
	tooltest.Slow(t)
	for _, restarted := range []string{"a", "c"} {
		mesh := newTriangle()
		a, c, k := mesh.Host("a"), mesh.Host("c"), &keeper{host: mesh.Host("b")}
		postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
		k.host.Crash()
		mesh.Partition(c.ID)
		move(t, mesh, here, k.host)
		mustPost(t, a, toHere(1), 2, "secret")
		mesh.Run(time.Second)
		restart(mesh.Host(restarted), nil)
		mesh.Heal()
		mesh.Run(8 * time.Second)
		wantErased(t, c, "secret")
		restart(a, sim.NewDisk())
		k.host.Start()
		k.pollFor(mesh, 30*time.Second)
		k.wantTexts(t, "open")
	}
}

// Damage takes every trace of the first message, so the outbox is no beginning of the deposit.
func TestDepositPutsNothingBehindALaterMessageOfItsLife(t *testing.T) {
	for _, consumed := range []bool{false, true} {
		mesh, a, c, k := depositAtC(t, long, "open", "close")
		c.Crash()
		if loseRow(a, rows.Out.Runs, 0, rows.Out.List, rows.Out.Streams); consumed {
			k.host.Start()
			k.pollFor(mesh, 10*time.Second)
		}
		c.Start()
		mesh.Run(2 * time.Second)
		k.host.Start()
		k.pollFor(mesh, 30*time.Second)
		k.wantTexts(t, "close")
	}
}

// On the new disk the agent goes on in its second session, and skips "two".
func TestDepositMarksWhatFollowsAMessageThatTheOutboxHasSkipped(t *testing.T) {
	mesh, a, c, k := depositAtC(t, long, "one", "two", "three")
	c.Crash()
	restart(a, sim.NewDisk())
	a.Do(func(n *node.Node) {
		_, _, err := n.Mailbox.Send(mailbox.Batch{Stream: toHere(2), First: 2, Skip: 1, Payloads: tooltest.Must(mailbox.Pack([][]byte{[]byte("four")})), Expiry: long})
		tooltest.Must(0, err)
	})
	c.Start()
	mesh.Run(2 * time.Second)
	restart(a, nil)
	k.host.Start()
	k.pollFor(mesh, 30*time.Second)
	k.wantMarks(t, "^~one", "^~three", "gap?", "^~four")
}

func wantErased(t *testing.T, h *sim.Host, text string) {
	t.Helper()
	h.Disk.Scan(rows.In.Runs, nil, func(_, row []byte) bool {
		if bytes.Contains(row, []byte(text)) {
			t.Errorf("the old host still has %q", text)
		}
		return true
	})
}

func TestDepositIsErasedOnceTheNewHostHasItsMessages(t *testing.T) {
	mesh, _, c, k := depositAtC(t, long, "open", "close")
	k.host.Start()
	mesh.Run(12 * time.Second)
	wantErased(t, c, "open")
}

func expireInADeposit(t *testing.T, newHostAway bool) {
	mesh := newTriangle()
	a, b := mesh.Host("a"), mesh.Host("b")
	postUntil(t, mesh, a, toHere(1), "brief", 5*time.Second, mailbox.Acknowledged)
	if postUntil(t, mesh, a, toHere(2), "lasting", long, mailbox.Acknowledged); newHostAway {
		b.Crash()
	}
	move(t, mesh, here, b)
	mesh.Run(20 * time.Second)
	wantErased(t, mesh.Host("c"), "brief")
}

// The receiver has moved to its sender's host, so the deposit is the only other copy.
func TestDepositStaysWhileOneDiskHasBothBoxes(t *testing.T) {
	for _, lostWithItsChannel := range []bool{false, true} {
		mesh := newTriangle()
		a, c := mesh.Host("a"), mesh.Host("c")
		if postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged); lostWithItsChannel {
			c.Crash()
		}
		move(t, mesh, here, a)
		c.Start()
		mesh.Run(15 * time.Second)
		restart(a, sim.NewDisk())
		k := &keeper{host: a}
		k.pollFor(mesh, 15*time.Second)
		k.wantTexts(t, "open")
	}
}
