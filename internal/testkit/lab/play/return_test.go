package play

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// lostAfterAnAttack plays hosts that save every round while all is calm, and few in an attack of 8 s. It counts those lost of the 40 from the third period after that.
func lostAfterAnAttack(t *testing.T, slowdown, seed int) (lostAfter int) {
	s := tooltest.Must(scenario.Parse("../../../../scenarios/played.toml", fmt.Appendf(nil, `
seed = %d
warmup = "6s"
duration = "22s"
overload = "passing"
mesh.topology = "../topologies/grid118.csv"
hosts = {cpu_slowdown = %d, sync_time = "10ms"}
voting = {authorities = 10, agents_per_authority = 45, hosts_per_authority = 45}
event = [{at = "2s", for = "8s", do = "drop-relay", count = 5, pick = "central", only = "votes"}]
`, seed, slowdown), nil))
	_, r, err := Run(t.Context(), s, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	lostBefore := 0
	for _, round := range r.Rounds {
		switch {
		case round.Ending == check.Saved:
		case round.Opens >= 14*time.Second:
			lostAfter++
		default:
			lostBefore++
		}
	}
	if lostBefore < 30 {
		t.Fatalf("the attack cost only %d rounds, which shows nothing", lostBefore)
	}
	return lostAfter
}

// Which seeds lose rounds changes with the build, so they are judged together.
func TestMeshThatAnAttackHasOverloadedSavesFourFifthsOfItsRoundsFromTheThirdPeriodAfterIt(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	lost := 0
	for seed := 1; seed <= 8; seed++ {
		lost += lostAfterAnAttack(t, 16, seed)
	}
	if lost > 320/5 {
		t.Errorf("%d of the last 320 rounds were lost", lost)
	}
}

func TestMeshWhoseHubsAreFullEvenWhenCalmLosesNoRoundFromThenOn(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "KN9", "rounds were lost")
	for seed := 1; seed <= 8 && !t.Failed(); seed++ {
		if lost := lostAfterAnAttack(t, 20, seed); lost > 0 {
			t.Errorf("with seed %d, %d of the last 40 rounds were lost", seed, lost)
		}
	}
}
