package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func writeFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPersonAtAShellVotesExportsAndVerifies(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	a, b := mesh.Host("a"), mesh.Host("b")
	a.Qmesh("status").Want(2, "is `qmesh run` running?")
	mesh.Start(fourHosts...)
	a.Qmesh("propose", "main", "m").Want(2, "--as")
	a.Qmesh("propose", "main", "m", "--as", "b.1").Want(2, `no agent "b.1"`)
	a.Qmesh("propose", "main", "m", "--as", "a.1", "--options", "only").Want(2, "2 to 16 options")

	for _, name := range fourHosts { // Agents that stop listening soon need attention.
		motions := mesh.Host(name).Agent(1).Motions(t.Context())
		go motions(func(*client.Motion, error) bool { return true })
	}
	var voters []*harness.Process
	for _, name := range []string{"a", "b", "c"} {
		voters = append(voters, mesh.Host(name).Qmesh("vote", "shed-7", "yes", "--as", name+".1", "--body", "feeder 7"))
	}
	otherText := mesh.Host("d").Qmesh("vote", "shed-7", "yes", "--as", "d.1", "--body", "feeder 8", "--timeout", "5s")
	saved := a.Qmesh("propose", "main", "shed-7", "--as", "a.1", "--body", "feeder 7", "--valid-for", "1h").Want(0, "saved: yes")
	round, _, _ := strings.Cut(saved, ":")
	for _, voter := range voters {
		voter.Want(0, round+": counted")
	}
	otherText.Want(2, `no motion "shed-7"`)

	a.Qmesh("why", round, "--votes").Want(0, `verified  The tally is saved: "yes" won`, "d.1", "not counted")
	a.Qmesh("why", "main", "--agent", "nobody").Want(2, "not in the electorate")
	a.Qmesh("rounds").Want(0, round, "shed-7", "[3 0] of 4")
	awaitOutput(t, a, "hosts", 0, "(4): a b c d")
	a.Qmesh("route", "b", "d").Want(0, "b > a > d", "b > c > d")
	var status struct {
		Authorities []struct{ Name, Acting string }
	}
	viewer := []string{"QMESH_CREDENTIAL=" + b.Credential("--viewer")}
	printed := harness.Start(t, viewer, harness.Build(t, "cmd/qmesh"), "status", "--json", "--api", b.API()).Want(0)
	if err := json.Unmarshal([]byte(printed), &status); err != nil || status.Authorities[0].Acting != "a" {
		t.Errorf("%v in %s", err, printed)
	}

	exported := a.Qmesh("export", round).Want(0)
	file, manifest := writeFile(t, "tally.json", exported), filepath.Join(b.Dir, "manifests", "000001.manifest")
	harness.Qmesh(t, "verify", file, "--manifest", manifest, "--authority", "main", "--allows", "yes").Want(0, "in force until")
	harness.Qmesh(t, "verify", file, "--manifest", manifest, "--authority", "main", "--allows", "no").Want(3, "do not act")
	harness.Qmesh(t, "verify", file, "--network", strings.Repeat("0", 64), "--json").Want(1, `"genuine": false`)
	harness.Qmesh(t, "verify", file).Want(2, "which network you trust")
	harness.Qmesh(t, "verify", manifest, "--network", mesh.Network).Want(2, "not the JSON")

	console := a.Qmesh("console")
	console.Await("\n")
	address, credential, _ := strings.Cut(strings.TrimSpace(console.Output()), "#")
	for credential, want := range map[string]string{"": "no credential", credential: "able to vote"} {
		request, _ := http.NewRequest(http.MethodGet, address+"readyz", nil)
		request.Header.Set("Authorization", "Bearer "+credential)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if page, _ := io.ReadAll(response.Body); response.Body.Close() != nil || !strings.Contains(string(page), want) {
			t.Errorf("through the console's port: got %s, want %q", page, want)
		}
	}
}

func TestFailedRoundIsExplainedArchivedAndOnlyThenPruned(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, "--deadline=8s")
	mesh.Start(fourHosts...)
	a := mesh.Host("a")
	proposer := a.Agent(1)
	hosttest.KeepVoting(t, proposer, mesh.Host("b").Agent(1), mesh.Host("c").Agent(1), mesh.Host("d").Agent(1))
	motion := func(id string) *client.Proposal {
		return &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}, ValidForMs: 1}
	}
	if result, err := proposer.Decide(hosttest.Context(t), motion("first")); result.GetState() != client.Saved { // It expires at its deadline.
		t.Fatal(err)
	}

	mesh.Host("c").Pause()
	mesh.Host("d").Pause()
	opened, err := proposer.Propose(hosttest.Context(t), motion("second\x1b[2J"))
	if err != nil {
		t.Fatal(err)
	}
	awaitResult := func(what string, done func(*client.Result) bool) {
		hosttest.Eventually(t, what, func() bool {
			result, _ := proposer.Result(hosttest.Context(t), "main", opened.GetSlot())
			return done(result)
		})
	}
	awaitResult("the round to fail", func(r *client.Result) bool { return r.GetState() == client.Overdue && r.GetGivenUp() })
	round := fmt.Sprint("main/", opened.GetSlot())
	a.Qmesh("why", round).Want(1, round+": failed", "2 of the voting hosts (c, d)")
	awaitOutput(t, a, "status", 1, "too few of its 4 voting hosts")
	a.Qmesh("status", "--ready").Want(0, "host a: able to vote")
	a.Qmesh("export", round).Want(2, "no certified outcome")
	if listed := a.Qmesh("rounds").Want(1, "failed"); strings.Contains(listed, "\x1b") {
		t.Errorf("a motion's id reached the terminal: %q", listed)
	}
	mesh.Host("c").Signal(syscall.SIGCONT)
	mesh.Host("d").Signal(syscall.SIGCONT)
	awaitResult("the failure to be certified", func(r *client.Result) bool { return len(r.GetEvidence()) > 0 })
	harness.Qmesh(t, "verify", writeFile(t, "failed.json", a.Qmesh("export", round).Want(0)), "--network", mesh.Network).Want(0, "FAILED", "Do not act")

	whole, tail := filepath.Join(mesh.Dir, "whole"), filepath.Join(mesh.Dir, "tail")
	archiveAfresh := func(folder string, flags ...string) (run *harness.Process) {
		hosttest.Eventually(t, "a quorum to vouch for the slots of the pause", func() bool {
			must(t, os.RemoveAll(folder))
			run = a.Qmesh(append([]string{"archive", folder}, flags...)...)
			return run.Wait() != 1 || !strings.Contains(run.Output(), "is catching up")
		})
		return run
	}
	archiveAfresh(whole).Want(0, "main: 2 outcomes")
	archiveAfresh(tail, "--authority", "main", "--from", fmt.Sprint(opened.GetSlot())).Want(0, "main: 1 outcomes")
	a.Qmesh("prune", tail, "--keep", "0s").Want(1, "deleted 0 outcomes", "the archive has no outcome of it")
	lasting := motion("third")
	lasting.ValidForMs = uint32(time.Hour.Milliseconds())
	if _, err := proposer.Decide(hosttest.Context(t), lasting); err != nil {
		t.Fatal(err)
	}
	hosttest.Eventually(t, "the archive to reach the third round", func() bool {
		run := a.Qmesh("archive", whole)
		return run.Wait() == 0 && strings.Contains(run.Output(), "main: 1 outcomes")
	})
	harness.Qmesh(t, "verify", whole, "--network", mesh.Network).Want(0, "2 saved", "No gap")
	list := []string{"rounds", "main", "--from", fmt.Sprint(opened.GetSlot() - 20), "--limit", "40"}
	hosttest.Eventually(t, "the voters that were paused to vouch for the slots before their start", func() bool {
		return strings.Contains(a.Qmesh(list...).Want(1, "failed", "saved: shed"), "empty")
	})
	a.Qmesh("prune", whole).Want(0, "deleted 0 outcomes")
	mesh.Host("b").Qmesh("prune", whole, "--keep", "0s").Want(0, "deleted 0 outcomes", "keeps the rest: run this again")
	a.Qmesh("prune", whole, "--keep", "0s").Want(0, "deleted 2 outcomes") // The third is still in force.
}
