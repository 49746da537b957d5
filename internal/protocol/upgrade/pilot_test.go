package upgrade_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoFastClockBringsASwitchForwardAndNoSlowRegionIsLeftBehind(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, square+" a-e b-e b-f c-f c-g a-g a-h b-h a-i d-i a-fast d-x x-y y-z z-x")
	w.publish(w.sign("old", "new", 20*time.Second))
	w.Run(time.Second)
	w.Host("fast").ClockError = 24 * time.Hour
	for _, host := range []string{"x", "y", "z"} {
		w.Host(host).ClockError = -24 * time.Hour
	}
	w.Partition(w.Host("fast").ID)
	w.Host("fast").Crash()
	w.Host("fast").Start()
	w.Run(8 * time.Second)
	w.Heal()
	w.Run(8 * time.Second)
	w.want("")
	w.Run(6 * time.Second)
	w.want("a b c d e f g h i fast x y z")
}

func TestNoRoundOpensInTheSecondBeforeASwitch(t *testing.T) {
	w := newWorld(t, square)
	w.publish(w.sign("old", "new", 4*time.Second))
	w.Run(3500 * time.Millisecond)
	if err := w.propose(); err == nil || !strings.Contains(err.Error(), "switching") {
		t.Errorf("the proposal gave %v", err)
	}
}

func TestMeshGivesUpAReleaseThatLinksButSavesNoRound(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, square)
	w.mute = "new"
	w.publish(w.sign("old", "new", 0))
	for range 30 {
		w.Run(2 * time.Second)
		_ = w.propose() // Some slots are lost.
	}
	w.want("")
	w.wantTrouble("a", "no round was saved")
}

func TestRegionThatIsCutOffGoesBackAndFollowsOnceItIsJoinedAgain(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, square+" a-e b-e e-x x-y")
	w.publish(w.sign("old", "new", 2*time.Second))
	w.Run(time.Second)
	w.Partition(w.Host("x").ID, w.Host("y").ID)
	w.Run(45 * time.Second)
	w.want("a b c d e")
	w.Heal()
	w.Run(30 * time.Second)
	w.want("a b c d e x y")
}

func TestSettledHostsKeepTheirReleaseThroughAnOutageAndALiarTakesNoneBack(t *testing.T) {
	w := newWorld(t, square)
	w.publish(w.sign("old", "new", 0))
	w.Run(20 * time.Second)
	before := w.Host("a").Node
	w.Host("d").Crash()
	w.lie("d", "a", upgrade.WentBack, time.Minute)
	w.Run(15 * time.Second)
	w.Host("c").Crash()
	w.Run(time.Minute)
	if w.want("a b c d"); w.Host("a").Node != before {
		t.Error("a has restarted")
	}
}

func (w *world) lie(liar, to string, stage upgrade.Stage, lasting time.Duration) {
	for end := w.Now() + lasting; w.Now() < end; w.Run(time.Second) {
		w.Host(to).Do(func(n *node.Node) {
			n.Upgrade.Hear(w.Host(liar).ID, upgrade.Word{Switch: w.Chain.Latest().Switch.ID(), Stage: stage})
		})
	}
}

func TestLiarCallsAHostToABadBuildOnlyTwiceMore(t *testing.T) {
	w := newWorld(t, square)
	for _, h := range w.Hosts {
		h.Launcher.Flaws["new"] = sim.Flaw{DiesAfter: time.Millisecond}
	}
	w.publish(w.sign("old", "new", 0))
	w.Run(5 * time.Second)
	w.Host("d").Crash()
	w.lie("d", "a", upgrade.Settled, 20*time.Second)
	before := w.Host("a").Node
	w.lie("d", "a", upgrade.Settled, 10*time.Second)
	if tries := w.Host("a").Launcher.Record.Tries; tries != 3 || w.Host("a").Node != before {
		t.Errorf("it has tried %d times", tries)
	}
	w.wantTrouble("a", "it ended 3 times")
}

func TestOldReleaseNeverRunsAgainAfterAFinalSwitch(t *testing.T) {
	w := newWorld(t, square)
	w.Host("d").Launcher.Flaws["new"] = sim.Flaw{DiesAfter: time.Second}
	w.Host("c").Launcher.Flaws["new"] = sim.Flaw{Unlinked: true}
	w.publish(w.sign("old", "new", 0, func(s *manifest.Switch) { s.To.Reads, s.Format = 7, 7 }))
	for range 25 {
		w.Run(2 * time.Second)
		w.want("a b c d")
	}
}

func TestHostWhoseOldBuildKeepsDyingTakesTheNewOneWhenItsTimeHasCome(t *testing.T) {
	var r upgrade.Record
	r.Learn(manifest.Notice{Number: 2, Switch: manifest.Switch{From: sim.Release("old"), To: sim.Release("new"), At: sim.Epoch}})
	launch := func(now time.Time) string { return r.Launch(now, func(*manifest.Release) bool { return true }).Name }
	for range 5 {
		if launch(sim.Epoch.Add(-time.Second)) != "old" {
			t.Fatal("it has switched early")
		}
	}
	if launch(sim.Epoch) != "new" {
		t.Error("it stays on the build that dies")
	}
}

func TestManifestThatGoesBackRestartsNoHostThatIsBackAlready(t *testing.T) {
	tooltest.Slow(t)
	for _, flawed := range []string{"e", "a b c d e"} {
		for _, lead := range []time.Duration{0, 10 * time.Second} {
			w := newWorld(t, square+" a-e b-e")
			for _, name := range strings.Fields(flawed) {
				w.Host(name).Launcher.Flaws["new"] = sim.Flaw{DiesAfter: time.Millisecond}
			}
			w.publish(w.sign("old", "new", 0))
			w.Run(30 * time.Second)
			w.wantTrouble("e", "it ended 3 times")
			before := w.Host("e").Node
			w.publish(w.sign("new", "old", lead))
			w.Run(lead + 5*time.Second)
			if w.want(""); w.Host("e").Node != before || before.Upgrade.Trouble() != "" {
				t.Errorf("with %v's notice, e has restarted, or says %q", lead, before.Upgrade.Trouble())
			}
			w.Partition(w.Host("e").ID)
			if w.Run(45 * time.Second); w.Host("e").Node != before {
				t.Error("an outage has sent e to the build that it had given up")
			}
		}
	}
}

func TestHostThatGaveUpABuildGoesStraightToTheMendedOne(t *testing.T) {
	w := newWorld(t, square+" a-e b-e")
	e := w.Host("e").Launcher
	e.Flaws["new"] = sim.Flaw{DiesAfter: 100 * time.Millisecond}
	w.publish(w.sign("old", "new", 0))
	w.Run(40 * time.Second)
	for _, h := range w.Hosts {
		h.Launcher.Staged = append(h.Launcher.Staged, "mended")
	}
	w.publish(w.sign("new", "mended", 0))
	for end := w.Now() + 10*time.Second; w.Now() < end && e.Running == "old"; {
		w.Run(10 * time.Millisecond)
	}
	if e.Running != "mended" {
		t.Errorf("e runs %q", e.Running)
	}
}

func TestLiarSetsOffNoSwitchEarlyButForTheHostsBehindIt(t *testing.T) {
	lieAboutASwitch(t).want("leaf")
}

func TestLiarSetsOffNoSwitchEarlyEvenBehindIt(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN18", `leaf runs "new"`)
	lieAboutASwitch(t).want("")
}

// lieAboutASwitch has b claim to have switched, an hour early.
func lieAboutASwitch(t *testing.T) *world {
	w := newWorld(t, square+" a-e d-e c-f b-f b-leaf")
	w.publish(w.sign("old", "new", time.Hour))
	w.Run(time.Second)
	for _, to := range []string{"a", "c", "f", "leaf"} {
		w.lie("b", to, upgrade.Settled, 2*time.Second)
	}
	return w
}

func TestSlowRegionWithTwoBordersFollowsTheMesh(t *testing.T) {
	tooltest.Slow(t)
	for _, oneProtocol := range []bool{false, true} {
		w := newWorld(t, square+" a-e b-e c-f d-f a-g b-g a-x x-y y-z z-c")
		for _, h := range w.Hosts {
			h.Launcher.OneProtocol = oneProtocol
		}
		w.publish(w.sign("old", "new", 5*time.Second))
		for _, host := range []string{"x", "y", "z"} {
			w.Host(host).ClockError = -time.Hour
		}
		w.Run(35 * time.Second)
		w.want("a b c d e f g x y z")
	}
}

func TestNeighboursThatHaveGoneBackCountAsClocksThatHavePassedTheTime(t *testing.T) {
	w := newWorld(t, square)
	for _, h := range w.Hosts {
		h.Launcher.Flaws["new"] = sim.Flaw{DiesAfter: time.Millisecond}
	}
	w.publish(w.sign("old", "new", 3*time.Second))
	w.Host("d").Crash()
	w.Run(10 * time.Second)
	w.Host("d").Start()
	w.Run(10 * time.Second)
	w.wantTrouble("d", "it ended 3 times")
}

func TestBuildThatKeepsDyingIsGivenUp(t *testing.T) { wantGivenUp(t, func(*manifest.Switch) {}) }

func TestBuildThatKeepsDyingIsGivenUpAfterASwitchThatCannotBeUndone(t *testing.T) {
	tooltest.ExpectFailure(t, "K40", "keeps starting")
	wantGivenUp(t, func(s *manifest.Switch) { s.To.Reads, s.Format = 7, 7 })
}

func wantGivenUp(t *testing.T, change func(*manifest.Switch)) {
	s := manifest.Switch{From: sim.Release("old"), To: sim.Release("new"), At: sim.Epoch, Format: 1}
	change(&s)
	r := upgrade.Record{Notice: manifest.Notice{Number: 2, Switch: s}, Stage: upgrade.Trying}
	for range 10 {
		if r.Launch(sim.Epoch, func(*manifest.Release) bool { return true }).Name == "old" {
			return
		}
	}
	t.Error("it keeps starting the build that dies")
}
