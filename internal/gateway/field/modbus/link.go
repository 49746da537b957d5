package modbus

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// A frame's header holds its number, the protocol's, its length and the unit.
	headerBytes, maxFrameBytes = 7, 260
	// idleLimit is how long a connection may lie unused. After that the device or a firewall may have forgotten it, and would swallow a command.
	idleLimit = 5 * time.Second
	// longestRest is how long the link is left to the sound points after a request has gone unanswered again, so that their readings are fresh for a while.
	longestRest = time.Second
)

var errSilent = errors.New("the device does not answer")

// link is the one connection to an address, since many devices and converters allow no more. It carries one request at a time.
// It does the framing itself because it must own the socket: see field.Dial.
type link struct {
	// name is address in one spelling.
	name, address string
	aliases       func() []string
	// commands go ahead of others.
	commands, others chan func()
	// doubtful admits one at a time of the requests that went unanswered last time, so that many cost the rest no more than one.
	doubtful chan struct{}

	// The rest belongs to run.
	conn   *net.TCPConn
	frames *bufio.Reader
	// number runs on across connections, so that a late reply is never taken for that of another request.
	number uint16
	// replies counts those on conn, and silences the requests since the last of them.
	replies, silences int
	used              time.Time
}

// request is what one point asks of its device.
type request struct {
	*client
	pdu []byte
	// command is nil for a read.
	command *field.Command
	// probe is a read of the point that a command writes.
	probe []byte
	// sent is given the time at which the request leaves.
	sent *time.Time
}

func (l *link) run(ctx context.Context) {
	defer l.hangUp()
	for ctx.Err() == nil {
		job := func() {}
		select {
		case job = <-l.commands:
		default:
			select {
			case job = <-l.commands:
			case job = <-l.others:
			case <-ctx.Done():
			}
		}
		job()
	}
}

// ask waits for a request's turn, and returns the reply. silent is its point's memory of having had none.
func (l *link) ask(ctx context.Context, r request, silent *bool) (reply []byte, err error) {
	queue, dequeued := l.others, func() {}
	if r.command != nil && r.command.Order != "" {
		select {
		case r.next <- struct{}{}:
			queue, dequeued = l.commands, func() { <-r.next }
		case <-ctx.Done():
			return nil, field.NotSent(ctx.Err())
		}
	} else if *silent {
		select {
		case l.doubtful <- struct{}{}:
			began := time.Now()
			defer func() {
				if *silent {
					time.AfterFunc(min(time.Since(began), longestRest), func() { <-l.doubtful })
				} else {
					<-l.doubtful
				}
			}()
		case <-ctx.Done():
		}
	}
	done := make(chan struct{})
	job := func() {
		defer close(done)
		dequeued()
		began := time.Now()
		reply, err = l.exchange(ctx, r)
		// A converter waits for a dead unit as well, and then answers in its place.
		spokenFor := err == nil && reply[0]&exceptionBit != 0 && (exception(reply[1]) == unitSilent || exception(reply[1]) == noPath)
		*silent = spokenFor || (err != nil && time.Since(began) >= r.timeout)
	}
	select {
	case queue <- job:
		<-done
		return reply, err
	case <-ctx.Done():
		dequeued()
		return nil, field.NotSent(ctx.Err())
	}
}

func (l *link) exchange(ctx context.Context, r request) ([]byte, error) {
	if l.conn != nil && (time.Since(l.used) > idleLimit || (r.command != nil && l.hungUp(ctx, r))) {
		l.hangUp()
	}
	reused := l.conn != nil
	if err := l.connect(ctx, r); err != nil {
		return nil, field.NotSent(err)
	}
	limit := r.timeout
	if r.command != nil {
		left, err := r.command.Begin(ctx, field.Peer(l.conn))
		if err != nil {
			return nil, err
		}
		limit = min(limit, left)
	}
	reply, err := l.roundTrip(ctx, r, limit)
	l.used = time.Now()
	switch {
	case err == nil:
		l.replies, l.silences = l.replies+1, 0
		return reply, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		// One unanswered read leaves the connection open, for a device that ignores a new one at first. No command is left in it.
		l.silences++
		if r.command != nil || l.silences > 1 {
			l.hangUp()
		}
		return nil, errSilent
	}
	l.hangUp()
	if reused && r.command == nil && ctx.Err() == nil {
		return l.exchange(ctx, r)
	}
	return nil, err
}

func (l *link) connect(ctx context.Context, r request) (err error) {
	if l.conn != nil {
		return ctx.Err()
	}
	l.conn, err = field.Dial(ctx, l.address, r.timeout)
	if err != nil {
		return err
	}
	l.frames, l.replies, l.silences, l.used = bufio.NewReader(l.conn), 0, 0, time.Now()
	field.Sleep(ctx, r.settings.ConnectPause.Or(0))
	return ctx.Err()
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
		_, err := l.roundTrip(ctx, r, r.timeout)
		return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	}
	err := l.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if err == nil {
		_, err = l.frames.Peek(maxFrameBytes)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (l *link) roundTrip(ctx context.Context, r request, limit time.Duration) ([]byte, error) {
	conn := l.conn
	if err := errors.Join(conn.SetDeadline(time.Now().Add(limit)), field.GiveUpAfter(conn, limit)); err != nil {
		return nil, field.NotSent(err)
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stop()
	l.number, *r.sent = l.number+1, time.Now()
	if _, err := conn.Write(append(append(pack(nil, l.number, 0, uint16(1+len(r.pdu))), r.unit), r.pdu...)); err != nil {
		return nil, err
	}
	for {
		header, err := l.frames.Peek(headerBytes)
		if err != nil {
			return nil, err
		}
		size := headerBytes - 1 + int(binary.BigEndian.Uint16(header[4:]))
		if size <= headerBytes+1 || size > maxFrameBytes || binary.BigEndian.Uint16(header[2:]) != 0 {
			return nil, fmt.Errorf("the device sends % x, which is not Modbus TCP", header)
		}
		if _, err := l.frames.Peek(size); err != nil {
			return nil, err
		}
		frame := make([]byte, size)
		_, _ = l.frames.Read(frame) // It is all in the buffer.
		// A converter gives unit 255 in an exception of its own.
		if unit := frame[headerBytes-1]; binary.BigEndian.Uint16(frame) == l.number && (unit == r.unit || unit == anyUnit) {
			return frame[headerBytes:], nil
		}
	}
}

func pack(to []byte, words ...uint16) []byte {
	for _, word := range words {
		to = binary.BigEndian.AppendUint16(to, word)
	}
	return to
}
