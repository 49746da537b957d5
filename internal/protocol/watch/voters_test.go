package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOutsiderThatStartsAmongFastRelaysKeepsItsTrueTime(t *testing.T) {
	body := sim.Layout("a-b a-c b-d c-d")
	body.Authorities[0].Voters = []manifest.AgentID{0}
	w := newWorld(t, body)
	w.Hosts[1].ClockError, w.Hosts[2].ClockError = time.Hour, time.Hour
	w.Hosts[3].Crash()
	w.Hosts[3].Start()
	w.Run(time.Minute)
	w.rounds(2)
	if behind := w.watches[3].SlowFromStart(); behind != 0 {
		t.Errorf("its gateways take every order for %v older than it is", behind)
	}
}

// startOutsider starts the host d again, which has two relays between it and the voters a, e and f.
func startOutsider(t *testing.T, errors map[core.HostID]time.Duration) *world {
	body := sim.Layout("a-b a-c b-d c-d a-e a-f")
	body.Authorities[0].Voters = []manifest.AgentID{0, 4, 5}
	w := newWorld(t, body)
	w.Hosts[3].Crash()
	for host, off := range errors {
		w.Hosts[host].ClockError = off
	}
	w.Hosts[3].Start()
	return w
}

func TestSlowOutsiderIsNotBorneOutByAFewVotersOrByThoseThatAreSlowerStill(t *testing.T) {
	tooltest.Slow(t)
	for _, errors := range []map[core.HostID]time.Duration{
		{3: -time.Minute}, {3: -time.Minute, 4: -time.Minute}, {3: -time.Minute, 4: -time.Hour, 5: -time.Hour},
	} {
		w := startOutsider(t, errors)
		if w.Run(time.Minute); w.watches[3].SlowFromStart() < 59*time.Second {
			t.Errorf("with clocks off by %v it is found %v behind", errors, w.watches[3].SlowFromStart())
		}
	}
}

func TestOutsiderAsksAgainUntilMostVotersHaveToldItTheTime(t *testing.T) {
	w := startOutsider(t, map[core.HostID]time.Duration{1: time.Hour, 2: time.Hour})
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	if w.Run(20 * time.Second); w.watches[3].SlowFromStart() == 0 {
		t.Error("one voter of three has borne it out")
	}
	w.Hosts[4].Start()
	if w.Run(time.Minute); w.watches[3].SlowFromStart() != 0 {
		t.Error("two voters of three have not borne it out")
	}
}

func TestQuestionsForTheTimeAreAnsweredAtABoundedRate(t *testing.T) {
	w, answers := newWorld(t, sim.Layout("a-b")), 0
	w.Hosts[0].Do(func(n *node.Node) {
		n.Env.Ports[core.PortWatch] = func(p core.Packet) {
			if p.Payload[0] == 5 {
				answers++
			}
		}
	})
	for range 200 {
		w.Hosts[0].Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{0, 1}, core.PortWatch, core.ClassAudit, []byte{4, 1, 2, 3, 4, 5, 6, 7, 8})
		})
		w.Run(5 * time.Millisecond)
	}
	if w.Run(time.Second); answers < 32 || answers > 44 {
		t.Errorf("%d of 200 questions in a second are answered", answers)
	}
}

// wantBorneOut has one voter that may have shared a power cut of two minutes with the outsider, unless it has run for longer.
func wantBorneOut(t *testing.T, ran time.Duration, borneOut bool) {
	body := sim.Layout("a-b a-c b-d c-d a-e a-f")
	body.Authorities[0].Voters = []manifest.AgentID{0}
	other := body.Authorities[0]
	other.Name, other.Voters, other.Openers, other.Proposers = "other", []manifest.AgentID{4, 5}, []manifest.HostID{4}, nil
	body.Authorities = append(body.Authorities, other)
	w := newWorld(t, body)
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	w.Run(ran)
	w.Hosts[1].ClockError, w.Hosts[2].ClockError = 2*time.Minute, 2*time.Minute
	w.Hosts[3].Crash()
	w.Hosts[3].Start()
	if w.Run(time.Minute); (w.watches[3].SlowFromStart() == 0) != borneOut {
		t.Errorf("with a voter that had run for %v, its gateways take every order for %v older than it is", ran, w.watches[3].SlowFromStart())
	}
}

func TestOutsiderAmongFastRelaysIsBorneOutByOneAuthorityThatHasNotBootedWithIt(t *testing.T) {
	tooltest.Slow(t)
	wantBorneOut(t, 3*time.Minute, true)
	wantBorneOut(t, time.Second, false)
}

func TestOutsiderAmongFastRelaysKeepsItsTrueTimeThoughTheVotersHaveBooted(t *testing.T) {
	tooltest.ExpectFailure(t, "PF7", "older than it is")
	wantBorneOut(t, time.Second, true)
}

func TestHostThatHasBootedKnowsAnOldOrdersAgeOnlyFromAVoterThatHasNot(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		boot  []core.HostID
		off   time.Duration
		known bool
	}{
		"it alone":                       {[]core.HostID{3}, 0, true},
		"its neighbours put it right":    {[]core.HostID{3}, -time.Hour, true},
		"all, and all clocks stood":      {[]core.HostID{0, 1, 2, 3}, -time.Hour, false},
		"all but a voter that is beyond": {[]core.HostID{1, 2, 3}, -time.Hour, false},
	} {
		body := sim.Layout("a-b a-c b-d c-d")
		body.Authorities[0].Voters = []manifest.AgentID{0}
		w := newWorld(t, body)
		w.Run(5 * time.Minute)
		for _, host := range c.boot {
			w.Hosts[host].Crash()
			w.Hosts[host].ClockError = c.off
			w.Hosts[host].Start()
		}
		var run time.Duration
		for range 20 {
			w.Run(time.Second)
			w.Hosts[3].Do(func(*node.Node) { w.watches[3].CheckClock(true); run = w.watches[3].ClockRun(0) })
		}
		if (run > 5*time.Minute) != c.known || run < 19*time.Second {
			t.Errorf("after a boot of %s, its clock is said to have run for %v", name, run)
		}
	}
}

func TestOneHostsQuestionsForTheTimeLeaveAnotherItsAnswers(t *testing.T) {
	w, answers := newWorld(t, sim.Layout("a-b b-c")), 0
	w.Hosts[1].Node.Env.Ports[core.PortWatch] = func(p core.Packet) {
		if p.Payload[0] == 5 {
			answers++
		}
	}
	for i := range 200 {
		path := core.Path{0, 1, 2}
		if i >= 190 {
			path = path[1:]
		}
		w.Hosts[path[0]].Do(func(n *node.Node) { n.Env.Net.Send(path, core.PortWatch, core.ClassAudit, []byte{4, 8: 0}) })
		w.Run(5 * time.Millisecond)
	}
	if w.Run(time.Second); answers != 10 {
		t.Errorf("%d of 10 questions are answered", answers)
	}
}
