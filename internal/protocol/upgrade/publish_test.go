package upgrade_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPublishRefusesASwitchThatWouldLeaveNoConnectedQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		links   string
		lacking []string
	}{
		"too few":       {square, []string{"c", "d"}},
		"not connected": {"a-b b-c c-a c-d d-e e-f f-g g-e", []string{"d"}},
		"no opener":     {"a-b b-c c-d d-e e-f f-g g-h h-i i-j j-a", []string{"a", "b", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.links)
			for _, host := range c.lacking {
				w.Host(host).Launcher.Staged[1] = "another"
			}
			longer := w.sign("old", "new", time.Minute)
			w.wantRefusal(longer, `staged on "`+c.lacking[0])
			w.Host(c.lacking[0]).Launcher.Staged[1] = "new"
			w.publish(longer)
		})
	}
}

func TestPublishRefusesASwitchFromAReleaseThatDoesNotRun(t *testing.T) {
	w := newWorld(t, square)
	w.wantRefusal(w.sign("new", "new", 0), "is not what runs")
}

func TestPublishRefusesASwitchToOrFromVersionSix(t *testing.T) {
	w := newWorld(t, square)
	w.wantRefusal(w.sign("old", "new", 0, func(s *manifest.Switch) { s.To.Reads = 5 }), "spared or opened by name")
	w.wantRefusal(w.sign("old", "new", 0, func(s *manifest.Switch) { s.From.Reads = 5 }), "go to version 7 first")
}

func TestSwitchIsNotInstalledByHandButTheWayBackIsAndNeedsNoAnswers(t *testing.T) {
	w := newWorld(t, square)
	forward := w.sign("old", "new", 0)
	w.Host("d").Crash()
	if w.Host("d").InstallByHand(forward) {
		t.Fatal("a switch has gone round publish")
	}
	w.publish(forward)
	w.Run(3 * time.Second)
	w.Host("c").Crash()
	back := w.sign("new", "old", 0)
	if !w.Host("c").InstallByHand(back) {
		t.Error("the way back cannot be installed")
	}
	w.publish(back)
	w.Host("c").Start()
	w.Run(3 * time.Second)
	w.want("")
}

func TestSwitchThatIsCalledOffRestartsNobody(t *testing.T) {
	w := newWorld(t, square)
	before := w.Host("c").Node
	w.publish(w.sign("old", "new", 5*time.Second))
	w.publish(w.sign("old", "old", 0))
	w.Run(10 * time.Second)
	if w.want(""); w.Host("c").Node != before {
		t.Error("a host has restarted")
	}
}

func TestPublishRefusesASwitchWhileAHandoverWaits(t *testing.T) {
	w := newWorld(t, square+" a-e b-e")
	w.Host("d").Crash()
	w.Host("e").Crash()
	draft := w.Chain.Latest().Next(sim.Epoch.Add(w.Now()), "")
	draft.Authorities[0].Voters = draft.Authorities[0].Voters[:3]
	w.publish(tooltest.Must(w.Sign(w.Chain, draft, nil)))
	longer := w.sign("old", "new", time.Hour)
	w.wantRefusal(longer, "while a handover")
	w.Host("d").Start()
	w.Host("e").Start()
	w.Run(20 * time.Second)
	w.publish(longer)
}

func TestHostThatKeepsAskingWhatIsStagedGetsFewAnswers(t *testing.T) {
	w, answers := newWorld(t, square), 0
	var last *upgrade.Answer
	for range 60 {
		w.Host("b").Do(func(n *node.Node) {
			n.Upgrade.Poll(func(census upgrade.Census) {
				if census[0] != nil && census[0] != last {
					answers, last = answers+1, census[0]
				}
			})
		})
		w.Run(100 * time.Millisecond)
	}
	if answers < 12 || answers > 15 {
		t.Errorf("it got %d answers in 6 s", answers)
	}
	w.publish(w.sign("old", "new", time.Hour))
}

func TestWatcherWhoKeepsAskingAfreshGetsNewAnswersAtASlowPace(t *testing.T) {
	w, asked, answered := newWorld(t, square), 0, 0
	firstSeen := map[*upgrade.Answer]time.Duration{}
	for range 60 {
		at := w.Now()
		asked++
		w.Host("b").Do(func(n *node.Node) {
			n.Upgrade.Afresh(func(census upgrade.Census) {
				if _, seen := firstSeen[census[0]]; !seen {
					firstSeen[census[0]] = w.Now()
				}
				if answered++; census[0] == nil || firstSeen[census[0]] < at {
					t.Errorf("a question of %v gets an old answer, or none", at)
				}
			})
		})
		w.Run(200 * time.Millisecond)
	}
	if w.Run(7 * time.Second); answered != asked || len(firstSeen) > 7 {
		t.Errorf("%d of %d questions were answered, by %d polls", answered, asked, len(firstSeen))
	}
}
