package emulate

import (
	"errors"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/daemon/timers"
)

var errNothing = errors.New("nothing has come")

// line is a conn that the host's loop has taken over. Where that would wait, this sets a timer.
type line struct {
	socket.Line
	conn    *conn
	poller  *poller
	changed func()

	failure error
	arrival *timers.Timer

	// offered bytes count as taken once the socket has had all of unsent, and the writer has stalled until stallsUntil.
	offered     int
	unsent      []byte
	stallsUntil time.Time
	room        *timers.Timer
	// writing is how long the last write took on a slow processor.
	writing time.Duration
}

func (l *line) tend() {
	if l.arrived() || len(l.unsent) > 0 {
		l.changed()
	}
}

func (l *line) ringIn(timer **timers.Timer, d time.Duration) {
	if *timer != nil {
		(*timer).Stop()
	}
	*timer = l.poller.due.Add(time.Since(l.poller.began)+d, l.changed)
}

// arrived reports whether bytes or a failure are due.
func (l *line) arrived() bool {
	for l.conn.unread == 0 && l.failure == nil {
		err := l.conn.readStamp()
		if errors.Is(err, errNothing) {
			return false
		}
		l.failure = err
	}
	left := l.conn.timeLeft()
	if left > 0 {
		l.ringIn(&l.arrival, left)
	}
	return left <= 0
}

func (l *line) Read(p []byte) (int, error) {
	switch {
	case l.conn.wasReset.Load():
		return 0, syscall.ECONNRESET
	case !l.arrived():
		return 0, nil
	case l.failure != nil:
		return 0, l.failure
	}
	n, err := l.conn.readDue(p)
	if errors.Is(err, errNothing) {
		return 0, nil
	}
	return n, err
}

// Offer has the bytes leave when a slow host would have come to write them.
func (l *line) Offer(p []byte) (int, error) {
	lag := l.poller.cpu.Lag()
	if l.offered == 0 {
		var stall time.Duration
		l.unsent, stall = l.conn.stamp(p, lag+l.writing)
		l.offered, l.stallsUntil = len(p), time.Now().Add(stall)
	}
	if len(l.unsent) > 0 {
		n, err := l.Line.Offer(l.unsent)
		l.writing = l.poller.cpu.lastPiece()
		if l.unsent = l.unsent[n:]; err != nil || len(l.unsent) > 0 {
			return 0, l.conn.explain(err)
		}
	}
	if left := time.Until(l.stallsUntil); left > 0 {
		l.ringIn(&l.room, left)
		return 0, nil
	}
	taken := l.offered
	l.offered = 0
	return taken, nil
}
