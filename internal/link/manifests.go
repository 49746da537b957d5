package link

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/manifest"
)

// missing returns the messages that bring the peer up to chain, and counts them as sent.
func (c *connection) missing(chain *manifest.Chain) [][]byte {
	held, newest := c.peerHolds.Load(), chain.Latest().Number
	if held >= newest {
		return nil
	}
	c.peerHolds.Store(newest)
	return chain.Files()[held:]
}

// offer queues the manifests that the peer lacks.
func (c *connection) offer(chain *manifest.Chain) {
	for _, message := range c.missing(chain) {
		c.enqueue(kindManifest, message)
	}
}

// install adopts a manifest that the peer sent.
func (l *Links) install(c *connection, file []byte) error {
	draft, err := manifest.Decode(file)
	if err == nil {
		c.peerHolds.Store(max(c.peerHolds.Load(), draft.Number))
		err = l.Manifests.Install(file)
	}
	if err != nil {
		l.log.Warn("refused a manifest from a neighbour", "key", c.peerKey, "error", err)
		return fmt.Errorf("the neighbour's manifest: %w", err)
	}
	return nil
}
