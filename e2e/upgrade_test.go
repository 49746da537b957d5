package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// release is a network that an earlier release left behind: the write_test.go beside it says how.
// Host g is quarantined. Authority "main" has a slot whose lock only a, b and c hold, and after it a
// handover for which only those three have stopped. Agent b has four messages waiting, two on each host.
type release struct {
	dir           string
	Network       string
	Stopped       time.Time
	Credentials   map[string]string
	Pruned, Saved []releasedRound
	Locked        releasedRound
	// Waiting has the ids that agent a had proposed to "side", and that had no round yet. Releases store them since the seventh.
	Waiting []string
}

type releasedRound struct {
	Authority, ID string
	Slot          uint64
	Evidence      []byte
	// Undecided is set unless "shed" won. The second release's amounts won by a rule that new rounds no longer follow.
	Undecided bool
	// Inconclusive is what the third release calls that, if a missing vote could have changed it.
	Inconclusive bool
}

func (round releasedRound) keepsItsVerdict(result *client.Result) bool {
	winner, verdict := "shed", client.Won
	if round.Undecided {
		winner, verdict = "", client.Undecided
	} else if round.Inconclusive {
		winner, verdict = "", client.Inconclusive
	}
	return result.GetState() == client.Saved && result.GetMotion().GetId() == round.ID && result.GetWinner() == winner && result.GetVerdict() == verdict
}

// verdict is what qmesh verify says of the round.
func (round releasedRound) verdict() string {
	if round.Undecided {
		return "It is UNDECIDED"
	} else if round.Inconclusive {
		return "It is INCONCLUSIVE"
	}
	return ` is "shed"`
}

// archived is what qmesh verify says of an authority's rounds in the release's archive.
func (r *release) archived(authority string) string {
	others := func(round releasedRound) bool { return round.Authority != authority }
	return fmt.Sprint(len(slices.DeleteFunc(slices.Concat(r.Pruned, r.Saved), others)), " saved")
}

var honestReleasedHosts = strings.Fields("a b c d e f")

// eachRelease runs a test for each folder of testdata that holds a network.
func eachRelease(t *testing.T, test func(t *testing.T, name string)) {
	t.Parallel()
	for _, name := range []string{"first-release", "second-release", "third-release", "fourth-release", "fifth-release", "sixth-release", "seventh-release"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, name)
		})
	}
}

func unpackRelease(t *testing.T, name string) *release {
	t.Helper()
	r := &release{dir: t.TempDir()}
	harness.Start(t, nil, "tar", "-xzf", filepath.Join("testdata", name, "network.tar.gz"), "--no-same-owner", "-C", r.dir).Want(0)
	facts, err := os.ReadFile(filepath.Join(r.dir, "facts.json"))
	if err == nil {
		err = json.Unmarshal(facts, r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestFilesOfEarlierReleasesStillVerify(t *testing.T) { eachRelease(t, verifyFiles) }

func verifyFiles(t *testing.T, name string) {
	r := unpackRelease(t, name)
	verify := func(name string) *harness.Process {
		return harness.Qmesh(t, "verify", filepath.Join(r.dir, name), "--network", r.Network)
	}
	for _, round := range r.Saved {
		verify(round.ID+".json").Want(0, "Genuine", fmt.Sprint("slot ", round.Slot), round.verdict())
	}
	verify("proof.json").Want(0, "PROOF of conflicting-ballots", `"g"`)
	verify("archive").Want(0, r.archived("main"), r.archived("side"), "PROOF")
	harness.Qmesh(t, "log", "--dir", filepath.Join(r.dir, "hosts", "a")).Want(0)
}

func TestNetworksOfEarlierReleasesLoseNothingAndVoteAgain(t *testing.T) { eachRelease(t, runAgain) }

func runAgain(t *testing.T, release string) {
	for name, pause := range map[string]time.Duration{"at once": 3 * time.Second, "after its messages have expired": 400 * 24 * time.Hour} {
		// One at a time: the releases' rounds have a deadline of 1 s, which many more hosts on two cores would miss.
		t.Run(name, func(t *testing.T) {
			u := upgrade(t, release, pause)
			u.wantHistory()
			u.wantEverywhere(releasedRound.keepsItsVerdict, u.Locked)
			u.wantRoundsInTheNewTerm()
			u.wantWaitingOvertaken()
			u.wantOldFilesConfirmed()
			u.wantMessagesOnce(pause < 24*time.Hour)
			u.wantHistory()
			if pause < time.Hour {
				u.wantArchiveToGoOn()
			}
		})
	}
}

// upgraded is the release on today's hosts.
type upgraded struct {
	*release
	t      *testing.T
	mesh   *hosttest.Mesh
	agents map[string]*client.Agent
}

// upgrade starts the hosts with their clocks at a time after they were stopped, so that the test is the same on any date.
func upgrade(t *testing.T, name string, pause time.Duration) *upgraded {
	r := unpackRelease(t, name)
	u := &upgraded{r, t, hosttest.Open(t, r.dir, "a"), map[string]*client.Agent{}}
	shift := time.Until(r.Stopped.Add(pause))
	u.mesh.Wall = func() time.Time { return time.Now().Add(shift) }
	for _, name := range honestReleasedHosts {
		u.mesh.Start(name)
		conn, err := client.Dial(u.mesh.Socket(name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		u.agents[name] = conn.Agent(r.Credentials[name])
		hosttest.KeepVoting(t, u.agents[name])
	}
	u.mesh.AwaitReady(honestReleasedHosts...)
	return u
}

func (u *upgraded) qmesh(host string, args ...string) *harness.Process {
	return harness.Qmesh(u.t, append(args, "--dir", string(u.mesh.Folder(host)))...)
}

// wantEverywhere waits until each host says more of each round than that it does not know yet, and checks that.
func (u *upgraded) wantEverywhere(right func(releasedRound, *client.Result) bool, rounds ...releasedRound) {
	var readers sync.WaitGroup
	ctx := hosttest.Context(u.t)
	for host, agent := range u.agents {
		for _, round := range rounds {
			readers.Go(func() {
				result, err := agent.Result(ctx, round.Authority, round.Slot)
				for err == nil && (result.GetState() == client.Overdue || result.GetState() == client.CatchingUp) {
					time.Sleep(200 * time.Millisecond)
					result, err = agent.Result(ctx, round.Authority, round.Slot)
				}
				if err != nil || !right(round, result) {
					u.t.Errorf("host %s says that %q is %v (%s); error: %v", host, round.ID, result.GetState(), result.GetReason(), err)
				}
			})
		}
	}
	readers.Wait()
	if u.t.Failed() {
		u.t.FailNow()
	}
}

func (u *upgraded) wantHistory() {
	u.wantEverywhere(func(_ releasedRound, result *client.Result) bool { return result.GetState() == client.Archived }, u.Pruned...)
	u.wantEverywhere(func(round releasedRound, result *client.Result) bool {
		return round.keepsItsVerdict(result) && bytes.Equal(result.GetEvidence(), round.Evidence)
	}, u.Saved...)
	for _, host := range honestReleasedHosts {
		u.wantGenuine(u.qmesh(host, "export", "--host", "g").Want(0), "PROOF of conflicting-ballots")
	}
	for _, round := range u.Saved {
		u.wantGenuine(u.qmesh("e", "export", fmt.Sprint(round.Authority, "/", round.Slot)).Want(0), round.ID, round.verdict())
	}
}

func (u *upgraded) wantGenuine(export string, texts ...string) {
	u.t.Helper()
	harness.Qmesh(u.t, "verify", writeFile(u.t, "export.json", export), "--network", u.Network).Want(0, texts...)
}

func (u *upgraded) wantRoundsInTheNewTerm() {
	latest := u.mesh.Chain.Latest()
	for _, authority := range latest.Authorities {
		ctx := hosttest.Context(u.t)
		// A round may still be saved by the old term while it hands over.
		for try := 0; ; try++ {
			result, err := u.agents["a"].Decide(ctx, &client.Proposal{Authority: authority.Name, Id: fmt.Sprint("upgraded-", try), Options: []string{"shed", "hold"}, ValidForMs: 60_000})
			if err != nil {
				rounds := u.qmesh("a", "rounds", authority.Name)
				rounds.Wait()
				u.t.Fatalf("%s saves no round in term %d: %v\n%s", authority.Name, authority.Term, err, rounds.Output())
			}
			if result.GetWinner() == "shed" && tally.ReadRecord(wire.NewReader(result.GetEvidence())).Slot.Term == authority.Term {
				break
			}
		}
	}
}

// wantWaitingOvertaken is for after a new round of agent a. A host that had lost their places would save them, out of order.
func (u *upgraded) wantWaitingOvertaken() {
	for _, id := range u.Waiting {
		result, err := u.agents["a"].Decide(hosttest.Context(u.t), &client.Proposal{Authority: "side", Id: id, Body: []byte("feeder 7"), Options: []string{"shed", "hold"}})
		if !errors.Is(err, client.ErrOvertaken) {
			u.t.Errorf("the proposal %q gets %v, %v", id, result, err)
		}
	}
}

// wantOldFilesConfirmed checks the release's archive as someone would who trusts the newest manifest.
func (u *upgraded) wantOldFilesConfirmed() {
	export := u.qmesh("a", "export").Want(0)
	if !strings.Contains(export, `"boundaries"`) {
		u.t.Error("the hosts hold no certificate of where the terms begin")
	}
	newest := u.mesh.Folder("a").ManifestFile(u.mesh.Chain.Latest().Number)
	said := harness.Qmesh(u.t, "verify", filepath.Join(u.dir, "archive"), "--manifest", newest, "--boundaries", writeFile(u.t, "boundaries.json", export)).Want(0, u.archived("main"), u.archived("side"))
	if strings.Contains(said, "UNCONFIRMED") {
		u.t.Error(said)
	}
}

// wantMessagesOnce reads up to a new message. Those that waited come before it, unless they have expired.
func (u *upgraded) wantMessagesOnce(unexpired bool) {
	u.qmesh("a", "send", "b", "new", "--as", "a", "--until", "acknowledged").Want(0)
	mail, err := u.agents["b"].Mail(client.MailOptions{Receive: true})
	if err != nil {
		u.t.Fatal(err)
	}
	defer mail.Close()
	var got []string
	for !slices.Contains(got, "new") {
		messages, err := mail.Receive(hosttest.Context(u.t))
		if err != nil {
			u.t.Fatalf("after %q: %v", got, err)
		}
		for _, m := range messages {
			if m.Gap == 0 {
				got = append(got, string(m.Payload))
			}
		}
		mail.Confirm(messages...)
	}
	want := []string{"new"}
	if unexpired {
		want = []string{"acknowledged 1", "acknowledged 2", "queued 1", "queued 2", "new"}
	}
	if !slices.Equal(got, want) {
		u.t.Errorf("agent b got %q, want %q", got, want)
	}
}

// wantArchiveToGoOn adds to the old archive.
func (u *upgraded) wantArchiveToGoOn() {
	archive := filepath.Join(u.dir, "archive")
	hosttest.Eventually(u.t, "the archive to reach the locked round", func() bool {
		u.qmesh("a", "archive", archive).Wait()
		return !strings.Contains(harness.Qmesh(u.t, "verify", archive, "--network", u.Network).Want(0), u.archived("main"))
	})
}

// Since the third, each release also left a listener's cursor, and the state of an actuator and of a gateway on host f, which obey "side".
func TestClientsOfTheThirdReleaseGoOnWhereTheyWere(t *testing.T) { resumeClients(t, "third-release") }

func TestClientsOfTheFourthReleaseGoOnWhereTheyWere(t *testing.T) { resumeClients(t, "fourth-release") }

func TestClientsOfTheFifthReleaseGoOnWhereTheyWere(t *testing.T) { resumeClients(t, "fifth-release") }

func TestClientsOfTheSixthReleaseGoOnWhereTheyWere(t *testing.T) { resumeClients(t, "sixth-release") }

func TestClientsOfTheSeventhReleaseGoOnWhereTheyWere(t *testing.T) {
	resumeClients(t, "seventh-release")
}

func resumeClients(t *testing.T, release string) {
	t.Parallel()
	stopped := unpackRelease(t, release).Stopped
	u := upgrade(t, release, time.Since(stopped)) // The gateway is a process, with the machine's clock.
	if time.Now().Before(stopped) {
		t.Skip("this machine's clock is behind the release")
	}
	u.qmesh("a", "send", "b", "new", "--as", "a", "--until", "acknowledged").Want(0)
	listener := u.qmesh("b", "listen", "--as", "b", "--cursor", filepath.Join(u.dir, "b.cursor"))
	if listener.Await("new"); strings.Contains(listener.Output(), "consumed") {
		t.Errorf("the listener repeats itself:\n%s", listener.Output())
	}

	orders, err := actuator.Open(actuator.Config{Missed: func(actuator.Order) {}, Host: u.agents["f"], Network: u.Network, Authority: "side", State: filepath.Join(u.dir, "actuator.state")})
	must(t, err)
	var acted, commanded atomic.Bool
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer func() {
		stop()
		running.Wait()
		must(t, orders.Close())
	}()
	running.Go(func() {
		_ = orders.Run(ctx, func(_ context.Context, order actuator.Order) error { // It ends with ctx.
			if acted.Store(true); order.Slot <= u.Locked.Slot {
				t.Errorf("the order of slot %d is handed over again", order.Slot)
			}
			return nil
		})
	})

	device := tooltest.Must(rtu.FreeAddress("127.0.0.1"))
	unplug := tooltest.Must(rtu.RTU{
		Input: func(uint16) uint16 { return 49000 }, Coil: func(uint16) bool { return commanded.Load() }, SetCoil: func(uint16, bool) { commanded.Store(true) },
	}.Serve(device))
	defer func() { must(t, unplug()) }()
	path := filepath.Join(u.dir, "gateway", "gateway.toml")
	settings := regexp.MustCompile(`unix:[^"']*`).ReplaceAllLiteral(tooltest.Must(os.ReadFile(path)), []byte("unix:"+u.mesh.Socket("f")))
	must(t, os.WriteFile(path, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllLiteral(settings, []byte(device)), 0o600))
	harness.Start(t, nil, harness.Build(t, "cmd/qmesh-gateway"), "convert", "--in-place", path).Want(0)
	harness.Start(t, nil, harness.Build(t, "cmd/qmesh-gateway"), "run", path).Await("ready")

	try := 0
	hosttest.Eventually(t, "both to obey a new order", func() bool {
		try++
		_, _ = u.agents["a"].Decide(hosttest.Context(t), &client.Proposal{ // One that fails is followed by another.
			Authority: "side", Id: fmt.Sprint("upgraded-", try), Body: []byte("feeder 7"), Options: []string{"shed", "hold"}, ValidForMs: 30_000,
		})
		return acted.Load() && commanded.Load()
	})
}
