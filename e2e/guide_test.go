package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	guideDeadline = 4 * time.Second
	// mostExcusedPercent is how many of the rounds stalls may cost.
	mostExcusedPercent = 33
)

// rehearsal runs the shell blocks of the operator's guide in one shell, while agents keep rounds going.
type rehearsal struct {
	t        *testing.T
	dir, bin string
}

func TestTheOperatorsGuideWorksAsWrittenAndMissesNoRound(t *testing.T) {
	tooltest.Alone(t)
	dir, err := os.MkdirTemp("", "qm")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	r := rehearsal{t, dir, filepath.Join(dir, "bin")}
	r.install(r.bin)
	r.install(filepath.Join(dir, "next"), "-ldflags", "-s") // Another binary of the same protocol.
	run, stalls := r.shell(), tooltest.WatchStalls(t)

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var openings func() []*client.Opening
	var printed strings.Builder
	for _, block := range guideBlocks(t) {
		if strings.Contains(block, "qmesh archive") {
			r.checkRounds(openings(), stalls)
		}
		printed.WriteString(run(block))
		if strings.Contains(block, "qmesh propose") {
			for n := 1; n <= 11; n++ {
				go r.keepVoting(ctx, n)
			}
			openings = r.keepProposing(ctx)
		}
	}
	for _, want := range []string{"s7 halted with status 3", `+ host "s11"`, `+ host "s7": avoided`, "would cut nobody off", "s11 halted with status 3", "manifests 1 to 8 of network"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("the guide never printed %q", want)
		}
	}
}

func guideBlocks(t *testing.T) (blocks []string) {
	guide, err := os.ReadFile(filepath.Join(harness.Root(), "docs", "operating.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

func (r rehearsal) install(into string, flags ...string) {
	command := exec.Command("go", slices.Concat([]string{"install", "-C", harness.Root()}, flags, []string{"./cmd/qmesh"})...)
	command.Env = append(os.Environ(), "GOBIN="+into)
	if output, err := command.CombinedOutput(); err != nil {
		r.t.Fatalf("%v\n%s", err, output)
	}
}

// shell returns a function that runs a block to its end, and returns what it printed.
func (r rehearsal) shell() func(block string) string {
	transcript, err := os.Create(filepath.Join(r.dir, "transcript"))
	if err != nil {
		r.t.Fatal(err)
	}
	command := exec.Command("bash", "-e")
	command.Dir, command.Stdout, command.Stderr = r.dir, transcript, transcript
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "PATH="+r.bin+":"+os.Getenv("PATH"), "NEW_BUILD="+filepath.Join(r.dir, "next"), fmt.Sprint("PORT=", 20000+20*rand.N(500)))
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		r.t.Fatal(err)
	}
	read := func() string {
		text, _ := os.ReadFile(transcript.Name())
		return string(text)
	}
	r.t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The shell, and the hosts that it started.
		_, _ = command.Wait(), transcript.Close()
		if text := read(); r.t.Failed() {
			r.t.Log(text[max(0, len(text)-3000):])
		}
	})
	return func(block string) string {
		from := len(read())
		fmt.Fprintf(input, "trap 'echo BLOCK FAILED' ERR\n{\n%s} < /dev/null\necho BLOCK DONE\n", block)
		for limit := time.Now().Add(3 * hosttest.Patience(r.t)); !strings.Contains(read()[from:], "BLOCK DONE"); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(limit) || strings.Contains(read()[from:], "BLOCK FAILED") {
				r.t.Fatalf("this block failed or hung:\n%s", block)
			}
		}
		return read()[from:]
	}
}

// agent returns the agent on host n, with the credential that the host has now.
func (r rehearsal) agent(n int) (*client.Conn, *client.Agent, error) {
	folder := filepath.Join(r.dir, fmt.Sprint("s", n))
	credential, err := exec.Command(filepath.Join(r.dir, "next", "qmesh"), "credential", fmt.Sprint("shed-", n), "--dir", folder).Output()
	if err != nil {
		return nil, nil, err
	}
	conn, err := client.Dial("unix:" + filepath.Join(folder, "api.sock"))
	if err != nil {
		return nil, nil, err
	}
	return conn, conn.Agent(strings.TrimSpace(string(credential))), nil
}

// keepVoting outlasts its host's enrolment, revocation and readmission.
func (r rehearsal) keepVoting(ctx context.Context, n int) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		conn, agent, err := r.agent(n)
		if err != nil {
			continue
		}
		for motion, err := range agent.Motions(ctx) {
			if err != nil {
				break
			}
			_, _ = agent.Vote(ctx, motion, "yes") // The tally shows what became of it.
		}
		conn.Close()
	}
}

// keepProposing opens a round in every slot from s1. It returns a function that
// stops it after two more rounds or over, of which the last is won, and gives them all.
func (r rehearsal) keepProposing(ctx context.Context) func() []*client.Opening {
	conn, agent, err := r.agent(1)
	if err != nil {
		r.t.Fatal(err)
	}
	ctx, stop := context.WithCancel(ctx)
	var mu sync.Mutex
	var opened []*client.Opening
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(opened)
	}
	go func() {
		defer conn.Close()
		for i := 0; ctx.Err() == nil; i++ {
			opening, err := agent.Propose(ctx, &client.Proposal{Authority: "north", Id: fmt.Sprint("motion-", i), Options: []string{"yes", "no"}})
			if err != nil {
				time.Sleep(50 * time.Millisecond) // s1 is restarting.
				continue
			}
			mu.Lock()
			opened = append(opened, opening)
			mu.Unlock()
		}
	}()
	return func() []*client.Opening {
		next := count() + 1
		hosttest.Eventually(r.t, "a round to be won under the last manifest", func() bool {
			if count() <= next {
				return false
			}
			mu.Lock()
			slot := opened[next].GetSlot()
			mu.Unlock()
			result, _ := agent.Result(ctx, "north", slot) // It is asked again.
			if len(result.GetEvidence()) > 0 {
				next++
			}
			return result.GetWinner() == "yes"
		})
		stop()
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(opened)
	}
}

// checkRounds wants every round won, but for those that were open when their own opener was stopped for its upgrade.
// A round in a measured stall, or just after one, need only be closed, up to a ceiling. So does one in eight on a machine that may be busy.
// TestTheStepsOfTheOperatorsGuideMissNoRound wants them all won on a simulated clock.
func (r rehearsal) checkRounds(openings []*client.Opening, stalls *tooltest.Stalls) {
	conn, agent, err := r.agent(1)
	if err != nil {
		r.t.Fatal(err)
	}
	defer conn.Close()
	restart, err := os.Stat(filepath.Join(r.dir, "s1.pid"))
	if err != nil {
		r.t.Fatal(err)
	}
	var lastBeforeRestart *client.Opening // It may have reached no voter.
	for _, opening := range openings {
		if opening.GetDeadline().AsTime().Add(-guideDeadline).Before(restart.ModTime()) {
			lastBeforeRestart = opening
		}
	}
	var result *client.Result
	var missed, excused []string
	defer func() { r.t.Logf("the last slot that was read is %v: %s", result.GetState(), result.GetReason()) }()
	for _, opening := range openings {
		deadline := opening.GetDeadline().AsTime()
		opened := deadline.Add(-guideDeadline)
		interrupted := opening == lastBeforeRestart || deadline.After(restart.ModTime()) && opened.Before(restart.ModTime())
		hosttest.Eventually(r.t, fmt.Sprint("an outcome for slot ", opening.GetSlot()), func() bool {
			result, _ = agent.Result(hosttest.Context(r.t), "north", opening.GetSlot())
			unheard := result.GetState() == client.Empty && opening == lastBeforeRestart
			return len(result.GetEvidence()) > 0 || unheard
		})
		if interrupted || result.GetWinner() == "yes" && !result.GetLate() {
			continue
		}
		miss := fmt.Sprintf("slot %d: %v, late %v: %s", opening.GetSlot(), result.GetState(), result.GetLate(), result.GetReason())
		if stalls.Excuse(opened.Add(-tooltest.Aftermath), deadline) {
			excused = append(excused, miss)
		} else {
			missed = append(missed, miss)
		}
	}
	if len(missed) > len(openings)/8 || len(missed) > 0 && tooltest.Idle() {
		r.t.Error("too many rounds were missed with no stall")
	}
	percent := 100 * len(excused) / len(openings)
	if r.t.Logf("stalls excuse %d%% of the rounds: %q", percent, excused); percent > mostExcusedPercent {
		r.t.Errorf("that is over %d%%", mostExcusedPercent)
	}
	r.t.Logf("%d rounds in %d slots; missed with no stall: %q", len(openings), openings[len(openings)-1].GetSlot()-openings[0].GetSlot()+1, missed)
}
