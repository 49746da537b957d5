package link

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// offer queues the manifests that the peer lacks, each as its number and a delta from the one before.
func (l *Links) offer(c *connection) {
	chain := l.env.Chain
	for number := c.peerHolds.Load(); number < chain.Latest().Number; number++ {
		if l.lastDeltaFrom != number {
			last, _ := chain.At(number) // Both are in the chain.
			next, _ := chain.At(number + 1)
			l.lastDeltaFrom, l.lastDelta = number, nil
			l.lastDelta.Uint(next.Number)
			delta(&l.lastDelta, last.Unsigned(), next.File())
		}
		c.enqueue(kindManifest, l.lastDelta)
		c.peerHolds.Store(number + 1)
	}
}

// install adopts a manifest that the peer sent.
func (l *Links) install(c *connection, message []byte) error {
	r := wire.NewReader(message)
	number := r.Uint()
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
