package link

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A stopped host cannot ask the mesh whether a manifest loses anything. So it says in its greeting which of
// its manifests were installed by hand, and a neighbour that lacks one checks it as if the operator had published it there.

var errOffered = errors.New("the neighbour lacked a manifest that was installed here by hand; its log says why, if it refuses that")

// Unpublished knows which of a host's manifests the mesh may not have taken. It is safe for concurrent use.
type Unpublished interface {
	// ByHand returns the newest manifest that was installed by hand, and that nobody is known to have checked, or 0.
	ByHand() uint64
	// PublishedAfter is told that the mesh has taken those after a number.
	PublishedAfter(number uint64)
	// Check asks the mesh whether a neighbour's manifest would lose anything.
	Check(ctx context.Context, chain *manifest.Chain, next *manifest.Manifest) error
}

func (l *Links) byHand() uint64 {
	if l.Unpublished == nil {
		return 0
	}
	return l.Unpublished.ByHand()
}

// installChecked installs a manifest from the greeting, after a check if it got to the peer by hand. No check holds up
// an override, so after a refusal it reads on to the peer's newest, and takes all up to such a one.
func (l *Links) installChecked(c *connection, timeout *time.Timer, file []byte, newest uint64) error {
	chain := l.Manifests.Chain()
	if number, err := manifest.NumberOf(file); err != nil || number > c.peerByHand || l.Unpublished == nil {
		return l.install(c, file)
	}
	longer, err := chain.Extend(file)
	if err != nil || forces(longer.Latest()) {
		return l.install(c, file)
	}
	files := [][]byte{file}
	if refusal := l.Unpublished.Check(c.ctx, chain, longer.Latest()); refusal != nil {
		later := readToOverride(c, timeout, longer, newest)
		if later == nil {
			return l.refuse(c, refusal)
		}
		files = append(files, later...)
	}
	for _, file := range files {
		if err := l.install(c, file); err != nil {
			return err
		}
	}
	return nil
}

// readToOverride returns the peer's manifests after a chain, up to the first that forces a handover, or nil.
func readToOverride(c *connection, timeout *time.Timer, chain *manifest.Chain, newest uint64) (files [][]byte) {
	for chain.Latest().Number < newest {
		timeout.Reset(manifestTimeout)
		k, file, err := c.readMessage()
		if err != nil || k != kindManifest {
			return nil
		}
		longer, err := chain.Extend(file)
		if err != nil {
			return nil
		}
		if files = append(files, file); forces(longer.Latest()) {
			return files
		}
		chain = longer
	}
	return nil
}

// forces reports whether a manifest forces a handover. Its new voters begin whatever the old ones do, so those must not vote on.
func forces(m *manifest.Manifest) bool {
	return slices.ContainsFunc(m.Authorities, func(a manifest.Authority) bool { return a.Term == m.Number && a.ForcedFrom != 0 })
}

// greetsAgain ends a link over which a manifest would go that is noted here, since only a greeting carries the note.
func (l *Links) greetsAgain(c *connection) bool {
	if c.offered >= min(l.byHand(), l.env.Manifest().Number) {
		return false
	}
	c.close()
	return true
}

// notePublished takes the word of a neighbour whose manifests agree with this host's. It has none on those that it got by hand itself.
func (l *Links) notePublished(c *connection) {
	if c.peerByHand < c.byHand && c.peerHolds.Load() >= c.byHand {
		l.Unpublished.PublishedAfter(c.peerByHand)
	}
}

// awaitVerdict lets the neighbour finish its check. The link comes up at the next greeting, which shows whether it has taken the manifests.
func awaitVerdict(c *connection, timeout *time.Timer) error {
	timeout.Reset(greetingTimeout)
	_, _, _ = c.readMessage() // Its first message and the end of the connection both say that the check is over.
	return errOffered
}
