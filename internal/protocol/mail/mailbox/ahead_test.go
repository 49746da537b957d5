package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// postAhead makes a first try, just after another message of the same agent, so that the host is not quiet.
func postAhead(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream, first uint64, text string) {
	t.Helper()
	mustPost(t, h, mailbox.Stream{From: stream.From, To: 0}, 0, "for another")
	mesh.Run(100 * time.Millisecond)
	payloads, err := mailbox.Pack([][]byte{[]byte(text)})
	h.Do(func(n *node.Node) {
		_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: first, Payloads: payloads, Expiry: long, FirstTry: true})
	})
	if err != nil {
		t.Fatal(err)
	}
}

// leaveUnwritten has "open" reach the receiver's host, and returns the sender's disk, which never got it.
func leaveUnwritten(t *testing.T, mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream) *sim.Disk {
	t.Helper()
	postAhead(t, mesh, h, stream, 1, "open")
	disk := h.Disk.Copy()
	h.Node.Env.Disk = &stuckDisk{Disk: h.Node.Env.Disk}
	if mesh.Run(2 * time.Second); mesh.Host("c").Node.Mailbox.Usage().Inbox == 0 {
		t.Fatal("the message did not leave ahead of its sync")
	}
	return disk
}

func TestMessageThatLeftUnwrittenIsNotGivenUpEarly(t *testing.T) {
	for _, story := range []string{"a new key", "a new key, and both restart", "a move"} {
		t.Run(story, func(t *testing.T) {
			mesh := newCrowd()
			from, c := mesh.Host("b"), mesh.Host("c")
			disk := leaveUnwritten(t, mesh, from, fromThere(1))
			if rotate(t, mesh, from); story == "a move" {
				from = c
				move(t, mesh, there, from)
			} else {
				restart(from, disk)
			}
			if story == "a new key, and both restart" {
				restart(c, nil)
			}
			mesh.Run(4 * time.Second)
			r := read(mesh, c, here)
			postBrief(t, from, fromThere(2), 1, "short")
			mesh.Run(2 * time.Second)
			mustPost(t, from, fromThere(1), 1, "open")
			mesh.Run(2 * time.Second)
			r.wantTexts(t, "short", "open")
		})
	}
}

func TestMessageThatLeftUnwrittenIsAcknowledgedOnceBothHaveWrittenIt(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, mailbox.Stream{To: 2}, 0, "opens the channel")
	mesh.Run(time.Second)
	postAhead(t, mesh, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	if got := statesOf(mesh, a, toHere(1), 1); !slices.Equal(got, []mailbox.State{mailbox.Acknowledged}) {
		t.Errorf("its state is %v", got)
	}
	restart(a, sim.NewDisk())
	restart(k.host, nil)
	k.pollFor(mesh, 5*time.Second)
	k.wantTexts(t, "open")
}

func TestMessageArrivesWhileItsSendersDiskIsStuck(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	disk := leaveUnwritten(t, mesh, a, toHere(1))
	k.poll()
	k.want(t, "open")
	restart(a, disk)
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(1), 2, "close")
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "open", "close")
}

// Another pair's message has the stream's row written, and not the run.
func TestMessageThatLeftUnwrittenIsNewThoughItsStreamWasWritten(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	mesh.Run(time.Second)
	postAhead(t, mesh, a, toHere(1), 2, "open")
	for range 40 { // So the host is busy, and puts the next save off.
		a.Do(func(n *node.Node) {
			payloads, _ := mailbox.Pack([][]byte{nil})
			_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: mailbox.Stream{To: 1}, Payloads: payloads, Expiry: long, FirstTry: true})
		})
	}
	k.poll()
	mesh.Run(300 * time.Millisecond)
	mustPost(t, a, mailbox.Stream{To: 1}, 0, "for another")
	mesh.Run(100 * time.Millisecond)
	restart(a, nil)
	mustPost(t, a, toHere(1), 2, "open")
	mesh.Run(2 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.wantTexts(t, "hello", "open")
}

// payloadCounter counts the rows with payloads that a host writes.
type payloadCounter struct {
	core.Disk
	rows int
}

func (d *payloadCounter) Put(table core.Table, key, value []byte) {
	if d.Disk.Put(table, key, value); slices.Contains(mailbox.PayloadTables, table) {
		d.rows++
	}
}

func TestBusySendersHostWritesNoMessageThatIsSoonConsumed(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	disk := &payloadCounter{Disk: a.host.Node.Env.Disk}
	for step := range 500 {
		if step == 250 {
			a.host.Node.Env.Disk = disk
		}
		a.send(c, 100, long)
		a.send(w.agent("b"), 100, long)
		w.Run(20 * time.Millisecond)
	}
	if w.await(time.Second, mailbox.Consumed, w.all()...); disk.rows > 0 {
		t.Errorf("it wrote %d of 500 messages", disk.rows)
	}
}

func TestNothingLeavesABusyHostBeforeItsLifeIsWritten(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	var answer *message
	for step := range 200 {
		if a.send(b, 100, long+time.Second); step == 100 {
			b.host.Node.Env.Disk = &stuckDisk{Disk: b.host.Node.Env.Disk}
			answer = b.send(a, 100, long)
		}
		a.send(b, 100, long)
		w.Run(20 * time.Millisecond)
	}
	if answer.delivered != 0 {
		t.Error("the receiver's cursor names a life that its sender's host may forget")
	}
}

// Five messages a second expire before they are offered, and each receipt is kept for 70 s.
func TestGapsOfAFlowThatIsNeverWrittenAreJoinedAllTheSame(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	for step := range 3000 {
		if step%4 == 0 {
			a.send(b, 10, 0)
		}
		for i := range time.Duration(3) {
			a.send(b, 10, 10*time.Second+i)
		}
		w.Run(50 * time.Millisecond)
	}
	if gaps := len(b.port.Cursor()[0].Gaps); gaps > 500 {
		t.Errorf("the receiver's host keeps %d of 750 gaps apart", gaps)
	}
}

func TestUnwrittenMessageThatAReaderHasHadIsMarkedAfterItsChannelRestarts(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	disk := leaveUnwritten(t, mesh, a, toHere(1))
	c.Do(func(n *node.Node) {
		port := n.Mailbox.Attach(here, func(mailbox.Update) bool { return true }, func(error) {})
		port.Receive()
		port.Tell()
		port.Close()
	})
	restart(a, disk)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(3 * time.Second)
	r := read(mesh, c, here)
	mesh.Run(time.Second)
	r.want(t, "open?")
}
