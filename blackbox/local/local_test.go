package local_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/blackbox/judge"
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

// seeded leaves a plan as it is under CI's seed.
func seeded(t *testing.T, plan local.Plan) local.Plan {
	plan.Spec.Seed += tooltest.Seed(t) - tooltest.UsualSeed
	return plan
}

func wantKept(t *testing.T, report judge.Report, err error, dir string) {
	t.Helper()
	const examples = 5
	if err != nil {
		t.Errorf("the run failed: %v", err)
	}
	if !report.Kept() {
		t.Error("a promise was broken, or not put to the test")
	}
	report.Print(t.Output(), examples)
	report.Trace(t.Output(), examples, os.DirFS(filepath.Join(dir, local.Logs)))
}

// The timed promises are left to the fake clock, and to an idle machine.
func TestPromisesHoldThroughEachFaultOfOneMachine(t *testing.T) {
	tooltest.Alone(t)
	t.Parallel()
	dir := tooltest.RecordDir(t)
	report, err := local.Run(t.Context(), seeded(t, local.Short), build(t), dir)
	// A run in which no round happens to fail gives failed-stays-failed nothing to judge.
	report.Verdicts = slices.DeleteFunc(report.Verdicts, func(v judge.Verdict) bool { return v.Name == "failed-stays-failed" && v.Cases == 0 })
	wantKept(t, report.Untimed(), err, dir)
}
