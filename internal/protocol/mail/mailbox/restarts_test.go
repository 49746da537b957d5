package mailbox_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// postUntil sends the first message of a stream, and returns at the moment when its sender is told of a state.
func postUntil(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream, text string, expiry time.Duration, state mailbox.State) {
	t.Helper()
	told := false
	h.Do(func(n *node.Node) {
		n.Mailbox.Attach(stream.From, func(u mailbox.Update) bool {
			told = told || slices.ContainsFunc(u.Receipts, func(r mailbox.Receipt) bool { return r.State == state })
			return true
		}, func(error) {}).Send(mailbox.Batch{Stream: stream, First: 1, Payloads: tooltest.Must(mailbox.Pack([][]byte{[]byte(text)})), Expiry: expiry, Prompt: true, FirstTry: true})
	})
	if !mesh.RunUntil(20*time.Second, func() bool { return told }) {
		t.Fatalf("%q did not reach state %d", text, state)
	}
}

func TestConsumedMessageStaysAwayAfterABlackout(t *testing.T) {
	for name, sender := range map[string]mailbox.AgentID{"a": 0, "c": 2} {
		mesh := newCrowd()
		from, h := mesh.Host(name), &holder{host: mesh.Host("c")}
		h.connect()
		mesh.After(2*time.Second, h.confirm)
		postUntil(t, mesh, from, mailbox.Stream{From: sender, To: here, Session: 1}, "close", long, mailbox.Consumed)
		restart(from, nil)
		restart(h.host, nil)
		cursorless := read(mesh, h.host, here)
		mesh.Run(10 * time.Second)
		cursorless.want(t)
	}
}

func TestConfirmThatNoDiskTakesIsReportedAtTheExpiry(t *testing.T) {
	for _, full := range []string{"a", "c"} {
		mesh := newCrowd()
		h, expires := &holder{host: mesh.Host("c")}, mesh.Now()+10*time.Second
		h.connect()
		mesh.After(2*time.Second, func() {
			mesh.Host(full).Disk.Full = true
			h.confirm()
		})
		postUntil(t, mesh, mesh.Host("a"), toHere(1), "close", 10*time.Second, mailbox.Consumed)
		if early := expires - mesh.Now(); early > time.Second {
			t.Errorf("the receipt came while the disk of %s could bring the message back for %v", full, early)
		}
	}
}

// The only packets that the paused host can echo have waited for it, so the other reads its clock 45 s early.
func TestMessageThatIsAcknowledgedAfterAPauseKeepsItsExpiry(t *testing.T) {
	for _, senderStays := range []bool{false, true} {
		for _, answersIn := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
			mesh := newCrowd()
			b, c := mesh.Host("b"), mesh.Host("c")
			b.Pause()
			mustPost(t, c, mailbox.Stream{From: here, To: there, Session: 1}, 1, "load?")
			mesh.Run(3 * time.Second)
			mesh.Partition(b.ID) // Its links time out.
			mesh.Run(42 * time.Second)
			b.Resume()
			mesh.Heal()
			mesh.Run(answersIn)
			postUntil(t, mesh, b, fromThere(1), "12 MW", time.Minute, mailbox.Acknowledged)
			if restart(c, nil); !senderStays {
				b.Crash()
			}
			mesh.Run(50 * time.Second)
			r := read(mesh, c, here)
			mesh.Run(time.Second)
			r.wantTexts(t, "12 MW")
		}
	}
}

func TestAcknowledgedMessageFollowsAnEarlierOneAcrossManyLivesThatExpired(t *testing.T) {
	tooltest.Slow(t)
	for _, restarted := range []bool{false, true} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		postUntil(t, mesh, a, toHere(1), "open", time.Hour, mailbox.Acknowledged)
		for life := range uint64(40) {
			restart(a, nil)
			postUntil(t, mesh, a, toHere(10+life), "started", 8*time.Second, mailbox.Acknowledged)
		}
		postUntil(t, mesh, a, toHere(2), "close", time.Hour, mailbox.Acknowledged)
		mesh.Run(10 * time.Second)
		if a.Crash(); restarted {
			restart(k.host, nil)
		}
		k.pollFor(mesh, 20*time.Second)
		k.wantTexts(t, "open", "close")
	}
}

func TestCursorManyLivesAheadOfItsConfirmsGetsTheRest(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct{ names, losesDisk bool }{{false, false}, {true, false}, {true, true}} {
		mesh := newCrowd()
		a, h := mesh.Host("a"), &holder{host: mesh.Host("c"), names: c.names}
		for life := range uint64(20) {
			postUntil(t, mesh, a, toHere(life+1), fmt.Sprint(life+1), time.Hour, mailbox.Acknowledged)
			restart(a, nil)
		}
		h.connect()
		mesh.Run(5 * time.Second)
		if restart(h.host, nil); c.losesDisk {
			restart(h.host, sim.NewDisk())
		}
		next := &holder{host: h.host, names: c.names, cursor: h.latest[:17]}
		next.connect()
		mesh.Run(30 * time.Second)
		next.wantTexts(t, "18", "19", "20")
	}
}

// The Go library repeats its whole backlog when its host restarts, ahead of anything new.
func TestRepeatCostsNoMoreBesideThousandsOfOutcomes(t *testing.T) {
	mesh := newCrowd()
	a, batch := mesh.Host("a"), mailbox.Batch{Stream: toHere(1), Payloads: tooltest.Must(mailbox.Pack([][]byte{nil})), Again: true, NoLateRepeats: true}
	var port *mailbox.Port
	a.Do(func(n *node.Node) {
		port = n.Mailbox.Attach(batch.From, func(mailbox.Update) bool { return true }, func(err error) { t.Error(err) })
		for batch.First = 1; batch.First < 4000; batch.First++ {
			batch.Expiry = time.Second + time.Duration(batch.First%2)*time.Hour
			port.Send(batch)
		}
	})
	mesh.Run(3 * time.Second)
	a.Do(func(*node.Node) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for batch.First = 1; batch.First < 4000; batch.First += 2 {
			port.Send(batch)
		}
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 2000*4096 {
			t.Errorf("a repeat took %d bytes", (after.TotalAlloc-before.TotalAlloc)/2000)
		}
	})
}

// The status that names the rest of the batch as stored may leave before the confirm is.
func TestRestOfABatchIsAcknowledgedWheneverItsStartIsConfirmed(t *testing.T) {
	for after := time.Duration(0); after < 300*time.Millisecond; after += 10 * time.Millisecond {
		mesh := newCrowd()
		a, h := mesh.Host("a"), &holder{host: mesh.Host("c")}
		h.host.SyncTime = 60 * time.Millisecond
		h.connect()
		a.Do(func(n *node.Node) {
			_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: 1, Payloads: tooltest.Must(mailbox.Pack([][]byte{nil, nil})), Expiry: long})
		})
		mesh.RunUntil(time.Second, func() bool { return len(h.latest) > 0 })
		mesh.Run(after)
		h.latest[0].Sequence = 1
		h.confirm()
		mesh.Run(2 * time.Second)
		if got := statesOf(mesh, a, toHere(1), 2); !slices.Equal(got, []mailbox.State{mailbox.Consumed, mailbox.Acknowledged}) {
			t.Errorf("with a confirm after %v, the states are %v", after, got)
		}
	}
}

// Nothing shows that the life which took "open" came after that of "hello". Only the agent's repeat puts it in order.
func TestRepeatThatPutsAMessageInOrderOutlastsARestartOnceAcknowledged(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	backup := backUpQueued(t, mesh, a, toHere(2), "open")
	a.Start()
	mesh.Run(5 * time.Second)
	restart(a, sim.NewDisk())
	postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Acknowledged)
	restart(k.host, nil)
	restart(a, backup)
	k.pollFor(mesh, 30*time.Second)
	k.wantTexts(t, "hello", "open")
}

// The repeat of "old" must give way to "close". That of "open" need not, since its first copy holds a good place.
func TestLateRepeatTakesNoAcknowledgedMessageBehindALaterOne(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	backup := backUpQueued(t, mesh, a, toHere(1), "old")
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "hello")
	k.pollFor(mesh, 5*time.Second)
	restart(a, backup)
	postUntil(t, mesh, a, toHere(3), "open", long, mailbox.Acknowledged)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(4), 1, "close")
	mustPost(t, a, toHere(1), 1, "old")
	postUntil(t, mesh, a, toHere(3), "open", long, mailbox.Acknowledged)
	k.pollFor(mesh, time.Minute)
	if got := slices.DeleteFunc(k.texts, func(text string) bool { return text == "old" }); !slices.Equal(got, []string{"hello", "open", "close"}) {
		t.Errorf("the agent got %q", k.story)
	}
}

// A restart would make a gap of the message, so its agent must keep it.
func TestNewDiskCallsNoMessageQueuedUntilANeighbourHasNamedItsEarlierLives(t *testing.T) {
	for _, hasSent := range []bool{true, false} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		if hasSent {
			mustPost(t, a, toHere(1), 1, "hello")
			k.pollFor(mesh, 4*time.Second)
			k.texts = nil
		}
		k.host.Crash()
		restart(a, sim.NewDisk())
		hear := a.Node.Env.Ports[core.PortLives]
		a.Node.Env.Ports[core.PortLives] = func(core.Packet) {}
		var told []mailbox.Receipt
		var failure error
		a.Do(func(n *node.Node) {
			n.Mailbox.Attach(0, func(u mailbox.Update) bool {
				told = append(told, u.Receipts...)
				return true
			}, func(error) {}).Send(mailbox.Batch{Stream: toHere(2), First: 1, Payloads: tooltest.Must(mailbox.Pack([][]byte{[]byte("open")})), Expiry: long})
			n.Mailbox.BatchReceipts(toHere(2), 1, 1, func(_ []mailbox.Receipt, err error) { failure = err })
		})
		if mesh.Run(5 * time.Second); len(told) > 0 || failure == nil {
			t.Fatalf("before a neighbour was heard, the port was told %+v, and a call %v", told, failure)
		}
		a.Do(func(n *node.Node) {
			n.Mailbox.Receipts(toHere(2), func(asked []mailbox.Receipt, _ error) { told = asked })
		})
		if mesh.Run(time.Second); len(told) > 0 {
			t.Fatalf("before a neighbour was heard, it answered %+v", told)
		}
		a.Node.Env.Ports[core.PortLives] = hear
		if !mesh.RunUntil(2*time.Second, func() bool { return len(told) > 0 }) {
			t.Fatal("no receipt has come")
		}
		restart(a, nil)
		k.host.Start()
		k.pollFor(mesh, 20*time.Second)
		k.wantTexts(t, "open")
	}
}

// A repeat of it would be another message.
func TestSendWithNoSessionThatANewDiskKeepsDoesNotFail(t *testing.T) {
	mesh := newTriangle()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	k.host.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(time.Second)
	answers := 0
	wantQueued := func(receipts []mailbox.Receipt, err error) {
		if answers++; err != nil || len(receipts) != 1 || receipts[0].State != mailbox.Queued {
			t.Errorf("its sender was told %+v, %v", receipts, err)
		}
	}
	a.Do(func(n *node.Node) {
		stream, first, err := n.Mailbox.Send(mailbox.Batch{Stream: toHere(0), Payloads: tooltest.Must(mailbox.Pack([][]byte{[]byte("open")})), Expiry: long})
		if err != nil {
			t.Fatal(err)
		}
		n.Mailbox.BatchReceipts(stream, first, first, wantQueued)
		n.Mailbox.Receipts(stream, wantQueued)
	})
	if mesh.Run(4 * time.Second); answers != 2 {
		t.Errorf("%d of 2 calls were answered", answers)
	}
	k.host.Start()
	k.pollFor(mesh, 5*time.Second)
	k.wantTexts(t, "open")
}

// Only c knows the life that sent "hello", and is down when its sender's host comes back without it.
func TestNoMessageIsQueuedUntilEveryNeighbourHasNamedTheLivesThatADiskLacks(t *testing.T) {
	for _, restored := range []bool{false, true} {
		mesh := newTriangle()
		a, b, k, disk := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}, sim.NewDisk()
		a.Boot = 1
		restart(a, nil)
		if mesh.Run(time.Second); restored {
			disk = a.Disk.Copy()
		}
		b.Crash()
		mustPost(t, a, toHere(1), 1, "hello")
		k.pollFor(mesh, 4*time.Second)
		k.host.Crash()
		restart(a, disk)
		b.Start()
		if got := answerTo(t, mesh, a, toHere(2)); got != 0 {
			t.Errorf("restored %v: a message for the silent neighbour is in state %d", restored, got)
		}
		if got := answerTo(t, mesh, a, toThere); got != mailbox.Acknowledged {
			t.Errorf("restored %v: a message for the other is in state %d", restored, got)
		}
		k.host.Start()
		mesh.Run(3 * time.Second)
		k.host.Crash()
		if got := answerTo(t, mesh, a, toHere(3)); got != mailbox.Queued {
			t.Errorf("restored %v: once both have answered, a message is in state %d", restored, got)
		}
		restart(a, nil)
		k.host.Start()
		k.pollFor(mesh, 20*time.Second)
		k.wantTexts(t, "hello", "open", "open")
	}
}

// answerTo returns the state that a plain send of "open" is told, or 0 if it fails.
func answerTo(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream) (state mailbox.State) {
	t.Helper()
	mustPost(t, h, stream, 1, "open")
	h.Do(func(n *node.Node) {
		n.Mailbox.BatchReceipts(stream, 1, 1, func(receipts []mailbox.Receipt, err error) {
			if err == nil {
				state = receipts[0].State
			}
		})
	})
	mesh.Run(4 * time.Second)
	return state
}

// Nothing shows that the life which first took "open" follows that of "hello". The receiver's host gets it only after the repeat.
func TestMessageThatFirstComesAsARepeatOutlastsARestartOnceAcknowledged(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	postUntil(t, mesh, a, toHere(1), "hello", long, mailbox.Acknowledged)
	mesh.Partition(a.ID)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	restart(a, nil)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Heal()
	mesh.Run(5 * time.Second)
	if got := statesOf(mesh, a, toHere(2), 1); got[0] != mailbox.Acknowledged {
		t.Fatalf("the message is in state %d", got[0])
	}
	restart(a, nil)
	restart(k.host, nil)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}
