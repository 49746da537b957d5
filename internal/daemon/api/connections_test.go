package api

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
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
		all := exchanges{open: map[manifest.AgentID][]*openExchange{}}
		old, others := all.add(call{conn: ended, agent: 1}), all.add(call{conn: ended, agent: 2})
		if old.over() {
			t.Error("it was overtaken before its successor had come")
		}
		if next := all.add(call{conn: successor, agent: 1}); !old.over() || others.over() || next.over() {
			t.Error("only that agent's messages on the old connection must be refused")
		}
		if all.awaitDeparted(1); time.Since(began) != departureWait {
			t.Errorf("two sends waited for %v", time.Since(began))
		}
	})
}

// waitingCall returns a call whose caller stays.
func waitingCall() call {
	return call{conn: &connection{door: newDoor(nil), life: context.Background()}}
}
