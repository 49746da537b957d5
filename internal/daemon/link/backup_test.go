package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// line is a way between a and b. While it is out a dial hangs, and goes through once it is back.
type line struct {
	out   atomic.Bool
	mu    sync.Mutex
	conns []net.Conn
}

func (l *line) cut() {
	l.out.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}

// twoLines has a and b, each with an address on the fibre and then one on the satellite.
type twoLines struct {
	fibre, satellite line
	ups              [2]atomic.Int64
	said             [2]atomic.Value
	start            func(core.HostID)
}

func newTwoLines(t *testing.T) *twoLines {
	m, w := newMesh(t, "a-b"), &twoLines{}
	lines := map[string]*line{"192.0.2.1:1": &w.fibre, "192.0.2.2:1": &w.fibre, "198.51.100.1:1": &w.satellite, "198.51.100.2:1": &w.satellite}
	draft := m.Chain.Latest().Next(time.Now(), "both get a backup")
	draft.Hosts[0] = setup.Enrol("a", "192.0.2.1:1,198.51.100.1:1", keys.Standard.NewSigner(m.Secrets[0].Signing), 1)
	draft.Hosts[1] = setup.Enrol("b", "192.0.2.2:1,198.51.100.2:1", keys.Standard.NewSigner(m.Secrets[1].Signing), 1)
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	chain := tooltest.Must(m.Chain.Extend(draft.Encode()))
	var running [2]atomic.Bool
	m.dial = func(ctx context.Context, to core.HostID, address string) (net.Conn, error) {
		l := lines[address]
		for l.out.Load() && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		if ctx.Err() != nil || !running[to].Load() {
			return nil, errors.New("refused")
		}
		conn, err := memnet.Dial(m.listeners[to].Addr().String())
		if err == nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.conns = append(l.conns, conn)
		}
		return conn, err
	}
	m.watch = func(links *Links) {
		w.said[links.self].Store("")
		links.env.ReceiveFrame = func(core.HostID, []byte, bool) {}
		links.env.LinkUp.Watch(func(core.HostID) { w.ups[links.self].Add(1) })
		links.OnBackup.Watch(func(words string) { w.said[links.self].Store(words) })
	}
	w.start = func(id core.HostID) {
		running[id].Store(true)
		m.start(t, id, m.Secrets[id].Signing, chain)
	}
	return w
}

func (w *twoLines) want(t *testing.T, onBackup bool) {
	t.Helper()
	for id := range w.said {
		if said := w.said[id].Load(); (said != "") != onBackup || w.ups[id].Load() == 0 {
			t.Fatalf("host %d has had %d links, and says %q", id, w.ups[id].Load(), said)
		}
	}
}

func TestBackupLineThatComesUpLateLeavesTheLinkAlone(t *testing.T) {
	for first := range core.HostID(2) {
		fakeclock.Test(t, func(t *testing.T) {
			w := newTwoLines(t)
			w.satellite.cut()
			w.start(first)
			time.Sleep(time.Second)
			w.start(1 - first)
			time.Sleep(3 * time.Second)
			before := w.ups[0].Load()
			w.satellite.out.Store(false)
			time.Sleep(time.Minute)
			if w.want(t, false); w.ups[0].Load() != before {
				t.Error("the link was replaced")
			}
		})
	}
}

func TestLinkSaysThatItIsOnItsBackupAndReturns(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTwoLines(t)
		w.start(0)
		w.start(1)
		time.Sleep(10 * time.Second)
		w.want(t, false)
		w.fibre.cut()
		time.Sleep(3 * time.Second)
		w.want(t, true)
		time.Sleep(time.Hour)
		w.want(t, true)
		w.fibre.out.Store(false)
		time.Sleep(2 * returnFirst)
		w.want(t, false)
	})
}

func TestLineThatKeepsFailingIsTriedLessOften(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newTwoLines(t)
		w.start(0)
		w.start(1)
		const flaps = 100
		for range flaps {
			time.Sleep(15 * time.Second)
			w.fibre.cut()
			time.Sleep(3 * time.Second)
			w.fibre.out.Store(false)
		}
		if ups := w.ups[0].Load(); ups > flaps {
			t.Errorf("the link came up %d times", ups)
		}
	})
}
