package mailbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// orphanOpen has "open" acknowledged at c, and then lost with the disk of a.
func orphanOpen(t *testing.T, expiry time.Duration) (*sim.Mesh, *sim.Host, *keeper) {
	t.Helper()
	mesh := newCrowd()
	a := mesh.Host("a")
	postUntil(t, mesh, a, toHere(1), "open", expiry, mailbox.Acknowledged)
	restart(a, sim.NewDisk())
	mesh.Run(5 * time.Second)
	return mesh, a, &keeper{host: mesh.Host("c")}
}

func wantNoOrphans(t *testing.T, h *sim.Host) {
	t.Helper()
	h.Disk.Scan(rows.Orphans, nil, func(key, _ []byte) bool {
		t.Errorf("the disk still has the row %x", key)
		return true
	})
}

func TestMessageThatTwoDisksLoseInTurnLeavesAGap(t *testing.T) {
	for name, between := range map[string]func(*testing.T, *sim.Mesh, *keeper){
		"the receiver's host loses its disk": func(_ *testing.T, _ *sim.Mesh, k *keeper) { restart(k.host, sim.NewDisk()) },
		"and the sender's restarts": func(_ *testing.T, mesh *sim.Mesh, k *keeper) {
			restart(k.host, sim.NewDisk())
			restart(mesh.Host("a"), nil)
		},
		"the receiver is moved from a dead host": func(t *testing.T, mesh *sim.Mesh, k *keeper) {
			k.host.Crash()
			k.host = mesh.Host("b")
			move(t, mesh, here, k.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, k := orphanOpen(t, long)
			between(t, mesh, k)
			mustPost(t, a, toHere(2), 1, "close")
			k.pollFor(mesh, 30*time.Second)
			k.wantMarks(t, "gap?", "^close")
			wantNoOrphans(t, a)
		})
	}
}

func TestOrphanWithNothingBehindItIsAGapOnlyAtItsExpiry(t *testing.T) {
	for want, repeated := range map[string]bool{"gap": false, "open": true} {
		mesh, a, k := orphanOpen(t, time.Minute)
		restart(k.host, sim.NewDisk())
		k.pollFor(mesh, 45*time.Second)
		if k.want(t); repeated {
			mustPost(t, a, toHere(1), 1, "open")
		}
		k.pollFor(mesh, 50*time.Second)
		k.want(t, want)
		wantNoOrphans(t, a)
	}
}

func TestOrphanThatIsConsumedLeavesNoGap(t *testing.T) {
	for _, senderDown := range []bool{false, true} {
		mesh, a, k := orphanOpen(t, long)
		if senderDown {
			a.Crash()
		}
		k.pollFor(mesh, 2*time.Second)
		if k.want(t, "open"); senderDown {
			a.Start()
			mesh.Run(5 * time.Second)
		}
		restart(k.host, sim.NewDisk())
		cursorless := read(mesh, k.host, here)
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(5 * time.Second)
		cursorless.wantMarks(t, "^close")
		wantNoOrphans(t, a)
	}
}

func TestRestartsPutOffNoGapOfAnOrphan(t *testing.T) {
	mesh, a, k := orphanOpen(t, 40*time.Second)
	restart(k.host, sim.NewDisk())
	for range 3 {
		restart(a, nil)
		k.pollFor(mesh, 30*time.Second)
	}
	k.want(t, "gap")
}

func TestHostThatTheSenderHasLeftTellsOfItsOrphansAheadOfLaterMessages(t *testing.T) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	postUntil(t, mesh, b, fromThere(1), "open", long, mailbox.Acknowledged)
	restart(b, sim.NewDisk())
	mesh.Run(5 * time.Second)
	move(t, mesh, there, a)
	restart(k.host, sim.NewDisk())
	mustPost(t, a, fromThere(2), 1, "close")
	k.pollFor(mesh, 30*time.Second)
	k.wantMarks(t, "gap?", "^close")
	wantNoOrphans(t, b)
}

// gapsAfterTwoLosses has a message acknowledged in each of some sessions, and then takes both disks, so long apart.
func gapsAfterTwoLosses(t *testing.T, sessions uint64, apart time.Duration) (gaps int) {
	t.Helper()
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	postUntil(t, mesh, a, toHere(1), "hello", long, mailbox.Acknowledged)
	a.Do(func(n *node.Node) {
		for session := range sessions - 1 {
			payloads := tooltest.Must(mailbox.Pack([][]byte{[]byte("open")}))
			if _, _, err := n.Mailbox.Send(mailbox.Batch{Stream: toHere(session + 2), First: 1, Payloads: payloads, Expiry: long, FirstTry: true}); err != nil {
				t.Fatal(err)
			}
		}
	})
	mesh.Run(5 * time.Second)
	restart(a, sim.NewDisk())
	mesh.Run(apart)
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(sessions+1), 1, "close")
	k.pollFor(mesh, 30*time.Second)
	return slices.IndexFunc(k.story, func(told string) bool { return told != "gap" })
}

func TestEverySessionLeavesAGapThoughTwoDisksAreLostInQuickSuccession(t *testing.T) {
	for _, each := range []struct {
		sessions uint64
		apart    time.Duration
	}{{60, 2 * time.Second}, {100, 15 * time.Second}} {
		if gaps := gapsAfterTwoLosses(t, each.sessions, each.apart); gaps != int(each.sessions) {
			t.Errorf("with %v between the losses, %d of %d sessions left a gap", each.apart, gaps, each.sessions)
		}
	}
}

// The second session is written in the same save as the first, whose message alone has left by then.
func TestSessionThatBeginsBehindWordOfASaveLeavesAGap(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	postUntil(t, mesh, a, toHere(1), "hello", long, mailbox.Acknowledged)
	postAhead(t, mesh, a, toHere(2), 1, "ahead")
	mesh.Run(20 * time.Millisecond)
	mustPost(t, a, toHere(3), 1, "open")
	mesh.Run(3 * time.Second)
	restart(a, sim.NewDisk())
	mesh.Run(3 * time.Second)
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(4), 1, "close")
	k.pollFor(mesh, 15*time.Second)
	k.want(t, "gap", "gap", "gap", "close?")
}

// The receiver's host has lost its disk, and has no room to take the messages again.
func TestAcknowledgedMessagesThatWaitForRoomLeaveAGap(t *testing.T) {
	for want, repeated := range map[string]bool{"gap": false, "open": true} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged)
		postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Acknowledged)
		restart(k.host, sim.NewDisk())
		limits := &k.host.Node.Mailbox.Limits
		usual := limits.BoxBytes
		limits.BoxBytes = 8 << 10
		mustPost(t, k.host, mailbox.Stream{From: 2, To: here, Session: 1}, 1, strings.Repeat("x", 3900))
		mesh.Run(2 * time.Second)
		restart(a, sim.NewDisk())
		limits.BoxBytes = usual
		k.pollFor(mesh, 30*time.Second)
		if k.story = nil; repeated {
			mustPost(t, a, toHere(1), 1, "open")
			mustPost(t, a, toHere(2), 1, "open")
		}
		mustPost(t, a, toHere(3), 1, "close")
		k.pollFor(mesh, 30*time.Second)
		k.want(t, want, want, "close")
		wantNoOrphans(t, a)
	}
}
