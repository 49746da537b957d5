package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// archived is a mesh of four voters and two archivers, e and f, which has saved and pruned some rounds of
// "main" and "east". The authority "idle" has had none. folder is an archive that was written on e.
type archived struct {
	*hosttest.Mesh
	folder  string
	results []*client.Result
}

func (a *archived) qmesh(t *testing.T, host string, args ...string) *harness.Process {
	return harness.Qmesh(t, append(args, "--dir", string(a.Folder(host)))...)
}

func (a *archived) offline(t *testing.T, args ...string) *harness.Process {
	return harness.Qmesh(t, append(args, "--network", a.Chain.Latest().NetworkID().String())...)
}

func startArchived(t *testing.T) *archived {
	body := sim.Layout("a-b b-c c-d d-a e-a e-c f-b f-d")
	main := &body.Authorities[0]
	main.Voters, main.Period, main.Deadline = main.Voters[:4], 100*time.Millisecond, 5*time.Second
	east, idle := *main, *main
	east.Name, idle.Name = "east", "idle"
	body.Authorities, body.Archivers = append(body.Authorities, east, idle), []manifest.HostID{4, 5}
	a := &archived{Mesh: hosttest.New(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	hosts := []string{"a", "b", "c", "d", "e", "f"}
	for _, host := range hosts {
		if err := os.WriteFile(a.Folder(host).ConfigFile(), []byte("archive_keep_s = 1\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		a.Start(host)
	}
	a.AwaitReady(hosts...)
	hosttest.KeepVoting(t, a.Agent("a"), a.Agent("b"), a.Agent("c"))
	a.Convict("d", "a")
	return a
}

func (a *archived) decide(t *testing.T, authority, id string) {
	result, err := a.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: authority, Id: id, Body: []byte("feeder 7, \"east\""), Options: []string{"shed", "hold"}})
	if err != nil && !errors.Is(err, client.ErrNotInForce) { // An archive takes a tally that came late too.
		t.Fatal(err)
	}
	a.results = append(a.results, result)
}

// archive runs qmesh archive until the folder holds so many of main's rounds, and one of east's.
func (a *archived) archive(t *testing.T, rounds int) {
	hosttest.Eventually(t, "the archive to catch up", func() bool {
		a.qmesh(t, "e", "archive", a.folder).Wait()
		run := a.offline(t, "verify", a.folder)
		return run.Wait() == 0 && strings.Contains(run.Output(), fmt.Sprint(": ", rounds, " saved")) && strings.Contains(run.Output(), ": 1 saved")
	})
}

func TestArchiversKeepWhatTheVotersPruneByThemselves(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decide(t, "main", "=first()")
	a.decide(t, "main", "second")
	a.decide(t, "east", "third")
	for _, host := range []string{"a", "b", "c"} {
		hosttest.Eventually(t, host+" to prune", func() (empty bool) {
			a.Do(host, func(n *node.Node) { empty = len(n.Rounds.Known(0, 0, 1))+len(n.Rounds.Known(1, 0, 1)) == 0 })
			return empty
		})
	}
	reader := a.Agent("b")
	hosttest.Eventually(t, "a voter that has pruned the round to read it from an archiver", func() bool {
		result, err := reader.Result(hosttest.Context(t), "main", a.results[0].GetSlot())
		if state := result.GetState(); state != client.Saved && state != client.Archived { // Archived, if none answers in time.
			t.Fatalf("it reads %v, %v", result, err)
		}
		return result.GetState() == client.Saved
	})
	onVoter := filepath.Join(t.TempDir(), "on a voter")
	hosttest.Eventually(t, "a first archive on a voter to be up to date", func() bool { return a.qmesh(t, "b", "archive", onVoter).Wait() == 0 })
	a.offline(t, "verify", onVoter).Want(0, ": 2 saved", ": 1 saved")
	a.archive(t, 2)
	a.decide(t, "main", "fourth")
	a.archive(t, 3)
	a.qmesh(t, "e", "prune", a.folder).Want(2, "keeps every outcome")
	t.Run("decisions are listed between two dates", a.testDecisions)
	t.Run("verify names what an archive lacks", a.testLacks)
}

func motionsIn(t *testing.T, output string) (ids []string) {
	rows, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows[1:] {
		if row[4] != "decided" || row[5] != "shed" || row[13] != `feeder 7, "east"` {
			t.Errorf("a row reads %q", row)
		}
		ids = append(ids, row[3])
	}
	return ids
}

func (a *archived) testDecisions(t *testing.T) {
	opened := func(i int) string { return a.results[i].GetMotion().GetOpened().AsTime().Format(time.RFC3339Nano) }
	for want, args := range map[string][]string{
		"'=first() second fourth third": {},
		"third":                         {"east"},
		"second":                        {"main", "--from", opened(1), "--to", opened(3)},
	} {
		args = append([]string{"decisions"}, args...)
		var live *harness.Process
		hosttest.Eventually(t, "the voters to answer in time", func() bool {
			live = a.qmesh(t, "e", args...)
			return live.Wait() != 1 || !strings.Contains(live.Output(), "has answered yet")
		})
		for _, run := range []*harness.Process{live, a.offline(t, slices.Concat(args, []string{"--archive", a.folder})...)} {
			if got := strings.Join(motionsIn(t, run.Want(0)), " "); got != want {
				t.Errorf("%v lists %q, want %q", args, got, want)
			}
		}
	}
	a.offline(t, "decisions", "--archive", a.folder, "--from", opened(1)).Want(1, "the archive ends earlier")
	var onVoter *harness.Process
	hosttest.Eventually(t, "the archivers to answer a voter in time", func() bool {
		onVoter = a.qmesh(t, "b", "decisions", "main")
		if onVoter.Wait() != 1 {
			return true
		}
		for line := range strings.Lines(onVoter.Want(1, "may lack")) {
			if strings.Contains(line, "may lack") && !regexp.MustCompile(`has answered|no archiver gave them|has not sent it yet`).MatchString(line) {
				t.Fatalf("no late answer explains this: %s", line)
			}
		}
		return false
	})
	if got := strings.Join(motionsIn(t, onVoter.Want(0)), " "); got != "'=first() second fourth" {
		t.Errorf("a voter that has pruned lists %q", got)
	}
	a.qmesh(t, "e", "decisions", "--from", "03/01/2027").Want(2, "write the year first")
	a.qmesh(t, "e", "decisions", "north").Want(2, "no authority")
}

func (a *archived) testLacks(t *testing.T) {
	a.offline(t, "verify", a.folder).Want(0, "PROOF", `"idle"`, "cannot show that it holds every proof", `by ["e"]`)
	without := func(pattern string, at ...int) string {
		folder := t.TempDir()
		if err := os.CopyFS(folder, os.DirFS(a.folder)); err != nil {
			t.Fatal(err)
		}
		paths, _ := filepath.Glob(filepath.Join(folder, pattern))
		for i, path := range paths {
			if len(at) == 0 || slices.Contains(at, i) || slices.Contains(at, i-len(paths)) {
				_ = os.Remove(path)
			}
		}
		return folder
	}
	a.offline(t, "verify", without("alarm-*")).Want(3, `MISSING: the proof against host "d"`)
	noEast := without("rounds-east-*")
	a.offline(t, "verify", noEast).Want(3, `MISSING: the rounds of authority "east"`)
	a.offline(t, "verify", noEast, "--authority", "main").Want(0)
	a.offline(t, "decisions", "--archive", noEast).Want(1, "east", "holds none of its rounds")
	for _, at := range []int{0, -1} {
		a.offline(t, "verify", without("rounds-main-*", at)).Want(3, "GAP: no file covers")
	}
	a.offline(t, "verify", without("index-*")).Want(3, "MISSING: a signed index")
	a.offline(t, "verify", without("index-*", 0)).Want(3, "MISSING: a signed index")

	// No later motion names the last round, so only the index shows that it was there.
	edited := without("nothing")
	editFiles(t, edited, "rounds-east-*", func(b *qmeshv1.Bundle) { b.Outcomes = nil })
	a.offline(t, "verify", edited).Want(3, `of authority "east"`, "their file has been changed")
	a.offline(t, "decisions", "--archive", edited).Want(1, "their file was changed")
	editFiles(t, edited, "index-*", func(b *qmeshv1.Bundle) { b.Index.Files = nil })
	a.offline(t, "verify", edited).Want(1, "changed after it was signed")
	editFiles(t, edited, "index-*", func(b *qmeshv1.Bundle) { b.Index.Signature = nil })
	a.offline(t, "verify", edited).Want(3, "MISSING: a signed index")
}

func editFiles(t *testing.T, folder, pattern string, edit func(*qmeshv1.Bundle)) {
	for _, path := range tooltest.Must(filepath.Glob(filepath.Join(folder, pattern))) {
		bundle := tooltest.Must(verify.ReadFile(path))
		edit(bundle)
		must(t, os.WriteFile(path, tooltest.Must(protojson.Marshal(bundle)), 0o600))
	}
}

// amend publishes the next manifest at host a.
func (a *archived) amend(t *testing.T, change func(*manifest.Body)) {
	a.publish(t, time.Now(), change)
}

func (a *archived) publish(t *testing.T, drafted time.Time, change func(*manifest.Body)) {
	a.qmesh(t, "a", "manifest", "publish", "--anyway", a.signNext(t, drafted, change)).Want(0)
}

// signNext returns the file of the next manifest.
func (a *archived) signNext(t *testing.T, drafted time.Time, change func(*manifest.Body)) string {
	draft := a.Chain.Latest().Next(drafted, "")
	change(&draft.Body)
	draft.SetTerms(a.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(a.Operator.Signing))
	a.Chain = tooltest.Must(a.Chain.Extend(draft.Encode()))
	return writeFile(t, "next.manifest", string(draft.Encode()))
}

func TestArchiveHoldsTheLastRoundsOfARetiredAuthority(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decide(t, "main", "first")
	a.decide(t, "east", "monday")
	a.archive(t, 1)
	a.decide(t, "east", "tuesday")
	a.amend(t, func(b *manifest.Body) { b.Authorities[1].Retired = true })
	hosttest.Eventually(t, "the archive to hold the last round", func() bool {
		a.qmesh(t, "a", "archive", a.folder).Wait()
		list := a.offline(t, "decisions", "east", "--archive", a.folder)
		if list.Wait() != 0 { // A later run must settle those slots.
			list.Want(1, "still open at the last run")
			return false
		}
		return strings.Contains(list.Want(0), "tuesday")
	})
	// It may have come back since the last run.
	a.offline(t, "decisions", "east", "--archive", a.folder, "--from", "2000-01-01").Want(1, "the archive ends earlier")
}

func TestArchiveHoldsTheRoundsThatWerePrunedAfterTheDateOfARetirement(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decide(t, "main", "first")
	a.decide(t, "east", "monday")
	a.archive(t, 1)
	drafted := time.Now()
	time.Sleep(2 * time.Second) // A manifest's date is in whole seconds.
	a.decide(t, "east", "tuesday")
	hosttest.Eventually(t, "the round to be pruned", func() (empty bool) {
		a.Do("a", func(n *node.Node) { empty = len(n.Rounds.Known(1, 0, 1)) == 0 })
		return empty
	})
	a.publish(t, drafted, func(b *manifest.Body) { b.Authorities[1].Retired = true })
	hosttest.Eventually(t, "the archive to hold the last round", func() bool {
		a.qmesh(t, "a", "archive", a.folder).Wait()
		listed := a.offline(t, "decisions", "east", "--archive", a.folder)
		return listed.Wait() == 0 && strings.Contains(listed.Output(), "tuesday")
	})
}

// Two of four voters die in a round. One returns and the other is revoked, so no quorum can ever close the slot.
func TestArchiveGoesPastASlotThatCannotClose(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-a c-d d-a")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, 3*time.Second
	a := &archived{Mesh: hosttest.Start(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	a.AwaitReady("a", "b", "c", "d")
	proposer, reader := a.Agent("a"), a.Agent("b")
	hosttest.KeepVoting(t, proposer, reader)
	a.Stop("c")
	a.Stop("d")
	open := tooltest.Must(proposer.Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "open", Options: []string{"shed", "hold"}}))
	hosttest.Eventually(t, "the slot to be overdue", func() bool {
		result, _ := reader.Result(hosttest.Context(t), "main", open.GetSlot())
		return result.GetState() == client.Overdue
	})
	a.Start("c")
	a.amend(t, func(b *manifest.Body) { b.Drop(3) })
	a.AwaitReady("c")
	hosttest.Eventually(t, "the new term to save a round", func() bool {
		later := &client.Proposal{Authority: "main", Id: "later", Options: []string{"shed", "hold"}, ValidForMs: 1}
		result, _ := proposer.Decide(hosttest.Context(t), later)
		return result.GetState() == client.Saved
	})
	var said string
	hosttest.Eventually(t, "the archive to hold the later round", func() bool {
		run := a.qmesh(t, "b", "archive", a.folder)
		run.Wait()
		said += run.Output()
		listed := a.offline(t, "decisions", "--archive", a.folder)
		return listed.Wait() == 1 && strings.Contains(listed.Output(), "later")
	})
	if want := fmt.Sprint("slot ", open.GetSlot(), " is still open"); !strings.Contains(said, want) {
		t.Errorf("archive does not say that %s:\n%s", want, said)
	}
	a.offline(t, "verify", a.folder).Want(0, "1 saved", "STRANDED")
	hosttest.Eventually(t, "the later round to be pruned", func() (pruned bool) {
		for _, host := range []string{"a", "b", "c"} {
			a.qmesh(t, host, "prune", a.folder, "--keep", "0s").Want(0)
		}
		a.Do("a", func(n *node.Node) { pruned = len(n.Rounds.Known(0, 0, 1)) == 0 })
		return pruned
	})
}

func TestArchiveGetsTheRoundsFromBeforeItsFirstFile(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, 5*time.Second
	a := &archived{Mesh: hosttest.Start(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	a.AwaitReady("a", "b")
	hosttest.KeepVoting(t, a.Agent("a"), a.Agent("b"))
	a.decide(t, "main", "first")
	a.decide(t, "main", "second")
	holds := func(rounds string, flags ...string) func() bool {
		return func() bool {
			a.qmesh(t, "a", append([]string{"archive", a.folder}, flags...)...).Wait()
			run := a.offline(t, "verify", a.folder)
			whole := run.Wait() == 0 // The empty slots between the rounds may settle after both.
			return strings.Contains(run.Output(), rounds) && (whole || len(flags) > 0)
		}
	}
	hosttest.Eventually(t, "an archive that begins late", holds(": 1 saved", "--authority", "main", "--from", fmt.Sprint(a.results[1].GetSlot())))
	hosttest.Eventually(t, "it to get the first round", holds(": 2 saved"))
	a.offline(t, "verify", a.folder).Want(0)
	a.offline(t, "decisions", "--archive", a.folder).Want(0, "first", "second")
}
