package scope_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// regional gives a topology authorities whose voters are the hosts nearest to the opener.
func regional(t testing.TB, topology string, authorities, voters int) *manifest.Body {
	body := routetest.Body(t, "../../../../topologies/"+topology)
	g := body.Graph()
	for _, opener := range rand.New(rand.NewPCG(1, 2)).Perm(g.Len())[:authorities] {
		routetest.AddAuthority(&body, manifest.HostID(opener), route.Hosts(g.BFS(opener).Order[:voters]))
	}
	return &body
}

// drawn makes a mesh of links, each given as its ends and its kbit/s, with one authority that host 0 opens for.
func drawn(hosts int, voters []manifest.HostID, links ...[3]int) *manifest.Body {
	body := &manifest.Body{Hosts: make([]manifest.Host, hosts)}
	for _, l := range links {
		link := manifest.Between(manifest.HostID(l[0]), manifest.HostID(l[1]))
		body.Links = append(body.Links, link)
		body.Declare(link, manifest.Line{Rate: 1000 * int64(l[2])})
	}
	routetest.AddAuthority(body, 0, voters)
	return body
}

func TestEachRingJoinsAllMembersAndHoldsTheOneBefore(t *testing.T) {
	body := regional(t, "grid1951.csv", 10, 60)
	s, g := scope.New(body), body.Graph()
	for id := range manifest.AuthorityID(len(body.Authorities)) {
		inner := s.Members(id)
		for ring := range scope.LastRing + 1 {
			hosts := s.Ring(scope.Reach{Authority: id, Ring: ring}).Hosts()
			reached := g.Without(func(v int) bool { return !hosts.Has(v) }).BFS(int(body.Authorities[id].Openers[0]))
			for v := range inner.All() {
				if reached.Distance[v] < 0 {
					t.Fatalf("ring %d of authority %d does not reach host %d", ring, id, v)
				}
			}
			inner = hosts
		}
	}
}

func TestTheFirstRingDoesNotGrowWithTheMesh(t *testing.T) {
	tooltest.Slow(t)
	for _, topology := range []string{"grid300.csv", "grid1951.csv", "grid8387.csv"} {
		s := scope.New(regional(t, topology, 5, 60))
		for id := range manifest.AuthorityID(5) {
			if size := s.Ring(scope.Reach{Authority: id}).Hosts().Count(); size <= 60 || size > 180 {
				t.Errorf("%s: ring 0 around 60 voters has %d hosts", topology, size)
			}
		}
	}
}

func TestASpreadElectorateHasOneRing(t *testing.T) {
	body := routetest.Body(t, "../../../../topologies/grid800.csv")
	voters := route.Hosts(rand.New(rand.NewPCG(1, 2)).Perm(800)[:300])
	routetest.AddAuthority(&body, voters[0], voters)
	s := scope.New(&body)
	if first := (scope.Reach{}); !s.Spread(0) || !slices.Equal(s.Ring(first).Hosts(), s.Ring(scope.Reach{Ring: scope.LastRing}).Hosts()) {
		t.Errorf("ring 0 has only %d hosts", s.Ring(first).Hosts().Count())
	}
}

func TestNoRingHasADeadEndWithoutAMember(t *testing.T) {
	s := scope.New(drawn(7, []manifest.HostID{1, 4}, [3]int{0, 1}, [3]int{1, 2}, [3]int{0, 2}, [3]int{2, 3}, [3]int{3, 4}, [3]int{1, 5}, [3]int{5, 6}))
	for ring := range scope.LastRing + 1 {
		if got := slices.Collect(s.Ring(scope.Reach{Ring: ring}).Hosts().All()); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
			t.Errorf("ring %d has %v", ring, got)
		}
	}
}

func TestOnlyTheFirstRingSkipsAThinLinkWhoseEndsThickOnesJoin(t *testing.T) {
	// 0-2 is a backup, and so is 3-5 beside radios. Hosts 3 and 4 have only thin links, and the rate of 1-2 is not declared.
	s := scope.New(drawn(6, []manifest.HostID{1, 2, 3, 4, 5},
		[3]int{0, 1, 50_000}, [3]int{1, 2}, [3]int{0, 2, 256}, [3]int{2, 3, 1500}, [3]int{3, 4, 1500}, [3]int{2, 4, 1000}, [3]int{4, 5, 1500}, [3]int{3, 5, 256}))
	first, wider := scope.Reach{}, scope.Reach{Ring: scope.RegionRing}
	for _, link := range [][]manifest.HostID{{0, 1}, {1, 2}, {0, 2}, {2, 3}, {3, 4}, {2, 4}, {4, 5}, {5, 3}} {
		backup := slices.Equal(link, []manifest.HostID{0, 2}) || slices.Equal(link, []manifest.HostID{5, 3})
		if s.Ring(first).Crosses(link[0], link[1]) == backup || !s.Ring(wider).Crosses(link[0], link[1]) {
			t.Errorf("link %v: in ring 0 %v, in ring %d %v", link, s.Ring(first).Crosses(link[0], link[1]), wider.Ring, s.Ring(wider).Crosses(link[0], link[1]))
		}
	}
	if s.Spread(0) {
		t.Error("nothing would widen a flood to the backups")
	}
}

func TestAHostIsAtHomeInItsRegionsAndNowhereElse(t *testing.T) {
	body := regional(t, "grid800.csv", 4, 30)
	s := scope.New(body)
	for _, origin := range []manifest.HostID{body.Authorities[0].Openers[0], 5, 400} {
		home := s.Home(origin)
		for host := range manifest.HostID(len(body.Hosts)) {
			if s.AtHome(origin, host) != home.Has(host) {
				t.Fatalf("Home and AtHome disagree on host %d for %d", host, origin)
			}
		}
		for _, id := range s.Serves(origin) {
			if !slices.Contains(s.Regions(origin), id) {
				t.Errorf("host %d serves authority %d, but lies only in %v", origin, id, s.Regions(origin))
			}
		}
		if !home.Has(origin) || home.Hosts().Count() > len(body.Hosts)/3 {
			t.Errorf("the home of %d has %d hosts", origin, home.Hosts().Count())
		}
	}
}

func TestAFloodCrossesItsBoundAndTheHostsThatItNames(t *testing.T) {
	// 0-2 is a backup, and 3 and 4 are a dead end.
	s := scope.New(drawn(5, []manifest.HostID{1, 2}, [3]int{0, 1}, [3]int{1, 2}, [3]int{0, 2, 256}, [3]int{2, 3}, [3]int{3, 4}))
	named := func(hosts ...manifest.HostID) []byte { return route.SetOf(hosts) }
	for want, course := range map[string]block.Course{
		"01 02 12 23 34 ": {},
		"12 23 ":          {Scope: named(1, 2, 3)},
		"01 12 ":          {Bound: block.InRing},
		"01 12 23 ":       {Bound: block.InRing, Scope: named(3)},
		"01 02 12 ":       {Bound: block.InRing, Scope: named(0, 2)},
	} {
		got, ring := "", s.Course(1, &course)
		for _, link := range [][2]manifest.HostID{{0, 1}, {0, 2}, {1, 2}, {2, 3}, {3, 4}} {
			if ring.Crosses(link[0], link[1]) {
				got += fmt.Sprintf("%d%d ", link[0], link[1])
			}
		}
		if got != want {
			t.Errorf("%+v crosses %q, not %q", course, got, want)
		}
	}
	if s.Course(1, &block.Course{Bound: block.AtHome}) != s.Home(1) {
		t.Error("a flood at home goes elsewhere")
	}
}

func TestNumbersThatNoManifestHasNameNothing(t *testing.T) {
	s := scope.New(drawn(2, []manifest.HostID{1}, [3]int{0, 1}))
	for _, r := range []scope.Reach{{Authority: 1}, {Ring: -1}, {Ring: scope.LastRing + 1}} {
		if s.Ring(r) != nil || !s.Ring(r).Crosses(0, 1) {
			t.Errorf("%v is a ring", r)
		}
	}
	if s.Members(1) != nil || s.Serves(2) != nil || s.Home(2) != nil || s.AtHome(2, 0) || s.AtHome(0, 2) || s.Ring(scope.Reach{}).Crosses(0, 2) || s.Regions(2) != nil {
		t.Error("an unknown host or authority has a place")
	}
}

func TestAMapIsSharedAndDoesNotKeepItsManifest(t *testing.T) {
	m := &manifest.Manifest{Body: *drawn(2, []manifest.HostID{1}, [3]int{0, 1})}
	s, held := scope.Of(m), weak.Make(m)
	if scope.Of(m) != s {
		t.Error("a manifest has two maps")
	}
	runtime.GC()
	if held.Value() != nil || s.Ring(scope.Reach{}).Hosts().Count() != 2 {
		t.Error("the map needs its manifest")
	}
}

func BenchmarkAllRings(b *testing.B) {
	body := regional(b, "grid1951.csv", 98, 150)
	for b.Loop() {
		s := scope.New(body)
		for id := range manifest.AuthorityID(len(body.Authorities)) {
			s.Spread(id)
		}
	}
}
