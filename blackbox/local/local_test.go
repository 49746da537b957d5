package local_test

import (
	"os/exec"
	"testing"

	"github.com/quarantine-mesh/qmesh/blackbox/local"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// build returns a folder with the programs.
func build(t *testing.T) string {
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, "../../cmd/qmesh", "../../cmd/qmesh-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, out)
	}
	return bin
}

// The timed promises are left to the fake clock, and to an idle machine.
func TestPromisesHoldThroughEachFaultOfOneMachine(t *testing.T) {
	tooltest.Alone(t)
	t.Parallel()
	bin := build(t)
	report, err := local.Run(t.Context(), local.Short, bin, t.ArtifactDir())
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output(), 5)
	for _, v := range report.Verdicts {
		// A run in which no round happens to fail gives failed-stays-failed nothing to judge.
		if !v.Timed && !v.Kept() && (v.Cases > 0 || v.Name != "failed-stays-failed") {
			t.Errorf("%s: %d breaches in %d cases; -artifacts keeps the logs and the record", v.Name, len(v.Breaches), v.Cases)
		}
	}
}
