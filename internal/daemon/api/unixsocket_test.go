package api_test

import (
	"net/http"
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestADeletedSocketIsMadeAgain(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	m := hosttest.Start(t, sim.Layout("a-b"))
	answers := func() bool {
		status, _ := hosttest.HTTP(m.Socket("a"), http.MethodGet, "/", "", "")
		return status != 0
	}
	hosttest.Eventually(t, "the socket", answers)
	if err := os.Remove(m.Socket("a")); err != nil {
		t.Fatal(err)
	}
	hosttest.Eventually(t, "a new socket", answers)
}
