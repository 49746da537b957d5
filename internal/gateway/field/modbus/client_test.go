package modbus

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestSilentDeviceCostsWaitingWritesOneTimeoutAndGetsNoExpiredOne(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	var connections atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			connections.Add(1)
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	device, err := NewClient(field.Settings{Address: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	out, err := device.Output(field.Address{At: "coil 0"})
	if err != nil {
		t.Fatal(err)
	}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if err := out.Write(expired, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("an expired write gave %v", err)
	}
	var writes sync.WaitGroup
	for range 10 {
		writes.Go(func() {
			if out.Write(t.Context(), 1) == nil {
				t.Error("an unanswered write counts as done")
			}
		})
	}
	writes.Wait()
	if got := connections.Load(); got != 1 {
		t.Errorf("%d connections, want 1", got)
	}
}
