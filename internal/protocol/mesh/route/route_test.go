package route_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	question, answer = 0, 1
	waitLimit        = 400 * time.Millisecond
)

// echoes is a mesh in which every host answers every question.
type echoes struct {
	*routetest.Mesh
	answered *core.Packet
}

func withEchoes(mesh *routetest.Mesh) *echoes {
	e := &echoes{Mesh: mesh}
	for _, h := range mesh.Hosts {
		env := h.Node.Env
		env.Ports[core.PortMail] = func(p core.Packet) {
			if p.Payload[0] == question {
				env.Routes.Reply(p, core.PortMail, core.ClassMessage, []byte{answer})
			} else if e.answered == nil || !p.Flooded {
				e.answered = &p
			}
		}
	}
	return e
}

func layout(edges string) *echoes { return withEchoes(routetest.New(sim.Layout(edges), 1)) }

// try sends one question, reports its fate as a core would, and returns the answer or nil.
func (e *echoes) try(from, to core.HostID) *core.Packet {
	var path core.Path
	start, sender := e.Now(), e.Hosts[from]
	e.answered = nil
	sender.Do(func(n *node.Node) { path, _ = n.Routes.Send(to, core.PortMail, core.ClassMessage, []byte{question}) })
	routed := e.RunUntil(waitLimit, func() bool { return e.answered != nil && !e.answered.Flooded })
	sender.Do(func(n *node.Node) {
		if routed {
			n.Routes.Delivered(e.answered.Path.Reversed(), e.Now()-start)
		} else {
			n.Routes.Lost(path)
		}
	})
	return e.answered
}

// tries returns how many questions it took to get an answer, or 0 if limit were too few.
func (e *echoes) tries(from, to core.HostID, limit int) int {
	for n := 1; n <= limit; n++ {
		if e.try(from, to) != nil {
			return n
		}
	}
	return 0
}

func (e *echoes) wantPath(t *testing.T, names ...string) {
	t.Helper()
	want := e.IDs(names...)
	if got := e.Hosts[want[0]].Node.Routes.Path(want[len(want)-1]); !slices.Equal(got, want) {
		t.Fatalf("path is %v, want %v %v", got, want, names)
	}
}

func dropAll(core.HostID, *core.Packet) time.Duration { return routetest.Drop }

const twoWays = "a-b b-d a-c c-e e-d"

func TestSilentRelayIsAvoidedUntilSuspicionFades(t *testing.T) {
	e := layout(twoWays)
	a, b, d := e.Host("a"), e.Host("b").ID, e.Host("d").ID
	e.wantPath(t, "a", "b", "d")
	e.Conduct[b] = dropAll
	if n := e.tries(a.ID, d, 5); n != 2 {
		t.Fatalf("took %d tries", n)
	}
	e.Run(5 * time.Second)
	e.wantPath(t, "a", "c", "e", "d")
	why, err := a.Node.Routes.Explain(a.ID, d)
	if err != nil || len(why.Disjoint) != 2 || len(why.Avoided) == 0 || why.Avoided[0].Host != b ||
		slices.ContainsFunc(why.Avoided, func(x route.Avoided) bool { return x.Host != b && x.Peer != b }) {
		t.Errorf("explanation is %+v, %v", why, err)
	}
	e.Run(2 * time.Minute)
	e.wantPath(t, "a", "b", "d")
}

func TestSuspicionNeverTakesTheLastPath(t *testing.T) {
	e := layout("a-b a-c b-x c-x x-d")
	a, x, d := e.Host("a"), e.Host("x").ID, e.Host("d").ID
	e.Conduct[x] = dropAll
	if e.tries(a.ID, d, 150) != 0 {
		t.Fatal("an answer crossed a silent cut vertex")
	}
	if floods := a.Node.Routes.Floods(); floods < 5 || floods > 15 {
		t.Errorf("a minute of losses caused %d searches", floods)
	}
	if why, _ := a.Node.Routes.Explain(a.ID, d); !slices.Equal(why.Unavoidable, []core.HostID{x}) {
		t.Errorf("explanation is %+v", why)
	}
	delete(e.Conduct, x)
	if n := e.tries(a.ID, d, 5); n != 1 {
		t.Errorf("took %d tries once the relay worked again", n)
	}
}

func TestRelayThatHoldsPacketsBackIsAvoided(t *testing.T) {
	e := layout(twoWays)
	routes, slow := e.Host("a").Node.Routes, e.IDs("a", "b", "d")
	routes.Delivered(routes.Path(slow[2]), 10*time.Millisecond)
	for range 3 {
		routes.Delivered(slow, 1400*time.Millisecond)
		e.Run(time.Second)
	}
	e.wantPath(t, "a", "c", "e", "d")
}

func TestQuarantinedHostsCarryOnlyWhereNothingElseCan(t *testing.T) {
	e := layout(twoWays + " b-z")
	a, b, d := e.Host("a").ID, e.Host("b").ID, e.Host("d").ID
	e.Quarantine(core.Confined, b)
	e.wantPath(t, "a", "c", "e", "d")
	e.wantPath(t, "a", "b", "z")
	e.Quarantine(core.Removed, b)
	e.Conduct[e.Host("c").ID] = dropAll
	if n := e.tries(a, d, 12); n < 4 || e.Hosts[a].Node.Routes.Floods() == 0 {
		t.Fatalf("took %d tries; a removed host should carry, but only after a search has failed", n)
	}
	e.wantPath(t, "a", "b", "d")
}

func TestQuarantineMovesOnlyThePathsThatItBroke(t *testing.T) {
	e := withEchoes(routetest.New(routetest.Body(t, "../../../../topologies/grid300.csv"), 1))
	routes, gone := e.Hosts[0].Node.Routes, []core.HostID{20, 90, 130, 200}
	before := make([]core.Path, len(e.Hosts))
	for to := range before {
		before[to] = routes.Path(core.HostID(to))
	}
	e.Quarantine(core.Removed, gone...)
	reach, moved := e.Honest().BFS(0).Distance, 0
	crosses := func(p core.Path) bool {
		return slices.ContainsFunc(p, func(h core.HostID) bool { return slices.Contains(gone, h) })
	}
	for to, old := range before {
		switch now := routes.Path(core.HostID(to)); {
		case reach[to] <= 0:
		case now == nil || crosses(now) || !crosses(old) && !slices.Equal(old, now):
			t.Errorf("path %v became %v", old, now)
		case crosses(old):
			moved++
		}
	}
	if moved == 0 {
		t.Error("no path was broken")
	}
}

// The conducts are those of a half-working switch, and of a relay that means to look healthy.
var conducts = map[string]routetest.Conduct{
	"drop all": dropAll,
	"pass floods and probes": func(_ core.HostID, p *core.Packet) time.Duration {
		return dropIf(p.Port == core.PortMail)
	},
	"drop one way": func(relay core.HostID, p *core.Packet) time.Duration {
		return dropIf(p.Path[slices.Index(p.Path, relay)-1] < relay)
	},
	"pick one victim": func(_ core.HostID, p *core.Packet) time.Duration { return dropIf(p.Origin == 0) },
}

func dropIf(drop bool) time.Duration {
	if drop {
		return routetest.Drop
	}
	return 0
}

func TestAnyHonestPathIsFoundAndRemembered(t *testing.T) {
	tooltest.Slow(t)
	for file, attackers := range map[string]int{"grid118.csv": 20, "rings.csv": 8} {
		for name, conduct := range conducts {
			e := withEchoes(routetest.New(routetest.Body(t, "../../../../topologies/"+file), 1))
			for _, v := range e.Rand.Perm(len(e.Hosts) - 1)[:attackers] {
				e.Conduct[core.HostID(v+1)] = conduct
			}
			reached, hard := e.Honest().BFS(0).Order[1:], 0
			for _, v := range e.Rand.Perm(len(reached))[:25] {
				to := core.HostID(reached[v])
				n := e.tries(0, to, 4)
				if n == 0 {
					t.Errorf("%s, %s: no answer from host %d, which an honest path reaches", file, name, to)
				}
				for left := 30; e.answered == nil || e.answered.Flooded; left-- {
					e.try(0, to)
					if left == 0 {
						t.Fatalf("%s, %s: no route to host %d, which an honest path reaches", file, name, to)
					}
				}
				if n > 1 {
					hard++
				}
				e.Run(time.Second)
			}
			if hard == 0 {
				t.Errorf("%s, %s: no attacker was in the way", file, name)
			}
		}
	}
}

func TestOverloadedHostSearchesOnlyForWhatStaysLost(t *testing.T) {
	for _, overload := range []time.Duration{0, 500 * time.Millisecond} {
		e := layout("a-x x-d")
		a, d := e.Host("a"), e.Host("d").ID
		a.Overload = overload
		searches := func(tries int) uint64 {
			for range tries {
				a.Do(func(n *node.Node) {
					n.Routes.Lost(n.Routes.Path(d))
					n.Routes.Send(d, core.PortHistory, core.ClassMessage, nil)
				})
				e.Run(300 * time.Millisecond)
			}
			return a.Node.Routes.Floods()
		}
		if early, late := searches(5), searches(5); (early == 0) != (overload > 0) || late == 0 {
			t.Errorf("with an overload of %v it made %d searches in 1.5 s, and %d in 3 s", overload, early, late)
		}
	}
}

func TestSearchHasItsPublishedEncoding(t *testing.T) {
	search := route.Search{To: 300, Serial: 7, Port: core.PortMail, Payload: []byte("hi")}
	if got := hex.EncodeToString(search.Encode()); got != "ac02000703026869" {
		t.Errorf("got %s", got)
	}
}

// newPathsIn counts those of a host that loses every packet, and has so much other background work twice a second.
func newPathsIn(t *testing.T, seconds int, otherWork time.Duration) (changes int) {
	e := withEchoes(routetest.New(routetest.Body(t, "../../../../topologies/grid300.csv"), 1))
	for range 2 * seconds {
		e.Hosts[0].Do(func(n *node.Node) {
			n.Env.SpendSpare(otherWork)
			for to := core.HostID(1); to < 300; to++ {
				path := n.Routes.Path(to)
				if n.Routes.Lost(path); !slices.Equal(path, n.Routes.Path(to)) {
					changes++
				}
			}
		})
		e.Run(500 * time.Millisecond)
	}
	return changes
}

func TestHostThatLosesEverythingWorksOutFewNewPaths(t *testing.T) {
	const seconds = 20
	if changes := newPathsIn(t, seconds, 0); changes == 0 || changes > 40*seconds+60 {
		t.Errorf("%d new paths in %d s", changes, seconds)
	}
}

func TestHostWhoseSpareTimeIsSpentStillWorksOutAFewPaths(t *testing.T) {
	const seconds = 20
	if changes := newPathsIn(t, seconds, time.Minute); changes < 2*seconds || changes > 4*seconds+12 {
		t.Errorf("%d new paths in %d s", changes, seconds)
	}
}

func TestFailedPathIsTriedAgainWhenAPacketComesByItAfterALongOutage(t *testing.T) {
	e := layout("a-b b-d a-c c-d")
	a, d := e.Host("a"), e.Host("d").ID
	var failed core.Path
	a.Do(func(n *node.Node) {
		failed = n.Routes.Path(d)
		n.Routes.Lost(failed)
	})
	var taken []bool
	for _, wait := range []time.Duration{time.Second, 5 * time.Second, 100 * time.Millisecond, time.Second} {
		e.Run(wait)
		a.Do(func(n *node.Node) { taken = append(taken, n.Routes.Hint(failed)) })
	}
	if want := []bool{false, true, false, true}; !slices.Equal(taken, want) {
		t.Errorf("the hints that were taken are %v, want %v", taken, want)
	}
}

// An answer can be on its way while a manifest removes a link of its path, and of the one in use.
func TestAnswerByALinkThatHasGoneIsNoRoute(t *testing.T) {
	e := layout("a-b b-x a-c c-x x-d a-p p-q q-r r-d")
	a, d := e.Host("a"), e.Host("d").ID
	old := a.Node.Routes.Path(d)
	e.Quarantine(core.Confined, e.Host("p").ID)
	a.Do(func(n *node.Node) {
		n.Routes.Lost(old)
		n.Routes.Path(d)
		n.Routes.Hint(e.IDs("a", "p", "q", "r", "d"))
		n.Routes.Delivered(e.IDs("a", "b", "d"), time.Millisecond)
	})
	e.Run(time.Minute)
	if path := a.Node.Routes.Path(d); path == nil || slices.Equal(path, e.IDs("a", "b", "d")) {
		t.Errorf("the path is %v", path)
	}
}

// Three short ways are as full as the one in use.
func TestDetoursDoNotKeepToThoseThatDidNotHelp(t *testing.T) {
	e := layout("a-b b-d a-c c-d a-e e-d a-f f-d a-p p-q q-r r-d")
	routes, long := e.Host("a").Node.Routes, 0
	for range 40 {
		if len(routes.Detour(e.IDs("a", "b", "d"))) > 3 {
			long++
		}
		e.Run(time.Second)
	}
	if long < 5 {
		t.Errorf("%d of 40 detours took the long way", long)
	}
}
