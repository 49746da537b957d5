package upgrade_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const five = square + " a-e b-e"

// keep demands that just these hosts run the new release, all the time.
func (w *world) keep(onNew string, lasting time.Duration) {
	w.t.Helper()
	for end := w.Now() + lasting; w.Now() < end; w.Run(time.Second) {
		w.want(onNew)
	}
}

func TestRecoveredHostFollowsItsNeighboursThroughAnOutage(t *testing.T) {
	w := newWorld(t, five)
	w.publish(w.sign("old", "new", 0))
	w.Run(20 * time.Second)
	for _, host := range []string{"b", "d", "e"} {
		w.Host(host).Crash()
	}
	w.Host("b").Launcher.Record = upgrade.Record{}
	w.Host("b").Start()
	w.Run(5 * time.Second)
	w.keep("a b c d e", 50*time.Second)
}

func TestHostsThatGoOffDuringTheTrialSendNoOtherBack(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, five)
	w.publish(w.sign("old", "new", 0))
	w.Run(4 * time.Second)
	w.Host("d").Crash()
	w.Host("e").Crash()
	w.keep("a b c d e", 200*time.Second)
	if stage := w.Host("a").Launcher.Record.Stage; stage != upgrade.Settled {
		t.Errorf("its trial goes on, at stage %d, until the launcher ends it", stage)
	}
}

func TestOneHostThatGoesBackLongAfterTheSwitchTakesNoOtherWithIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, five)
	w.publish(w.sign("old", "new", 0))
	w.Run(11 * time.Minute)
	w.Host("d").Crash()
	w.Host("e").Crash()
	w.Host("e").Launcher.Flaws["new"] = sim.Flaw{DiesAfter: time.Millisecond}
	w.Host("e").Start()
	w.Run(time.Minute)
	w.want("a b c d")
	w.wantTrouble("e", "it ended 3 times")
}

func TestFaultThatEndsBothBuildsCountsAgainstNeither(t *testing.T) {
	tooltest.Slow(t)
	for deaths := 20; deaths < 26; deaths++ {
		w := newWorld(t, square)
		w.publish(w.sign("old", "new", 0))
		w.Run(20 * time.Second)
		d := w.Host("d")
		d.Crash()
		for range deaths {
			d.Launcher.Record.Launch(sim.Epoch.Add(w.Now()), func(*manifest.Release) bool { return true })
		}
		d.Start()
		w.Run(5 * time.Second)
		w.want("a b c d")
	}
}

func TestHostBehindACulpritFollowsTheMeshOrPages(t *testing.T) {
	tooltest.Slow(t)
	for _, clockError := range []time.Duration{0, time.Hour} {
		w := newWorld(t, five+" a-f b-f e-leaf")
		for _, h := range w.Hosts {
			h.Launcher.OneProtocol = true
		}
		w.Host("a").Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(w.Host("e"))) })
		w.Run(10 * time.Second)
		if w.publish(w.sign("old", "new", time.Second+clockError/2)); clockError == 0 {
			w.Run(25 * time.Second)
			w.want("a b c d e f leaf")
			continue
		}
		w.Host("leaf").ClockError = clockError
		w.Run(35 * time.Second)
		w.want("")
		w.wantTrouble("leaf", "no neighbour says that it has switched")
	}
}

func TestHostThatMissedTheWayBackTakesItAlthoughAnotherTryIsPublished(t *testing.T) {
	w := newWorld(t, five)
	w.publish(w.sign("old", "new", 0))
	w.Run(20 * time.Second)
	w.Host("e").Crash()
	w.publish(w.sign("new", "old", 0, (*manifest.Switch).MarkWayBack))
	w.Run(20 * time.Second)
	w.Host("e").Launcher.Record.Learn(w.Chain.Latest().Notice())
	w.publish(w.sign("old", "new", time.Hour))
	w.Host("e").Start()
	w.Run(10 * time.Second)
	w.want("")
}
