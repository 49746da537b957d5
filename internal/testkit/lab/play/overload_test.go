package play

import (
	"fmt"
	"io"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// figuresOf plays eight authorities on thirty hosts. Those save all rounds until they are about 28 times slower than the reference core.
func figuresOf(t *testing.T, more string) map[string]float64 {
	t.Helper()
	tooltest.Heavy(t)
	s, err := scenario.Parse("../../../../scenarios/played.toml", []byte(`
warmup = "6s"
mesh.topology = "../topologies/grid30.csv"
voting = {authorities = 8, agents_per_authority = 30, hosts_per_authority = 30}
`+more), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, r, err := Run(t.Context(), s, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r.Figures
}

// Only the hubs are full, and each host has its own processor.
func TestMeshThatIsTooSlowForAllItsRoundsSavesSome(t *testing.T) {
	for slowdown, want := range map[string]float64{"40": 2.2, "56": 1} {
		f := figuresOf(t, "duration = '60s'\noverload = 'lasting'\nhosts.cpu_slowdown = "+slowdown)
		if saved := f["rounds.saved_per_period"]; saved < want || f["rounds.starved"] > 0 {
			t.Errorf("%s times slower, it saved %.1f rounds a period, and %v authorities starved", slowdown, saved, f["rounds.starved"])
		}
	}
}

func TestNoAuthorityStarvesInAMeshThatIsTooSlowWhateverTheSeed(t *testing.T) {
	tooltest.Heavy(t)
	tooltest.ExpectFailure(t, "SN3", "authorities starved")
	for seed := 6; seed < 26; seed++ {
		if f := figuresOf(t, fmt.Sprintf("seed = %d\nduration = '60s'\noverload = 'lasting'\nhosts.cpu_slowdown = 40", seed)); f["rounds.starved"] > 0 {
			t.Fatalf("with seed %d, %v authorities starved", seed, f["rounds.starved"])
		}
	}
}

func TestLateRoundsOfAMeshWithTimeToSpareAreNotTakenForOverload(t *testing.T) {
	for name, fault := range map[string]string{
		"slow disks":          `hosts.sync_time = "1500ms"`,
		"late replies":        `event = [{at = "4s", do = "delay-relay", count = 8, pick = "central", only = "replies", by = "900ms"}]`,
		"failing authorities": `event = [{at = "4s", do = "stall-round", count = 5, pick = "authorities", standbys = true, only = "motions"}]`,
	} {
		f := figuresOf(t, "duration = '20s'\noverload = 'passing'\nhosts.cpu_slowdown = 3\n"+fault)
		if f["rounds.refused"] > 0 || f["rounds.saved_share"] == 1 {
			t.Errorf("with %s, %v rounds were refused, and %.2f of all were saved", name, f["rounds.refused"], f["rounds.saved_share"])
		}
	}
}

// playFile plays one of the project's scenarios, without its messages.
func playFile(t *testing.T, name string, sharedCores uint, sets ...string) *check.Result {
	t.Helper()
	s := tooltest.Must(scenario.Load("../../../../scenarios/"+name+".toml", sets))
	s.Traffic = nil
	_, r, err := RunOn(t.Context(), s, sharedCores, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestHostsThatShareCoresWaitForEachOther(t *testing.T) {
	tooltest.Slow(t)
	median := func(cores uint) float64 {
		return playFile(t, "overload-sweep", cores, "mesh.topology=../topologies/grid30.csv", "voting.hosts_per_authority=30", "warmup=2s", "duration=2s").Figures["rounds.latency_ms.p50"]
	}
	if own, shared := median(0), median(1); shared < 3*own {
		t.Errorf("a round took %.0f ms on thirty cores, and %.0f on one", own, shared)
	}
}

func TestMeshOnFourCoresSavesEveryRoundFromTheThirdPeriodAfterAStall(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	r := playFile(t, "overload-stall", 4, "hosts.cpu_slowdown=1.25", "duration=20s")
	if periods := r.Figures["rounds.periods_to_resume"]; periods > 2 || len(r.Violations) > 0 {
		t.Errorf("it took %v periods, with the violations %v", periods, r.Violations)
	}
}

func wantEveryOwedRoundAndSlot(t *testing.T, name string, sharedCores uint) {
	t.Helper()
	if r := playFile(t, name, sharedCores, "seed=4", "duration=16s"); r.Figures["rounds.refused"] > 0 || len(r.Violations) > 0 {
		t.Errorf("%s had %v rounds refused, and the violations %v", name, r.Figures["rounds.refused"], r.Violations)
	}
}

// Which of the seeds loses a round changes with the build.
func wantDroppersToCostNothing(t *testing.T, sharedCores uint) {
	t.Helper()
	var refused, missed, broken int
	for _, seed := range []string{"seed=4", "seed=5"} {
		r := playFile(t, "overload-attack", sharedCores, seed, "duration=16s")
		refused, missed, broken = refused+int(r.Figures["rounds.refused"]), missed+int(r.Figures["rounds.owed_missed"]), broken+len(r.Violations)
	}
	if refused+broken > 0 {
		t.Errorf("the two had %d rounds refused, %d owed ones missed, and %d other violations", refused, missed, broken-missed)
	}
}

func TestAttackThatFillsFourCoresCostsNoOwedRoundAndNoSlot(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	wantDroppersToCostNothing(t, 4)
}

func TestDroppersOnFiveCoresCostNoOwedRoundAndNoSlot(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	wantDroppersToCostNothing(t, 5)
}

func TestLateRepliesOnFourCoresCostNoOwedRoundAndNoSlot(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	wantEveryOwedRoundAndSlot(t, "late-replies", 4)
}

// Every vote is close, so each would wait for the dead.
func TestDeadHostsAddLittleToTheCostOfAnOrdinaryDay(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	cost := func(sets ...string) float64 {
		r := playFile(t, "ordinary-day", 0, append(sets, "mesh.topology=../topologies/grid118.csv", "mesh.link_delay=8ms", "voting.authorities=4",
			"voting.agents_per_authority=60", "voting.hosts_per_authority=60", "voting.yes_share=[0.5,0.5]", "voting.silent_share=0.0", "warmup=2s", "duration=24s")...)
		if len(r.Violations) > 0 {
			t.Error(r.Violations)
		}
		return r.Figures["cost.priced_cpu_per_host"]
	}
	if alive, dead := cost("event.1.at=23999ms", "event.1.count=1"), cost("event.1.count=4"); dead > alive*1.5 {
		t.Errorf("a host used %.4f core, and %.4f while all were alive", dead, alive)
	}
}
