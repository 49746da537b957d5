package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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
			w.watches[3].CheckClock(true)
			if run := w.watches[3].ClockRun(0); run > time.Minute {
				t.Errorf("a clock that stood still is said to have run for %v", run)
			}
		})
	}
}

func TestHonestVotersVouchForNoClockThatStoodStill(t *testing.T) { wantAgeUnknownAfterABlackout(t, 0) }

func TestOneLiarVouchesForNoClockThatStoodStill(t *testing.T) {
	wantAgeUnknownAfterABlackout(t, 24*time.Hour)
}

func TestClockIsCalledAheadOnlyByMoreVotersThanMayLie(t *testing.T) {
	for _, c := range []struct {
		errors [4]time.Duration
		want   time.Duration
	}{
		{[4]time.Duration{3: time.Hour}, time.Hour},
		{[4]time.Duration{0: -time.Hour, 3: time.Hour}, time.Hour},
		{[4]time.Duration{1: -time.Hour}, 0},
	} {
		w := newWorld(t, sim.Layout("a-b a-c b-d c-d"))
		for i, off := range c.errors {
			w.Hosts[i].ClockError = off
		}
		var ahead time.Duration
		for range 15 {
			w.Run(time.Second)
			w.Hosts[3].Do(func(*node.Node) { w.watches[3].CheckClock(c.want == 0); ahead = w.watches[3].ClockAhead(0) })
		}
		if (ahead - c.want).Abs() > time.Second {
			t.Errorf("with clocks off by %v it is called %v ahead", c.errors, ahead)
		}
	}
}

func TestVotersTellAClockThatWasPutRightFromOneThatWasSetBackWithTheirs(t *testing.T) {
	for _, allGoBack := range []bool{false, true} {
		w := newWorld(t, sim.Layout("a-b a-c b-d c-d"))
		w.Hosts[3].ClockError = time.Hour
		for _, h := range w.Hosts {
			if allGoBack {
				h.ClockError = time.Hour
			}
		}
		w.Run(time.Minute)
		for _, h := range w.Hosts {
			h.ClockError = 0
		}
		var unset time.Duration
		for range 10 {
			w.Run(time.Second)
			w.Hosts[3].Do(func(*node.Node) { w.watches[3].CheckClock(true); unset = w.watches[3].ClockUnset(0) })
		}
		if (unset > time.Minute) == allGoBack {
			t.Errorf("all went back: %v, and the voters have run unset for %v", allGoBack, unset)
		}
	}
}
