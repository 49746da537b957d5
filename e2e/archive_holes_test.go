package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

var theFourVoters = []string{"a", "b", "c", "d"}

// fourVoters is four voters and no archiver. ahead is added to all their clocks.
type fourVoters struct {
	archived
	t     *testing.T
	ahead atomic.Int64
}

func startFourVoters(t *testing.T, deadline time.Duration, changes ...func(*manifest.Body)) *fourVoters {
	body := sim.Layout("a-b b-c c-d d-a a-c")
	body.Issued = time.Now().Add(-time.Second).Truncate(time.Second)
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, deadline
	for _, change := range changes {
		change(&body)
	}
	s := &fourVoters{archived: archived{Mesh: hosttest.New(t, body), folder: filepath.Join(t.TempDir(), "archive")}, t: t}
	s.Wall = func() time.Time { return time.Now().Add(time.Duration(s.ahead.Load())) }
	for _, host := range theFourVoters {
		s.Start(host)
	}
	s.AwaitReady(theFourVoters...)
	hosttest.KeepVoting(t, s.Agent("a"), s.Agent("b"), s.Agent("c"), s.Agent("d"))
	return s
}

// save saves a tally that expires at its deadline.
func (s *fourVoters) save(id string) *client.Result {
	result, err := s.Agent("a").Decide(hosttest.Context(s.t), &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}, ValidForMs: 1})
	if result.GetState() != client.Saved {
		s.t.Fatal(err)
	}
	return result
}

// upTo archives until the folder is up to date, and holds a round's tally. On a busy machine, tries that failed may come before it.
func (s *fourVoters) upTo(id string) {
	hosttest.Eventually(s.t, "the archive to hold "+id, func() bool {
		if s.qmesh(s.t, "a", "archive", s.folder).Wait() != 0 {
			return false
		}
		listed := s.offline(s.t, "decisions", "--archive", s.folder)
		listed.Wait()
		return strings.Count(listed.Output(), ","+id+",") > strings.Count(listed.Output(), ","+id+",failed,")
	})
}

func (s *fourVoters) holds(host string) (rounds int) {
	s.Do(host, func(n *node.Node) { rounds = len(n.Rounds.Known(0, 0, 100)) })
	return rounds
}

func (s *fourVoters) pruneAll() {
	hosttest.Eventually(s.t, "the hosts to prune", func() bool {
		for _, host := range theFourVoters {
			s.qmesh(s.t, host, "prune", s.folder, "--keep", "0s").Wait()
		}
		return !slices.ContainsFunc(theFourVoters, func(host string) bool { return s.holds(host) > 0 })
	})
}

func (s *fourVoters) copyFolder(t *testing.T) string {
	folder := t.TempDir()
	must(t, os.CopyFS(folder, os.DirFS(s.folder)))
	return folder
}

// fileWith returns the name of the file that holds a result.
func (s *fourVoters) fileWith(result *client.Result) string {
	for _, path := range tooltest.Must(archivedir.Files(s.folder)) {
		if covers := tooltest.Must(verify.ReadFile(path)).GetCovers(); covers.GetFromSlot() <= result.GetSlot() && result.GetSlot() < covers.GetBelowSlot() {
			return filepath.Base(path)
		}
	}
	s.t.Fatal("no file covers the round")
	return ""
}

func (s *fourVoters) operator(t *testing.T, name string) archive.Host {
	conn := tooltest.Must(client.Dial(s.Socket(name)))
	t.Cleanup(conn.Close)
	token := tooltest.Must(credential.Open(s.Folder(name))).Operator()
	return archive.Host{
		Agent: client.Service(conn, token, qmeshv1connect.NewAgentServiceClient),
		Admin: client.Service(conn, token, qmeshv1connect.NewAdminServiceClient),
	}
}

func opened(result *client.Result, later time.Duration) string {
	return result.GetMotion().GetOpened().AsTime().Add(later).Format(time.RFC3339Nano)
}

func TestNoCommandPassesOverAHoleInAnArchive(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	monday := s.save("monday")
	s.upTo("monday")
	for files := len(tooltest.Must(filepath.Glob(s.folder + "/rounds-*"))); len(tooltest.Must(filepath.Glob(s.folder+"/rounds-*"))) == files; {
		s.upTo("monday") // An idle day.
	}
	wednesday := s.save("wednesday")
	s.upTo("wednesday")
	mended := func(t *testing.T, folder string) {
		hosttest.Eventually(t, "the archive to be mended", func() bool { return s.qmesh(t, "a", "archive", folder).Wait() == 0 })
		s.offline(t, "verify", folder).Want(0, "2 saved", "No gap")
		s.offline(t, "decisions", "--archive", folder).Want(0, ",monday,", ",wednesday,")
	}
	for name, damage := range map[string]func(*qmeshv1.Bundle){
		"damaged manifests": func(b *qmeshv1.Bundle) { b.Manifests[0][len(b.Manifests[0])/2] ^= 1 },
		"a damaged range":   func(b *qmeshv1.Bundle) { b.Covers.BelowSlot = b.Covers.GetFromSlot() },
		"a damaged outcome": func(b *qmeshv1.Bundle) { b.Outcomes[0] = append(b.Outcomes[0], 0) },
	} {
		t.Run(name, func(t *testing.T) {
			folder := s.copyFolder(t)
			editFiles(t, folder, s.fileWith(monday), damage)
			for _, host := range theFourVoters {
				s.qmesh(t, host, "prune", folder, "--keep", "0s").Want(2, s.fileWith(monday), "Nothing in it was pruned")
			}
			s.qmesh(t, "a", "archive", folder).Want(1, s.fileWith(monday))
			must(t, os.Remove(filepath.Join(folder, s.fileWith(monday))))
			mended(t, folder)
		})
	}
	t.Run("a lost first file", func(t *testing.T) {
		folder := s.copyFolder(t)
		must(t, os.Remove(filepath.Join(folder, s.fileWith(monday))))
		s.offline(t, "decisions", "--archive", folder, "--to", opened(monday, time.Millisecond)).Want(1, "their file is gone")
		s.qmesh(t, "a", "prune", folder).Want(1, "has lost its file")
		mended(t, folder)
	})
	t.Run("the last round is cut out, and the indexes since are deleted", func(t *testing.T) {
		folder, listed := s.copyFolder(t), false
		editFiles(t, folder, s.fileWith(wednesday), func(b *qmeshv1.Bundle) { b.Outcomes = nil })
		for _, path := range tooltest.Must(filepath.Glob(folder + "/index-*")) {
			listed = listed || slices.ContainsFunc(tooltest.Must(verify.ReadFile(path)).GetIndex().GetFiles(), func(f *qmeshv1.ArchivedFile) bool {
				return f.GetCovers().GetBelowSlot() > wednesday.GetSlot()
			})
			if listed {
				must(t, os.Remove(path))
			}
		}
		s.offline(t, "verify", folder).Want(3, "MISSING: a signed index for the file")
		mended(t, folder)
	})
	t.Run("a forged index", func(t *testing.T) {
		folder := s.copyFolder(t)
		editFiles(t, folder, "index-*", func(b *qmeshv1.Bundle) { b.Index.Files = nil })
		s.qmesh(t, "a", "archive", folder).Want(2, "changed after it was signed")
	})
	t.Run("another network", func(t *testing.T) {
		before := tooltest.Must(archivedir.Files(s.folder))
		startFourVoters(t, 4*time.Second).qmesh(t, "a", "archive", s.folder).Want(2, "not this network's archive")
		if after := tooltest.Must(archivedir.Files(s.folder)); !slices.Equal(before, after) {
			t.Errorf("the folder now holds %q", after)
		}
	})
	if held := s.holds("a"); held < 2 {
		t.Fatalf("a host has deleted all but %d rounds", held)
	}
	s.upTo("wednesday")
	s.pruneAll()
	t.Run("a new folder after pruning", func(t *testing.T) {
		folder := t.TempDir()
		hosttest.Eventually(t, "a new archive", func() bool { return s.qmesh(t, "a", "archive", folder).Wait() == 0 })
		s.offline(t, "decisions", "--archive", folder, "--to", opened(wednesday, time.Millisecond)).Want(1, "the mesh no longer had them")
	})
}

func TestFollowersGoOnAfterAGapThatPruningLeft(t *testing.T) {
	t.Parallel()
	s, interest := startFourVoters(t, 3*time.Second), &client.Interest{Results: true}
	_, token := s.Dial("b")
	python := example{t, "Python", t.TempDir(), s.Socket("b"), token, s.Chain.Latest().NetworkID().String(), "no meter"}
	first := python.start("7")
	first.Await("ready")
	killChild(first)
	for events := range s.Agent("b").Follow(hosttest.Context(t), interest) {
		interest.Cursor = events.GetCursor()
		break
	}
	s.save("first")
	s.save("second")
	s.upTo("second")
	s.pruneAll()
	later, gaps, wentOn := s.save("later"), 0, false
	for events, err := range s.Agent("b").Follow(hosttest.Context(t), interest) { // The gap may be told after a later round.
		if errors.Is(err, client.ErrGap) {
			gaps++
		} else {
			must(t, err)
		}
		wentOn = wentOn || slices.ContainsFunc(events.GetResults(), func(r *client.Result) bool { return r.GetSlot() == later.GetSlot() })
		if wentOn && gaps > 0 {
			break
		}
	}
	if gaps != 1 {
		t.Errorf("the follower was told of %d gaps", gaps)
	}
	hosttest.WinAtLast(t, s.Agent("a"), &client.Proposal{Authority: "main", Id: "order", Body: []byte("feeder 7"), Options: []string{"shed", "hold"}, ValidForMs: 600_000})
	python.start("7").Await("OPENING")
}

// retold is a host whose listings are changed on their way.
type retold struct {
	qmeshv1connect.AgentServiceClient
	change func(*qmeshv1.ListSlotsRequest, *qmeshv1.ListSlotsResponse)
}

func (r retold) ListSlots(ctx context.Context, request *connect.Request[qmeshv1.ListSlotsRequest]) (*connect.Response[qmeshv1.ListSlotsResponse], error) {
	list, err := r.AgentServiceClient.ListSlots(ctx, request)
	if err == nil {
		r.change(request.Msg, list.Msg)
	}
	return list, err
}

// archiveRetold archives through changed listings, up to a slot.
func (s *fourVoters) archiveRetold(slot uint64, change func(*qmeshv1.ListSlotsRequest, *qmeshv1.ListSlotsResponse)) {
	host := s.operator(s.t, "a")
	host.Agent = retold{host.Agent, change}
	must(s.t, os.MkdirAll(s.folder, 0o700))
	hosttest.Eventually(s.t, "the archive to pass the slot", func() bool {
		ctx := hosttest.Context(s.t)
		writer := tooltest.Must(archive.NewWriter(ctx, s.folder, host))
		progress := tooltest.Must(writer.Rounds(ctx, "main", 0))
		tooltest.Must(writer.Finish(ctx, archive.Hearing{}))
		return progress.Below > slot
	})
}

// An opener that is cut off can have its round closed after the others have called the slot empty.
func TestArchiveTakesAnOutcomeThatComesAfterItsSlotWasArchived(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.save("before")
	unheard := s.save("unheard")
	s.archiveRetold(unheard.GetSlot(), func(_ *qmeshv1.ListSlotsRequest, list *qmeshv1.ListSlotsResponse) {
		if at := slices.IndexFunc(list.GetSlots(), func(r *qmeshv1.Result) bool { return r.GetSlot() == unheard.GetSlot() }); at >= 0 {
			list.Slots[at] = &qmeshv1.Result{Authority: "main", Slot: unheard.GetSlot(), State: client.Empty}
		}
	})
	s.offline(t, "verify", s.folder).Want(0, "1 saved")
	s.save("after")
	s.upTo("after")
	s.offline(t, "verify", s.folder).Want(0, "3 saved", "No gap")
	listed := s.offline(t, "decisions", "--archive", s.folder).Want(0, ",unheard,")
	if strings.Index(listed, ",unheard,") > strings.Index(listed, ",after,") {
		t.Errorf("the rows are out of order:\n%s", listed)
	}
	s.pruneAll()
}

func TestArchiveGoesPastASlotThatIsLongOverdueAndComesBackForItsOutcome(t *testing.T) {
	t.Parallel()
	t.Run("on a voter", func(t *testing.T) { archivePastAnOpenSlot(t, client.Overdue) })
	t.Run("on the opener that gave the round up", func(t *testing.T) { archivePastAnOpenSlot(t, client.Failed) })
}

func archivePastAnOpenSlot(t *testing.T, reads qmeshv1.State) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.save("before")
	slow, after := s.save("slow"), s.save("after")
	s.archiveRetold(after.GetSlot(), func(_ *qmeshv1.ListSlotsRequest, list *qmeshv1.ListSlotsResponse) {
		if at := slices.IndexFunc(list.GetSlots(), func(r *qmeshv1.Result) bool { return r.GetSlot() == slow.GetSlot() }); at >= 0 {
			motion := &qmeshv1.Motion{Deadline: timestamppb.New(time.Now().Add(-time.Minute))}
			list.Slots[at] = &qmeshv1.Result{Authority: "main", Slot: slow.GetSlot(), State: reads, Motion: motion}
		}
	})
	s.offline(t, "verify", s.folder).Want(0, "2 saved", "STRANDED")
	s.offline(t, "decisions", "--archive", s.folder).Want(1, "still open at the last run")
	s.upTo("slow")
	s.offline(t, "verify", s.folder).Want(0, "3 saved", "No gap")
	s.pruneAll()
}

// Earlier releases saved rounds under clocks that were years behind.
func TestArchiveAndDecisionsDoNotWalkTheYearsBeforeTheNetwork(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	today := s.save("today")
	yearsAgo := func(request *qmeshv1.ListSlotsRequest, list *qmeshv1.ListSlotsResponse) {
		if request.GetExtent() {
			list.OldestSlot = today.GetSlot() - uint64(1024*7*24*time.Hour/(100*time.Millisecond))
		}
	}
	s.archiveRetold(today.GetSlot(), yearsAgo)
	var rows strings.Builder
	list := archive.Decisions{From: time.Unix(0, 0), To: archive.Never, Open: func(manifests [][]byte) (*verify.Network, error) {
		return verify.Open(s.Chain.Latest().NetworkID().String(), manifests...)
	}}
	must(t, list.FromHost(hosttest.Context(t), &rows, retold{s.operator(t, "a").Agent, yearsAgo}))
	if !strings.Contains(rows.String(), ",today,") || len(list.Lacks) == 0 {
		t.Errorf("the list is %q, and lacks %q", rows.String(), list.Lacks)
	}
}

func TestArchiveThatWasWrittenWhileDraftsWaitedIsJudgedByLaterManifests(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	drafted := time.Now()
	time.Sleep(2 * time.Second) // A manifest's date is in whole seconds.
	s.save("tuesday")
	s.upTo("tuesday")
	s.publish(t, drafted, func(b *manifest.Body) { b.Authorities[0].Deadline += time.Second })
	hosttest.Eventually(t, "the new term to begin", func() (begun bool) {
		s.Do("a", func(n *node.Node) { begun = len(n.Rounds.Terms.Boundaries()) > 0 })
		return begun
	})
	s.save("wednesday")
	s.upTo("wednesday")
	for range 2 {
		newest := s.Folder("a").ManifestFile(s.Chain.Latest().Number)
		harness.Qmesh(t, "verify", s.folder, "--manifest", newest).Want(0, "2 saved")
		harness.Qmesh(t, "decisions", "--archive", s.folder, "--manifest", newest).Want(0, ",tuesday,decided,")
		s.amend(t, func(b *manifest.Body) { b.Authorities[0].Deadline += time.Second })
	}
}

func TestArchiveOfANetworkWithALargeFirstManifestOfVersionOneIsListed(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second, func(b *manifest.Body) {
		b.FirstLayout = true
		for i := range 4000 {
			b.Agents = append(b.Agents, manifest.Agent{Name: fmt.Sprintf("%0128d", i)})
		}
	})
	s.amend(t, func(b *manifest.Body) { b.FirstLayout, b.Authorities[0].Deadline = false, 4*time.Second })
	hosttest.Eventually(t, "the new term to begin", func() (begun bool) {
		s.Do("a", func(n *node.Node) { begun = len(n.Rounds.Terms.Boundaries()) > 0 })
		return begun
	})
	s.save("monday")
	first := s.qmesh(t, "a", "archive", s.folder)
	if first.Wait(); strings.Contains(first.Output(), "Restore that file") {
		t.Errorf("the first run calls its own file unsound:\n%s", first.Output())
	}
	s.save("tuesday")
	s.upTo("tuesday")
}

func TestDecisionsHoldsARoundThatWasRunningAtTheEndOfItsDates(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a a-c")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, 5*time.Second
	a := &archived{Mesh: hosttest.Start(t, body)}
	a.AwaitReady(theFourVoters...)
	tooltest.Must(a.Agent("a").Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "evening", Options: []string{"shed", "hold"}}))
	run := a.qmesh(t, "b", "decisions", "--to", time.Now().Format(time.RFC3339Nano))
	if status := run.Wait(); status > 1 || (status == 0 && !strings.Contains(run.Output(), ",evening,")) {
		t.Errorf("decisions exits with %d:\n%s", status, run.Output())
	}
}

func TestPruneAgesNoRoundByAStepOfTheClocks(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, time.Second)
	young := s.save("young")
	admin := s.operator(t, "a").Admin
	show := func(keep time.Duration) uint64 {
		request := &qmeshv1.PruneRequest{Authority: "main", Outcomes: [][]byte{young.GetEvidence()}, More: true, KeepMs: uint64(keep.Milliseconds())}
		response, err := admin.Prune(hosttest.Context(t), connect.NewRequest(request))
		if err != nil {
			return 0
		}
		return response.Msg.GetShownBelow()
	}
	time.Sleep(time.Until(young.GetExpires().AsTime().Add(time.Second)))
	s.ahead.Store(int64(48 * time.Hour))
	if below := show(24 * time.Hour); below > young.GetSlot() {
		t.Error("a round that is seconds old was taken for one of two days")
	}
	hosttest.Eventually(t, "the round to be a second old", func() bool { return show(time.Second) > young.GetSlot() })
}

// Host d has no vote, and forgets what the opener has told it. An archive of it ends where it says.
func TestOutsiderNamesTheLastRoundOfARetiredAuthorityThatLostItsQuorum(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second, func(b *manifest.Body) { b.Authorities[0].Voters = b.Authorities[0].Voters[:3] })
	s.save("monday")
	drafted := time.Now()
	time.Sleep(2 * time.Second) // A manifest's date is in whole seconds.
	last := s.save("tuesday")
	s.Stop("c") // It would halt on hearing that it is revoked.
	s.publish(t, drafted, func(b *manifest.Body) {
		b.Authorities[0].Retired = true
		b.Drop(2)
		b.Hosts[2].Revoked = true
	})
	hosttest.Eventually(t, "the manifest to spread", func() bool { return harness.Qmesh(t, "manifest", "show", s.Folder("d").ManifestFile(2)).Wait() == 0 })
	s.Stop("d")
	s.Start("d")
	hosttest.Eventually(t, "the host to name the last round", func() bool {
		result, err := s.Agent("d").Result(hosttest.Context(t), "main", 0)
		return err == nil && result.GetSlot() == last.GetSlot()
	})
}

func TestVoterThatMissedTheLastRoundOfARetiredAuthorityNamesNoOther(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	first := s.save("monday")
	hosttest.Eventually(t, "d to hold the first round", func() bool {
		result, _ := s.Agent("d").Result(hosttest.Context(t), "main", 0)
		return result.GetSlot() == first.GetSlot()
	})
	s.Stop("d")
	last := s.save("tuesday")
	for _, host := range []string{"a", "b", "c"} {
		s.Stop(host)
	}
	retirement := s.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Authorities[0].Retired = true
		revoke(0, 1)(b)
	})
	for _, host := range []string{"c", "d"} {
		s.qmesh(t, host, "manifest", "install", retirement).Want(0)
	}
	s.Start("d")
	if result, err := s.Agent("d").Result(hosttest.Context(t), "main", 0); err == nil {
		t.Fatalf("it names slot %d, though c has not answered", result.GetSlot())
	}
	s.Start("c")
	hosttest.Eventually(t, "d to name the last round", func() bool {
		result, err := s.Agent("d").Result(hosttest.Context(t), "main", 0)
		return err == nil && result.GetSlot() == last.GetSlot()
	})
}

func TestArchiveGoesOnPastARetiredAuthorityWhoseLastRoundNobodyCanName(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second, func(b *manifest.Body) {
		west := b.Authorities[0]
		west.Name, west.Voters, west.Openers, west.Proposers = "west", west.Voters[3:], []manifest.HostID{3}, []manifest.AgentID{3}
		b.Authorities = append(b.Authorities, west)
	})
	s.save("monday")
	tooltest.Must(s.Agent("d").Decide(hosttest.Context(t), &client.Proposal{Authority: "west", Id: "tuesday", Options: []string{"shed", "hold"}}))
	hosttest.Eventually(t, "the archive to begin", func() bool { return s.qmesh(t, "d", "archive", s.folder).Wait() == 0 })
	for _, host := range theFourVoters {
		s.Stop(host)
	}
	s.qmesh(t, "d", "manifest", "install", s.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Authorities[0].Retired = true
		revoke(0, 1)(b)
	})).Want(0)
	s.Start("d")
	hosttest.Eventually(t, "a run to name main, and go on to its end", func() bool {
		run := s.qmesh(t, "d", "archive", s.folder)
		return run.Wait() == 1 && strings.Contains(run.Output(), "not all who may hold its last round") && strings.Contains(run.Output(), "proofs and twin alarms")
	})
}
