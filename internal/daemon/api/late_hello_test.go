package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestReceiverThatHasHungUpBeforeItsFirstRequestIsReadEndsNoSuccessor(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		old := dialLine(t, mesh)
		checked(fmt.Fprintf(old, "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n\r\n", pipe.MailPath, mesh.Credential(0), pipe.Protocol))(t)
		time.Sleep(time.Second)
		successor := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))(t)
		defer successor.Close()
		time.Sleep(time.Second)
		stall(mesh)
		tooltest.Must(0, pipe.New(old, old, 1<<10).Send(&qmeshv1.ExchangeRequest{Receive: true}))
		tooltest.Must(0, old.Close())
		time.Sleep(2 * time.Second)
		checked(successor.Send("a", []byte("close"), time.Minute))(t)
		if got := checked(successor.Receive(hosttest.Context(t)))(t); string(got[0].Payload) != "close" {
			t.Errorf("the receiver got %q", got[0].Payload)
		}
	})
}
