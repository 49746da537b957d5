package link

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
)

// route is where an address leads, and how long each answer takes from there.
type route struct {
	to    core.HostID
	delay time.Duration
}

type lateConn struct {
	net.Conn
	delay time.Duration
}

func (c lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(c.delay)
	return n, err
}

// dialFromA starts a, b and c, where only a dials. b has these addresses, and one without a route is dead.
// It returns how often b and c have seen their link come up, after b's has been up for a while.
func dialFromA(t *testing.T, addresses string, routes map[string]route) (b, c int64) {
	m := newMesh(t, "a-b a-c")
	draft := m.Chain.Latest().Next(time.Now(), "b moves")
	draft.Hosts[1] = setup.Enrol("b", addresses, keys.Standard.NewSigner(m.Secrets[1].Signing), 1)
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	chain, err := m.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	routes[m.listeners[2].Addr().String()] = route{to: 2}
	var ups [3]atomic.Int64
	m.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, errors.New("no route") }
	peers := []*peer{1: m.start(t, 1, m.Secrets[1].Signing, chain), 2: m.start(t, 2, m.Secrets[2].Signing, chain)}
	for id := 1; id <= 2; id++ {
		links := peers[id].links
		links.Post(func() { links.env.LinkUp.Watch(func(core.HostID) { ups[id].Add(1) }) })
	}
	m.dial = func(ctx context.Context, _ core.HostID, address string) (net.Conn, error) {
		r, live := routes[address]
		if !live {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(r.delay)
		conn, err := memnet.Dial(m.listeners[r.to].Addr().String())
		return lateConn{conn, r.delay}, err
	}
	began := time.Now()
	m.start(t, 0, m.Secrets[0].Signing, chain).await(t, "from b")
	if took := time.Since(began); took >= greetingTimeout {
		t.Errorf("b was reached only after %v, when a dead address had been given up", took)
	}
	peers[2].await(t, "from a")
	time.Sleep(4 * headStart)
	return ups[1].Load(), ups[2].Load()
}

func TestAnAddressThatLeadsToAnotherNeighbourIsPassedOverAndDropsNoLink(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		if _, c := dialFromA(t, "192.0.2.1:1,192.0.2.2:1", map[string]route{"192.0.2.1:1": {to: 2}, "192.0.2.2:1": {to: 1}}); c != 1 {
			t.Errorf("c's link came up %d times", c)
		}
	})
}

func TestADeadAddressDoesNotHoldUpASlowOne(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		dialFromA(t, "192.0.2.1:1,192.0.2.2:1", map[string]route{"192.0.2.2:1": {1, quickDial / 2}})
	})
}

func TestTwoAddressesThatBothWorkGiveOneSteadyLink(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		both := route{1, 2 * headStart}
		if b, _ := dialFromA(t, "192.0.2.1:1,192.0.2.2:1", map[string]route{"192.0.2.1:1": both, "192.0.2.2:1": both}); b != 1 {
			t.Errorf("b's link came up %d times", b)
		}
	})
}
