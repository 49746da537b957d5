package actuator_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestActuatorAndHostThatAreBothSlowGoByTheNeighboursTime(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b b-c c-a"))
		m.Start("a")
		m.Start("b")
		m.Wall = func() time.Time { return time.Now().Add(-time.Hour) }
		m.Start("c")
		r := run(t, actuator.Config{Host: m.Agent("c"), Network: m.Chain.Latest().NetworkID().String(), Authority: "main", State: t.TempDir() + "/orders", Now: m.Wall})
		hosttest.Eventually(t, "the true time", func() bool { return time.Since(r.HostTime()).Abs() < time.Minute })
	})
}
