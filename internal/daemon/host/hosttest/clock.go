package hosttest

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
)

// onFakeClock holds the tests that Test is running.
var onFakeClock sync.Map

// Test runs body on a fake clock, which stands still while any goroutine can run, so that no verdict
// depends on the machine's speed. The meshes that body makes have their links and API sockets in memory.
// TLS, signatures and the store are real. A time.Sleep costs only the hosts' own work in that time.
//
// In body, call neither t.Run nor t.Parallel, and wait for no real socket or other process.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	fakeclock.Test(t, func(t *testing.T) {
		onFakeClock.Store(t, true)
		t.Cleanup(func() { onFakeClock.Delete(t) })
		body(t)
	})
}

// OnFakeClock readies a host for a run under Test, with its API in memory. Its links are left to the caller.
func OnFakeClock(options *host.Options) {
	options.SharesProcess, options.Machine, options.ListenAPI = true, &fakeclock.Machine, listenInMemory
}

func listenInMemory(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error) {
	listener, err := memnet.Listen(at.String())
	if listener = api.Admit(listener); err != nil || at.Network == "unix" || certFile == "" {
		return listener, err
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}), err
}
