package link

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestIdleThinSpurStaysUpOnAThirdOfTheHeartbeats(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		draft := m.Chain.Latest().Next(time.Now(), "a thin line")
		draft.Declare(manifest.Between(0, 1), manifest.Line{Rate: 256_000})
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		chain := tooltest.Must(m.Chain.Extend(draft.Encode()))
		var writes, drops atomic.Int64
		m.watch = func(l *Links) {
			l.env.LinkDown.Watch(func(core.HostID) { drops.Add(1) })
			watch := l.Watch
			l.Watch = func(conn net.Conn, changed func()) (socket.Line, error) {
				line, err := watch(conn, changed)
				return countedLine{line, &writes}, err
			}
		}
		a, b := m.start(t, 0, m.Secrets[0].Signing, chain), m.start(t, 1, m.Secrets[1].Signing, chain)
		a.await(t, "from b")
		b.await(t, "from a")
		time.Sleep(5 * time.Second)
		writes.Store(0)
		drops.Store(0)
		if time.Sleep(time.Minute); writes.Load() > 46 || drops.Load() > 0 {
			t.Errorf("in a minute its ends wrote %d times, and it was dropped %d times", writes.Load(), drops.Load())
		}
	})
}

type countedLine struct {
	socket.Line
	writes *atomic.Int64
}

func (c countedLine) Offer(p []byte) (int, error) {
	n, err := c.Line.Offer(p)
	if n > 0 {
		c.writes.Add(1)
	}
	return n, err
}
