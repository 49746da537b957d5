package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The short ways pass searches alone. When the long way slows down, a search with the oldest segment overtakes
// the later ones, which then arrive with old serials and new bytes. One of them is lost, so that the receiver's
// acknowledgements grow longer than the headers of the packets that they answer.
func TestSegmentsThatASearchOvertookArriveWhole(t *testing.T) {
	tooltest.Slow(t)
	edges := "a-b b-d a-c c-d a-h0 h5-d"
	for i := range 5 {
		edges += fmt.Sprintf(" h%d-h%d", i, i+1)
	}
	w := newWorld(t, edges, 1)
	a, d := w.agent("a"), w.agent("d")
	searches, untilLoss := 0, 0
	w.drops = func(at core.HostID, p core.Packet) bool {
		switch {
		case p.Flooded:
			searches++
		case len(p.Path) == 3:
			return true
		case at == d.host.ID && len(p.Payload) > 1000:
			untilLoss--
			return untilLoss == 0
		}
		return false
	}
	w.await(time.Minute, mailbox.Consumed, a.sendMany(d, 20, 5000, long)...)

	searches, untilLoss = 0, 4
	w.Link(w.Host("h2").ID, w.Host("h3").ID).Delay = 3 * time.Second
	w.await(time.Minute, mailbox.Consumed, a.sendMany(d, 40, 5000, long)...)
	if searches == 0 {
		t.Error("no search was made, so none overtook")
	}
}
