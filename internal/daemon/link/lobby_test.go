package link

import (
	"context"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestStrangersUnfinishedGreetingsHoldLittleMemoryAndKeepNoNewcomerOut(t *testing.T) {
	tooltest.Slow(t)
	for _, greets := range []bool{false, true} {
		fakeclock.Test(t, func(t *testing.T) {
			m := newMesh(t, "a-b")
			passive := m
			passive.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, net.ErrClosed }
			b := passive.start(t, 1, m.Secrets[1].Signing, m.Chain)
			network := m.Chain.Latest().NetworkID()
			var say []byte
			if greets {
				say = appendMessage(nil, kindHello, slices.Concat(network[:], edition{2, network}.encode(), make([]byte, 9)))
			}
			say = appendMessage(say, kindManifest, make([]byte, strangerManifestBytes))
			config, before := tooltest.Must(newTLSConfig(keys.Seed{9})), liveHeap()
			for range maxGreetings {
				conn := tooltest.Must(m.dialTLS(1, config))
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				_, _ = conn.Write(say[:len(say)-1]) // The host may hang up.
				time.Sleep(time.Millisecond)
			}
			if held := liveHeap() - before; held > 12<<20 {
				t.Errorf("with a hello %v, they hold %d MiB", greets, held>>20)
			}
			m.start(t, 0, keys.Seed{7}, m.withNewKeyForA(t, keys.Seed{7}))
			b.await(t, "from a")
		})
	}
}
