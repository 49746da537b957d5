package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	pilot "github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// The test has a network namespace to itself, so its ports are fixed.
const prometheusAddress = "127.0.0.1:9090"

// slowDisk adds a delay to each sync.
type slowDisk struct {
	disk.OS
	delay *atomic.Int64
}

type slowFile struct {
	disk.File
	delay *atomic.Int64
}

func (d slowDisk) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	return slowFile{file, d.delay}, err
}

func (f slowFile) Sync() error {
	for began := time.Now(); time.Since(began) < time.Duration(f.delay.Load()); {
		time.Sleep(10 * time.Millisecond)
	}
	return f.File.Sync()
}

// runUntilEnd runs a host that may halt.
func runUntilEnd(t *testing.T, options host.Options) {
	stopped := make(chan error)
	go func() { stopped <- host.Run(t.Context(), options) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil && !errors.Is(err, host.ErrHalted) {
			t.Error(err)
		}
	})
}

// startPrometheus runs the packaged rules with their waits shortened, and returns their names.
func startPrometheus(t *testing.T, targets map[string]string) (alerts []string) {
	rules, err := os.ReadFile("../packaging/alerts.yml")
	must(t, err)
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1) {
		alerts = append(alerts, string(match[1]))
	}
	rules = regexp.MustCompile(`for: \w+`).ReplaceAll(rules, []byte("for: 3s"))
	rules = regexp.MustCompile(`\[\d+m\]`).ReplaceAll(rules, []byte("[20s]"))
	settings := fmt.Sprintf("global: {scrape_interval: 2s, evaluation_interval: 1s}\nrule_files: [%q]\nscrape_configs:\n", writeFile(t, "alerts.yml", string(rules)))
	for address, viewer := range targets {
		settings += fmt.Sprintf("  - {job_name: %q, authorization: {credentials: %q}, static_configs: [{targets: [%[1]q], labels: {job: qmesh}}]}\n", address, viewer)
	}
	prometheus := exec.CommandContext(t.Context(), os.Getenv("QMESH_PROMETHEUS"), "--config.file", writeFile(t, "prometheus.yml", settings),
		"--storage.tsdb.path", t.TempDir(), "--web.listen-address", prometheusAddress, "--log.level", "warn")
	prometheus.Stderr = os.Stderr
	must(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // The end of the test kills it.
	return alerts
}

// query returns one label of each series that an expression gives.
func query(expression, label string) (values []string) {
	response, err := http.Get("http://" + prometheusAddress + "/api/v1/query?query=" + url.QueryEscape(expression))
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if json.NewDecoder(response.Body).Decode(&answer) != nil {
		return nil
	}
	for _, series := range answer.Data.Result {
		values = append(values, series.Metric[label])
	}
	return values
}

// keepProposing opens a round in each slot, whatever became of the last.
func keepProposing(ctx context.Context, proposer *client.Agent, authority string) {
	for n := 0; ctx.Err() == nil; n++ {
		_, err := proposer.Propose(ctx, &client.Proposal{Authority: authority, Id: fmt.Sprint(n), Options: []string{"shed", "hold"}})
		if err != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// alertMesh has four authorities. The hosts office and far, which Prometheus scrapes, take part in none.
func alertMesh() manifest.Body {
	body := sim.Layout("a-b b-c c-d d-e e-f f-g g-h h-i i-j j-k k-a a-c a-e a-f a-g a-h a-i b-e " +
		"office-a office-b far-k clock-a clock-b stuck-a stuck-b twin-a twin-b")
	authority := func(name string, period time.Duration, voters ...manifest.AgentID) manifest.Authority {
		return manifest.Authority{
			Name: name, Period: period, Deadline: 4 * time.Second, Voters: voters, Proposers: voters[:1], Openers: []manifest.HostID{manifest.HostID(voters[0])},
		}
	}
	body.Authorities = []manifest.Authority{
		authority("quiet", time.Second, 0, 1, 2, 3), authority("silent", 4*time.Second, 4, 5, 6, 7), authority("broken", time.Second, 0, 8, 9, 10),
		authority("headless", time.Second, 9, 0, 1, 8),
	}
	return body
}

// keepAlertMeshBusy has every authority save rounds. Two proposers and three agents stop when the calm ends.
func keepAlertMeshBusy(calm context.Context, t *testing.T, mesh *hosttest.Mesh) {
	for id, entry := range alertMesh().Hosts[:11] {
		mesh.AwaitReady(entry.Name)
		if agent := mesh.Agent(entry.Name); id >= 4 && id < 7 {
			hosttest.VoteUntil(calm, agent)
		} else {
			hosttest.KeepVoting(t, agent)
		}
	}
	go keepProposing(calm, mesh.Agent("a"), "quiet")
	go keepProposing(t.Context(), mesh.Agent("e"), "silent")
	go keepProposing(t.Context(), mesh.Agent("a"), "broken")
	go keepProposing(calm, mesh.Agent("j"), "headless")
}

func TestHealthyMeshHasNoConcernAndNoRoundThatAnAlertCounts(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, alertMesh())
		keepAlertMeshBusy(t.Context(), t, mesh)
		time.Sleep(30 * time.Second)
		for _, name := range []string{"office", "far"} {
			id, _ := mesh.Chain.Latest().HostByName(name)
			_, metrics := hosttest.HTTP(mesh.Socket(name), http.MethodGet, "/metrics", credential.FirstViewer(mesh.Secrets[id]), "")
			sum := func(series string) (total float64) {
				for _, match := range regexp.MustCompile(`(?m)^qmesh_`+series+`\S* (\S+)$`).FindAllSubmatch(metrics, -1) {
					total += tooltest.Must(strconv.ParseFloat(string(match[1]), 64))
				}
				return total
			}
			saved := sum(`rounds_total\S*"saved"`)
			slow := sum("round_deadline_share_count") - sum(`round_deadline_share_bucket\S*le="0.4"`)
			if saved < 80 || sum("rounds_total") != saved || slow > 0 || sum("rounds_undecided_total") > 0 || sum("concerns") > 0 {
				t.Errorf("%s says:\n%s", name, metrics)
			}
		}
	})
}

// wantSilence wants each alert to be silent. A stall gives them true cause, so on a machine that is not idle it waits for each to end.
// Those that count rounds may outlast the time between two stalls, and are left to the fake clock.
func wantSilence(t *testing.T) {
	t.Helper()
	early := firing()
	if tooltest.Idle() && (len(early) > 0 || len(query(`qmesh_concerns == 0`, "instance")) != 2) {
		t.Fatalf("a healthy mesh has concerns, or fires %v", early)
	}
	for _, name := range early {
		if !strings.HasPrefix(name, "QmeshRounds") {
			awaitSilence(t, name)
		}
	}
}

func awaitSilence(t *testing.T, alert string) {
	t.Helper()
	hosttest.Eventually(t, alert+" to end", func() bool {
		return len(query(fmt.Sprintf(`absent(ALERTS{alertname=%q,alertstate="firing"})`, alert), "alertname")) > 0
	})
}

// wantDashboardFilled wants each panel to have had something to show, with the labels that its legend names.
func wantDashboardFilled(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	must(t, json.Unmarshal(tooltest.Must(os.ReadFile("../packaging/dashboard.json")), &dashboard))
	queries := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				queries++
				hosttest.Eventually(t, fmt.Sprintf("the panel %q to show a %s", panel.Title, label[1]), func() bool {
					return slices.ContainsFunc(query("last_over_time(("+target.Expr+")[30m:2s])", label[1]), func(value string) bool { return value != "" })
				})
			}
		}
	}
	t.Logf("the dashboard has %d labels in its legends", queries)
}

// bareMachine has no release staged.
type bareMachine struct{ pilot.Machine }

func (bareMachine) Stock() pilot.Stock { return pilot.Stock{} }
func (bareMachine) Keep(pilot.Record)  {}

func firing() []string { return query(`ALERTS{alertstate="firing"}`, "alertname") }

func TestEachAlertFiresInARealPrometheusThatScrapesHostsWithNoVote(t *testing.T) {
	if os.Getenv("QMESH_PROMETHEUS") == "" {
		t.Skip(".ci/check-alerts runs this")
	}
	body := alertMesh()
	mesh, targets := hosttest.New(t, body), map[string]string{}
	var stuck, skew atomic.Int64
	defer stuck.Store(0)
	for id, entry := range body.Hosts {
		options := mesh.Options(entry.Name)
		switch entry.Name {
		case "office", "far":
			address := fmt.Sprint("127.0.0.1:", 7380+id)
			targets[address] = credential.FirstViewer(mesh.Secrets[id])
			must(t, os.WriteFile(options.Folder.ConfigFile(), fmt.Appendf(nil, "console = %q", address), 0o600))
			mesh.Start(entry.Name)
			continue
		case "stuck":
			options.FS = slowDisk{delay: &stuck}
		case "clock":
			options.Wall = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		case "c", "j", "k":
			mesh.Start(entry.Name)
			continue
		}
		runUntilEnd(t, options)
	}
	alerts := startPrometheus(t, targets)
	fired := map[string]bool{}
	await := func(names ...string) {
		t.Helper()
		hosttest.Eventually(t, fmt.Sprint(names), func() bool {
			time.Sleep(500 * time.Millisecond)
			for _, name := range firing() {
				if !fired[name] {
					series := fmt.Sprintf("ALERTS{alertname=%q}", name)
					t.Log("fired:", name, strings.Fields(strings.Join(append(query(series, "authority"), query(series, "host")...), " ")))
				}
				fired[name] = true
			}
			return !slices.ContainsFunc(names, func(name string) bool { return !fired[name] })
		})
	}

	calm, endCalm := context.WithCancel(t.Context())
	defer endCalm()
	keepAlertMeshBusy(calm, t, mesh)
	hosttest.Eventually(t, "both hosts to count rounds of all authorities", func() bool {
		return len(query(`qmesh_rounds_total{result="saved"} >= 4`, "authority")) == 2*len(body.Authorities)
	})
	time.Sleep(15 * time.Second) // Rounds that end sooner were a burst, and nobody misses the next.
	wantSilence(t)

	endCalm()
	mesh.Do("e", func(n *node.Node) { // A tally is endorsed in time, and its last step is left to a closer.
		intruder.Tap(n.Env, func(p intruder.Parcel) bool {
			_, call := intruder.CallIn(p.Port, p.Payload)
			return (call != nil && call.Kind == quorum.CallCommit && call.View == 0) || p.Send(p.Payload)
		})
	})
	stuck.Store(int64(time.Hour))
	skew.Store(int64(time.Minute))
	mesh.Stop("c")
	mesh.Wipe("c")
	must(t, os.Symlink(os.Getenv("QMESH_SMALL_DISK"), mesh.Folder("c").Data()))
	mesh.Start("c")
	clone := mesh.Options("twin")
	clone.Folder = config.Folder(filepath.Join(string(clone.Folder), "..", "clone"))
	must(t, exec.Command("cp", "-a", string(mesh.Folder("twin")), string(clone.Folder)).Run())
	runUntilEnd(t, clone)
	await("QmeshAuthorityQuiet", "QmeshAgentsSilent", "QmeshRoundsUndecided", "QmeshRoundsNearDeadline", "QmeshClockWrong", "QmeshDiskStuck", "QmeshDiskFilling", "QmeshTwin")

	mesh.Do("b", func(n *node.Node) { // As if it had copied a second tally of an id.
		log := n.Rounds.History.Log(0)
		known := n.Rounds.History.Known(0, 0, 100)
		again := *known[slices.IndexFunc(known, func(r round.Result) bool { return r.State == round.Saved })].Record
		again.Slot.Number -= 100
		log.Keep(&again, nil)
	})
	mesh.Do("b", func(n *node.Node) { // As if a neighbour had told it of a later manifest.
		notice := n.Env.Manifest().Notice()
		notice.Number, notice.Switch = 99, manifest.Switch{From: sim.Release("5"), To: sim.Release("6"), At: time.Now().Add(time.Hour)}
		n.Upgrade.Start(bareMachine{}, pilot.Record{Notice: notice})
	})
	mesh.Do("b", func(n *node.Node) { // As if most hosts had sent it false shares.
		for host := range core.HostID(len(body.Hosts)) {
			n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{n.Env.Self, host}})
		}
	})
	mesh.Stop("j")
	mesh.Stop("k")
	mesh.Convict("d", "a")
	draft := mesh.Chain.Latest().Next(time.Now(), "one that the far host never gets")
	draft.Avoided = []manifest.HostID{6}
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	conn, _ := mesh.Dial("a")
	admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
	_, err := admin.InstallManifest(t.Context(), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode(), Anyway: true}))
	must(t, err)
	await(slices.DeleteFunc(slices.Clone(alerts), func(name string) bool {
		return slices.Contains([]string{"QmeshNoHostInView", "QmeshCulpritUnsettled", "QmeshHandoverWaits"}, name)
	})...)
	hosttest.Eventually(t, "the authority that lost two of four hosts, and not one that lost one, to lack a quorum", func() bool {
		without := query(`ALERTS{alertname="QmeshNoQuorum",alertstate="firing"}`, "authority")
		return slices.Contains(without, "broken") && !slices.Contains(without, "quiet")
	})

	second := tooltest.Must(mesh.Chain.Extend(draft.Encode())).Latest()
	j, _ := second.HostByName("j")
	draft = second.Next(time.Now(), "a rotation that a proof comes too late for")
	draft.Hosts[j] = setup.Enrol("j", draft.Hosts[j].Address, keys.Standard.NewSigner(keys.Seed{7}), len(draft.Hosts[j].Seats))
	draft.SetTerms(second)
	draft.SetRotations(second)
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	_, err = admin.InstallManifest(t.Context(), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode(), Anyway: true}))
	must(t, err)
	guilt := prooftest.Guilt(&sim.Host{ID: j, Chain: mesh.Chain, Signer: keys.Standard.NewSigner(mesh.Secrets[j].Signing)})
	mesh.Do("a", func(n *node.Node) { n.Quarantine.Report(guilt) })
	await("QmeshCulpritUnsettled", "QmeshHandoverWaits")

	mesh.Do("a", func(n *node.Node) { // As if the link to f had been cut.
		n.Env.LinkUp.Watch(func(peer core.HostID) {
			if peer == 5 {
				n.Env.Links.Reset(peer)
			}
		})
		n.Env.Links.Reset(5)
	})
	wantDashboardFilled(t)
	if fired["QmeshNoHostInView"] && tooltest.Idle() {
		t.Error("no host was said to be in view while the office was")
	}
	awaitSilence(t, "QmeshNoHostInView")
	delete(fired, "QmeshNoHostInView")
	mesh.Stop("office")
	mesh.Stop("far")
	await(alerts...)
}
