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
)

// The release of format version 2 wrote these rows. In turn, a had sent "consumed", which was, and "expired" and "acknowledged",
// which reached c. So did "withdrawn" from b, which then got a new key. With b down, a sent "unsent", which expired, and "queued".
func TestRowsOfFormatVersion2LoseAndRepeatNothing(t *testing.T) {
	rows, err := os.ReadFile("testdata/version-2.rows")
	if err != nil {
		t.Fatal(err)
	}
	for _, alone := range []bool{false, true} { // whether only c has kept its rows of a's messages
		mesh := newCrowd()
		a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
		mesh.Run(10 * time.Second)
		rotate(t, mesh, b)
		a.Crash()
		c.Crash()
		for row := range strings.Lines(string(rows)) {
			var host, table string
			var key, value []byte
			if _, err := fmt.Sscanf(row, "%s %s %x %x", &host, &table, &key, &value); err != nil {
				t.Fatal(err)
			}
			mesh.Host(host).Disk.Put(core.Table(table), key, value)
		}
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
