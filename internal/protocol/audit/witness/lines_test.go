package witness_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newSpurs returns a hub, which is host 0, with three thin spurs and one thick link.
func newSpurs(t *testing.T, edges ...string) *world {
	body := sim.Layout("hub-s1 hub-s2 hub-s3 hub-a" + strings.Join(edges, ""))
	for spur := range core.HostID(3) {
		body.Declare(manifest.Between(0, spur+1), manifest.Line{Rate: 256_000})
	}
	w := newWorld(t, body, 1)
	for spur := range core.HostID(3) {
		w.Link(0, spur+1).BytesPerSecond, w.Link(0, spur+1).Delay = 32_000, 70*time.Millisecond
	}
	return w
}

// stream has a host send a neighbour so many bytes every 100 ms.
func (w *world) stream(from, to core.HostID, bytes int) {
	w.Hosts[from].Do(func(n *node.Node) {
		n.Env.Net.Send(core.Path{from, to}, core.PortRelay, core.ClassMessage, make([]byte, bytes))
	})
	w.After(100*time.Millisecond, func() { w.stream(from, to, bytes) })
}

func TestOtherNeighboursMakeUpTheChecksThatIdleThinSpursLeaveOut(t *testing.T) {
	w := newSpurs(t)
	w.stream(0, w.Host("a").ID, 10)
	w.Run(20 * time.Second)
	if checked := w.Host("a").Node.Witness.Cost().Briefs; checked < 100 {
		t.Errorf("%d of the hub's blocks were checked in 20 s", checked)
	}
}

func TestFalsifiedLogComesOutAcrossAThinSpurThatMessagesFill(t *testing.T) {
	for _, culprit := range []core.HostID{0, 1} {
		w := newSpurs(t)
		w.attack(w.Host("a").ID, "refuse-audit", 1)
		w.stream(0, 1, 4000)
		w.stream(1, 0, 4000)
		w.Run(10 * time.Second)
		if missed := w.Hosts[0].Node.Witness.Cost().Unanswered; missed > 0 {
			t.Errorf("%d of the hub's challenges timed out", missed)
		}
		w.attack(culprit, "falsify-log", 1)
		if !w.RunUntil(10*time.Second, w.proved(culprit)) {
			t.Errorf("host %d is free", culprit)
		}
	}
}

func TestFalsifiedLogOfAnIdleHostOnAThinSpurComesOutWithItsFirstMessage(t *testing.T) {
	w := newSpurs(t)
	w.Run(30 * time.Second)
	w.attack(1, "falsify-log", 1)
	// The attack copies a receipt, so it needs a frame.
	w.Hosts[0].Do(func(n *node.Node) { n.Env.Net.Send(core.Path{0, 1}, core.PortRelay, core.ClassAudit, nil) })
	w.Run(2 * time.Second)
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Net.Send(core.Path{1, 0}, core.PortRelay, core.ClassMessage, nil) })
	if !w.RunUntil(10*time.Second, w.proved(1)) {
		t.Error("it is free")
	}
}

func TestFalsifiedLogOfAHostOnARestingSpurComesOutWithinItsStatedTime(t *testing.T) {
	tooltest.Slow(t)
	falsifyOnARestingSpur(t, pace.RestPeriod+5*time.Second)
}

func falsifyOnARestingSpur(t *testing.T, limit time.Duration) {
	for began := 20 * time.Second; began < 2*pace.RestPeriod; began += 9 * time.Second {
		w := newSpurs(t)
		for _, h := range w.Hosts {
			h.Do(func(n *node.Node) { n.Watch.Start() })
		}
		w.Run(began - w.Now())
		w.attack(1, "falsify-log", 1)
		w.Hosts[0].Do(func(n *node.Node) { n.Env.Net.Send(core.Path{0, 1}, core.PortRelay, core.ClassAudit, nil) })
		if !w.RunUntil(5*pace.RestPeriod, w.proved(1)) || w.Now()-began > limit {
			t.Fatalf("from %v it was free for %v", began, w.Now()-began)
		}
	}
}

// tail is so many thick hosts that no spur need be a witness.
func tail() (edges string) {
	edges = " a-a0"
	for i := range 16 {
		edges += fmt.Sprintf(" a%d-a%d", i, i+1)
	}
	return edges
}

func TestHubThatCheatsOnlyTowardsAThinSpurIsConvictedThere(t *testing.T) {
	tooltest.Slow(t)
	w := newSpurs(t, tail())
	w.stream(0, 1, 10)
	w.Run(time.Second)
	w.Partition(w.Host("a").ID)
	w.attack(0, "break-chain", 1)
	if !w.RunUntil(10*time.Second, func() bool { return w.Hosts[1].Node.Env.Standing.Quarantined(0) }) {
		t.Error("it is free")
	}
}

func TestWitnessesLieBehindThinLinksOnlyWhereOthersAreTooFew(t *testing.T) {
	tooltest.Slow(t)
	for _, more := range []string{"", tail()} {
		m := newSpurs(t, more).Chain.Latest()
		for host := range core.HostID(len(m.Hosts)) {
			drawn := witness.Draw(m, host)
			onSpur := slices.ContainsFunc(drawn, func(h core.HostID) bool { return h >= 1 && h <= 3 })
			if len(drawn) != min(m.Settings.Witnesses, len(m.Hosts)-1) || more != "" && onSpur {
				t.Errorf("of %d hosts, host %d has the witnesses %v", len(m.Hosts), host, drawn)
			}
		}
	}
}

func TestSearchForASilentPartnerEntersNoDeadEnd(t *testing.T) {
	w := newSpurs(t, " a-b b-c c-hub")
	w.attack(w.Host("b").ID, "refuse-audit", 1)
	w.chatter(100*time.Millisecond, w.Host("a").ID)
	entered, ports := 0, &w.Hosts[1].Node.Env.Ports
	take := ports[core.PortWitness]
	ports[core.PortWitness] = func(p core.Packet) {
		if take(p); p.Flooded {
			entered++
		}
	}
	if w.Run(20 * time.Second); entered > 0 || w.Hosts[0].Node.Witness.Cost().Floods == 0 {
		t.Errorf("%d of %d searches did", entered, w.Hosts[0].Node.Witness.Cost().Floods)
	}
}

func TestLogIsFetchedAcrossAnyDeclaredLine(t *testing.T) {
	for _, line := range []manifest.Line{{Rate: 64_000}, {Rate: 19_000, Delay: 150 * time.Millisecond}, {Rate: 1_000_000, Delay: 1600 * time.Millisecond}} {
		body := sim.Layout("a-b b-c")
		line.HasDelay = true
		body.Declare(manifest.Between(1, 2), line)
		w := newWorld(t, body, 1)
		w.Link(1, 2).BytesPerSecond, w.Link(1, 2).Delay = int(line.Rate/8), line.Delay
		w.Run(10 * time.Second)
		auditor, far, size, got := w.Host("a"), w.Host("c"), 100<<10, 0
		far.Node.Witness.Log = paged{far.Node.Witness.Log, make([]byte, size)}
		var next func(*node.Node)
		next = func(n *node.Node) {
			n.Witness.Fetch(far.ID, block.LogPosition(got), func(page block.Page, err error) {
				if got += len(page.Data); err != nil {
					t.Errorf("across %v: %v", line, err)
				} else if len(page.Data) > 0 {
					next(n)
				}
			})
		}
		auditor.Do(next)
		if w.Run(2 * time.Minute); got != size {
			t.Errorf("across %v, %d bytes of %d came", line, got, size)
		}
	}
}
