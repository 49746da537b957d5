package mailbox_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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
	for _, repeated := range []bool{false, true} {
		mesh, a, c, k := depositAtC(t, long, "one", "two", strings.Repeat("x", 100<<10), "four")
		restart(a, sim.NewDisk())
		if mesh.Run(2 * time.Second); repeated {
			mustPost(t, a, toHere(1), 1, "one")
		}
		restart(a, nil)
		mustPost(t, a, toHere(3), 1, "five")
		k.host.Start()
		k.pollFor(mesh, 30*time.Second)
		k.wantMarks(t, "^~one", "~two", "gap?", "~four", "^five")
		wantNoPayloads(t, c)
	}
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
