package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCulpritStaysOutAfterARotationThatOvertookItsProof(t *testing.T) {
	tooltest.ExpectFailure(t, "KS2", "the culprit is free")
	proveBehindAPartition(t, true)
}

func TestCulpritThatWasProvedBehindAPartitionIsOutOnceThatHeals(t *testing.T) {
	proveBehindAPartition(t, false)
}

func proveBehindAPartition(t *testing.T, rotated bool) {
	mesh := start(square)
	a, x, y := mesh.Host("a"), mesh.Host("x"), mesh.Host("y")
	mesh.Partition(y.ID)
	accuse(y, x)
	if mesh.Run(time.Second); rotated {
		mesh.Rekey(x, a, false)
		x.Start()
	}
	mesh.Run(10 * time.Second)
	mesh.Heal()
	if mesh.Run(10 * time.Second); len(a.Node.Quarantine.Records()) == 0 {
		t.Fatal("the proof did not spread")
	}
	if !a.Node.Quarantine.Quarantined(x.ID) {
		t.Error("the culprit is free")
	}
}

func TestRestoredHostThatHearsOnlyCulpritsTakesNoCommand(t *testing.T) {
	tooltest.ExpectFailure(t, "QE3", "the culprit's command was handed to an agent")
	hearOnlyCulprits(t, true)
}
