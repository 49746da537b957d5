package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// example is an agent in Python or C, with a folder for its state and its breaker.
type example struct {
	t                                                 *testing.T
	language, dir, socket, credential, network, meter string
}

func exampleOn(t *testing.T, language string, mesh *harness.Mesh, host, meter string) example {
	h := mesh.Host(host)
	return example{t, language, t.TempDir(), filepath.Join(h.Dir, "api.sock"), h.Credential(host + ".1"), mesh.Network, meter}
}

func (e example) start(feeder string) *harness.Process {
	env, qmesh := []string{"QMESH_CREDENTIAL=" + e.credential}, harness.Build(e.t, "cmd/qmesh")
	state, breaker, program := filepath.Join(e.dir, "orders.state"), filepath.Join(e.dir, "breaker"), filepath.Join(e.dir, "agent")
	if e.language == "Python" {
		if _, err := exec.LookPath("python3"); err != nil {
			tooltest.Missing(e.t, "Python 3")
		}
		return harness.Start(e.t, env, "python3", filepath.Join(harness.Root(), "examples/python/agent.py"), "--qmesh", qmesh,
			"--network", e.network, "--feeder", feeder, "--socket", e.socket, "--meter", e.meter, "--state", state, "--breaker", breaker)
	}
	if _, err := os.Stat(program); err != nil {
		if exec.Command("cc", "-E", "-include", "curl/curl.h", "-include", "jansson.h", "-xc", os.DevNull).Run() != nil {
			tooltest.Missing(e.t, "a C compiler, with libcurl and Jansson")
		}
		source := filepath.Join(harness.Root(), "examples/c/agent.c")
		harness.Start(e.t, nil, "cc", "-Wall", "-Wextra", "-Werror", "-fsanitize=undefined", "-o", program, source, "-lcurl", "-ljansson", "-pthread").Want(0)
	}
	return harness.Start(e.t, env, program, e.socket, e.meter, breaker,
		qmesh, "orders", "main", "--api", "unix:"+e.socket, "--network", e.network, "--state", state, "--body", "feeder "+feeder)
}

// trips returns the slots of the orders that have reached the breaker.
func (e example) trips() []string {
	text, _ := os.ReadFile(filepath.Join(e.dir, "breaker")) // There may have been none.
	return strings.Fields(string(text))
}

func inEachLanguage(t *testing.T, test func(t *testing.T, language string)) {
	t.Parallel()
	for _, language := range []string{"Python", "C"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, language)
		})
	}
}

func TestExampleAgentsShedOnlyTheirOwnFeederAndOnlyOnAWinningTally(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	meter := writeFile(t, "hertz.txt", "48.9\n")
	inGo := func(program, host, feeder string, flags ...string) *harness.Process {
		h := mesh.Host(host)
		return harness.Start(t, []string{"QMESH_CREDENTIAL=" + h.Credential(host+".1")}, harness.Build(t, "examples/"+program),
			append(flags, "--network", mesh.Network, "--feeder", feeder, "--api", h.API())...)
	}
	agentInGo := func(host, feeder string) *harness.Process {
		return inGo("shed-agent", host, feeder, "--meter", meter, "--state", filepath.Join(t.TempDir(), "orders"))
	}
	ours := []*harness.Process{agentInGo("a", "7"), exampleOn(t, "Python", mesh, "b", meter).start("7"), exampleOn(t, "C", mesh, "c", meter).start("7")}
	others := []*harness.Process{agentInGo("a", "8"), exampleOn(t, "Python", mesh, "d", meter).start("8"), exampleOn(t, "C", mesh, "c", meter).start("8")}
	all := slices.Concat(ours, others)
	for _, agent := range all {
		agent.Await("ready")
	}

	inGo("shed-authority", "a", "7", "--event", "storm").Want(0, "feeder 7 is to be shed")
	for _, agent := range ours {
		agent.Await("OPENING the breaker")
	}
	tooltest.Must(0, os.WriteFile(meter, []byte("50.0\n"), 0o600))
	inGo("shed-authority", "a", "7", "--event", "calm").Want(1, `"hold" won`)
	for i, says := range []string{`"hold" won`, `"hold" won`, "the breaker stays"} {
		ours[i].Await(says)
	}
	for i, agent := range all {
		if got, want := strings.Count(agent.Output(), "OPENING"), 1-i/len(ours); got != want {
			t.Errorf("agent %d opened its breaker %d times, want %d", i, got, want)
		}
	}
}

// squareWithVoters has an example on host b, whose vote is not needed. decide has an option win on its feeder.
func squareWithVoters(t *testing.T, language string) (mesh *harness.Mesh, e example, decide func(winner, loser string, validFor time.Duration) *client.Result) {
	mesh = harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	hosttest.KeepVoting(t, mesh.Host("a").Agent(1), mesh.Host("c").Agent(1), mesh.Host("d").Agent(1))
	proposer, motions := mesh.Host("a").Agent(1), 0
	return mesh, exampleOn(t, language, mesh, "b", "no meter"), func(winner, loser string, validFor time.Duration) *client.Result {
		motions++
		return hosttest.WinAtLast(t, proposer, &client.Proposal{
			Authority: "main", Id: fmt.Sprint(winner, motions), Body: []byte("feeder 7"), Options: []string{winner, loser}, ValidForMs: uint32(validFor.Milliseconds()),
		})
	}
}

func TestExamplesObeyNoOrderThatWasOvertakenDuringAPause(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string) {
		_, e, decide := squareWithVoters(t, language)
		agent := e.start("7")
		agent.Await("ready")
		agent.Pause()
		decide("shed", "hold", 10*time.Minute)
		decide("hold", "shed", 10*time.Minute)
		tooltest.LetRun(2 * time.Second)
		agent.Signal(syscall.SIGCONT)
		hosttest.Eventually(t, "a verdict on both", func() bool { return len(e.trips()) > 0 || strings.Count(agent.Output(), "stays as it is") == 2 })
		if len(e.trips()) > 0 {
			t.Errorf("it says:\n%s", agent.Output())
		}
	})
}

// killChild kills the `qmesh orders` of an agent, which then ends too.
func killChild(agent *harness.Process) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", agent.PID())) // It may have none yet.
	for child := range strings.FieldsSeq(string(children)) {
		_ = syscall.Kill(tooltest.Must(strconv.Atoi(child)), syscall.SIGKILL) // It may have ended.
	}
	agent.Kill()
}

func TestExamplesTripOnceForEachOrderThroughKillsOfThemselvesAndTheirHost(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string) {
		mesh, e, decide := squareWithVoters(t, language)
		agent, draw := e.start("7"), rand.New(rand.NewPCG(tooltest.Seed(t), 0))
		agent.Await("ready")
		var slots []string
		for round := range 9 {
			slots = append(slots, fmt.Sprint(decide("shed", "hold", 10*time.Minute).GetSlot()))
			time.Sleep(time.Duration(draw.IntN(20)) * time.Millisecond)
			switch round % 3 {
			case 0:
				agent.Signal(syscall.SIGKILL) // Its child may outlive it for a moment.
			case 1:
				killChild(agent)
			default:
				mesh.Host("b").Kill()
				agent.Kill()
			}
			if agent = e.start("7"); round%3 == 2 {
				mesh.Start("b")
			}
			agent.Await("ready")
			hosttest.Eventually(t, "the trip", func() bool { return slices.Contains(e.trips(), slots[round]) })
		}
		agent.Kill()
		hosttest.KeepVoting(t, mesh.Host("b").Agent(1))
		brief := decide("shed", "hold", time.Millisecond)
		time.Sleep(time.Until(brief.GetExpires().AsTime()))
		e.start("7").Await(fmt.Sprint("ALARM: missed the order of slot ", brief.GetSlot()))
		if !slices.Equal(e.trips(), slots) {
			t.Errorf("the orders of %v have tripped it as %v", slots, e.trips())
		}
	})
}
