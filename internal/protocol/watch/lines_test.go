package watch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var cellular = manifest.Line{Rate: 256_000, Delay: 70 * time.Millisecond, HasDelay: true}

func TestLinkAtATenthOfItsRateIsNamedAndLeftToThoseWithNoOtherWay(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("a-b b-c c-d d-e e-f a-f c-g")
	const a, b, c, g = 0, 1, 2, 6
	ring, spur := manifest.Between(b, c), manifest.Between(c, g)
	body.Declare(ring, manifest.Line{Rate: 10_000_000})
	body.Declare(spur, manifest.Line{Rate: 10_000_000})
	w := newWorld(t, body)
	route := func() (path core.Path) {
		w.Hosts[a].Do(func(n *node.Node) { path = n.Routes.Path(g) })
		return path
	}
	load := func(lasts time.Duration) {
		for range lasts / (100 * time.Millisecond) {
			w.Hosts[c].Do(func(n *node.Node) {
				n.Env.Net.Send(core.Path{c, b}, core.PortRelay, core.ClassMessage, make([]byte, 30_000))
				n.Env.Net.Send(core.Path{c, g}, core.PortRelay, core.ClassMessage, make([]byte, 30_000))
			})
			w.Run(100 * time.Millisecond)
		}
	}
	if load(time.Second); !slices.Contains(route(), b) || len(w.watches[a].LinksSlow()) > 0 {
		t.Fatalf("before the rain the path is %v, and %v are slow", route(), w.watches[a].LinksSlow())
	}
	w.Link(b, c).BytesPerSecond, w.Link(c, g).BytesPerSecond = 125_000, 125_000
	load(8 * time.Second)
	if named := w.watches[a].LinksSlow(); !slices.Equal(named, []manifest.Link{ring, spur}) {
		t.Errorf("a far host names %v", named)
	}
	if w.Run(6 * time.Second); len(route()) != 6 {
		t.Errorf("in the rain the path is %v", route())
	}
	w.Link(b, c).BytesPerSecond, w.Link(c, g).BytesPerSecond = 0, 0
	if w.Run(core.RateMemory + 15*time.Second); !slices.Contains(route(), b) || len(w.watches[a].LinksSlow()) > 0 {
		t.Errorf("after the rain the path is %v, and %v are slow", route(), w.watches[a].LinksSlow())
	}
}

func newSpur(t *testing.T) (w *world, hub, spur core.HostID) {
	body := sim.Layout("hub-spur hub-a hub-b hub-c a-b b-c")
	second := body.Authorities[0]
	second.Name = "second"
	body.Authorities = append(body.Authorities, second)
	body.Declare(manifest.Between(0, 1), cellular)
	return newWorld(t, body), 0, 1
}

func TestIdleHostOnAThinSpurUsesUnderAGigabyteAMonth(t *testing.T) {
	tooltest.Slow(t)
	w, hub, spur := newSpur(t)
	used := func() int64 {
		down, up := w.Sent(hub, spur), w.Sent(spur, hub)
		return down.OnLine(up) + up.OnLine(down)
	}
	const watched, month = 256 * time.Second, 30 * 24 * time.Hour
	w.Run(time.Minute)
	before := used()
	for range watched / time.Second {
		if w.Run(time.Second); w.watches[hub].Reach(spur) != watch.Reached || w.watches[spur].Isolated() {
			t.Fatal("a spur that is only idle was taken for lost")
		}
	}
	if monthly := float64(used()-before) * float64(month/watched) / 1e9; monthly > 1 {
		t.Errorf("it uses %.2f GB a month", monthly)
	}
}

func TestDeathOfAnIdleHostOnAThinSpurShowsWithinSeconds(t *testing.T) {
	w, _, spur := newSpur(t)
	w.Run(time.Minute)
	w.Partition(spur)
	w.Hosts[spur].Crash()
	w.Run(10 * time.Second)
	w.wantReach(3, []int{int(spur)}, nil)
}

func TestThinSpurWithTrafficLearnsOfAWrongClockWithinSeconds(t *testing.T) {
	w, _, spur := newSpur(t)
	w.Run(time.Minute)
	w.Hosts[spur].ClockError -= time.Minute
	if w.rounds(1); w.watches[spur].ClockError() == 0 {
		t.Error("it trusts its clock")
	}
}
