package client_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The receiver follows version 3's manual, and dies before it has stored anything.
func TestReceiverThatConfirmsBeforeItStoresItsCursorLosesNothing(t *testing.T) {
	tooltest.ExpectFailure(t, "QB11", "bug: ")
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		from := newSender(t, mesh.Agent("a"))
		from.send("b", numbered(1), time.Hour)
		to := startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
		to.Confirm(receive(t, to, 1)...)
		from.await(client.MessageConsumed, 1, 1)
		to.Close()

		from.send("b", numbered(2), time.Hour)
		if got := receive(t, startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true}), 1); got[0].Sequence != 1 {
			t.Errorf("bug: the next run begins at message %d", got[0].Sequence)
		}
	})
}
