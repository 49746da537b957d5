package fakeclock

import (
	"bytes"
	"net"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// poller holds a Wake that no Wait has taken yet.
type poller chan struct{}

func (p poller) Wait(until time.Time) {
	if left := time.Until(until); left > 0 {
		select {
		case <-time.After(left):
		case <-p:
		}
	}
}

func (p poller) Wake() {
	select {
	case p <- struct{}{}:
	default:
	}
}

func (poller) Close() error { return nil }

func (poller) Watch(conn net.Conn, changed func()) (socket.Line, error) {
	return &line{conn: conn, changed: changed, buffer: make([]byte, 32<<10)}, nil
}

// line leaves each read and write of any connection to a goroutine.
type line struct {
	conn             net.Conn
	changed          func()
	reading, writing chan outcome
	buffer, unread   []byte
}

type outcome struct {
	n   int
	err error
}

func (l *line) begin(transfer func([]byte) (int, error), buffer []byte) chan outcome {
	ended := make(chan outcome, 1)
	go func() {
		n, err := transfer(buffer)
		ended <- outcome{n, err}
		l.changed()
	}()
	return ended
}

func (l *line) Read(buffer []byte) (int, error) {
	var read outcome
	select {
	case read = <-l.reading:
		l.reading, l.unread = nil, l.buffer[:read.n]
	default:
		if l.reading == nil && len(l.unread) == 0 {
			l.reading = l.begin(l.conn.Read, l.buffer)
		}
	}
	n := copy(buffer, l.unread)
	l.unread = l.unread[n:]
	return n, read.err
}

func (l *line) Offer(buffer []byte) (int, error) {
	var written outcome
	select {
	case written = <-l.writing:
		l.writing = nil
	default:
		if l.writing == nil {
			l.writing = l.begin(l.conn.Write, bytes.Clone(buffer))
		}
	}
	return written.n, written.err
}

func (*line) Control(func(uintptr)) {}

func (l *line) Close() { _ = l.conn.Close() } // It may be closed already.
