package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// No history gets through, so all hosts doubt their disks, as for a while after a blackout.
func TestOneDeathAfterABlackoutDoesNotMakeAllHostsReportAtOnce(t *testing.T) {
	tooltest.Heavy(t)
	const hosts = 160
	w := &world{t: t, watches: map[core.HostID]*watch.Watch{}}
	w.Mesh = sim.New(sim.Options{Body: sim.Layout(ring(hosts, 11)), Seed: 1, Stopped: true, Build: func(env *core.Env) *node.Node {
		n := w.build(env)
		env.Ports[core.PortHistory] = func(core.Packet) {}
		return n
	}})
	for _, h := range w.Hosts {
		h.Start()
	}
	w.Run(3 * period)
	w.Hosts[hosts/2].Crash()
	most := 0
	for range 12 {
		w.floods = 0
		w.Run(time.Second)
		most = max(most, w.floods)
	}
	if awaited := w.watches[0].AwaitedReferees(0); most > hosts*5/8 || len(awaited) != 1 {
		t.Errorf("%d reports came in one second, and they await %v", most, awaited)
	}
}
