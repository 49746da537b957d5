package link

import (
	"context"
	"errors"
	"time"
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
	Check(ctx context.Context, file []byte) error
}

func (l *Links) byHand() uint64 {
	if l.Unpublished == nil {
		return 0
	}
	return l.Unpublished.ByHand()
}

func (l *Links) checkIfByHand(c *connection, number uint64, file []byte) error {
	if number > c.peerByHand || l.Unpublished == nil {
		return nil
	}
	return l.Unpublished.Check(c.ctx, file)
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
