package link

import (
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A removed neighbour is read at trickleRate bytes a second, whatever they are, after a second's worth. A new connection counts as greetingBytes.
const trickleRate, greetingBytes = 250 << 10, 64 << 10

// trickle is a removed neighbour's allowance. All connections with its key share it, so a new one clears no debt.
type trickle struct {
	began time.Time

	mu    sync.Mutex
	spent pace.Allowance
}

// charge returns how long the reader must wait. A nil trickle sets no limit.
func (t *trickle) charge(bytes int) time.Duration {
	if t == nil {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.began)
	t.spent.Spend(now, time.Duration(bytes)*time.Second/trickleRate)
	return t.spent.Debt(now) - time.Second
}

func (l *Links) trickleOf(key keys.Public) *trickle {
	held, _ := l.trickles.Load(key)
	t, _ := held.(*trickle)
	return t
}

// noteStandings gives each removed neighbour a trickle, and takes those of the others away.
func (l *Links) noteStandings() {
	m := l.env.Manifest()
	for _, peer := range m.Neighbours(l.self) {
		if key := m.Hosts[peer].Key; l.env.Standing.Carriage(peer) == core.Removed {
			l.trickles.LoadOrStore(key, &trickle{began: time.Now()})
		} else {
			l.trickles.Delete(key)
		}
	}
	for _, c := range l.connections {
		c.trickle = l.trickleOf(c.peerKey)
	}
}
