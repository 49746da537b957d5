package emulate

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// looped is an end of a link that a loop has taken over. Its reads and writes wait until the poller tells of a change.
type looped struct {
	net.Conn
	poller *poller
	line   socket.Line
}

func takeOver(t *testing.T, end net.Conn, cpu *CPU) looped {
	p := tooltest.Must(newPoller(cpu))
	l := looped{end, p, tooltest.Must(p.Watch(end, p.Wake))}
	t.Cleanup(func() {
		l.line.Close()
		tooltest.Must(0, p.Close())
	})
	return l
}

func (l looped) retry(transfer func([]byte) (int, error), p []byte) (int, error) {
	for {
		if n, err := transfer(p); n > 0 || err != nil {
			return n, err
		}
		l.poller.Wait(time.Now().Add(time.Hour))
	}
}

func (l looped) Read(p []byte) (int, error)  { return l.retry(l.line.Read, p) }
func (l looped) Write(p []byte) (int, error) { return l.retry(l.line.Offer, p) }

func TestFrameLeavesAfterTheWorkBeforeItAndThenTravels(t *testing.T) {
	p := connect(t, Shape{Delay: 20 * ms}, false)
	near, far, began := takeOver(t, p.near, NewCPU(10)), takeOver(t, p.far, nil), time.Now()
	burn(3 * ms)
	if got := cross(near, far, "vote"); got != "vote" || time.Since(began) < 50*ms {
		t.Errorf("got %q after %v", got, time.Since(began))
	}
}

func TestBytesWakeAnIdleLoop(t *testing.T) {
	p := connect(t, Shape{Delay: ms}, false)
	far := takeOver(t, p.far, nil)
	time.AfterFunc(20*ms, func() { tooltest.Must(p.near.Write([]byte("late"))) })
	if got := read(far, 4); got != "late" {
		t.Errorf("got %q", got)
	}
}

func TestSlowLineStallsItsWriter(t *testing.T) {
	tooltest.Slow(t)
	p := connect(t, Shape{BitsPerSecond: 8_000_000}, false)
	near, far, began := takeOver(t, p.near, nil), takeOver(t, p.far, nil), time.Now()
	arrived := make(chan time.Duration)
	go func() {
		read(far, 200_000)
		arrived <- time.Since(began)
	}()
	for range 2 {
		tooltest.Must(near.Write(make([]byte, 100_000)))
	}
	if wrote, crossed := time.Since(began), <-arrived; wrote < 180*ms || crossed < 199*ms {
		t.Errorf("at 1 MB/s, 200 kB were written in %v, and crossed in %v", wrote, crossed)
	}
}

func TestLineHearsOfTheEndOfASilenceAndOfAReset(t *testing.T) {
	p := connect(t, Shape{}, false)
	near, far, began := takeOver(t, p.near, nil), takeOver(t, p.far, nil), time.Now()
	p.farLinks.Set([]Peer{{Host: 0, Silent: true}})
	time.AfterFunc(30*ms, func() { p.farLinks.Set([]Peer{{Host: 0}}) })
	if got := cross(near, far, "held"); got != "held" || time.Since(began) < 30*ms {
		t.Errorf("got %q after %v", got, time.Since(began))
	}
	time.AfterFunc(10*ms, func() { p.farLinks.Reset(0) })
	for _, end := range []looped{far, near} {
		if _, err := end.Read(make([]byte, 4)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("read after a reset: %v", err)
		}
		end.line.Close()
	}
}
