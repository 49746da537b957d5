package api

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// pipes is a listener with a new connection for each Accept. It keeps the far end of the last.
type pipes struct {
	net.Listener
	far net.Conn
}

func (l *pipes) Accept() (near net.Conn, _ error) {
	near, l.far = memnet.Pipe()
	return near, nil
}

func TestConnectionThatHasHungUpAndIsNeverDealtWithIsOvertakenOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipes{}
		d := newDoor(listener)
		ended := tooltest.Must(d.Accept()).(*connection)
		tooltest.Must(0, listener.far.Close())
		successor, began := tooltest.Must(d.Accept()).(*connection), time.Now()
		defer func() { _, _ = ended.Close(), successor.Close() }()
		begin := successor.awaitDeparted(1)
		if ended.overtaken(1) {
			t.Error("it was overtaken before its successor had sent anything")
		}
		if begin(); !ended.overtaken(1) || ended.overtaken(2) || successor.overtaken(1) {
			t.Error("only that agent's messages on the old connection must be refused")
		}
		if successor.awaitDeparted(1); time.Since(began) != departureWait {
			t.Errorf("two sends waited for %v", time.Since(began))
		}
	})
}
