package link

import (
	"fmt"
	"io"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// manifestMessage gives the manifest after last, which chain must hold, as its number and a delta.
func manifestMessage(chain *manifest.Chain, last uint64) (message wire.Writer) {
	before, _ := chain.At(last)
	next, _ := chain.At(last + 1)
	message.Uint(next.Number)
	delta(&message, before.Unsigned(), next.File())
	return message
}

// offer queues the manifests that the peer lacks.
func (l *Links) offer(c *connection) {
	for c.offered = max(c.offered, c.peerHolds.Load()); c.offered < l.env.Manifest().Number; c.offered++ {
		if l.lastDeltaFrom != c.offered {
			l.lastDeltaFrom, l.lastDelta = c.offered, manifestMessage(l.env.Chain, c.offered)
		}
		c.enqueue(kindManifest, l.lastDelta)
	}
}

// tellWhy gives a former neighbour the manifests up to the one that ended its link or its key. If it was
// down when that one spread, nobody else can: it would dial with its old key for ever.
func (l *Links) tellWhy(c *connection) {
	chain, last := l.Manifests.Chain(), c.peerHolds.Load()
	for ; last < chain.Latest().Number; last++ {
		m, _ := chain.At(last) // A hello never claims 0.
		if peer, ok := m.HostByKey(c.peerKey); !ok || !m.Linked(l.self, peer) {
			break
		}
		if _, err := c.Write(appendMessage(nil, kindManifest, manifestMessage(chain, last))); err != nil {
			return
		}
	}
	if last > c.peerHolds.Load() {
		_, _ = io.Copy(io.Discard, c) // Closing with bytes unread could lose those just written. The greeting's timeout ends this.
	}
}

// install adopts a manifest that the peer sent. Each must be newer than the last, so that repeats cost nothing.
func (l *Links) install(c *connection, message []byte) error {
	r := wire.NewReader(message)
	number := r.Uint()
	if number <= c.received {
		return fmt.Errorf("the peer sent manifest %d after %d", number, c.received)
	}
	c.received = number
	last, err := l.Manifests.Chain().At(number - 1)
	var file []byte
	if err == nil {
		file, err = applyDelta(r, last.Unsigned())
	}
	if err == nil {
		c.peerHolds.Store(max(c.peerHolds.Load(), number))
		err = l.Manifests.Install(file)
	}
	if err != nil {
		l.log.Warn("refused a manifest from a peer", "key", c.peerKey, "error", err)
		return fmt.Errorf("the peer's manifest: %w", err)
	}
	return nil
}
