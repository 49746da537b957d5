package quarantine_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestHostsThatAreHarmlessToCutAloneAreConfinedTogether(t *testing.T) {
	ring := graph.New(7, [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 6}, {6, 0}})
	alone := quarantine.Contain(ring, func(v int) bool { return v == 1 })
	if got := alone.Carriage(1); got != core.Removed {
		t.Errorf("alone: %v", got)
	}
	both := quarantine.Contain(ring, func(v int) bool { return v == 1 || v == 4 })
	if both.Carriage(1) != core.Confined || both.Carriage(4) != core.Confined || both.Carriage(2) != core.Carries {
		t.Errorf("together: %v and %v", both.Carriage(1), both.Carriage(4))
	}
	if got := both.Dependants(1); !slices.Equal(got, []core.HostID{2, 3}) {
		t.Errorf("dependants: %v", got)
	}
}

func TestContainmentNeverStrandsAnHonestHost(t *testing.T) {
	grid, err := topology.Read("../../../../topologies/grid800.csv")
	if err != nil {
		t.Fatal(err)
	}
	graph, removed := grid.Graph(), 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		proved := random.Perm(graph.Len())[:1+random.IntN(300)]
		c := quarantine.Contain(graph, func(v int) bool { return slices.Contains(proved, v) })
		rest := graph.Without(func(v int) bool { return c.Carriage(core.HostID(v)) == core.Removed }).Components()
		if len(rest) != 1 {
			t.Fatalf("seed %d: the mesh fell into %d pieces", seed, len(rest))
		}
		removed += graph.Len() - len(rest[0])
	}
	if removed == 0 {
		t.Error("nobody was ever removed")
	}
}
