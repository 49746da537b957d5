package link

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// distant holds back the first answers on each connection that it accepts for longer than a quick dial lasts.
type distant struct{ net.Listener }

type distantConn struct {
	net.Conn
	writes int
}

func (d distant) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &distantConn{Conn: conn}, nil
}

func (c *distantConn) Write(p []byte) (int, error) {
	c.writes++
	if c.writes <= 2 {
		time.Sleep(quickDial * 5 / 4)
	}
	return c.Conn.Write(p)
}

func TestALinkWithARoundTripOfSecondsComesUp(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		m.listeners[0], m.listeners[1] = distant{m.listeners[0]}, distant{m.listeners[1]}
		a, b := m.start(t, 0, m.Secrets[0].Signing, m.Chain), m.start(t, 1, m.Secrets[1].Signing, m.Chain)
		a.await(t, "from b")
		b.await(t, "from a")
	})
}

func TestOnlyOpenConnectionsPushOutASlowGreeting(t *testing.T) {
	t.Parallel()
	for _, stay := range []bool{false, true} {
		fakeclock.Test(t, func(t *testing.T) {
			m := newMesh(t, "a-b")
			m.start(t, 0, m.Secrets[0].Signing, m.Chain)
			connect := func() net.Conn {
				conn := tooltest.Must(memnet.Dial(m.listeners[0].Addr().String()))
				t.Cleanup(func() { _ = conn.Close() })
				time.Sleep(time.Millisecond)
				return conn
			}
			slow := connect()
			for range maxGreetings {
				if later := connect(); !stay {
					_ = later.Close()
				}
			}
			tooltest.Must(0, slow.SetReadDeadline(time.Now().Add(time.Millisecond)))
			if _, err := slow.Read(make([]byte, 1)); errors.Is(err, io.EOF) != stay {
				t.Errorf("with later ones that stay %v, a read gave %v", stay, err)
			}
		})
	}
}
