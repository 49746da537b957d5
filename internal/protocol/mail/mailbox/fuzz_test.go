package mailbox_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Whatever records host b seals, host c must stay up, and get a's messages as they were sent.
func FuzzRecordsFromOneHostHarmNoOther(f *testing.F) {
	const stream = "\x04\x02\x00\x00\x00\x00\x00\x00\x00\x01" // from there to c, session 1
	f.Add([]byte("\x01" + stream + "\x00\x00\xff\xff\x7f\x01\x01\x02hi|\x01" + stream + "\x09\x01\x02\x03\x00\x20\x00"))
	f.Add([]byte("\x01\x00\x03\x00\x00\x00\x00\x00\x00\x00\x01\x05\x00\xff\xff\x7f\x01\x01\x02hi|\x05\x00\x03"))
	f.Add([]byte("\x02\x03\x04\x00\x00\x00\x00\x00\x00\x00\x01\x09\x09\x01\x01\x01|\x03\x03\x04|\x04\x03\x04||\x09"))
	f.Fuzz(func(t *testing.T, records []byte) {
		mesh := newCrowd()
		a, c := mesh.Host("a"), mesh.Host("c")
		read(mesh, c, 2)
		if err := post(c, mailbox.Stream{From: here, To: there, Session: 1}, 1, "out", long); err != nil {
			t.Fatal(err)
		}
		for record := range bytes.SplitSeq(records, []byte("|")) {
			c.Do(func(n *node.Node) { _ = n.Mailbox.Hear(there, record) })
			mesh.Run(10 * time.Millisecond)
		}
		restart(c, nil)
		r := read(mesh, c, here)
		err := post(a, mailbox.Stream{To: here, Session: 1}, 1, "from a", long)
		mesh.Run(3 * time.Second)
		if err != nil || !slices.Contains(r.texts, "from a") {
			t.Errorf("the receiver got %q, and the send returned %v", r.texts, err)
		}
	})
}
