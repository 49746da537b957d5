package play

import (
	"io"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDroppersInOneRegionCostNoRoundAndLittleFarAway(t *testing.T) {
	tooltest.Slow(t)
	const event = `event = [{at = "4s", do = "drop-relay", only = "votes", count = 5, pick = "central"}]`
	r := playText(t, event, "mesh.topology=../topologies/grid300.csv", "hosts.cpu_slowdown=5.0", "warmup=6s", "duration=16s",
		"voting.authorities=15", "voting.agents_per_authority=30", "voting.placement=regional", "voting.aligned=false")
	if len(r.Violations) > 0 || r.Figures["rounds.owed"] < 80 {
		t.Errorf("%g rounds were owed; violations: %v", r.Figures["rounds.owed"], r.Violations)
	}
	for key, most := range map[string]float64{"links.far_growth": 1.55, "rounds.learned_ms.max": 3000} {
		if got := r.Figures[key]; got == 0 || got > most {
			t.Errorf("%s is %g, and may be %g", key, got, most)
		}
	}
}

// The busiest hub uses 0.84 of its core when calm, and no round is late then. The droppers are a clump at one end of the mesh.
func TestDroppersBesideBusyHubsCostNoRoundInOtherRegions(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "RG1", "were missed in regions without a dropper")
	const text = `
warmup = "4s"
duration = "14s"
mesh.topology = "../topologies/grid300.csv"
hosts.cpu_slowdown = 24.0
voting = {authorities = 15, agents_per_authority = 60, placement = "regional", aligned = false}

[[event]]
at = "0s"
do = "drop-relay"
only = "votes"
share = 0.8
hosts = [
	"133", "135", "136", "137", "140", "152", "153", "154", "155", "156",
	"161", "162", "163", "164", "165", "166", "181", "183", "186", "188",
]
`
	p, r, err := Run(t.Context(), tooltest.Must(scenario.Parse("../../../../scenarios/played.toml", []byte(text), nil)), io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	scopes := scope.New(new(run.Body(p, make([]string, len(p.Hosts)))))
	owed, missed := 0, 0
	for _, round := range r.Rounds {
		region := scopes.Ring(scope.Reach{Authority: manifest.AuthorityID(round.Authority), Ring: scope.RegionRing})
		attacked := slices.ContainsFunc(r.Effects[0].Hosts, func(host int) bool { return region.Has(manifest.HostID(host)) })
		if attacked || !round.Owed || round.Opens < 0 {
			continue
		}
		if owed++; round.Ending != check.Saved {
			missed++
		}
	}
	if owed < 8 {
		t.Fatalf("only %d rounds were owed far from the droppers", owed)
	}
	if missed > 0 {
		t.Errorf("%d of %d owed rounds were missed in regions without a dropper", missed, owed)
	}
}
