package modbus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// idleLimit is how long a connection may lie unused. After that the device or a firewall may have forgotten it, and would swallow a command.
const idleLimit = 5 * time.Second

var errSilent = errors.New("the device does not answer")

// link is the one connection to an address, since many devices and converters allow no more. It carries one request at a time.
// It does the framing itself because it must own the socket: see field.Dial.
type link struct {
	// name is address in one spelling.
	name, address string
	aliases       func() []string
	dial          field.Dialer
	units         []*client
	queues        [lanes]chan func()
	// doubtful admits one at a time of the requests that went unanswered last time, so that many cost the rest no more than one.
	// Polls pass doubtfulPolls before it, so that a command waits there for one at most.
	doubtful, doubtfulPolls chan struct{}

	// The rest belongs to run.
	conn   net.Conn
	frames *bufio.Reader
	// number runs on across connections, so that a late reply is never taken for that of another request.
	number uint16
	// replies counts those on conn, and silences the requests since the last of them.
	replies, silences int
	// used is when conn was made or its last request ended, and replied when the last reply came.
	used, replied time.Time
	holdUp        holdUp
}

// request is what is asked of one unit.
type request struct {
	*client
	pdu []byte
	// command is nil for a read.
	command *field.Command
	// probe is a read of the point that a command writes.
	probe []byte
}

// reply is a unit's answer, of at least two bytes.
type reply struct {
	pdu []byte
	// sent is when the request left.
	sent time.Time
}

// rest keeps the line quiet after a reply for as long as any unit needs, and reports whether ctx is still alive.
func (l *link) rest(ctx context.Context) bool {
	var pause time.Duration
	for _, c := range l.units {
		pause = max(pause, c.pause)
	}
	return field.Sleep(ctx, time.Until(l.replied.Add(pause)))
}

// exchange returns an exception as an error, and keeps the unit's vital signs.
func (l *link) exchange(ctx context.Context, r request) (reply, error) {
	began := time.Now()
	answer, err := l.attempt(ctx, r)
	if err == nil && answer.pdu[0] == r.pdu[0]|exceptionBit {
		err = exception(answer.pdu[1])
	}
	var withheld withheldError
	if errors.As(err, &withheld) {
		return answer, withheld.error
	}
	if ctx.Err() == nil {
		r.signs.note(err)
		l.holdUp.note(r.client, began, err)
	}
	return answer, err
}

// withheldError is the gateway's own reason for not sending a command, which says nothing of the device.
type withheldError struct{ error }

func (l *link) attempt(ctx context.Context, r request) (reply, error) {
	if l.conn != nil && r.command != nil && time.Since(l.used) <= idleLimit && l.hungUp(ctx, r) {
		l.hangUp()
	}
	reused, err := l.connect(ctx, r.client)
	if err != nil {
		return reply{}, field.NotSent(err)
	}
	deadline := time.Now().Add(r.timeout)
	if r.command != nil {
		l.rest(ctx) // The probe may just have been answered.
		if deadline, err = r.command.BeginWithin(ctx, field.Peer(l.conn), r.timeout); err != nil {
			return reply{}, withheldError{err}
		}
	}
	answer, err := l.roundTrip(ctx, r, deadline)
	l.used = time.Now()
	switch {
	case err == nil:
		l.replies, l.silences = l.replies+1, 0
		return answer, nil
	case errors.Is(err, errSilent):
		// One unanswered read leaves the connection open, for a device that ignores a new one at first. No command is left in it.
		l.silences++
		if r.command != nil || l.silences > 1 {
			l.hangUp()
		}
		return reply{}, err
	}
	l.hangUp()
	if reused && r.command == nil && ctx.Err() == nil {
		return l.attempt(ctx, r)
	}
	return reply{}, err
}

func (l *link) connect(ctx context.Context, c *client) (reused bool, err error) {
	if l.conn != nil && time.Since(l.used) <= idleLimit {
		return true, ctx.Err()
	}
	l.hangUp()
	l.conn, err = l.dial(ctx, l.address, c.timeout)
	if err != nil {
		return false, err
	}
	l.frames, l.replies, l.silences, l.used = bufio.NewReader(l.conn), 0, 0, time.Now()
	field.Sleep(ctx, c.settings.ConnectPause.Or(0))
	return false, ctx.Err()
}

func (l *link) hangUp() {
	if l.conn != nil {
		_ = l.conn.Close() // It may be closed already.
		l.conn = nil
	}
}

// hungUp reports whether the device has closed the connection. A command that was sent into it could not be told from one that was carried out.
// Some devices close after each reply, and may not have got round to it. So a connection must have answered twice.
func (l *link) hungUp(ctx context.Context, r request) bool {
	if l.replies == 1 {
		r.pdu = r.probe
		_, err := l.roundTrip(ctx, r, time.Now().Add(r.timeout))
		return err != nil && !errors.Is(err, errSilent)
	}
	err := l.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if err == nil {
		_, err = l.frames.Peek(maxFrameBytes)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (l *link) roundTrip(ctx context.Context, r request, deadline time.Time) (reply, error) {
	conn := l.conn
	if err := errors.Join(conn.SetDeadline(deadline), field.GiveUpAfter(conn, time.Until(deadline))); err != nil {
		return reply{}, field.NotSent(err)
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stop()
	l.number++
	sent, silence := time.Now(), errSilent
	_, err := conn.Write(frame{l.number, r.unit, r.pdu}.bytes())
	for err == nil {
		var f frame
		f, err = readFrame(l.frames)
		switch {
		case err != nil:
		case f.number != l.number:
			silence = fmt.Errorf("%w with the request's transaction number, %d, but with %d", errSilent, l.number, f.number)
		case f.unit != r.unit && !meansItself(f.unit):
			silence = fmt.Errorf("%w as unit %d, but as unit %d", errSilent, r.unit, f.unit)
		case len(f.pdu) < 2:
			err = fmt.Errorf("the device answers with % x alone", f.pdu)
		default:
			l.replied = time.Now()
			return reply{f.pdu, sent}, nil
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = silence
	}
	return reply{}, err
}
