package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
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

// pythonAgent starts the example on host b of a square, with the given verifier. decide has an option win on its feeder.
func pythonAgent(t *testing.T, verifier string) (agent *harness.Process, decide func(winner, loser string)) {
	if _, err := exec.LookPath("python3"); err != nil {
		tooltest.Missing(t, "Python 3")
	}
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	hosttest.KeepVoting(t, mesh.Host("a").Agent(1), mesh.Host("c").Agent(1), mesh.Host("d").Agent(1))
	own := mesh.Host("b")
	agent = harness.Start(t, []string{"QMESH_CREDENTIAL=" + own.Credential("b.1")}, "python3", filepath.Join(harness.Root(), "examples/python/agent.py"),
		"--qmesh", verifier, "--network", mesh.Network, "--feeder", "7", "--socket", filepath.Join(own.Dir, "api.sock"))
	hosttest.KeepVoting(t, own.Agent(1))
	agent.Await("ready")
	return agent, func(winner, loser string) {
		result := hosttest.WinAtLast(t, mesh.Host("a").Agent(1), &client.Proposal{
			Authority: "main", Id: winner, Body: []byte("feeder 7"), Options: []string{winner, loser}, ValidForMs: 600_000,
		})
		hosttest.Eventually(t, "its host to have the tally", func() bool {
			latest, _ := own.Agent(1).Result(hosttest.Context(t), "main", 0) // It may hold none yet.
			return latest.GetSlot() == result.GetSlot() && latest.GetState() == client.Saved
		})
	}
}

func TestPythonExampleObeysNoOrderThatWasOvertakenDuringAPause(t *testing.T) {
	t.Parallel()
	agent, decide := pythonAgent(t, harness.Build(t, "cmd/qmesh"))
	agent.Pause()
	decide("shed", "hold")
	decide("hold", "shed")
	agent.Signal(syscall.SIGCONT)
	hosttest.Eventually(t, "a verdict on both", func() bool {
		return strings.Contains(agent.Output(), "OPENING") || strings.Contains(agent.Output(), "not new")
	})
	if strings.Contains(agent.Output(), "OPENING") {
		t.Errorf("it says:\n%s", agent.Output())
	}
}

func TestPythonExampleLetsNoTallyThatIsDatedAheadOvertakeAnOrder(t *testing.T) {
	t.Parallel()
	const ahead = `{"outcomes": [{"authority": "main", "slot": 99999999999, "body": "ZmVlZGVyIDc=", "winner": "hold", "opened": "2999-01-01T00:00:00Z"}]}`
	agent, decide := pythonAgent(t, verifierAfter(t, "echo '"+ahead+"' && exit 3"))
	decide("hold", "shed")
	agent.Await("no verdict")
	decide("shed", "hold")
	agent.Await("OPENING")
}

// verifierAfter returns a verifier that first runs each of some commands in place of `qmesh`.
func verifierAfter(t *testing.T, commands ...string) string {
	path, script := filepath.Join(t.TempDir(), "verifier"), "#!/bin/sh\n"
	for i, command := range commands {
		script += fmt.Sprintf("mkdir \"$0.%d\" 2>/dev/null && %s\n", i, command)
	}
	tooltest.Must(0, os.WriteFile(path, fmt.Appendf(nil, "%sexec '%s' \"$@\"\n", script, harness.Build(t, "cmd/qmesh")), 0o700))
	return path
}

func TestPythonExampleObeysAnOrderOnceItCanBeJudged(t *testing.T) {
	t.Parallel()
	agent, decide := pythonAgent(t, verifierAfter(t, "exit 2", `echo '{"outcomes": [{"unconfirmed": true}]}' && exit 3`))
	decide("shed", "hold")
	agent.Await("OPENING")
}
