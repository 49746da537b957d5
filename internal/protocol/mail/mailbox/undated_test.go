package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// On a slow path the receiver's host writes no message until it knows its deadline well. A gap needs no deadline.
func TestRestartLosesNoUndatedMessageToTheGapBehindIt(t *testing.T) {
	tooltest.Slow(t)
	for crashAt := time.Duration(0); crashAt < 6*time.Second; crashAt += 250 * time.Millisecond {
		t.Run(fmt.Sprint(crashAt), func(t *testing.T) {
			w := newWorld(t, "a-b", 1)
			a, b := w.agent("a"), w.agent("b")
			link := w.Link(a.host.ID, b.host.ID)
			link.Delay, b.absent = 1300*time.Millisecond, true
			b.reconnect()
			lasting := a.send(b, 100, time.Hour)
			w.Run(50 * time.Millisecond)
			a.send(b, 100, 300*time.Millisecond)
			w.Run(crashAt)
			restart(b.host, nil)
			link.Delay, b.absent = 2*time.Millisecond, false
			b.reconnect()
			w.await(30*time.Second, mailbox.Consumed, lasting)
		})
	}
}
