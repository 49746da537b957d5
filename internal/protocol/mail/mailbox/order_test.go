package mailbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// keeper is a receiving agent that never loses its cursor. Each poll is one plain Receive call.
type keeper struct {
	host   *sim.Host
	cursor []mailbox.Position
	reader
}

func (k *keeper) poll() {
	k.host.Do(func(n *node.Node) {
		if n.Mailbox.Confirm(k.cursor) != nil {
			return
		}
		port := n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				k.note(d)
			}
			return true
		}, func(error) {})
		port.Receive()
		port.Tell()
		k.cursor = port.Cursor()
		_ = n.Mailbox.Confirm(k.cursor)
		port.Close()
	})
}

func (k *keeper) pollFor(mesh *sim.Mesh, d time.Duration) {
	for end := mesh.Now() + d; mesh.Now() < end; mesh.Run(500 * time.Millisecond) {
		k.poll()
	}
}

// A backup of the sender is restored, and its key is rotated.
func TestRestoreUnderANewKeyKeepsOrder(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		mesh.Partition(a.ID)
		mustPost(t, a, mailbox.Stream{To: here, Session: 1}, 1, "open")
		mesh.Run(3 * time.Second)
		backup := a.Disk.Copy()
		restart(a, sim.NewDisk())
		mesh.Heal()
		mesh.Run(5 * time.Second)
		mustPost(t, a, mailbox.Stream{To: here, Session: 2}, 1, "close")
		k.pollFor(mesh, 5*time.Second)
		if rotated {
			rotate(t, mesh, a)
		}
		restart(a, backup)
		k.pollFor(mesh, 10*time.Second)
		if !slices.Equal(k.texts, []string{"close"}) {
			t.Errorf("rotated %v: the agent got %q", rotated, k.texts)
		}
	}
}

func toHere(n uint64) mailbox.Stream { return mailbox.Stream{To: here, Session: n} }

func postBrief(t *testing.T, h *sim.Host, stream mailbox.Stream, first uint64, text string) {
	t.Helper()
	if err := post(h, stream, first, text, 2*time.Second); err != nil {
		t.Fatal(err)
	}
}

// The old key's incarnations were numbered by a clock that was far ahead.
func TestNewKeyFollowsTheOldWhateverTheirClocksSaid(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	a.ClockError = 10 * time.Minute
	restart(a, nil)
	mustPost(t, a, toHere(1), 1, "first")
	k.pollFor(mesh, 3*time.Second)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	rotate(t, mesh, a)
	a.ClockError = 0
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	k.pollFor(mesh, 10*time.Second)
	restart(a, backup)
	restart(k.host, sim.NewDisk())
	k.pollFor(mesh, 10*time.Second+mailbox.ResendGrace)
	k.want(t, "first", "close?", "gap")
}

func TestAcknowledgedMessageKeepsItsPlaceThoughItsSenderLosesDiskAndKey(t *testing.T) {
	tooltest.Slow(t)
	for wait, want := range map[time.Duration][]string{3 * time.Second: {"open", "close"}, 20 * time.Second: {"gap", "close"}} {
		for _, restarted := range []bool{false, true} {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			mustPost(t, a, toHere(1), 1, "open")
			mesh.Run(3 * time.Second)
			rotate(t, mesh, a)
			restart(a, sim.NewDisk())
			mustPost(t, a, toHere(2), 1, "close")
			k.pollFor(mesh, time.Second)
			if restarted {
				restart(k.host, nil)
			}
			k.pollFor(mesh, wait)
			mustPost(t, a, toHere(1), 1, "open")
			k.pollFor(mesh, 15*time.Second)
			for i := range k.story {
				k.story[i] = strings.TrimSuffix(k.story[i], "?")
			}
			k.want(t, want...)
		}
	}
}

func TestUrgentMessageDoesNotExpireBehindOneThatIsMissing(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(3 * time.Second)
	rotate(t, mesh, a)
	restart(a, sim.NewDisk())
	r := read(mesh, c, here)
	mesh.Run(time.Second)
	postBrief(t, a, toHere(2), 1, "close")
	mesh.Run(2 * time.Second)
	r.want(t, "gap", "close")
}

// The messages come again in other batches than the first time.
func TestMissingMessagesComeAgainInAnyPieces(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	send := func(first, skip uint64, texts ...string) {
		var raw [][]byte
		for _, text := range texts {
			raw = append(raw, []byte(text))
		}
		payloads, err := mailbox.Pack(raw)
		a.Do(func(n *node.Node) {
			_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: first, Skip: skip, Payloads: payloads, Expiry: long})
		})
		if err != nil {
			t.Fatal(err)
		}
		mesh.Run(time.Second)
	}
	send(1, 0, "1", "2", "3")
	send(4, 0, "4", "5")
	mustPost(t, a, toHere(2), 1, "later")
	mesh.Run(time.Second)
	rotate(t, mesh, a)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "later")
	send(2, 1, "2")
	send(3, 0, "3", "4")
	send(5, 0, "5", "6")
	a.Crash()
	restart(c, nil)
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap", "2?", "3?", "4?", "5?", "later?", "6?")
}

// The sender's disk is from before "open" expired, and its clock goes back so far that it seems alive.
func TestExpiredMessageThatComesBackToLifeFollowsNoLaterOne(t *testing.T) {
	for _, disk := range []*sim.Disk{nil, sim.NewDisk()} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		k.host.Crash()
		postBrief(t, a, toHere(1), 1, "open")
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(time.Second)
		backup := a.Disk.Copy()
		mesh.Run(2 * time.Second)
		k.host.Start()
		k.pollFor(mesh, 2*time.Second)
		a.ClockError = -4 * time.Second
		restart(a, backup)
		restart(k.host, disk)
		k.pollFor(mesh, 5*time.Second)
		k.want(t, "gap", "close?")
	}
}

func TestGapStandsWhereItsMessageWouldHave(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(mesh *sim.Mesh, a, c *sim.Host)
	}{
		"the receiver is away":       {},
		"its host restarts":          {after: func(_ *sim.Mesh, _, c *sim.Host) { restart(c, nil) }},
		"its host alone is left":     {after: func(_ *sim.Mesh, a, c *sim.Host) { a.Crash(); restart(c, nil) }},
		"its host loses its disk":    {after: func(_ *sim.Mesh, _, c *sim.Host) { restart(c, sim.NewDisk()) }},
		"the sender is cut off":      {before: func(mesh *sim.Mesh, a, _ *sim.Host) { mesh.Partition(a.ID) }},
		"the sender's host restarts": {func(mesh *sim.Mesh, a, _ *sim.Host) { mesh.Partition(a.ID) }, func(_ *sim.Mesh, a, _ *sim.Host) { restart(a, nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			sender, receiver := mesh.Host("a"), mesh.Host("c")
			if c.before != nil {
				c.before(mesh, sender, receiver)
			}
			mustPost(t, sender, toHere(1), 1, "first")
			postBrief(t, sender, toHere(2), 1, "expires")
			mustPost(t, sender, toHere(3), 1, "second")
			mustPost(t, sender, toHere(2), 2, "third")
			postBrief(t, sender, toHere(1), 2, "expires")
			mustPost(t, sender, toHere(3), 2, "fourth")
			mesh.Run(4 * time.Second)
			if c.after != nil {
				c.after(mesh, sender, receiver)
			}
			mesh.Heal()
			r := read(mesh, receiver, here)
			mesh.Run(10 * time.Second)
			if got := strings.ReplaceAll(strings.Join(r.story, " "), "?", ""); got != "first gap second third gap fourth" {
				t.Errorf("the agent got %s", got)
			}
		})
	}
}

func TestMessageWhoseRowIsLostLeavesAGapInItsPlace(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	c.Crash()
	for n, text := range []string{"first", "lost", "second"} {
		mustPost(t, a, toHere(uint64(n+1)), 1, text)
	}
	mesh.Run(time.Second)
	a.Do(func(n *node.Node) {
		n.Env.Disk.Delete(mailbox.PayloadTables[0], []byte{7: 2})
		n.Env.Disk.Sync(func(error) {})
	})
	mesh.Run(time.Second)
	restart(a, nil)
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5*time.Second + mailbox.ResendGrace)
	r.want(t, "first?", "gap", "second?")
}

// The receiver's old disk has a copy from before the sender's host lost the message, and took it anew behind another.
func TestStaleCopyOnAnOldDiskMakesNoGap(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "status")
	mesh.Run(time.Second)
	backup := k.host.Disk.Copy()
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "close")
	k.pollFor(mesh, 2*time.Second)
	mustPost(t, a, toHere(1), 1, "status")
	mesh.Run(time.Second)
	restart(k.host, backup)
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "close", "status?")
}

// With a neighbour to tell it, the host starts again at once under a higher number. Without, it goes on below its old one.
func TestRestoredMessageFollowsNoLaterOneThoughItsHostsClockWentBack(t *testing.T) {
	for _, told := range []bool{false, true} {
		for seed := range uint64(8) {
			mesh, a, b := newTinyPair(seed)
			b.Crash()
			mustPost(t, a, mailbox.Stream{To: 1, Session: 1}, 1, "open")
			mesh.Run(time.Second)
			backup := a.Disk.Copy()
			restart(a, sim.NewDisk())
			b.Start()
			mustPost(t, a, mailbox.Stream{To: 1, Session: 2}, 1, "close")
			read(mesh, b, 1)
			mesh.Run(2 * time.Second)
			b.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
			mesh.Run(time.Second)
			a.Crash()
			if !told {
				restart(b, nil)
			}
			r := read(mesh, b, 1)
			a.ClockError, a.SyncTime = -time.Minute, time.Second
			restart(a, backup)
			mesh.Run(3 * time.Second)
			mustPost(t, a, mailbox.Stream{To: 1, Session: 3}, 1, "status")
			mesh.Run(2*time.Second + mailbox.ResendGrace)
			r.want(t, "gap", "status")
		}
	}
}

// Nobody remembers the sender's first incarnation, so its second has a lower number.
func TestBackupFollowsNothingFromAHostThatHasLostCount(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	mustPost(t, a, mailbox.Stream{To: 1, Session: 1}, 1, "first")
	mesh.Run(time.Second)
	b.Crash()
	mustPost(t, a, mailbox.Stream{To: 1, Session: 1}, 2, "open")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	a.ClockError = -time.Hour
	restart(a, sim.NewDisk())
	b.Start()
	r := read(mesh, b, 1)
	mustPost(t, a, mailbox.Stream{To: 1, Session: 2}, 1, "close")
	mesh.Run(5 * time.Second)
	a.ClockError = 0
	restart(a, backup)
	mesh.Run(5*time.Second + mailbox.ResendGrace)
	r.want(t, "first?", "close", "gap")
}

// The agent had "close" long ago, and its host has forgotten that. The copy that is sent again says nothing of what the agent has passed.
func TestCursorTellsTheOrderThoughWhatItConfirmsHasBeenSentAgain(t *testing.T) {
	for _, openFirst := range []bool{true, false} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		disk, want := sim.NewDisk(), []string{"close", "hello", "open"}
		if openFirst {
			k.host.Crash()
			mustPost(t, a, toHere(1), 1, "open")
			mesh.Run(time.Second)
			disk, want[2] = a.Disk.Copy(), "gap"
			restart(a, sim.NewDisk())
			k.host.Start()
		}
		mustPost(t, a, toHere(2), 1, "close")
		if openFirst {
			mustPost(t, a, toHere(2), 2, "hello")
		} else {
			mustPost(t, a, toHere(3), 1, "hello")
		}
		k.pollFor(mesh, 2*time.Second)
		restart(k.host, sim.NewDisk())
		restart(a, disk)
		if !openFirst {
			mustPost(t, a, toHere(1), 1, "open")
		}
		mesh.Run(2 * time.Second)
		restart(a, nil)
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(2 * time.Second)
		k.pollFor(mesh, 2*time.Second+mailbox.ResendGrace)
		k.want(t, want...)
	}
}

// A message that the agent knows only as a gap is sent again, in a later life than one that waits.
func TestCopyOfAMissedMessageOvertakesNothing(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "first")
	postBrief(t, a, toHere(2), 1, "missed")
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, time.Second)
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(3), 1, "open")
	mesh.Run(5 * time.Second)
	restart(a, nil)
	mustPost(t, a, toHere(2), 1, "missed")
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "first", "gap", "open")
}

// The receiver's host has forgotten that "close" was consumed, and takes "open" from a backup. Then a copy of "close" joins the queue.
func TestRestoredMessageFollowsNoLaterOneThoughACopyOfThatWaitsBehindIt(t *testing.T) {
	for _, witness := range []string{"a cursor", "a cursor with no lives", "the sender's host", "the sender's host, before a restart"} {
		t.Run(witness, func(t *testing.T) {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			k.host.Crash()
			mustPost(t, a, toHere(1), 1, "open")
			mesh.Run(time.Second)
			withOpen := a.Disk.Copy()
			restart(a, sim.NewDisk())
			mustPost(t, a, toHere(2), 1, "close")
			mesh.Run(time.Second)
			withClose := a.Disk.Copy()
			k.host.Start()
			k.pollFor(mesh, 5*time.Second)
			latest := a.Disk.Copy()

			restart(k.host, sim.NewDisk())
			for _, disk := range []*sim.Disk{withOpen, withClose} {
				restart(a, disk)
				mesh.Run(3 * time.Second)
			}
			if witness == "a cursor with no lives" {
				k.cursor[0].Life = 0
			} else if witness != "a cursor" {
				restart(a, latest)
				restart(k.host, nil)
				mesh.Run(5 * time.Second)
			}
			if witness == "the sender's host, before a restart" {
				restart(k.host, nil)
			}
			k.pollFor(mesh, 20*time.Second)
			k.want(t, "close?", "gap")
		})
	}
}

// An agent may confirm one session ahead of another. Its host gave it both in order, so neither was overtaken.
func TestConfirmingALaterLifeFirstMakesNoGap(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		mesh := newCrowd()
		a, c := mesh.Host("a"), mesh.Host("c")
		mustPost(t, a, toHere(1), 1, "open")
		mesh.Run(time.Second)
		restart(a, nil)
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(3 * time.Second)
		k := &keeper{host: c}
		c.Do(func(n *node.Node) {
			port := n.Mailbox.Attach(here, func(mailbox.Update) bool { return true }, func(error) {})
			port.Receive()
			port.Tell()
			k.cursor = slices.DeleteFunc(port.Cursor(), func(at mailbox.Position) bool { return at.Session == 1 })
			port.Close()
			_ = n.Mailbox.Confirm(k.cursor)
			n.Mailbox.Sync(func(error) {})
		})
		mesh.Run(3 * time.Second)
		if restarted {
			restart(c, nil)
		}
		k.pollFor(mesh, 5*time.Second)
		k.want(t, "open?")
	}
}

// The sender's host meets only its neighbour between the loss of its disk and its restart, and the receiver last heard of it many starts ago.
func TestMessageThatIsQueuedOnANewDiskOutlivesARestart(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 4*time.Second)
	restart(k.host, sim.NewDisk())
	k.host.Crash()
	for session := range uint64(40) {
		restart(a, nil)
		postBrief(t, a, mailbox.Stream{To: there, Session: session + 1}, 1, "for another")
		mesh.Run(2 * time.Second)
	}
	restart(a, sim.NewDisk())
	mesh.Run(5 * time.Second)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(5 * time.Second)
	restart(a, nil)
	k.host.Start()
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "hello", "open?")
}

func TestQueuedMessageOutlivesMoreRestartsThanAHostRemembers(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 4*time.Second)
	k.host.Crash()
	for session := range uint64(600) {
		restart(a, nil)
		if postBrief(t, a, mailbox.Stream{To: there, Session: 1}, session+1, "for another"); session == 300 {
			mustPost(t, a, toHere(2), 1, "open")
		}
		mesh.Run(time.Second)
	}
	k.host.Start()
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "hello", "open?")
}

// Nobody can tell this disk from a backup. Only the agent's repeat, at any time before the gap, shows that the message is still wanted.
func TestMessageFromALifeThatMetNobodyComesIfItIsSentAgain(t *testing.T) {
	for name, each := range map[string]struct {
		reads, repeats bool
		after          time.Duration
		want           string
	}{
		"never":                  {reads: true, want: "gap"},
		"at once":                {true, true, 0, "open?"},
		"while the reader waits": {true, true, 8 * time.Second, "open?"},
		"before a reader comes":  {false, true, time.Minute, "open?"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			mustPost(t, a, toHere(1), 1, "hello")
			k.pollFor(mesh, 4*time.Second)
			mesh.Partition(a.ID)
			restart(a, sim.NewDisk())
			mustPost(t, a, toHere(2), 1, "open")
			mesh.Run(time.Second)
			restart(a, nil)
			mesh.Heal()
			if each.reads {
				k.pollFor(mesh, each.after)
			} else {
				mesh.Run(each.after)
			}
			if each.repeats {
				mustPost(t, a, toHere(2), 1, "open")
			}
			k.pollFor(mesh, 20*time.Second)
			k.want(t, "hello", each.want)
		})
	}
}

// The cursor's turn is at its highest, and its era is one that no manifest has.
func TestCursorsLifeRisesAndKeepsTheOrderAfterItsTurnsRunOut(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	k.cursor[0].Life |= 0xffff << 32
	mesh.Partition(a.ID)
	restart(a, nil)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	backup, before := a.Disk.Copy(), k.cursor[0].Life
	restart(a, sim.NewDisk())
	mesh.Heal()
	mustPost(t, a, toHere(3), 1, "close")
	k.pollFor(mesh, 5*time.Second)
	restart(k.host, sim.NewDisk())
	restart(a, backup)
	mustPost(t, a, toHere(4), 1, "last")
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "hello", "close", "gap", "last")
	if lives := []uint64{before, k.cursor[1].Life, k.cursor[len(k.cursor)-1].Life}; !slices.IsSorted(lives) || len(slices.Compact(lives)) < 3 {
		t.Errorf("the cursor's lives were %x", lives)
	}
}

func TestMessageBehindTheExpiredFirstOfItsLifeOutlivesItsSendersDisk(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	mesh.Run(time.Second)
	restart(a, nil)
	postBrief(t, a, toHere(1), 2, "expires")
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(5 * time.Second)
	restart(a, sim.NewDisk())
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "hello", "gap", "open")
}

func TestMessageThatComesTooLateIsNotAcknowledged(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	mesh.Heal()
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(5 * time.Second)
	restart(a, backup)
	for range 2 {
		mesh.Run(5 * time.Second)
		if got := statesOf(mesh, a, toHere(1), 1); !slices.Equal(got, []mailbox.State{mailbox.Queued}) {
			t.Errorf("its state is %v", got)
		}
		restart(k.host, nil)
	}
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "close?", "gap")
}

// "close" gets its place from a repeat on a new disk. The backup that is then restored has "open" ahead of it.
func TestCopyFromABackupFillsNoPlaceAheadOfAnEarlierMessage(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(2), 1, "open")
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(3), 1, "close")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	mesh.Run(5 * time.Second)
	restart(a, backup)
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "hello", "open?", "close?")
}

func TestMessageThatAnOldDiskPlacedAheadOfItsLifesGapIsMarked(t *testing.T) {
	mesh := newTriangle()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	k := &keeper{host: c}
	older := b.Disk.Copy()
	restart(b, nil)
	mustPost(t, b, fromThere(1), 1, "first")
	k.pollFor(mesh, 10*time.Second)
	mesh.Partition(b.ID)
	tooltest.Must(0, post(b, fromThere(2), 1, "open", time.Nanosecond))
	mustPost(t, b, fromThere(3), 1, "close")
	mesh.Run(time.Second)
	newer := b.Disk.Copy()
	restart(b, older)
	mustPost(t, b, fromThere(3), 1, "close")
	mesh.Run(5 * time.Second)
	b.Crash()
	mesh.Heal()
	move(t, mesh, here, a)
	for _, disk := range []*sim.Disk{nil, newer} {
		restart(b, disk)
		mesh.Run(5 * time.Second)
	}
	k.host = a
	k.pollFor(mesh, 10*time.Second)
	k.wantMarks(t, "^first", "^~close", "gap?")
}
