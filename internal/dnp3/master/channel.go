// Package master reads and commands DNP3 outstations over TCP.
package master

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// longestRest is how long the channel is left to the others after a silent outstation has been asked in vain again.
const longestRest = time.Second

// briefHail is how long an outstation that seems dead may keep the others waiting. If its answer comes later, the next request has its whole timeout.
const briefHail = 500 * time.Millisecond

// An outstation whose answers come too late for its timeout is given that mostVain times in a row. It is then polled once in seldom, so its backlog ends too.
const mostVain, seldom = 5, 30 * time.Second

// ErrSilent means that no answer came in time.
var ErrSilent = errors.New("the outstation does not answer")

// Channel is the one connection to an address, which several outstations may share.
// It carries one request at a time, since a serial line may lie behind it. It connects when there is one to send.
type Channel struct {
	dial     func(ctx context.Context, timeout time.Duration) (net.Conn, error)
	sessions []*Session
	// A request holds line. A poll holds polls first, so a command waits for at most one.
	// A command holds commands first, so a poll does too: a breaker that is not seen to open earns no permit.
	// A request to a silent outstation holds doubtful before all those, so that many of them cost the rest no more than one.
	// If it is a poll it holds doubtfulPolls even earlier, so that a command waits for at most one there too.
	line, polls, commands, doubtful, doubtfulPolls turn

	// conn belongs to whoever holds line.
	conn *connection
}

// turn is a lock that serves in order of arrival.
type turn chan struct{}

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) release() { <-t }

func (t turn) hold(ctx context.Context, job func() error) error {
	if err := t.take(ctx); err != nil {
		return err
	}
	defer t.release()
	return job()
}

// NewChannel returns a channel that connects with dial.
func NewChannel(dial func(ctx context.Context, timeout time.Duration) (net.Conn, error)) *Channel {
	return &Channel{dial: dial, line: make(turn, 1), polls: make(turn, 1), commands: make(turn, 1), doubtful: make(turn, 1), doubtfulPolls: make(turn, 1)}
}

// Config describes the conversation with one outstation.
type Config struct {
	// Master and Outstation are link addresses.
	Master, Outstation uint16
	// Timeout bounds the wait for a connection, and for each fragment.
	Timeout time.Duration
	// Events, if set, is given events before they are confirmed. It must not block. They say what was, and never what is.
	Events func(events []dnp3.Reading, unsolicited bool)
	// Restarted and LostEvents, if set, are called when that has happened to the outstation, or may have. Neither may block.
	Restarted, LostEvents func(unsolicited bool)
}

// Session is the master's side of that conversation. It is safe for concurrent use.
type Session struct {
	config  Config
	channel *Channel
	// misses counts the unanswered requests in a row.
	misses atomic.Int64
	// stirred is set if a response has come for a request that was given up.
	stirred atomic.Bool
	// unclaimed counts the responses since the last poll began, less those that came in time.
	unclaimed atomic.Int64
	// indicated holds the last answer's indications, so that one which sticks is news only once.
	indicated atomic.Uint32
	// retries is held by a command while the outstation is silent, so that silent ones take turns.
	retries turn

	// The rest belongs to whoever holds the line.
	// sequence runs on across connections, since a terminal server may pass on a late answer.
	sequence dnp3.Sequence
	// hailing is set while the last request is an unanswered hail.
	hailing bool
	// hurried is set during a poll whose requests are given no more than a brief hail.
	hurried bool
	reading reading
}

// Session adds an outstation, whose pair of addresses must be new. Add all before the first request.
func (c *Channel) Session(config Config) *Session {
	s := &Session{config: config, channel: c, retries: make(turn, 1), reading: reading{absent: map[dnp3.Point]time.Time{}}}
	c.sessions = append(c.sessions, s)
	return s
}

// HangUp ends the connection, once no request is using it. The next request makes a new one.
func (c *Channel) HangUp() {
	c.line <- struct{}{}
	defer c.line.release()
	c.hangUp()
}

func (c *Channel) hangUp() {
	if c.conn != nil {
		c.conn.close()
		c.conn = nil
	}
}

// Misses returns how many requests in a row have found no connection or no answer.
func (s *Session) Misses() int { return int(s.misses.Load()) }

// doubted reports whether a request is likely to hold up other outstations for a whole timeout.
func (s *Session) doubted() bool { return s.Misses() > 0 && len(s.channel.sessions) > 1 }

// seemsDead reports whether the outstation has given no sign of life for its last requests, while another on the channel answers.
func (s *Session) seemsDead() bool {
	return s.Misses() > 0 && !s.stirred.Load() && s.holdsUpOthers()
}

func (s *Session) holdsUpOthers() bool {
	return slices.ContainsFunc(s.channel.sessions, func(other *Session) bool { return other != s && other.Misses() == 0 })
}

// asPoll is onLine for a job that can wait.
func (s *Session) asPoll(ctx context.Context, job func(*peer) error) error {
	c := s.channel
	if s.doubted() {
		return c.doubtfulPolls.hold(ctx, func() error { return s.asDoubtful(ctx, job) })
	}
	return c.polls.hold(ctx, func() error { return s.onLine(ctx, job) })
}

// asCommand is onLine for a job that cannot.
func (s *Session) asCommand(ctx context.Context, job func(*peer) error) error {
	// The outstation may fall silent, or answer again, while the command waits for a turn.
	unlessDoubted := func(otherwise func() error) error {
		doubted := false
		err := s.channel.commands.hold(ctx, func() error {
			if doubted = s.doubted(); doubted {
				return nil
			}
			return s.onLine(ctx, job)
		})
		if doubted {
			return otherwise()
		}
		return err
	}
	return unlessDoubted(func() error {
		return s.retries.hold(ctx, func() error {
			return unlessDoubted(func() error { return s.asDoubtful(ctx, job) })
		})
	})
}

// asDoubtful is onLine for a silent outstation. It goes behind the commands that wait, and leaves the others a rest if it fails again.
func (s *Session) asDoubtful(ctx context.Context, job func(*peer) error) error {
	c := s.channel
	if err := c.doubtful.take(ctx); err != nil {
		return err
	}
	err := c.commands.hold(ctx, func() error { return nil })
	if err == nil {
		err = c.polls.hold(ctx, func() error { return s.onLine(ctx, job) })
	}
	if errors.Is(err, ErrSilent) {
		time.AfterFunc(min(s.config.Timeout, longestRest), c.doubtful.release)
	} else {
		c.doubtful.release()
	}
	return err
}

// onLine runs a job once, with the connection to itself.
func (s *Session) onLine(ctx context.Context, job func(*peer) error) error {
	c := s.channel
	if err := c.line.take(ctx); err != nil {
		return err
	}
	defer c.line.release()
	if err := ctx.Err(); err != nil {
		return err
	}
	if c.conn != nil && c.conn.worn() {
		c.hangUp()
	}
	if c.conn == nil {
		socket, err := c.dial(ctx, s.config.Timeout)
		if err != nil {
			s.misses.Add(1)
			return err
		}
		c.conn = open(socket, c.sessions)
	}
	return job(c.conn.peers[s])
}
