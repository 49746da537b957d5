package link

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestBothEndsOfALinkKeepLittleWaitingInTheKernel(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialled, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	for end, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		conn.(*socket.Conn).Control(func(fd uintptr) {
			unsent, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			unread, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
			// The kernel doubles the size of a buffer, for its own bookkeeping.
			if unsent != unsentBytes || unread != 2*UnreadBytes {
				t.Errorf("the %s end may hold %d bytes unsent and %d unread", end, unsent, unread)
			}
		})
		_ = conn.Close()
	}
}

// leastTime returns how long b takes to get to a frame that follows these messages of a's. A slow machine can only add to it.
func leastTime(t *testing.T, removed bool, k kind, body []byte, count int) time.Duration {
	t.Helper()
	m := newMesh(t, "a-b")
	a, b := m.start(t, 0, m.Secrets[0].Signing, m.Chain), m.start(t, 1, m.Secrets[1].Signing, m.Chain)
	b.await(t, "from a")
	began := time.Now()
	send := func() {
		if c := a.links.connections[1]; c != nil {
			for range count {
				c.enqueue(k, body)
			}
			c.enqueue(kindFrame, []byte("last"))
		}
	}
	b.links.Post(func() {
		b.removesAll = removed
		b.links.env.StandingChanged.Fire()
		a.links.Post(func() {
			a.links.env.LinkUp.Watch(func(core.HostID) { send() }) // Dials that crossed may yet replace the connection.
			send()
		})
	})
	b.await(t, "last")
	return time.Since(began)
}

func TestEveryByteOfARemovedNeighbourCountsTowardsItsTrickle(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		if took := leastTime(t, true, kindFrame, bytes.Repeat([]byte{1}, trickleRate/2), 6); took < 3*time.Second/2 {
			t.Errorf("three seconds' worth was read in %v", took)
		}
	})
}

func TestHeartbeatsAreReadAtAFewASecond(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		if took := leastTime(t, false, kindHeartbeat, nil, heartbeatBurst+10); took < 8*heartbeatGap {
			t.Errorf("ten more than a burst were read in %v", took)
		}
	})
}

func TestThrottledNeighbourIsNeitherReadNorTakenForSilent(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		a, b := m.start(t, 0, m.Secrets[0].Signing, m.Chain), m.start(t, 1, m.Secrets[1].Signing, m.Chain)
		time.Sleep(time.Minute)
		const pause = 3 * silentBeats * heartbeatEvery
		began, large := time.Now(), bytes.Repeat([]byte{7}, core.MaxFrame)
		b.links.Post(func() {
			b.links.Throttle(0, pause)
			a.links.Post(func() { a.links.Write(1, large, false) })
		})
		if b.await(t, string(large)); time.Since(began) != pause {
			t.Errorf("the frame was read after %v", time.Since(began))
		}
	})
}

func TestTinyRecordsDoNotHoldTheLoop(t *testing.T) {
	t.Parallel()
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		m.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, net.ErrClosed }
		a, mostInOneEvent := m.start(t, 0, m.Secrets[0].Signing, m.Chain), 0
		m.watch = func(l *Links) {
			post, had := l.Post, 0
			l.Post = func(event func()) {
				post(func() {
					if event(); l.connections[0] != nil && len(l.connections[0].partial.body) > had {
						has := len(l.connections[0].partial.body)
						mostInOneEvent, had = max(mostInOneEvent, has-had), has
					}
				})
			}
		}
		b := m.start(t, 1, m.Secrets[1].Signing, m.Chain)
		conn := tooltest.Must(a.links.greet(t.Context(), tooltest.Must(memnet.Dial(m.listeners[1].Addr().String())), &attempt{peer: 1, turn: &turn{}}))
		time.Sleep(time.Millisecond)
		b.links.Post(func() { b.links.Throttle(0, time.Second) }) // So that all of it waits.
		time.Sleep(time.Millisecond)
		frame := bytes.Repeat([]byte{7}, 4000)
		for _, each := range appendMessage(nil, kindFrame, frame) {
			tooltest.Must(conn.Write([]byte{each}))
		}
		if b.await(t, string(frame)); mostInOneEvent == 0 || mostInOneEvent > turnBytes/recordBytes {
			t.Errorf("the longest event before the frame's last read %d records", mostInOneEvent)
		}
	})
}
