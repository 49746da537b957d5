package mailbox_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withRows returns a disk with the rows that a release wrote to the one of some name.
func withRows(t *testing.T, disk *sim.Disk, release, name string) *sim.Disk {
	t.Helper()
	rows, err := os.ReadFile("testdata/" + release + ".rows")
	if err != nil {
		t.Fatal(err)
	}
	for row := range strings.Lines(string(rows)) {
		var owner, table string
		var key, value []byte
		if _, err := fmt.Sscanf(row, "%s %s %x %x", &owner, &table, &key, &value); err != nil {
			t.Fatal(err)
		}
		if owner == name {
			disk.Put(core.Table(table), key, value)
		}
	}
	return disk.Copy()
}

// The release of format version 2 wrote these rows. In turn, a had sent "consumed", which was, and "expired" and "acknowledged",
// which reached c. So did "withdrawn" from b, which then got a new key. With b down, a sent "unsent", which expired, and "queued".
func TestRowsOfFormatVersion2LoseAndRepeatNothing(t *testing.T) {
	for _, alone := range []bool{false, true} { // whether only c has kept its rows of a's messages
		mesh := newCrowd()
		a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
		mesh.Run(10 * time.Second)
		rotate(t, mesh, b)
		a.Crash()
		c.Crash()
		a.Disk, c.Disk = withRows(t, a.Disk, "version-2", "a"), withRows(t, c.Disk, "version-2", "c")
		b.Disk = withRows(t, b.Disk, "version-2", "b")
		c.Start()
		c.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
		mesh.Run(time.Second)
		restart(c, nil)
		want := []string{"gap", "acknowledged?"}
		if alone {
			a.Disk = sim.NewDisk()
		} else {
			want = append(want, "gap", "queued?")
		}
		a.Start()
		b.Start()
		mustPost(t, a, toHere(1), 1, "consumed")
		r := read(mesh, c, here)
		mesh.Run(5 * time.Second)
		if at := slices.Index(r.story, "withdrawn?"); at >= 0 {
			r.story = slices.Delete(r.story, at, at+1)
		} else {
			t.Error("the message from b has not come again")
		}
		r.want(t, want...)
		if usage := c.Node.Mailbox.Usage(); usage != (mailbox.Usage{}) {
			t.Errorf("c still holds %+v", usage)
		}
	}
}

// The release of format version 4 wrote these rows, and the cursor. Host a queued "stale" and was backed up. On a new disk, and under a slow
// clock, it sent "consumed", which was, then "first" and one that expired. After a restart it sent "second", and was cut off with "queued".
func TestRowsAndCursorOfFormatVersion4OpenWhole(t *testing.T) {
	tooltest.Slow(t)
	for name, each := range map[string]struct {
		sender, receiver string
		want             []string
	}{
		"both keep their disks":        {"a", "c", []string{"first?", "gap", "second?", "queued?", "new"}},
		"only the sender's is left":    {"a", "", []string{"first?", "gap", "second?", "queued?", "new"}},
		"only the receiver's is left":  {"", "c", []string{"first?", "gap", "second?", "new"}},
		"the sender is on its backup":  {"backup", "c", []string{"first?", "gap", "second?", "gap", "new"}},
		"only the cursor tells of one": {"backup", "", []string{"gap", "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, c := newWatchedRing()
			mesh.Run(time.Minute)
			k := &keeper{host: c, cursor: []mailbox.Position{{Stream: toHere(2), Mark: mailbox.Mark{Sequence: 1}, Life: 1893456012897}}}
			restart(a, withRows(t, sim.NewDisk(), "version-4", each.sender))
			restart(c, withRows(t, sim.NewDisk(), "version-4", each.receiver))
			mesh.Run(5 * time.Second)
			restart(a, nil)
			restart(c, nil)
			mustPost(t, a, toHere(5), 1, "new")
			k.pollFor(mesh, 20*time.Second)
			k.want(t, each.want...)
			if held := a.Node.Mailbox.Usage().Outbox + c.Node.Mailbox.Usage().Inbox; held > 0 {
				t.Errorf("the hosts still hold %d bytes", held)
			}
		})
	}
}
