package emulate

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// pair is a link from host 0 (near) to host 1 (far).
type pair struct {
	near, far           net.Conn
	nearLinks, farLinks *Links
}

func connect(t testing.TB, shape Shape, remote bool) pair {
	p := pair{
		nearLinks: NewLinks(0, []Peer{{Host: 1, Shape: shape, Remote: remote}}, new(atomic.Int64)),
		farLinks:  NewLinks(1, []Peer{{Host: 0, Shape: shape, Remote: remote}}, new(atomic.Int64)),
	}
	listener := tooltest.Must(p.farLinks.Listen("127.0.0.1:0"))
	p.near = tooltest.Must(p.nearLinks.Dial(t.Context(), 1, listener.Addr().String()))
	p.far = tooltest.Must(listener.Accept())
	t.Cleanup(func() { _ = errors.Join(listener.Close(), p.near.Close(), p.far.Close()) })
	cross(p.near, p.far, "hello")
	return p
}

func cross(from, to net.Conn, text string) string {
	tooltest.Must(from.Write([]byte(text)))
	return read(to, len(text))
}

func read(from net.Conn, n int) string {
	got := make([]byte, n)
	tooltest.Must(io.ReadFull(from, got))
	return string(got)
}

func TestNothingArrivesBeforeTheDelay(t *testing.T) {
	for _, remote := range []bool{false, true} {
		p := connect(t, Shape{Delay: 20 * time.Millisecond}, remote)
		start := time.Now()
		cross(p.near, p.far, "ping")
		cross(p.far, p.near, "pong")
		if took := time.Since(start); took < 40*time.Millisecond {
			t.Errorf("remote %v: a round trip over a 20 ms link took %v", remote, took)
		}
	}
}

func TestJitterKeepsOrder(t *testing.T) {
	p := connect(t, Shape{Jitter: 5 * time.Millisecond}, false)
	var want []byte
	for i := range byte(200) {
		tooltest.Must(p.near.Write([]byte{i}))
		want = append(want, i)
	}
	if got := read(p.far, len(want)); got != string(want) {
		t.Errorf("got %v", []byte(got))
	}
}

func TestASlowLinkStallsItsWriter(t *testing.T) {
	tooltest.Slow(t)
	p := connect(t, Shape{BitsPerSecond: 8_000_000}, false)
	before, start := p.nearLinks.sent.Load(), time.Now()
	arrived := make(chan time.Duration)
	go func() {
		read(p.far, 200_000)
		arrived <- time.Since(start)
	}()
	for range 20 {
		tooltest.Must(p.near.Write(bytes.Repeat([]byte{7}, 10_000)))
	}
	if took := time.Since(start); took < 180*time.Millisecond {
		t.Errorf("wrote 200 kB to a 1 MB/s link in %v", took)
	}
	if took := <-arrived; took < 199*time.Millisecond {
		t.Errorf("200 kB crossed a 1 MB/s link in %v", took)
	}
	if sent := p.nearLinks.sent.Load() - before; sent != 200_000 {
		t.Errorf("counted %d bytes", sent)
	}
}

func TestALongLinkHoldsWhatIsInFlight(t *testing.T) {
	p := connect(t, Shape{}, false)
	p.nearLinks.Set([]Peer{{Host: 1, Shape: Shape{Delay: time.Minute, BitsPerSecond: 100_000_000}}})
	_ = p.near.SetWriteDeadline(time.Now().Add(10 * time.Second))
	for sent := 0; sent < 500_000; sent += 10_000 {
		if _, err := p.near.Write(make([]byte, 10_000)); err != nil {
			t.Fatalf("after %d bytes: %v", sent, err)
		}
	}
}

func TestSilenceHoldsOneDirectionAndLosesNothing(t *testing.T) {
	p := connect(t, Shape{}, false)
	p.farLinks.Set([]Peer{{Host: 0, Silent: true}})
	tooltest.Must(p.near.Write([]byte("held")))
	if got := cross(p.far, p.near, "back"); got != "back" {
		t.Errorf("the open direction gave %q", got)
	}
	_ = p.far.SetReadDeadline(time.Now().Add(30 * time.Millisecond))
	if _, err := p.far.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read from a silent link: %v", err)
	}
	_ = p.far.SetReadDeadline(time.Time{})
	time.AfterFunc(10*time.Millisecond, func() { p.farLinks.Set([]Peer{{Host: 0}}) })
	if got := read(p.far, 4); got != "held" {
		t.Errorf("after the silence got %q", got)
	}
}

func TestResetLosesWhatIsInFlight(t *testing.T) {
	p := connect(t, Shape{}, false)
	p.nearLinks.Set([]Peer{{Host: 1, Shape: Shape{Delay: time.Minute}}})
	tooltest.Must(p.near.Write([]byte("lost")))
	p.farLinks.Reset(0)
	for _, end := range []net.Conn{p.far, p.near} {
		if _, err := end.Read(make([]byte, 4)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("read after a reset: %v", err)
		}
	}
}

// BenchmarkLateness reports how much later than 2 ms a write arrives, beside a plain sleep's lateness.
func BenchmarkLateness(b *testing.B) {
	const delay = 2 * time.Millisecond
	p := connect(b, Shape{Delay: delay}, false)
	for name, hop := range map[string]func(){
		"link":  func() { cross(p.near, p.far, "x") },
		"sleep": func() { time.Sleep(delay) },
	} {
		b.Run(name, func(b *testing.B) {
			var late []time.Duration
			for b.Loop() {
				start := time.Now()
				hop()
				late = append(late, time.Since(start)-delay)
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-late-µs")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-late-µs")
		})
	}
}
