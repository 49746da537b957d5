package socket

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPolledSocketWakesOnlyWhenArmedAndNeverBlocks(t *testing.T) {
	listener := tooltest.Must(WrapListener(net.Listen("unix", filepath.Join(t.TempDir(), "s"))))
	defer func() { _ = listener.Close() }()
	far := tooltest.Must(net.Dial("unix", listener.Addr().String()))
	near := tooltest.Must(Poll(tooltest.Must(listener.Accept())))
	woken := make(chan error)
	go func() {
		for err := error(nil); err == nil; woken <- err {
			err = near.Wait()
		}
	}()
	buffer := make([]byte, 16<<20)
	if n, err := near.Read(buffer); n != 0 || err != nil {
		t.Fatalf("read %d bytes of none, and %v", n, err)
	}
	tooltest.Must(far.Write([]byte("open")))
	select {
	case <-woken:
		t.Fatal("it woke unarmed")
	case <-time.After(50 * time.Millisecond):
	}
	near.Arm(true, false)
	if err := <-woken; err != nil || tooltest.Must(near.Read(buffer)) != 4 {
		t.Fatalf("it woke with %v, or for other bytes", err)
	}
	taken := tooltest.Must(near.Offer(buffer))
	near.Arm(false, true)
	tooltest.Must(io.ReadFull(far, buffer[:taken]))
	if err := errors.Join(<-woken, far.Close()); err != nil || taken == len(buffer) {
		t.Fatalf("it took %d bytes, and woke with %v", taken, err)
	}
	if _, err := near.Read(buffer); !errors.Is(err, io.EOF) {
		t.Errorf("the end read as %v", err)
	}
	if near.Close(); <-woken == nil {
		t.Error("closing ended no wait")
	}
}

func TestHangUpShowsBehindUnreadBytes(t *testing.T) {
	listener := tooltest.Must(WrapListener(net.Listen("unix", filepath.Join(t.TempDir(), "s"))))
	defer func() { _ = listener.Close() }()
	far, near := tooltest.Must(net.Dial("unix", listener.Addr().String())), tooltest.Must(listener.Accept())
	tooltest.Must(far.Write([]byte("open")))
	before := HungUp(near)
	tooltest.Must(0, far.Close())
	after, polled := HungUp(near), tooltest.Must(Poll(near))
	defer polled.Close()
	if before || !after || !polled.HungUp() {
		t.Errorf("it seems to have hung up: before %t, after %t, once polled %t", before, after, polled.HungUp())
	}
}
