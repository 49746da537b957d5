package scenario

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// Limits on a scenario.
const (
	maxFileBytes = 1 << 20
	maxTime      = 24 * time.Hour
	maxAgents    = 1 << 20
	maxPayload   = 1 << 20
	maxProblems  = 20
)

// Load reads a scenario and its topology. Each of sets is a --set flag's "[section.]key=value".
// The error lists the mistakes found, one a line, each with its place and key.
func Load(path string, sets []string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return Parse(path, text, sets)
}

// Parse is Load for text that is already in memory. The topology is found relative to path.
func Parse(path string, text []byte, sets []string) (*Scenario, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s: a scenario may have at most %d bytes", path, maxFileBytes)
	}
	src, err := parseSource(path, text)
	if err != nil {
		return nil, err
	}
	for _, set := range sets {
		if err := src.override(set); err != nil {
			return nil, err
		}
	}
	s := readScenario(&table{source: src, values: src.values})
	if len(src.problems) > 0 {
		return nil, errors.Join(src.problems[:min(len(src.problems), maxProblems)]...)
	}
	return s, nil
}

func readScenario(t *table) *Scenario {
	s := &Scenario{
		Path:     t.source.path,
		Seed:     get(t, "seed", 1, is[int64]("a whole number")),
		Warmup:   get(t, "warmup", 10*time.Second, duration(0, maxTime)),
		Duration: get(t, "duration", time.Minute, duration(time.Millisecond, maxTime)),
		Overload: get(t, "overload", OverloadNone, oneOf(OverloadNone, OverloadPassing, OverloadLasting)),
		Mesh:     readMesh(t.section("mesh")),
		Hosts:    readHosts(t.section("hosts")),
	}
	voting, traffic := t.section("voting"), t.section("traffic")
	events := get(t, "event", nil, listOf(is[map[string]any]("an [[event]] section")))
	s.Expect = readGoals(t.section("expect"))
	t.refuseOtherKeys()
	if t.has("traffic") {
		s.Traffic = readTraffic(traffic)
	}
	if s.Mesh.Topology != nil { // The rest is judged against the mesh.
		s.Voting = readVoting(voting, len(s.Mesh.Topology.Names))
		s.Events = readEvents(t.source, events, s)
	}
	return s
}

func readMesh(t *table) Mesh {
	defer t.refuseOtherKeys()
	return Mesh{
		Topology: need(t, "topology", func(value any) (*topology.Topology, error) {
			path, err := text(value)
			if err != nil {
				return nil, err
			}
			if !filepath.IsAbs(path) {
				path = filepath.Join(filepath.Dir(t.source.path), path)
			}
			return readTopology(path)
		}),
		LinkDelay:  get(t, "link_delay", 2*time.Millisecond, duration(0, time.Minute)),
		LinkJitter: get(t, "link_jitter", 0, duration(0, time.Minute)),
		LinkRate:   get(t, "link_rate", 100_000_000, rate),
		LinkLoss:   get(t, "link_loss", 0, loss),
		LossyUpTo:  get(t, "lossy_up_to", math.MaxInt64, rate),
		Manifest:   get(t, "manifest", 1, whole(1, 100)),
	}
}

// readTopology refuses a graph that no manifest could hold.
func readTopology(path string) (*topology.Topology, error) {
	t, err := topology.Read(path)
	if err != nil {
		return nil, err
	}
	if t.BadLoss != nil {
		return nil, t.BadLoss
	}
	g := t.Graph()
	for host, name := range t.Names {
		if links := len(g.Neighbours(host)); links > manifest.MaxDegree {
			return nil, fmt.Errorf("host %q has %d links, and may have at most %d", name, links, manifest.MaxDegree)
		}
	}
	return t, nil
}

func readHosts(t *table) Hosts {
	defer t.refuseOtherKeys()
	return Hosts{
		CPUSlowdown: get(t, "cpu_slowdown", 1, number(1, 1000)),
		SyncTime:    get(t, "sync_time", 0, duration(0, time.Minute)),
	}
}

func readVoting(t *table, hosts int) Voting {
	defer t.refuseOtherKeys()
	agents := get(t, "agents_per_authority", 300, whole(1, maxAgents))
	placement := get(t, "placement", PlaceSpread, oneOf(PlaceSpread, PlaceRegional))
	weights := get(t, "weights", WeightsEven, oneOf(WeightsEven, WeightsUneven))
	usualHosts := min(300, agents, hosts)
	if weights == WeightsUneven && placement == PlaceSpread {
		usualHosts = hosts
	}
	v := Voting{
		Authorities:        get(t, "authorities", 40, whole(0, topology.MaxNodes)),
		AgentsPerAuthority: agents,
		HostsPerAuthority:  get(t, "hosts_per_authority", usualHosts, whole(1, topology.MaxNodes)),
		Placement:          placement,
		Weights:            weights,
		Period:             get(t, "period", 2*time.Second, duration(10*time.Millisecond, time.Hour)),
		Deadline:           get(t, "deadline", 2*time.Second, duration(10*time.Millisecond, time.Hour)),
		Aligned:            get(t, "aligned", true, boolean),
		YesShare:           get(t, "yes_share", [2]float64{0.1, 0.95}, rangeOf(number(0, 1))),
		ThinkTime:          get(t, "think_time", [2]time.Duration{}, rangeOf(duration(0, time.Hour))),
		VotesBy:            get(t, "votes_by", VotesAtRandom, oneOf(VotesAtRandom, VotesByDistance)),
		SilentShare:        get(t, "silent_share", 0, number(0, 1)),
		Tolerance:          get(t, "tolerance", 1, whole(0, MaxAmount)),
	}
	if t.has("amounts") {
		v.Amounts = new(need(t, "amounts", rangeOf(whole(0, MaxAmount))))
	}
	switch {
	case v.HostsPerAuthority > hosts:
		t.fail("hosts_per_authority", "%d is more than the topology's %d hosts", v.HostsPerAuthority, hosts)
	case v.HostsPerAuthority > agents && weights == WeightsEven:
		t.fail("hosts_per_authority", "%d is more than the %d agents that sit on them", v.HostsPerAuthority, agents)
	case v.Authorities*agents > maxAgents:
		t.fail("agents_per_authority", "%d authorities would have %d agents in all; the limit is %d",
			v.Authorities, v.Authorities*agents, maxAgents)
	}
	return v
}

func readTraffic(t *table) *Traffic {
	defer t.refuseOtherKeys()
	traffic := &Traffic{
		LoggedPerHost: get(t, "logged_per_host", 5000, number(0, 1e6)),
		Size:          get(t, "size", [2]int{64, 256}, rangeOf(whole(0, maxPayload))),
		FlowsPerHost:  get(t, "flows_per_host", 15, whole(1, 1000)),
		LocalShare:    get(t, "local_share", 0.8, number(0, 1)),
		LocalHops:     get(t, "local_hops", 4, whole(1, topology.MaxNodes)),
		FarShare:      get(t, "far_share", 0, number(0, 1)),
		Skew:          get(t, "skew", 0.8, number(0, 10)),
		Burst:         get(t, "burst", 1, number(0, 1000)),
		Expiry:        get(t, "expiry", 30*time.Second, duration(time.Millisecond, maxTime)),
		FullLoadAt:    get(t, "full_load_at", 0, rate),
	}
	if traffic.FarShare > traffic.LocalShare {
		t.fail("far_share", "%g is more than the local_share of %g that it is taken out of", traffic.FarShare, traffic.LocalShare)
	}
	return traffic
}

// readGoals reads [expect], whose keys TOML nests at the dots unless they are in quotes.
func readGoals(t *table) []Goal {
	lines := map[string]any{}
	var flatten func(prefix string, values map[string]any)
	flatten = func(prefix string, values map[string]any) {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if inner, ok := values[key].(map[string]any); ok {
				flatten(join(prefix, key), inner)
			} else {
				lines[join(prefix, key)] = values[key]
			}
		}
	}
	flatten("", t.values)
	t.values = lines

	var goals []Goal
	for _, key := range slices.Sorted(maps.Keys(lines)) {
		if key != "ok" && key != "violations" && !slices.Contains(Figures, key) {
			t.fail(key, "result.json has no such figure; %s", figuresLike(key))
			continue
		}
		goal := get(t, key, Goal{}, comparison)
		goal.Key = key
		goals = append(goals, goal)
	}
	return goals
}

// figuresLike lists the figures that share most of a wrong key's leading parts.
func figuresLike(key string) string {
	for stem := key; stem != ""; stem = stem[:max(0, strings.LastIndex(stem, "."))] {
		like := slices.DeleteFunc(slices.Clone(Figures), func(f string) bool { return !strings.HasPrefix(f, stem+".") })
		if len(like) > 0 {
			return "it has " + strings.Join(like, ", ")
		}
	}
	return "its groups are rounds, twins, messages, quarantine, routing, links, cost, work and excuses"
}

var truthAsNumber = strings.NewReplacer("true", "1", "false", "0")

func comparison(value any) (Goal, error) {
	line, _ := value.(string)
	for _, op := range []string{"<=", ">=", "=="} {
		rest, ok := strings.CutPrefix(strings.TrimSpace(line), op)
		n, err := strconv.ParseFloat(truthAsNumber.Replace(strings.TrimSpace(rest)), 64)
		if ok && err == nil && !math.IsNaN(n) && !math.IsInf(n, 0) {
			return Goal{Op: op, Value: n}, nil
		}
	}
	return Goal{}, errors.New(`want <=, >= or == and a number, such as "<= 400"`)
}
