package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	here = "../../../../scenarios/test.toml"
	mesh = "[mesh]\ntopology = \"../topologies/grid30.csv\"\n"
)

func parse(t *testing.T, text string, sets ...string) *Scenario {
	t.Helper()
	s, err := Parse(here, []byte(text), sets)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestShippedScenariosLoad(t *testing.T) {
	tooltest.Slow(t)
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scenarios: %v", err)
	}
	for _, path := range paths {
		if _, err := Load(path, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestManualsExampleLoadsAndEveryFigureIsExplained(t *testing.T) {
	manual := func(page string) string {
		text, err := os.ReadFile("../../../../scenarios/" + page)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	parse(t, strings.TrimPrefix(strings.Split(manual("README.md"), "```")[1], "toml"))
	results := manual("results.md")
	for _, key := range Figures {
		parts := strings.Split(key, ".")
		if !strings.Contains(results, parts[min(1, len(parts)-1)]+"`") {
			t.Errorf("the manual does not explain %s", key)
		}
	}
}

func TestOmittedKeysTakeTheirDefaults(t *testing.T) {
	const big = "[mesh]\ntopology = \"../topologies/grid800.csv\"\n"
	spelt := parse(t, "seed = 1\nwarmup = \"10s\"\nduration = \"60s\"\n"+big+`link_delay = "2ms"
link_jitter = "0ms"
link_rate = "100Mbit"
[voting]
authorities = 40
agents_per_authority = 300
hosts_per_authority = 300
placement = "spread"
period = "2s"
deadline = "2s"
aligned = true
yes_share = [0.1, 0.95]
think_time = ["0ms", "0ms"]
votes_by = "random"
silent_share = 0.0
[traffic]
logged_per_host = 5000
size = [64, 256]
flows_per_host = 15
local_share = 0.8
local_hops = 4
far_share = 0.0
skew = 0.8
burst = 1.0
expiry = "30s"`)
	if bare := parse(t, big+"[traffic]"); !reflect.DeepEqual(bare, spelt) {
		t.Errorf("got %+v, want %+v", bare, spelt)
	}
	if parse(t, big).Traffic != nil {
		t.Error("a scenario without [traffic] has messages")
	}
}

func TestFileFromAWindowsEditorLoads(t *testing.T) {
	s := parse(t, "\xef\xbb\xbf"+strings.ReplaceAll("seed = 7\n"+mesh, "\n", "\r\n"))
	if s.Seed != 7 || s.Voting.HostsPerAuthority != 30 {
		t.Errorf("got seed %d and %d hosts an authority", s.Seed, s.Voting.HostsPerAuthority)
	}
}

func TestSetOverridesTheFile(t *testing.T) {
	s := parse(t, mesh+"[[event]]\nat = \"1s\"\ndo = \"kill\"\ncount = 2\n[expect]\nrounds.saved = \">= 1\"",
		"seed=4", "duration=10s", `voting.think_time=["1ms", "2ms"]`, "traffic.burst=5", "event.1.count=3",
		"expect.rounds.saved=>= 9", "mesh.link_rate=3Mbit")
	got := []any{s.Seed, s.Duration, s.Voting.ThinkTime[1], s.Traffic.Burst, s.Events[0].Count, s.Expect, s.Mesh.LinkRate}
	want := []any{int64(4), 10 * time.Second, 2 * time.Millisecond, 5.0, 3, []Goal{{"rounds.saved", ">=", 9}}, int64(3e6)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEventsAreOrderedByTime(t *testing.T) {
	s := parse(t, mesh+`[[event]]
at = "5s"
do = "break-chain"
same_as = "pair"
[[event]]
at = "2s"
do = "falsify-log"
name = "pair"
hosts = ["17", 4]`)
	first, second := s.Events[0], s.Events[1]
	if first.Share != 0.2 || !reflect.DeepEqual(first.Hosts, []int{3, 16}) || second.SameAs != 0 {
		t.Errorf("got %+v", s.Events)
	}
}

func TestMistakesAreNamedWithTheirPlace(t *testing.T) {
	const event = mesh + "[[event]]\nat = \"1s\"\n"
	for _, c := range []struct{ text, set, want string }{
		{"sead = 1\n" + mesh, "", "test.toml:1: sead: unknown key"},
		{"seed = \n", "", "test.toml:1:8"},
		{"\xff\xfes\x00", "", "not UTF-8"},
		{"seed = 1", "", "mesh.topology: this key is required"},
		{"[mesh]\ntopology = \"none.csv\"", "", "test.toml:2: mesh.topology"},
		{"duration = 60\n" + mesh, "", "test.toml:1: duration: 60: want a time with a unit"},
		{mesh + "[votes]", "", "test.toml:3: votes: unknown key"},
		{mesh + "[voting]\nplacement = \"near\"", "", `test.toml:4: voting.placement: "near": unknown value`},
		{mesh + "[voting]\nhosts_per_authority = 31", "", "more than the topology's 30 hosts"},
		{mesh + "[voting]\nyes_share = [0.9, 0.1]", "", "the lower first"},
		{mesh + "[voting]\nsilent_share = nan", "", "want a number from 0 to 1"},
		{mesh + "[traffic]\nsize = [1, 2000000]", "", "from 0 to 1048576"},
		{event + "do = \"explode\"\ncount = 1", "", `test.toml:5: event.1.do: "explode"`},
		{event + "do = \"pause\"\ncount = 1\ndisk = \"old\"", "", "test.toml:7: event.1.disk: unknown key"},
		{event + "do = \"kill\"", "", "test.toml:3: event.1.count: an event needs"},
		{event + "do = \"kill\"\ncount = 31", "", "more than the 30 hosts"},
		{event + "do = \"kill\"\nhosts = [\"99\"]", "", `"99": the topology has no such host`},
		{event + "do = \"kill\"\nsame_as = \"x\"", "", "no earlier event"},
		{event + "do = \"kill\"\ncount = 1\nhosts = [\"1\"]", "", "give only one"},
		{event + "do = \"delay-relay\"\ncount = 1", "", "event.1.by: this key is required"},
		{mesh + "[expect]\n\"rounds.latency_ms\" = \"<= 1\"", "", "it has rounds.latency_ms.p50"},
		{mesh + "[expect]\n\"rounds.saved\" = \"> 1\"", "", "test.toml:4: expect.rounds.saved"},
		{mesh, "voting.period=fast", "--set voting.period=fast: voting.period"},
		{mesh, "votes.period=1s", "--set votes.period=1s: votes: unknown key"},
		{mesh, "event.1.count=1", "the file has 0 events"},
		{mesh, "seed", "want [section.]key=value"},
		{strings.Repeat("#", maxFileBytes+1), "", "at most"},
	} {
		if _, err := Parse(here, []byte(c.text), strings.Fields(c.set)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.80q %s: got %v, want %q", c.text, c.set, err, c.want)
		}
	}
}
