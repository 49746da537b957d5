package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A wake-up that is lost shows as a test that does not end.
func never() time.Time { return time.Now().Add(time.Hour) }

func watched(t *testing.T) (*Poller, Line, net.Conn) {
	p, listener := tooltest.Must(NewPoller()), tooltest.Must(net.Listen("tcp", "127.0.0.1:0"))
	far := tooltest.Must(net.Dial("tcp", listener.Addr().String()))
	near := tooltest.Must(p.Watch(tooltest.Must(listener.Accept()), p.Wake))
	t.Cleanup(func() {
		near.Close()
		_ = errors.Join(p.Close(), listener.Close(), far.Close())
	})
	return p, near, far
}

func TestLineCarriesMoreThanItsBuffersHoldAndSeesTheEnd(t *testing.T) {
	tooltest.Slow(t)
	for _, size := range []int{1, 16 << 20} {
		p, near, far := watched(t)
		go func() {
			_, _ = io.CopyN(far, far, int64(size))
			_ = far.Close()
		}()
		sent := bytes.Repeat([]byte("abcdefg"), size)[:size]
		var got []byte
		for rest, buffer := sent, make([]byte, 5000); ; {
			var wrote int
			if len(rest) > 0 {
				wrote = tooltest.Must(near.Offer(rest))
				rest = rest[wrote:]
			}
			n, err := near.Read(buffer)
			if got = append(got, buffer[:n]...); err != nil {
				if !errors.Is(err, io.EOF) || !bytes.Equal(got, sent) {
					t.Errorf("%d of %d bytes came back, and then %v", len(got), size, err)
				}
				break
			} else if n+wrote == 0 {
				p.Wait(never())
			}
		}
	}
}

func TestNoWakeIsLost(t *testing.T) {
	near, _, _ := watched(t)
	far, _, _ := watched(t)
	var turn atomic.Int64
	play := func(own, other *Poller, first int64) {
		for mine := first; mine < 20_000; mine += 2 {
			for turn.Load() != mine {
				own.Wait(never())
			}
			turn.Add(1)
			other.Wake()
		}
	}
	go play(far, near, 0)
	play(near, far, 1)
}

func TestWaitEndsNoSoonerThanItsTime(t *testing.T) {
	p := tooltest.Must(NewPoller())
	defer func() { _ = p.Close() }()
	for wait := range 5 {
		until := time.Now().Add(time.Duration(wait) * time.Millisecond)
		if p.Wait(until); time.Now().Before(until) {
			t.Errorf("a wait of %d ms ended %v early", wait, time.Until(until))
		}
	}
}

func TestPollerThatNeverWaitsLetsGoServeItsOtherSockets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p, near, far := watched(t)
	var read atomic.Bool
	go func() {
		_, _ = far.Read(make([]byte, 1))
		read.Store(true)
	}()
	runtime.Gosched()
	tooltest.Must(near.Offer([]byte{1}))
	for looks := 0; !read.Load(); looks++ {
		if looks == 1000 {
			t.Fatal("the other socket has not been read")
		}
		p.restedAt, p.resting = time.Time{}, false
		p.Wait(time.Time{})
	}
}

func TestBytesForAMutedPollerWakeNoThreadAndAreNotLost(t *testing.T) {
	p, near, far := watched(t)
	isReady := func(fd, waitMs int) bool {
		for {
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, waitMs); err == nil {
				return n > 0
			}
		}
	}
	p.Wait(never()) // The new line has room.
	p.Mute()
	tooltest.Must(far.Write([]byte{1}))
	if isReady(p.instance, -1); isReady(p.gate.fd, 0) {
		t.Error("Go's poller hears of the bytes")
	}
	p.Wait(never())
	if n := tooltest.Must(near.Read(make([]byte, 2))); n != 1 {
		t.Errorf("read %d bytes", n)
	}
	time.AfterFunc(time.Millisecond, func() { _ = far.Close() })
	p.Wait(never())
}

func TestTimerThatRingsAsAMutedPollerComesToRestIsNotLost(t *testing.T) {
	tooltest.Slow(t)
	p, _, _ := watched(t)
	for wait := range 5000 {
		p.Mute()
		p.Wait(time.Now().Add(time.Duration(wait%50) * 200))
	}
}
