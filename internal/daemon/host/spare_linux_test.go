package host_test

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestHostThatCannotMakeItsSocketServesItsAgentsAllTheSame(t *testing.T) {
	t.Parallel()
	m := hosttest.New(t, sim.Layout("a-b"))
	options := m.Options("a")
	options.ListenAPI = func(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error) {
		if !strings.HasPrefix(at.Address, "@") {
			return nil, syscall.EROFS
		}
		return api.Listen(at, certFile, keyFile)
	}
	m.Start("b")
	run(t, options)
	_, err := m.Agent("a").Describe(hosttest.Context(t))
	must(t, err)
}
