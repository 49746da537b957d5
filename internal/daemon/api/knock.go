package api

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A network can hold a program's last send up until its successor has sent, and hide that it has ended. So a remote send whose agent has
// meanwhile begun to send elsewhere waits for a sign of life. The host knocks: a socket that is closed acknowledges no new byte.

const (
	// recordStart begins every record of TLS 1.3. Sent ahead of the next, its bytes are a knock that no client notices.
	recordStart = "\x17\x03\x03"
	// proxyLag lets a proxy, which would answer a knock itself, pass on the close behind the call.
	proxyLag = 20 * time.Millisecond
)

var errNoRecord = errors.New("a write under TLS does not begin a record")

// knocker is a connection's part in that.
type knocker struct {
	// writing is held through each write and each knock, and guards sentAhead, which counts bytes of recordStart.
	writing   chan struct{}
	sentAhead int
	// aliveAt is the last time at which the caller is known to have been there. The lock of senders guards it.
	aliveAt time.Time
}

// senders holds where and when each agent last began to send.
type senders struct {
	mu     sync.Mutex
	latest map[manifest.AgentID]sender
}

type sender struct {
	conn  *connection
	began time.Time
}

func (all *senders) note(c call) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.latest[c.agent] = sender{c.conn, time.Now()}
}

// mayFollow reports whether a call's messages may be taken behind its agent's others. It may wait for a knock.
func (all *senders) mayFollow(c call) bool {
	all.mu.Lock()
	latest := all.latest[c.agent]
	overtaken := c.conn.remote && latest.conn != c.conn && !latest.began.Before(c.conn.aliveAt)
	all.mu.Unlock()
	if !overtaken {
		return true
	}
	time.Sleep(proxyLag)
	knocked := time.Now()
	if !c.knock() {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	c.conn.aliveAt = knocked
	return true
}

// knock reports whether the caller is still there.
func (c call) knock() bool {
	conn := c.conn
	select {
	case conn.writing <- struct{}{}:
		defer func() { <-conn.writing }()
	case <-c.ended:
		return false
	}
	if c.awaitAcknowledged() && conn.sentAhead < len(recordStart) {
		if _, err := conn.Conn.Write([]byte{recordStart[conn.sentAhead]}); err != nil {
			return false
		}
		conn.sentAhead++
	}
	return c.awaitAcknowledged()
}

func (c call) awaitAcknowledged() bool {
	for !c.abandoned() {
		if socket.Unacknowledged(c.conn.Conn) == 0 {
			return !c.abandoned() // A reset empties the queue too.
		}
		time.Sleep(catchUpStep)
	}
	return false
}

// Write leaves out what knocks have sent. TLS writes whole records.
func (c *connection) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	sent := c.sentAhead
	if len(p) < sent || !strings.HasPrefix(recordStart, string(p[:sent])) {
		return 0, errNoRecord
	}
	c.sentAhead = 0
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}
