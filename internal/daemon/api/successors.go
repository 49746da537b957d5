package api

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
)

// A proxy answers a knock in the place of a program that has ended. So a remote batch is sent back if its program was last known to run
// before another connected, which has since sent to the same receiver. A program that still runs shows that by sending again.

const (
	// maxSentBack is how many such batches are remembered for one sender and receiver.
	maxSentBack = 64
	// A call that comes heldTogether after one was sent back is a new one. So a program that repeats nothing is not shut out for good.
	heldTogether = 10 * time.Second
)

var errSucceeded = connect.NewError(connect.CodeResourceExhausted, errors.New("nothing was taken, since the agent has sent to that receiver on a newer connection: send it again, on this connection or in a session"))

// successors holds the newest program of each sender and receiver. It belongs to the loop.
type successors map[[2]mailbox.AgentID]*successor

type successor struct {
	connected time.Time
	session   uint64
	sentBack  []sentBack
}

type sentBack struct {
	batch keys.Hash
	conn  *connection
	at    time.Time
}

// program is what a connection has shown of its caller. It belongs to the loop, but for connected, which never changes.
type program struct {
	connected time.Time
	// The caller still ran at ranAt. doubtedAt is when a batch was first sent back since then.
	ranAt, doubtedAt time.Time
	// repeats says that it has sent a batch again, and so is nobody's successor.
	repeats bool
}

// admit reports whether a batch may be taken behind its agent's others, and notes it if so. now is the loop's clock.
func (all successors) admit(conn *connection, b *mailbox.Batch, now time.Duration) bool {
	pair := [2]mailbox.AgentID{b.From, b.To}
	newest := all[pair]
	if newest == nil {
		newest = new(successor)
		all[pair] = newest
	}
	if conn.remote && !newest.isRepeat(conn, b) && (b.Session == 0 || b.Session != newest.session) && !conn.ranSince(newest.connected, b, now) {
		newest.sentBack = append(newest.sentBack[max(0, len(newest.sentBack)+1-maxSentBack):], sentBack{nameOf(b), conn, time.Now()})
		if conn.doubtedAt.IsZero() {
			conn.doubtedAt = time.Now()
		}
		return false
	}
	if !conn.repeats && !conn.connected.Before(newest.connected) {
		newest.connected, newest.session = conn.connected, b.Session
	}
	return true
}

// isRepeat lets a batch pass that has been sent back once, or a slow line might never get one past a newer program's.
// On another connection only a session shows that. Without one, it may be a new command with the same text.
func (s *successor) isRepeat(conn *connection, b *mailbox.Batch) bool {
	if len(s.sentBack) == 0 {
		return false
	}
	name := nameOf(b)
	at := slices.IndexFunc(s.sentBack, func(old sentBack) bool {
		return old.batch == name && (old.conn == conn || b.Session != 0 && conn.connected.After(old.at))
	})
	if at < 0 {
		return false
	}
	conn.ranAt, conn.doubtedAt, conn.repeats = s.sentBack[at].at, time.Time{}, true
	s.sentBack = slices.Delete(s.sentBack, at, at+1)
	return true
}

// ranSince reports whether the caller is known to have run at or after a time.
func (c *connection) ranSince(since time.Time, b *mailbox.Batch, now time.Duration) bool {
	// On HTTP/1 a call follows the answer to the last. On HTTP/2 several may have been held up, and then come together.
	if !c.doubtedAt.IsZero() && (!c.pinged.Load() || time.Since(c.doubtedAt) > heldTogether) {
		c.ranAt, c.doubtedAt = c.doubtedAt, time.Time{}
	}
	return !c.connected.Before(since) || !c.ranAt.Before(since) || b.Written != 0 && mailbox.Since(b.Written, now) <= time.Since(since)
}

func nameOf(b *mailbox.Batch) keys.Hash {
	if b.Session == 0 {
		return keys.Sum(fmt.Appendf(nil, "%x", b.Payloads))
	}
	return keys.Sum(fmt.Append(nil, b.Session, b.First))
}
