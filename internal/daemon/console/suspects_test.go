package console_test

import (
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestConsoleRanksAnotherHostsSuspectsAndSaysWhatDoingWithoutOneWouldDo(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-a a-c b-d a-e b-e c-x d-x x-y"), "b", "c", "d", "e", "x", "y")
	mesh.AwaitReady("a", "b", "c", "d", "e", "x", "y")
	accuse := func(reporter, name string) {
		mesh.Do(reporter, func(n *node.Node) {
			host, _ := n.Env.Manifest().HostByName(name)
			n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 2, Path: core.Path{n.Env.Self, host}})
		})
	}
	accuse("b", "e")
	accuse("b", "x")
	accuse("c", "x")
	page.Await("#attention", "claimed 2 suspect: x, e")
	page.Await("#suspects", "x\tconfirmed\t2")
	page.Click("#suspects tbody button")
	page.Await("#detail", "false signature shares: 2")
	page.Await("#detail", "That would cut off 1, shaded on the map: y")
	page.Await("#detail", "main\t1\t0\t0")
	page.Await("#detail", "qmesh manifest draft next.draft --avoid x")
	if shown := page.MustElement("#detail").MustText(); strings.Contains(shown, "--revoke") || strings.Contains(shown, "Nothing is known") {
		t.Error(shown)
	}
	page.Screenshot("console-suspect")

	mesh.Stop("x")
	page.Await("#detail", "Host x: down")
	page.Await("#detail", "Reports against it: confirmed")
	page.Await("#suspects", "down")
	mesh.Convict("e", "a")
	page.Await("#attention", "1 quarantined and removed: e")
	page.Await("#attention", "1 suspect: x")
	clickHost(page, "e")
	page.Await("#detail", "--revoke e")
}

func TestConsoleNamesAHostThatAccusesManyAndSaysSoBesideItsVictims(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-e e-f f-g g-h h-i i-j j-k k-a"), "b")
	mesh.Do("b", func(n *node.Node) {
		for host := range core.HostID(9) {
			n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{n.Env.Self, host + 2}})
		}
	})
	page.Await("#attention", "1 accusing many hosts, and perhaps lying: b")
	page.Click("#suspects tbody button")
	page.Await("#detail", "only hosts that accuse many name it")
}

func TestAnAlarmDoesNotMoveThePageAndEnterFindsAHostAgain(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-a"), "b", "c", "d")
	page.Await("#ready", "is able to vote")
	page.MustSetViewport(1100, 800, 1, false)
	page.MustElement("#map input").MustInput("c")
	for range 2 {
		page.MustElement("#map input").MustType(input.Enter)
		page.Await("#detail", "Host c")
		page.Click("#detail .close")
	}
	top := func() float64 {
		return page.MustEval(`() => document.querySelector("main").getBoundingClientRect().top`).Num()
	}
	before := top()
	mesh.Stop("c")
	mesh.Stop("d")
	page.Await("#voting", "stopped")
	if time.Sleep(time.Second); top() != before {
		t.Errorf("the page has moved from %v to %v", before, top())
	}
}

func TestLongNamesOfSuspectsCanBeReadAndBackticksInANameStay(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-a a-x")
	const long = "substation_north_harbour_relay_number_twelve"
	body.Hosts[3].Name, body.Authorities[0].Name = long, "the `north` grid"
	mesh, page := watched(t, body, "b", "c", long)
	mesh.Do("a", func(n *node.Node) {
		n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{0, 3}})
	})
	page.Await("#suspects", long+"\tconfirmed")
	for _, width := range []int{1280, 360} {
		page.MustSetViewport(width, 800, 1, false)
		cut := page.MustEval(`() => [...document.querySelectorAll("#suspects, #suspects td, #suspects td button")].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.textContent)`)
		if len(cut.Arr()) > 0 {
			t.Errorf("at a width of %d these are cut: %v", width, cut)
		}
	}
	mesh.Stop("c")
	page.Await("#attention", "the `north` grid: the loss of one more")
}

func TestSuspectsNameTheHostsThatWereNotAsked(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b a-c a-d a-x"), "b", "c", "d", "x")
	mesh.AwaitReady("a", "b", "c", "d", "x")
	mesh.Do("a", func(n *node.Node) {
		n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{0, 4}})
	})
	mesh.Stop("b")
	mesh.Stop("c")
	page.Await("#suspects", "Not asked, since they are down or cut off: b, c")
}
