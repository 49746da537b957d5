package console_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// watched starts the named hosts, and shows the console of the layout's first, which it starts too.
func watched(t *testing.T, body manifest.Body, others ...string) (*hosttest.Mesh, *browsertest.Page) {
	mesh := hosttest.New(t, body)
	address, credential := startWithConsole(t, mesh)
	for _, name := range others {
		mesh.Start(name)
	}
	return mesh, browsertest.Open(t, console.Address(address, credential))
}

func TestAHostThatHearsNobodyClaimsNeitherThatVotingHasStoppedNorThatItCanVote(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("leaf-a a-b b-c c-a"), "a", "b", "c")
	page.Await("#ready", "is able to vote")
	mesh.Stop("a")
	page.Await("#attention", "too few of its 4 voting hosts")
	page.Await("#voting", "may have stopped")

	mesh.Stop("leaf")
	draft := mesh.Chain.Latest().Next(time.Now(), "")
	draft.Drop(1)
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	tooltest.Must(0, mesh.Folder("leaf").SaveChain(tooltest.Must(mesh.Chain.Extend(draft.Encode()))))
	mesh.Start("leaf")
	page.Await("#ready", "the manifest gives it no link")
}

func TestAnOpenPanelFollowsTheHostsAroundIt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-a c-d d-e"), "b", "c", "d", "e")
	mesh.AwaitReady("a", "b", "c", "d", "e")
	page.Await("#ready", "is able to vote")
	clickHost(page, "e")
	page.Await("#detail", "Host e: ok")
	mesh.Convict("d", "a")
	page.Await("#detail", "all its neighbours are quarantined")
	mesh.Stop("d")
	page.Await("#attention", "1 down: d")
	clickHost(page, "d")
	page.Await("#detail", "Host d: confined, and down")
}

func TestAnAgentWhoseBallotTheTallyLacksIsNamedAndNotSaidToHaveTakenPart(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a")
	body.Authorities[0].Deadline = 5 * time.Second
	mesh, page := watched(t, body, "b", "c", "d")
	mesh.AwaitReady("a", "b", "c", "d")
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
	// Halfway to the deadline, host d casts a ballot for its silent agent. A round that is slower has it.
	var result *client.Result
	hosttest.Eventually(t, "a tally without that ballot", func() bool {
		result = hosttest.WinAtLast(t, mesh.Agent("a"), &client.Proposal{Authority: "main", Id: fmt.Sprint(result.GetSlot(), "feeder\u00a0"), Options: []string{"shed", "hold"}, ValidForMs: 600_000})
		return result.GetSilent() == 0
	})
	page.Click(fmt.Sprintf(`.bars [title*="/%d:"]`, result.GetSlot()))
	var text string
	defer func() { t.Log(text) }()
	hosttest.Eventually(t, "the console to name agent d, or its host", func() bool {
		text = page.MustElement("#detail").MustText()
		if strings.Contains(text, "took part") || strings.Contains(text, `\u00a0`) {
			t.Fatal(text)
		}
		return strings.Contains(text, "whether their agents voted: d.") || strings.Contains(text, "(d): no answer") || strings.Contains(text, "(d): gave no ballot")
	})
}

func TestAHostsPanelNamesItsStoppedAgent(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-a"), "b", "c", "d")
	mesh.AwaitReady("a", "b", "c", "d")
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
	page.Await("#ready", "is able to vote")
	clickHost(page, "d")
	hosttest.Eventually(t, "the agent to need attention", func() bool {
		hosttest.WinAtLast(t, mesh.Agent("a"), &client.Proposal{Authority: "main", Id: fmt.Sprint(time.Now().UnixNano()), Options: []string{"shed", "hold"}})
		return strings.Contains(page.MustElement("#attention").MustText(), "have stopped voting: d")
	})
	page.Await("#detail", "its agents have stopped voting: d")
}

func TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 200*time.Millisecond, time.Second
	mesh, slow, ended := hosttest.New(t, body), &slowDisk{}, make(chan error)
	options, address := mesh.Options("a"), consoleAddress()
	options.FS, options.Configure = slow, func(c *config.Config) { c.Console, c.ReserveMiB = address, 0 }
	go func() { ended <- host.Run(t.Context(), options) }()
	t.Cleanup(func() { tooltest.Must(0, <-ended) })
	defer slow.hangs.Store(false)
	for _, name := range []string{"b", "c", "d"} {
		mesh.Start(name)
	}
	tooltest.Must(mesh.Agent("a").Describe(hosttest.Context(t)))
	page := browsertest.Open(t, console.Address(address, credential.FirstViewer(mesh.Secrets[0])))
	mesh.AwaitReady("a", "b", "c", "d")
	for _, name := range []string{"a", "b", "c", "d"} { // Agents that do not run would be a trouble of their own after 30 s.
		agent := mesh.Agent(name)
		go func() {
			for motion, err := range agent.Motions(t.Context()) {
				if err == nil {
					_, _ = agent.Vote(t.Context(), motion, "hold") // Its host may be stopped.
				}
			}
		}()
	}
	mesh.Stop("c")
	mesh.Stop("d")
	// An opener withdraws a round whose motion is not on its disk by the deadline, and that one never gets an outcome.
	// The third is made to go that way, and on a busy machine others may.
	var last *client.Opening
	for i, announced := 0, 0; announced < 3; i++ {
		id := tooltest.Must(mesh.Agent("a").Dated(hosttest.Context(t), "main", fmt.Sprint(i))) // Any other may need the stopped voters' word.
		slow.hangs.Store(i == 2)
		last = tooltest.Must(mesh.Agent("a").Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}}))
		page.Click(fmt.Sprintf(`.bars [title*="/%d:"]`, last.GetSlot()))
		slow.hangs.Store(false)
		page.Await("#detail", fmt.Sprintf("main/%d:", last.GetSlot()))
		page.Await("#detail", "Do not act on it")
		mesh.Do("a", func(n *node.Node) {
			if _, held := n.Rounds.History.Log(0).Held(last.GetSlot()); held {
				announced++
			}
		})
	}
	page.Await("#attention", "none of its last 3 rounds was saved")
	page.Await("#voting", "voting has stopped")
	page.Click(fmt.Sprintf(`.bars [title*="/%d:"]`, last.GetSlot()))
	page.Await("#detail", "Do not act on it")
	if page.MustHas("#detail .download") {
		t.Error("an outcome that nobody has certified is offered")
	}
	mesh.Start("c")
	mesh.Start("d")
	page.Await("#detail", "Download the outcome")
	page.Await("#attention", "none has been tried since hosts came back")
	hosttest.Eventually(t, "the header to clear", func() bool { return page.MustEval(`() => document.querySelector("#voting").textContent`).Str() == "" })
	page.Click(`[title="main"] button`)
	page.Await("#history", "lists no outage from before that")
	page.Await("#history", "and nothing has been decided since")
}

// slowDisk ends no sync while it hangs.
type slowDisk struct {
	disk.OS
	hangs atomic.Bool
}

type slowFile struct {
	disk.File
	of *slowDisk
}

func (d *slowDisk) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	return slowFile{file, d}, err
}

func (f slowFile) Sync() error {
	for f.of.hangs.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return f.File.Sync()
}

type readOnly struct{ disk.OS }

func (readOnly) Open(string) (disk.File, error) { return nil, syscall.EROFS }

func TestVotingHasStoppedIfTheOnlyOpenerCannotWrite(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a")
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{3}, []manifest.AgentID{3}
	mesh, page := watched(t, body, "b", "c")
	options, ended := mesh.Options("d"), make(chan error)
	options.FS = readOnly{}
	go func() { ended <- host.Run(t.Context(), options) }()
	t.Cleanup(func() { tooltest.Must(0, <-ended) })
	page.Await("#attention", "none of its hosts can open a round: d says that its disk takes no writes")
	page.Await("#voting", "voting has stopped")
}

func TestTheConsoleOutlastsAHugeCredentialAndAnotherNetworkAtItsAddress(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	first := hosttest.New(t, sim.Layout("a-b"))
	address, viewer := startWithConsole(t, first)
	page := browsertest.Open(t, console.Address(address, strings.Repeat("x", 30_000)))
	page.Await("#trouble", "does not accept that credential")
	signIn := func(credential string) {
		page.MustEval(`(credential) => sessionStorage.setItem("credential", credential)`, credential)
	}
	signIn(viewer)
	page.Await("#source", "2 hosts")
	first.Stop("a")
	signIn(startWithConsoleAt(t, hosttest.New(t, sim.Layout("x-y y-z")), address))
	page.Await("#source", "3 hosts")
	if names := page.MustEval(`() => meshConsole.mesh.map.graph.hosts.join("")`).Str(); names != "xyz" {
		t.Errorf("the map shows %q", names)
	}
}

func TestAHostThatHasJustStartedSaysThatItCannotJudgeSuspects(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-a"), "b", "c", "d")
	page.Await("#ready", "is able to vote")
	// That lasts for three seconds. So the page itself notes what each refresh shows, and the host starts anew if a stall outlasts them.
	page.MustEval(`() => {
		const refresh = meshConsole.refresh.bind(meshConsole);
		window.shownEarly = [];
		meshConsole.refresh = async () => {
			await refresh();
			if (Number(meshConsole.status.uptimeS) < 3) shownEarly.push(document.querySelector("#attention").innerText);
		};
	}`)
	hosttest.Eventually(t, "a refresh soon after a start", func() bool {
		mesh.Stop("a")
		mesh.Start("a")
		time.Sleep(4 * time.Second)
		return page.MustEval(`() => shownEarly.length > 0`).Bool()
	})
	for _, shown := range page.MustEval(`() => shownEarly`).Arr() {
		if text := shown.Str(); !strings.Contains(text, "cannot tell whether any relay is suspect") || strings.Contains(text, "or a suspect here") {
			t.Error(text)
		}
	}
}
