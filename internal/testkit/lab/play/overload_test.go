package play

import (
	"io"
	"testing"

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
