package play

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// hardware is the speed of the junctions and of the other hosts, in reference cores, and the links' bits a second.
type hardware struct{ junction, ordinary, rate float64 }

func (h hardware) times(k float64) hardware {
	return hardware{k * h.junction, k * h.ordinary, k * h.rate}
}

// sized is a scenario whose hardware is yet to be chosen.
type sized struct {
	*scenario.Scenario
	body manifest.Body
}

func newSized(t *testing.T, text string) sized {
	t.Helper()
	s, err := scenario.Parse("../../../../topologies/sized.toml", []byte(text), nil)
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s)
	return sized{s, run.Body(p, make([]string, len(p.Hosts)))}
}

func (s sized) speeds(h hardware) []float64 {
	speeds := slices.Repeat([]float64{h.ordinary}, len(s.body.Hosts))
	for host := range s.body.Junctions(s.body.Graph()).All() {
		speeds[host] = h.junction
	}
	return speeds
}

func (s sized) report(h hardware) sizing.Report {
	given := sizing.Given{
		Links: s.Mesh.Topology.Links, Rate: int64(h.rate), Delay: s.Mesh.LinkDelay, Think: s.Voting.ThinkTime[1], Machines: map[string]*sizing.Machine{},
	}
	for host, speed := range s.speeds(h) {
		given.Machines[s.body.Hosts[host].Name] = sizing.Slower(1/speed, longestSync+s.Hosts.SyncTime)
	}
	return sizing.New(&s.body, given)
}

// least scales what the plan asks for until it is only just accepted.
func (s sized) least() (h hardware, found bool) {
	asked := s.report(hardware{1, 1, 1e8})
	for _, host := range asked.Hosts {
		if host.Junction {
			h.junction = max(h.junction, host.Needs)
		} else {
			h.ordinary = max(h.ordinary, host.Needs)
		}
	}
	h.ordinary, h.rate = cmp.Or(h.ordinary, h.junction), float64(asked.Links[0].Needs)
	for k := 0.9; k < 100; k *= 1.02 {
		if len(s.report(h.times(k)).Problems) == 0 {
			return h.times(k), true
		}
	}
	return h, false
}

func (s sized) prepare(h hardware) *play {
	s.Mesh.LinkRate = int64(h.rate)
	p := newPlay(plan.New(s.Scenario), io.Discard, nil)
	for host, speed := range s.speeds(h) {
		p.members[host].slowdown = 1 / speed
	}
	return p
}

func finish(t *testing.T, p *play) *check.Result {
	t.Helper()
	r, err := p.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

const attacked = `warmup = "4s"
duration = "10s"
event = [
	{at = "2s", do = "drop-relay", count = 1, pick = "central", only = "votes", share = 1.0},
	{at = "4s", do = "kill", hosts = ["26"]},
	{at = "6s", do = "drop-relay", count = 1, pick = "central", only = "votes", share = 1.0},
]
mesh.topology = "grid30.csv"
voting.agents_per_authority = 30
voting.hosts_per_authority = 30
`

func TestTheLeastHardwareThatThePlanAcceptsKeepsItsRoundsUnderAttack(t *testing.T) {
	tooltest.Heavy(t)
	for name, text := range map[string]string{
		"many authorities": `voting.authorities = 6`,
		"close votes on slow disks": `voting.authorities = 4
			voting.yes_share = [0.45, 0.55]
			hosts.sync_time = "150ms"`,
		"long links and agents that think": `voting.authorities = 3
			voting.aligned = false
			voting.think_time = ["0ms", "300ms"]
			mesh.link_delay = "8ms"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSized(t, attacked+text)
			h, found := s.least()
			if !found {
				t.Fatalf("no hardware is accepted: %q", s.report(h).Problems)
			}
			p := s.prepare(h)
			r := finish(t, p)
			if len(r.Violations) > 0 || r.Figures["rounds.owed_share"] < 0.5 {
				t.Errorf("violations %v, with a share of %v owed", r.Violations, r.Figures["rounds.owed_share"])
			}
			if !slices.ContainsFunc(p.members, func(m *member) bool { return m.main.cpu.work().Bundles > 100 }) {
				t.Error("the attack forced no floods")
			}
		})
	}
}

// The opener waits for the dead host's vote, and the relay turns just before it gives up.
func TestLeastHardwareThatThePlanAcceptsSavesACloseVoteThatIsAmbushed(t *testing.T) {
	tooltest.Slow(t)
	s := newSized(t, `seed = 14
warmup = "4s"
duration = "6s"
event = [{at = "2s", do = "kill", hosts = ["26"]}, {at = "3132ms", do = "drop-relay", count = 1, pick = "central", only = "votes", share = 1.0}]
mesh = {topology = "grid30.csv", link_delay = "8ms"}
voting = {authorities = 3, agents_per_authority = 30, hosts_per_authority = 30, yes_share = [0.48, 0.54]}`)
	h, found := s.least()
	if !found {
		t.Fatalf("no hardware is accepted: %q", s.report(h).Problems)
	}
	if r := finish(t, s.prepare(h)); len(r.Violations) > 0 {
		t.Errorf("violations %v", r.Violations)
	}
}

// jobCounter adds up the price of a loop's jobs.
type jobCounter struct {
	core.Loop
	spent *time.Duration
}

func (c jobCounter) Work(urgency core.Urgency, compute, done func()) {
	*c.spent += sizing.PerJob
	c.Loop.Work(urgency, compute, done)
}

func TestThePlanAsksForNoMoreThanTwiceWhatEachKindOfHostUsesInFloods(t *testing.T) {
	tooltest.Heavy(t)
	s := newSized(t, attacked+`voting.authorities = 6`)
	s.Events[0].Count, s.Events[0].At = 3, 0
	s.Events[0].Share, s.Events[2].Share = 0.5, 0.5 // Dropping half costs the hosts more than dropping all.
	h, _ := s.least()
	p, junctions := s.prepare(h), s.body.Junctions(s.body.Graph())
	const periods = 5
	period, spent := s.Voting.Period, make([]time.Duration, len(p.members))
	asked, used := map[bool]float64{}, map[bool][]float64{false: make([]float64, periods), true: make([]float64, periods)}
	for host, m := range p.members {
		p.at(0, func() { spent[host], m.main.cpu.Loop = -m.main.cpu.paid, jobCounter{m.main.cpu.Loop, &spent[host]} })
		for i := range periods {
			p.at(time.Duration(i+1)*period, func() {
				used[junctions.Has(host)][i] += float64(spent[host]+m.main.cpu.paid) / float64(period)
				spent[host] = -m.main.cpu.paid
			})
		}
	}
	finish(t, p)
	for _, host := range s.report(h).Hosts {
		asked[host.Junction] += host.Needs
	}
	for junction, cores := range used {
		if worst := slices.Max(cores); asked[junction] < worst || asked[junction] > 2*worst {
			t.Errorf("junction %t: asked for %.2f cores, and used %.2f", junction, asked[junction], cores)
		}
		t.Logf("junction %t: asked for %.2f cores, and used %.2f", junction, asked[junction], cores)
	}
}

func TestThePlanAcceptsTheAttackAtFullSizeOnItsStatedCores(t *testing.T) {
	tooltest.Slow(t)
	s, err := scenario.Load("../../../../scenarios/half-droppers.toml", nil)
	if err != nil {
		t.Fatal(err)
	}
	p, cores := plan.New(s), 0.0
	r := sizing.New(new(run.Body(p, make([]string, len(p.Hosts)))), sizing.Given{
		Links: s.Mesh.Topology.Links, Rate: 1e8, Delay: s.Mesh.LinkDelay, Messages: 5000, PayloadBytes: 160,
		Machines: map[string]*sizing.Machine{"": sizing.Slower(1, longestSync)},
	})
	for _, host := range r.Hosts {
		cores += host.NeedsWithMessages
	}
	if len(r.Problems)+len(r.Warnings) > 0 || cores > 320 {
		t.Errorf("it asks for %.0f cores, and says %q and %q", cores, r.Problems, r.Warnings)
	}
}

func TestThePlanRefusesDelaysDisksAndCoresThatAreTooSlowOnlyTogether(t *testing.T) {
	const network = attacked + `voting.authorities = 4
		voting.yes_share = [0.45, 0.55]
		`
	const far, flash = "mesh.link_delay = '10ms'\n", "hosts.sync_time = '120ms'\n"
	slow, fast := hardware{1 / 4.5, 1 / 4.5, 2e6}, hardware{1, 1, 1e8}
	for text, h := range map[string]hardware{far: fast, flash: fast, "": slow} {
		if problems := newSized(t, network+text).report(h).Problems; len(problems) > 0 {
			t.Errorf("%q on %v: %q", text, h, problems)
		}
	}
	for _, disk := range []string{flash, "hosts.sync_time = '240ms'"} {
		if len(newSized(t, network+far+disk).report(slow).Problems) == 0 {
			t.Errorf("all three together are accepted, with %s", disk)
		}
	}
}

func TestHostsAreOverloadedOnlyIfTheirWorkMakesThemLate(t *testing.T) {
	tooltest.Heavy(t)
	for speed, want := range map[float64]bool{1: false, 0.01: true} {
		p := newSized(t, attacked+`voting.authorities = 2`).prepare(hardware{speed, speed, 1e8})
		got := false
		for at := time.Duration(0); at < time.Minute; at += 10 * time.Millisecond { // The run ends sooner.
			p.at(at, func() {
				got = got || slices.ContainsFunc(p.members, func(m *member) bool { return m.main.cpu.Overload() > 0 })
			})
		}
		finish(t, p)
		if got != want {
			t.Errorf("with %v of a core, overload is %t", speed, got)
		}
	}
}
