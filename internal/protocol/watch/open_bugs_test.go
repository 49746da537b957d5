package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// wantAgeUnknownAfterABlackout has all clocks stand for an hour. One voter of four adds a lie to how long it has run.
func wantAgeUnknownAfterABlackout(t *testing.T, lie time.Duration) {
	w := newWorld(t, sim.Layout("a-b a-c b-d c-d"))
	for _, h := range w.Hosts {
		h.Crash()
		h.ClockError = -time.Hour
		h.Start()
	}
	w.Run(time.Second)
	w.Hosts[0].Do(func(n *node.Node) { n.Env.Boot.Uptime += lie })
	for range 10 {
		w.Run(time.Second)
		w.Hosts[3].Do(func(*node.Node) {
			if run := w.watches[3].ClockRun(true); run > time.Minute {
				t.Errorf("a clock that stood still is said to have run for %v", run)
			}
		})
	}
}

func TestHonestVotersVouchForNoClockThatStoodStill(t *testing.T) { wantAgeUnknownAfterABlackout(t, 0) }

func TestOneLiarVouchesForNoClockThatStoodStill(t *testing.T) {
	tooltest.ExpectFailure(t, "FG18", "is said to have run")
	wantAgeUnknownAfterABlackout(t, 24*time.Hour)
}
