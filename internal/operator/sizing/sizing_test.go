package sizing

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var server = *Slower(1, time.Millisecond)

// lay gives each list of hosts an authority, which the first of them opens.
func lay(t *testing.T, mesh *topology.Topology, electorates ...[]string) *manifest.Body {
	agents, body := &inventory.Inventory{}, &manifest.Body{}
	for id, hosts := range electorates {
		a := &inventory.Authority{Name: fmt.Sprint("r", id)}
		for _, host := range hosts {
			a.Voters = append(a.Voters, inventory.Agent{Name: a.Name + "-" + host, Host: host})
		}
		a.Proposers, agents.Agents, agents.Authorities = a.Voters[:1], append(agents.Agents, a.Voters...), append(agents.Authorities, a)
	}
	if err := agents.Lay(body, mesh); err != nil {
		t.Fatal(err)
	}
	return body
}

func TestWhatCannotCarryAPeriodOfFloodsIsNamed(t *testing.T) {
	slow, flash := server, server
	slow.Pairing *= 300
	flash.SlowSync = 200_000
	for _, c := range []struct {
		links    string
		machines map[string]*Machine
		want     []string
	}{
		{"a,b\nb,c\nc,a\nc,spur,14kbit,2s", map[string]*Machine{"": &server, "spur": &slow}, nil}, // No flood enters a dead end.
		{"a,b,10kbit\nb,c\nc,a", nil, []string{"link a - b has 10 kbit/s, and an idle mesh needs 19"}},
		{"a,b,30kbit\nb,c", nil, []string{"authority r0 has a deadline", "link a - b has 30 kbit/s, and floods need "}},
		{"a,b\nb,c\nc,a", map[string]*Machine{"": &server, "b": &slow}, []string{"host b, with 2 links, has 0.00"}},
		{"a,b\nb,c\nc,a", map[string]*Machine{"c": &flash}, []string{"authority r0 has a deadline of 2s, and needs at least 2."}},
		{"a,b\nb,c,,300ms", nil, []string{"authority r0 has a deadline of 2s, and needs at least 5.8"}},
		{"a,b\nb,c,,100ms", nil, []string{"authority r0 has a deadline of 2s, and needs at least 2.4"}}, // Only a close vote would be late.
	} {
		mesh, err := topology.Parse("m.csv", strings.NewReader("a,b,rate,delay\n"+c.links))
		if err != nil {
			t.Fatal(err)
		}
		r := New(lay(t, mesh, []string{"a", "b", "c"}), Given{Links: mesh.Links, Rate: 1e6, Delay: time.Millisecond, Machines: c.machines})
		if !slices.EqualFunc(r.Problems, c.want, strings.HasPrefix) || len(r.Warnings) > 0 {
			t.Errorf("%q: %q, %q", c.links, r.Problems, r.Warnings)
		}
	}
}

// The ring of eight has one more host, far.
func TestThinLinksAndFarVotersThatRoundsCanDoWithoutAreWarnedOf(t *testing.T) {
	const ring = "a,b,rate,delay\na,b\nb,c\nc,d\nd,e\ne,f\nf,g\ng,h\nh,a\n"
	for _, c := range []struct{ links, voters, problem, warning string }{
		{"a,far\nb,f,50kbit", "a b c d e f g h", "", "link b - f has 50 kbit/s, and as a backup would need"},
		{"a,far\nb,f,128kbit,120ms", "a b c d e f g h", "", "link b - f has 128 kbit/s, and as a backup would need"},
		{"a,far\nb,f,10kbit", "a b c d e f g h", "link b - f has 10 kbit/s, and an idle mesh needs", ""},
		{"a,far,60kbit\nfar,e,60kbit", "a b c d e f g h", "", "has 60 kbit/s, and floods need"},
		{"a,far,20kbit", "a b c d e f g far", "link a - far has 20 kbit/s, and calm rounds need", ""},
		{"a,far,,200ms", "a b c d e f g far", "", "authority r0 can wait for its farthest voters only in a calm round"},
		{"a,far,,200ms", "a b c d far", "authority r0 has a deadline of 2s, and needs", ""},
	} {
		mesh := tooltest.Must(topology.Parse("m.csv", strings.NewReader(ring+c.links)))
		r := New(lay(t, mesh, strings.Fields(c.voters)), Given{Links: mesh.Links, Rate: 1e7, Delay: time.Millisecond})
		says := func(lines []string, want string) bool {
			return (want == "") == (len(lines) == 0) && strings.Contains(strings.Join(lines, "\n"), want)
		}
		if !says(r.Problems, c.problem) || c.problem == "" && !says(r.Warnings, c.warning) {
			t.Errorf("%q with %s: %q, %q", c.links, c.voters, r.Problems, r.Warnings)
		}
	}
}

func TestAgentsThatThinkLeaveLessTimeForLinksAndCores(t *testing.T) {
	mesh, err := topology.Parse("m.csv", strings.NewReader("a,b\na,b\nb,c\nc,a"))
	if err != nil {
		t.Fatal(err)
	}
	after := func(think time.Duration) Report {
		return New(lay(t, mesh, []string{"a", "b", "c"}), Given{Links: mesh.Links, Think: think})
	}
	forRounds := func(r Report) int64 { return r.Links[0].Needs - r.Links[0].Idle }
	if quick, slow := after(0), after(time.Second); forRounds(slow) < 3*forRounds(quick)/2 || slow.Hosts[0].Needs < 1.5*quick.Hosts[0].Needs || len(slow.Problems) > 0 {
		t.Errorf("at once %+v, and after a second %+v", quick, slow)
	}
	if r := after(1700 * time.Millisecond); len(r.Problems) != 1 {
		t.Errorf("with next to no time left: %q", r.Problems)
	}
}

func TestAMeasurementLeavesNothingBehind(t *testing.T) {
	tooltest.Slow(t)
	dir := t.TempDir()
	m, err := Measure(dir, time.Millisecond)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 || m.Speed() <= 0 || math.IsInf(m.Speed(), 0) || m.SlowSync <= 0 || m.WriteBytesS <= 0 {
		t.Fatalf("%+v, %v, and %d files", m, err, len(left))
	}
}

func TestTheManualsTableFollowsFromThePrices(t *testing.T) {
	mesh, err := topology.Read("../../../topologies/grid800.csv")
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../../../docs/sizing.md")
	if err != nil {
		t.Fatal(err)
	}
	var regional, wide [][]string
	nearest := mesh.Graph().BFS(0).Order
	for id := range 40 {
		regional, wide = append(regional, nil), append(wide, nil)
		for _, host := range nearest[20*id:][:20] {
			regional[id] = append(regional[id], mesh.Names[host])
		}
		for i := range 300 {
			wide[id] = append(wide[id], mesh.Names[(20*id+i)%800])
		}
	}
	for title, electorates := range map[string][][]string{"20 hosts": regional, "300 hosts": wide} {
		given := Given{Links: mesh.Links, Rate: 1e8, Delay: 2 * time.Millisecond}
		idle := New(lay(t, mesh, electorates...), given)
		given.Messages, given.PayloadBytes = 5000, 100
		r := New(lay(t, mesh, electorates...), given)
		junctions := slices.DeleteFunc(slices.Clone(r.Hosts), func(h Host) bool { return !h.Junction })
		others := slices.DeleteFunc(slices.Clone(r.Hosts), func(h Host) bool { return h.Junction })
		row := fmt.Sprintf("| %s | %s |", title, Rate(r.Links[0].Needs))
		for _, h := range []Host{others[0], junctions[len(junctions)/2], junctions[0]} {
			row += fmt.Sprintf(" %.2f / %.2f |", h.Needs, h.NeedsWithMessages)
		}
		row += fmt.Sprintf(" %.1f / %.0f TB |", idle.Hosts[len(r.Hosts)/2].WritesAYear/1e12, r.Hosts[len(r.Hosts)/2].WritesAYear/1e12)
		if !strings.Contains(string(page), row) {
			t.Errorf("docs/sizing.md lacks the row\n%s", row)
		}
	}
}

func TestALinkWithALongRoundTripCarriesNoMoreThanTheSocketsWindow(t *testing.T) {
	if window != link.UnreadBytes {
		t.Errorf("the plan reckons with a window of %d bytes, and links have %d", window, link.UnreadBytes)
	}
	mesh, err := topology.Parse("m.csv", strings.NewReader("a,b,rate,delay\na,b\nb,c\nc,a\nc,far,20Mbit,100ms"))
	if err != nil {
		t.Fatal(err)
	}
	r := New(lay(t, mesh, []string{"a", "b", "c"}), Given{Links: mesh.Links, Rate: 2e7, Messages: 1000, PayloadBytes: 1000})
	want := []string{"link c - far has 20.0 Mbit/s, of which its delay lets hosts use 5.2 Mbit/s, and the messages alone need 10.6 Mbit/s"}
	if !slices.Equal(r.Problems, want) {
		t.Errorf("%q", r.Problems)
	}
}

func TestSecondCoreCountsOnlyForWorkBesideTheLoop(t *testing.T) {
	body := sim.Layout("a-b b-c c-d d-a a-relay relay-c")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	body.Authorities[0].Period, body.Authorities[0].Deadline = 2*time.Second, 2*time.Second
	for cores, helps := range map[int]bool{1: false, 2: true, 64: true} {
		g, m := given(&body, 0), Slower(1, time.Millisecond)
		m.Cores, g.Machines = cores, map[string]*Machine{"": m}
		for _, host := range New(&body, g).Hosts {
			if gains := helps && host.Name != "relay"; host.Has > 1 != gains || host.Has > 1.5 {
				t.Errorf("with %d cores, %s has %.2f", cores, host.Name, host.Has)
			}
		}
	}
}
