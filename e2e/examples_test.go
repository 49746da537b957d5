package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestExampleAgentsShedOnlyTheirOwnFeederAndOnlyOnAWinningTally(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		tooltest.Missing(t, "Python 3")
	}
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	meter := writeFile(t, "hertz.txt", "48.9\n")
	as := func(host string) []string {
		return []string{"QMESH_CREDENTIAL=" + mesh.Host(host).Credential(host+".1")}
	}
	common := func(feeder string) []string { return []string{"--network", mesh.Network, "--feeder", feeder} }
	inGo := func(host, feeder string) *harness.Process {
		return harness.Start(t, as(host), harness.Build(t, "examples/shed-agent"), append(common(feeder), "--meter", meter, "--state", filepath.Join(t.TempDir(), "orders"), "--api", mesh.Host(host).API())...)
	}
	inPython := func(host, feeder string) *harness.Process {
		script := []string{filepath.Join(harness.Root(), "examples/python/agent.py"), "--qmesh", harness.Build(t, "cmd/qmesh")}
		return harness.Start(t, as(host), "python3", append(append(script, common(feeder)...), "--meter", meter, "--socket", filepath.Join(mesh.Host(host).Dir, "api.sock"))...)
	}
	ask := func(event string) *harness.Process {
		return harness.Start(t, as("a"), harness.Build(t, "examples/shed-authority"), append(common("7"), "--event", event, "--api", mesh.Host("a").API())...)
	}
	ours, others := []*harness.Process{inGo("a", "7"), inPython("b", "7")}, []*harness.Process{inGo("c", "8"), inPython("d", "8")}
	all := slices.Concat(ours, others)
	for _, agent := range all {
		agent.Await("ready")
	}

	ask("storm").Want(0, "feeder 7 is to be shed")
	for _, agent := range ours {
		agent.Await("OPENING the breaker of feeder 7")
	}
	others[1].Await("the breaker stays as it is: the order")

	if err := os.WriteFile(meter, []byte("50.0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	ask("calm").Want(1, `"hold" won`)
	for i, agent := range all {
		if agent == others[0] { // Its actuator passes over another feeder's orders in silence.
			agent.Await(`vote on "calm/7"`)
		} else {
			agent.Await(`"hold" won`)
		}
		if got, want := strings.Count(agent.Output(), "OPENING"), 1-i/2; got != want {
			t.Errorf("agent %d opened its breaker %d times, want %d", i, got, want)
		}
	}
}
