package link

import (
	"crypto/tls"
	"fmt"
	"io"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// HandOn queues the newest manifests for all neighbours. It is for a host that must not act on them itself.
func (l *Links) HandOn() {
	for _, c := range l.connections {
		l.offer(c)
	}
}

// offer queues the manifests that have come since the greeting. Of those whose numbers the peer has
// already, it queues a hash, so that the peer reads no frame that rests on another manifest than its own.
func (l *Links) offer(c *connection) {
	if held := min(c.peerHolds.Load(), l.env.Manifest().Number); held > c.offered {
		hash, _ := l.env.Chain.HashAt(held) // It is within the chain.
		c.enqueue(kindHolds, edition{held, hash}.encode())
		c.offered = held
	}
	for ; c.offered < l.env.Manifest().Number; c.offered++ {
		if l.lastChangeFrom != c.offered {
			change, err := l.env.Chain.Change(c.offered + 1)
			if err != nil {
				l.log.Error("cannot pass a manifest on", "error", err)
				return
			}
			l.lastChangeFrom, l.lastChange = c.offered, change
		}
		c.enqueue(kindManifest, l.lastChange)
	}
}

// bringUpToDate writes the manifests that a peer lacks, for as long as the last one that it holds entitles it to the
// next. That happens in the greeting, at the pace of the peer's reading, so a long history costs the loop nothing.
func (l *Links) bringUpToDate(c *connection, timeout *time.Timer, entitled func(holds uint64) bool) error {
	chain := l.Manifests.Chain()
	for c.offered = c.peerHolds.Load(); c.offered < chain.Latest().Number && entitled(c.offered); c.offered++ {
		timeout.Reset(manifestTimeout)
		change, err := chain.Change(c.offered + 1)
		if err == nil {
			_, err = c.Write(appendMessage(nil, kindManifest, change))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// tellWhy gives a former neighbour the manifests up to the one that ended its link or its key. If it was
// down when that one spread, nobody else can: it would dial with its old key for ever.
func (l *Links) tellWhy(c *connection, timeout *time.Timer) {
	chain := l.Manifests.Chain()
	peer, known := chain.HolderOf(c.peerKey)
	err := l.bringUpToDate(c, timeout, func(holds uint64) bool {
		key, _, _ := chain.KeyAt(holds, peer) // An error gives no key and no link.
		linked, _ := chain.LinkedAt(holds, l.self, peer)
		return known && linked && key == c.peerKey
	})
	if err == nil && c.offered > c.peerHolds.Load() {
		timeout.Reset(greetingTimeout)
		if secure, ok := c.Conn.(*tls.Conn); ok {
			_ = secure.CloseWrite() // Or it would wait for the rest. If this fails, so does the read.
		}
		_, _ = io.Copy(io.Discard, c) // Closing with bytes unread could lose those just written.
	}
}

// noteManifest wants each of a peer's manifests to be newer than its last, so that repeats cost nothing.
func (c *connection) noteManifest(file []byte) error {
	number, err := manifest.NumberOf(file)
	if err != nil {
		return err
	}
	if number <= c.received {
		return fmt.Errorf("the peer sent manifest %d after %d", number, c.received)
	}
	c.received = number
	c.peerHolds.Store(max(c.peerHolds.Load(), number))
	return nil
}

// install adopts a manifest that the peer sent.
func (l *Links) install(c *connection, file []byte) error {
	err := c.noteManifest(file)
	if err == nil {
		err = l.Manifests.Install(file)
	}
	if err != nil {
		return l.refuse(c, err)
	}
	return nil
}

func (l *Links) refuse(c *connection, why error) error {
	l.log.Warn("refused a manifest from a peer", "key", c.peerKey, "error", why)
	return fmt.Errorf("the peer's manifest: %w", why)
}
