package plan

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

func planOf(t testing.TB, events string, sets ...string) *Plan {
	t.Helper()
	const base = "mesh.topology = \"../topologies/grid118.csv\"\nvoting = {authorities = 8, agents_per_authority = 100, hosts_per_authority = 40}\ntraffic = {}\n"
	s, err := scenario.Parse("../../../../scenarios/test.toml", []byte(base+events), sets)
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func distinct(hosts []int) int { return len(slices.Compact(slices.Sorted(slices.Values(hosts)))) }

func TestSeedAloneFixesThePlan(t *testing.T) {
	a, b := planOf(t, ""), planOf(t, "[[event]]\nat = \"1s\"\ndo = \"kill\"\ncount = 3")
	facts := func(p *Plan) []any {
		return []any{p.Authorities, p.Agents, p.Flows, p.Votes(Round{2, 5}), p.AppendPayload(nil, 3, 9)}
	}
	if !reflect.DeepEqual(facts(a), facts(b)) {
		t.Error("one seed gave two plans")
	}
	for i, other := range facts(planOf(t, "", "seed=2")) {
		if reflect.DeepEqual(facts(a)[i], other) {
			t.Errorf("part %d of the plan ignores the seed", i)
		}
	}
}

func TestAgentsAreDealtEvenlyOverTheElectorate(t *testing.T) {
	p := planOf(t, "", "voting.placement=regional")
	var homes []int
	for _, a := range p.Authorities {
		homes = append(homes, a.Hosts[0])
		seats := map[int]int{}
		for _, agent := range a.Voters {
			seats[p.Agents[agent].Host]++
		}
		tree := p.Graph.BFS(a.Hosts[0])
		for _, host := range tree.Order[:40] {
			if seats[host] != 2 && seats[host] != 3 {
				t.Errorf("%s has %d agents on near host %d", a.Name, seats[host], host)
			}
		}
		if len(seats) != 40 || distinct(a.Hosts) != 3 || len(p.Graph.Neighbours(a.Hosts[0])) < 4 {
			t.Errorf("%s sits on %v, with voters on %d hosts", a.Name, a.Hosts, len(seats))
		}
	}
	if distinct(homes) != 8 {
		t.Errorf("authorities share hosts: %v", homes)
	}
}

func TestScheduleFillsTheRun(t *testing.T) {
	p := planOf(t, "", "warmup=5s", "duration=9s", "voting.aligned=false")
	for authority, want := range map[int][3]time.Duration{0: {7, -4000, 8000}, 6: {6, -2500, 7500}} {
		count := p.RoundCount(authority)
		got := [3]time.Duration{time.Duration(count), p.Opens(Round{authority, 0}) / 1e6, p.Opens(Round{authority, count - 1}) / 1e6}
		if got != want {
			t.Errorf("authority %d: rounds, first and last opening in ms are %d, want %d", authority, got, want)
		}
	}
	for id, want := range map[string]bool{"round-6": true, "round-7": false, "round-06": false, "round--1": false, "x": false} {
		if _, ok := p.RoundOf(0, id); ok != want {
			t.Errorf("RoundOf(%q) = %v", id, ok)
		}
	}
}

func TestVotesFollowTheScenario(t *testing.T) {
	p := planOf(t, "", "voting.yes_share=[0.3,0.3]", "voting.votes_by=distance", `voting.think_time=["5ms","9ms"]`)
	a := p.Authorities[1]
	distance := p.Graph.BFS(a.Hosts[0]).Distance
	hops := map[Choice][]int{}
	for i, vote := range p.Votes(Round{1, 4}) {
		hops[vote.Choice] = append(hops[vote.Choice], distance[p.Agents[a.Voters[i]].Host])
		if vote.Think < 5*time.Millisecond || vote.Think > 9*time.Millisecond {
			t.Errorf("voter %d thinks for %v", i, vote.Think)
		}
	}
	if len(hops[Yes]) != 30 || slices.Max(hops[Yes]) > slices.Min(hops[No]) {
		t.Errorf("hops by choice: %v", hops)
	}
	votes := planOf(t, "", "voting.silent_share=0.25").Votes(Round{})
	if voting := slices.DeleteFunc(votes, func(v Vote) bool { return v.Choice == Silent }); len(voting) != 75 {
		t.Errorf("%d of 100 agents vote", len(voting))
	}
}

func TestTrafficOffersItsMeanWithAndWithoutBursts(t *testing.T) {
	for _, burst := range []float64{1, 5} {
		p := planOf(t, "", fmt.Sprint("traffic.burst=", burst))
		var logged, calm, peak float64
		for i, flow := range p.Flows {
			between := func(from, to int) float64 {
				return float64(p.DueBefore(i, time.Duration(to)*time.Second) - p.DueBefore(i, time.Duration(from)*time.Second))
			}
			logged += between(0, 60) * float64(flow.Hops+1) / 60 / 118
			calm, peak = calm+between(8, 9), peak+between(9, 10)
			if n := p.DueBefore(i, 9500*time.Millisecond); p.Due(i, n) < 9500*time.Millisecond || p.Due(i, n-1) >= 9500*time.Millisecond {
				t.Fatalf("flow %d: DueBefore disagrees with Due at message %d", i, n)
			}
			toAuthority := slices.ContainsFunc(p.Authorities, func(a Authority) bool { return a.Hosts[0] == flow.To })
			if flow.Hops < 1 || flow.Hops > 4 && !toAuthority {
				t.Fatalf("flow %+v is neither local nor to an authority", flow)
			}
		}
		if math.Abs(logged-5000) > 5 || math.Abs(peak/calm-burst) > 0.05 {
			t.Errorf("burst %v: %v logged a host a second, and a peak of %v times the calm rate", burst, logged, peak/calm)
		}
	}
}

func TestPayloadsNameThemselvesAndDiffer(t *testing.T) {
	p := planOf(t, "")
	for n := range 200 {
		payload := p.AppendPayload(nil, 7, n)
		flow, number, ok := p.Header(payload)
		if !ok || flow != 7 || number != n || len(payload) < 64 || len(payload) > 256 ||
			bytes.Equal(payload[8:64], p.AppendPayload(nil, 7, n+1)[8:64]) {
			t.Fatalf("message %d has payload %x", n, payload)
		}
	}
}

func TestPicksTakeWhatTheyName(t *testing.T) {
	acting := []int{68, 11}
	witnesses := func(host int) []int { return []int{(host + 1) % 118, (host + 2) % 118, (host + 3) % 118} }
	pick := func(name string, count int) (*Plan, []int) {
		p := planOf(t, fmt.Sprintf("[[event]]\nat = \"1s\"\ndo = \"kill\"\ncount = %d\npick = %q", count, name))
		hosts := p.NewPicker(witnesses).Pick(0, acting).Hosts
		if distinct(hosts) != count {
			t.Fatalf("%s picked %v, want %d hosts", name, hosts, count)
		}
		return p, hosts
	}
	if p, hosts := pick("central", 1); p.Graph.Betweenness()[hosts[0]] != slices.Max(p.Graph.Betweenness()) {
		t.Errorf("central picked %v", hosts)
	}
	if p, hosts := pick("cut-vertices", 1); hosts[0] != p.Graph.CutVertices()[0].Node {
		t.Errorf("cut-vertices picked %v", hosts)
	}
	if p, hosts := pick("adjacent", 20); len(p.Graph.Without(func(h int) bool { return !slices.Contains(hosts, h) }).Components()) != 1 {
		t.Errorf("adjacent picked %v", hosts)
	}
	if _, hosts := pick("authorities", 2); !slices.Equal(hosts, acting) {
		t.Errorf("authorities picked %v", hosts)
	}
	if p, hosts := pick("electorate", 40); distinct(slices.Concat(hosts, p.Authorities[0].Electorate)) != 40 {
		t.Errorf("electorate picked %v", hosts)
	}
	if _, hosts := pick("witnesses", 4); !slices.Equal(hosts[:3], witnesses((hosts[0]+117)%118)) {
		t.Errorf("witnesses picked %v", hosts)
	}
	p, hosts := pick("neighbours", 9)
	if first := p.Graph.Neighbours(68); !slices.Equal(hosts[:len(first)], first) || slices.Contains(hosts, 68) {
		t.Errorf("neighbours picked %v", hosts)
	}
}

func TestPicksSpareHostsThatEarlierEventsHold(t *testing.T) {
	p := planOf(t, `event = [
		{at = "1s", do = "flood", count = 50, for = "1s"},
		{at = "3s", do = "pause", count = 50, for = "2s", name = "nap"},
		{at = "4s", do = "kill", count = 50, for = "1s"},
		{at = "5s", do = "partition", count = 68, on = "opened", for = "1s"},
		{at = "7s", do = "cut-links", same_as = "nap"},
		{at = "8s", do = "kill", count = 68},
	]`)
	picker := p.NewPicker(nil)
	var picked []Targets
	for i := range p.Scenario.Events {
		picked = append(picked, picker.Pick(i, nil))
		picker.Undone(3)
	}
	all := func(events ...int) (hosts []int) {
		for _, i := range events {
			hosts = append(hosts, picked[i].Hosts...)
		}
		return hosts
	}
	for _, hosts := range [][]int{all(0, 1, 2), all(0, 3), all(0, 5)} {
		if len(hosts) != 118 || distinct(hosts) != 118 {
			t.Errorf("%d picks took %d different hosts, want every host once", len(hosts), distinct(hosts))
		}
	}
	if len(picked[4].Links) == 0 || picked[4].Hosts != nil {
		t.Errorf("cut-links took %+v", picked[4])
	}
}

func TestLastKillTakesFHostsWithTheAuthority(t *testing.T) {
	p := planOf(t, "")
	a := p.Authorities[0]
	if killed := p.LastKill(a.Hosts[1], a.Electorate[10:12]); distinct(slices.Concat(killed, a.Electorate[10:12])) != 13 || killed[0] != a.Hosts[1] {
		t.Errorf("with 2 of 40 down, killed %v", killed)
	}
}
