package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// No disk that is left knows of "open", so no gap can tell of it.
func TestLossThatLeavesNoGapMarksTheNextMessage(t *testing.T) {
	for name, each := range map[string]struct {
		cutOff bool
		lose   func(a, c *sim.Host, oldA, oldC *sim.Disk)
		want   []string
	}{
		"nothing is lost":            {false, func(_, c *sim.Host, _, _ *sim.Disk) { restart(c, sim.NewDisk()) }, []string{"^hello", "open", "close", "more"}},
		"queued, on a lost disk":     {cutOff: true, lose: func(a, _ *sim.Host, _, _ *sim.Disk) { restart(a, sim.NewDisk()) }},
		"queued, after a backup":     {cutOff: true, lose: func(a, _ *sim.Host, oldA, _ *sim.Disk) { restart(a, oldA) }},
		"acknowledged, on two disks": {lose: func(a, c *sim.Host, _, _ *sim.Disk) { a.Crash(); restart(c, sim.NewDisk()); restart(a, sim.NewDisk()) }},
		"after two backups":          {lose: func(a, c *sim.Host, oldA, oldC *sim.Disk) { a.Crash(); restart(c, oldC); restart(a, oldA) }},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			mustPost(t, a, toHere(1), 1, "hello")
			k.pollFor(mesh, 4*time.Second)
			oldA, oldC := a.Disk.Copy(), k.host.Disk.Copy()
			if each.cutOff {
				mesh.Partition(a.ID)
			}
			mustPost(t, a, toHere(2), 1, "open")
			mesh.Run(4 * time.Second)
			each.lose(a, k.host, oldA, oldC)
			mesh.Heal()
			mesh.Run(5 * time.Second)
			mustPost(t, a, toHere(3), 1, "close")
			mustPost(t, a, toHere(4), 1, "more")
			k.pollFor(mesh, 20*time.Second)
			if each.want == nil {
				each.want = []string{"^hello", "^close", "more"}
			}
			k.wantMarks(t, each.want...)
		})
	}
}

func TestMarkComesAgainForTheNextReaderUntilItIsConfirmed(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	restart(a, nil)
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(2 * time.Second)
	port := holdUnconfirmed(mesh, k.host)
	k.host.Do(func(*node.Node) { port.Close() })
	k.pollFor(mesh, time.Second)
	k.wantMarks(t, "^hello", "^close")
}

func TestFormerHostThatIsCutOffLeavesAMarkAndThenAGap(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, a)
	r := read(mesh, c, here)
	mustPost(t, a, fromThere(3), 1, "hello")
	mesh.Run(time.Second)
	mesh.Partition(a.ID)
	mustPost(t, a, fromThere(1), 1, "open")
	move(t, mesh, there, b)
	mustPost(t, b, fromThere(2), 1, "close")
	mesh.Run(time.Minute)
	mesh.Heal()
	mesh.Run(time.Minute)
	r.wantMarks(t, "^hello", "^close", "gap?")
}

// The receiver carries its cursor to its new host, which never hears its old one.
func TestLossBehindAMovedReceiverMarksTheNextMessage(t *testing.T) {
	for _, restored := range []bool{false, true} {
		mesh := newCrowd()
		a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
		mustPost(t, a, toHere(1), 1, "hello")
		k.pollFor(mesh, 2*time.Second)
		disk := sim.NewDisk()
		if restored {
			disk = a.Disk.Copy()
		}
		mustPost(t, a, toHere(1), 2, "open")
		mesh.Run(5 * time.Second)
		a.Crash()
		k.host.Crash()
		move(t, mesh, here, b)
		k.host = b
		restart(a, disk)
		mustPost(t, a, toHere(2), 1, "close")
		k.pollFor(mesh, time.Minute)
		k.wantMarks(t, "^hello", "^close")
	}
}

func TestGapThatRestsOnAFailedDiskSaysThatItsMessagesMayHaveCome(t *testing.T) {
	if k := confirmOverAFailingDisk(t, "a"); len(k.texts) != 8 || !slices.Contains(k.marks, "gap?") || slices.Contains(k.marks, "gap") {
		t.Errorf("the agent got %q, want 8 messages, and only marked gaps", k.marks)
	}
}

func TestGapFromAnOldHostWhoseClockMissedItsDowntimeSaysThatItsMessagesMayHaveCome(t *testing.T) {
	bringTheOldHostBack(t, "a", "b", "c").wantMarks(t, "gap?")
}

func TestGapOfAMessageThatHasJustExpiredIsNotMarked(t *testing.T) {
	mesh := newCrowd()
	postBrief(t, mesh.Host("a"), toHere(1), 1, "expires")
	mesh.Run(5 * time.Second)
	r := read(mesh, mesh.Host("c"), here)
	mesh.Run(time.Second)
	r.wantMarks(t, "gap")
}

// To the host this looks like a reboot of 10 s, after which its own clock is 110 s ahead.
func TestMessageThatOnlyWallClocksKeepAliveIsMarked(t *testing.T) {
	rebootAmongSlowClocks(t, 2*time.Minute, 110*time.Second).wantMarks(t, "^~open")
}

func TestOnlyAMessageThatWaitedOverARebootMayBeLate(t *testing.T) {
	for name, each := range map[string]struct {
		rebooted, restarted string
		repeated            bool
		want                string
	}{
		"only processes restart":       {restarted: "a", want: "^open"},
		"the sender's machine":         {rebooted: "a", want: "^~open"},
		"and then the receiver's host": {rebooted: "a", restarted: "c", want: "^~open"},
		"the sender vouches for it":    {rebooted: "a", repeated: true, want: "^open"},
		"the sender's host vouches":    {rebooted: "c", want: "^open"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, c := newWatchedRing()
			a.Boot, c.Boot = 1, 1
			restart(a, nil)
			restart(c, nil)
			batch := mailbox.Batch{Stream: toHere(1), First: 1, Expiry: long, NoLateRepeats: true}
			batch.Payloads, _ = mailbox.Pack([][]byte{[]byte("open")})
			send := func() { a.Do(func(n *node.Node) { _, _, _ = n.Mailbox.Send(batch) }) }
			if each.rebooted != "c" {
				mesh.Partition(a.ID)
			}
			send()
			mesh.Run(3 * time.Second)
			if each.rebooted != "" {
				mesh.Host(each.rebooted).Boot++
				restart(mesh.Host(each.rebooted), nil)
			}
			if each.repeated {
				send()
			}
			mesh.Heal()
			mesh.Run(10 * time.Second)
			if each.restarted != "" {
				restart(mesh.Host(each.restarted), nil)
			}
			r := read(mesh, c, here)
			mesh.Run(10 * time.Second)
			r.wantMarks(t, each.want)
		})
	}
}

// The gap for "open" was in its stream's row alone, and "close" is of the same life as "hello".
func TestGapThatDamageTakesFromItsSendersHostLeavesAMark(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mustPost(t, a, toHere(2), 1, "hello")
	mesh.Run(time.Second)
	mesh.Partition(a.ID)
	postBrief(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(2), 2, "close")
	mesh.Run(5 * time.Second)
	loseRow(a, "mail-outbox-streams", 0)
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	mesh.Run(10 * time.Second)
	r.wantMarks(t, "^hello", "^~close")
}

// Both disks forget that "hello" was consumed. The first reader is given its gap and a new message, and confirms neither.
func TestGapKeepsItsMarkForTheNextReader(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	a.Crash()
	restart(k.host, sim.NewDisk())
	restart(a, sim.NewDisk())
	payloads, _ := mailbox.Pack([][]byte{[]byte("open")})
	a.Do(func(n *node.Node) {
		_, _, _ = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: 2, Skip: 1, Payloads: payloads, Expiry: long})
	})
	mesh.Run(10 * time.Second)
	port := holdUnconfirmed(mesh, k.host)
	k.host.Do(func(*node.Node) { port.Close() })
	r := read(mesh, k.host, here)
	mesh.Run(time.Second)
	r.wantMarks(t, "gap?", "^open")
}
