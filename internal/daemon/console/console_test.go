package console_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const markup = `<img src=x onerror=alert(1)>`

// startWithConsole starts a mesh's first host with a console, and returns its address and credential.
func startWithConsole(t testing.TB, mesh *hosttest.Mesh) (address, viewer string) {
	address = consoleAddress()
	return address, startWithConsoleAt(t, mesh, address)
}

func consoleAddress() string { return fmt.Sprintf("127.%d.%d.1:7380", 1+rand.N(250), rand.N(250)) }

func startWithConsoleAt(t testing.TB, mesh *hosttest.Mesh, address string) (viewer string) {
	name := mesh.Chain.Latest().Hosts[0].Name
	if err := os.WriteFile(mesh.Folder(name).ConfigFile(), fmt.Appendf(nil, "console = %q", address), 0o600); err != nil {
		t.Fatal(err)
	}
	mesh.Start(name)
	if _, err := mesh.Agent(mesh.Chain.Latest().Agents[0].Name).Describe(hosttest.Context(t)); err != nil {
		t.Fatal(err)
	}
	return credential.FirstViewer(mesh.Secrets[0])
}

func clickHost(page *browsertest.Page, name string) {
	at := page.MustEval(`(name) => {
		const { map, index } = meshConsole.mesh, box = map.canvas.getBoundingClientRect(), [x, y] = map.position(index.get(name));
		return [box.x + x, box.y + y];
	}`, name).Arr()
	page.Mouse.MustMoveTo(at[0].Num(), at[1].Num()).MustClick("left")
}

func TestConsoleShowsRoundsProofsAndDependantsAndNeverPassesAnOldViewForLive(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-a c-d d-e")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 200*time.Millisecond, 3*time.Second
	mesh := hosttest.New(t, body)
	address, credential := startWithConsole(t, mesh)
	for _, name := range []string{"b", "c", "d", "e"} {
		mesh.Start(name)
	}
	page := browsertest.Open(t, console.Address(address, "wrong"))
	page.Await("#trouble", "does not accept that credential")
	page.Await("#login", "Credential")
	page.MustElement("#credential").MustInput(credential)
	page.MustElement("#login button").MustClick()
	page.Await("#ready", "able to vote")

	mesh.AwaitReady("a", "b", "c", "d", "e")
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"), mesh.Agent("e"))
	if _, err := mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: markup, Options: []string{"shed", "hold"}, ValidForMs: 600_000}); err != nil {
		t.Fatal(err)
	}
	page.Click(".bars :is(.saved, .late, .undecided)")
	page.Await("#detail", `verified Host a opened motion "`+markup+`"`)
	page.Await("#detail", "claimed This host learned of it")
	if page.MustHas("img") {
		t.Error("a motion's id became markup")
	}

	mesh.Convict("d", "a")
	page.Await("#attention", "verified 1 quarantined and confined: d")
	clickHost(page, "d")
	page.Await("#detail", "signed two different ballots")
	page.Await("#detail", "depend on it (1, shaded on the map): e")
	if proof := downloaded(t, page, mesh); len(proof.GetProofs()) != 1 {
		t.Errorf("the download holds %d proofs", len(proof.GetProofs()))
	}
	clickHost(page, "a")
	page.Await("#detail", "Host a: ok")
	clickHost(page, "b")
	page.Await("#detail", "Neighbours: a, c")
	if shown := page.MustElement("#detail").MustText(); !regexp.MustCompile(`Host b: (ok|suspect)`).MatchString(shown) { // A machine that stalls delays what b relays.
		t.Errorf("the panel of a running host says %q", shown)
	}
	mesh.Stop("b")
	page.Await("#detail", "Host b: down")
	page.Await("#attention", "claimed 1 down: b")
	page.Screenshot("console-small")

	mesh.Stop("a")
	page.Await("#trouble", "No update")
	page.Await("#age", "s old")
	hidden := page.MustEval(`() => {
		const top = (selector) => document.querySelector(selector).getBoundingClientRect().top;
		const cells = document.querySelector("#authorities tr").cells;
		const cut = (cell, text) => ((cell.textContent = text), (cell.className = "bad"), cell.scrollWidth > cell.clientWidth && text);
		return [top("#trouble") < top("aside") + 100 && "the first panel", cut(cells[2], "no quorum"), cut(cells[4], "19 min")].filter(Boolean).join();
	}`).Str()
	if hidden != "" {
		t.Errorf("these cannot be read: %s", hidden)
	}
	mesh.Start("a")
	page.Await("#age", "updated")
}

// openGrid shows the console of the one running host of a mesh laid out on a topology file.
func openGrid(t testing.TB, file string) *browsertest.Page {
	grid, err := topology.Read("../../../topologies/" + file)
	if err != nil {
		t.Fatal(err)
	}
	body, err := setup.Trial{AgentsPerHost: 1, IP: "127.0.0.1", FirstPort: 1, Period: time.Second}.Body(grid)
	if err != nil {
		t.Fatal(err)
	}
	page := browsertest.Open(t, console.Address(startWithConsole(t, hosttest.New(t, body))))
	page.Await("#source", fmt.Sprintf("%d hosts", len(body.Hosts)))
	return page
}

func TestMapOf800HostsKeepsThemApartAndInView(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	page := openGrid(t, "grid800.csv")
	page.Await("#ready", "cannot vote")
	if url := page.MustInfo().URL; strings.Contains(url, "#") {
		t.Errorf("the credential stayed in the address bar: %s", url)
	}
	counts := page.MustEval(`() => {
		const map = meshConsole.mesh.map, at = map.graph.hosts.map((_, host) => map.position(host));
		const seen = at.filter(([x, y]) => x > 0 && y > 0 && x < map.canvas.clientWidth && y < map.canvas.clientHeight);
		return [seen.length, at.filter((p) => at.every((q) => p === q || Math.hypot(p[0] - q[0], p[1] - q[1]) > 4)).length];
	}`).Arr()
	if seen, apart := counts[0].Int(), counts[1].Int(); seen != 800 || apart < 720 {
		t.Errorf("%d of 800 hosts are in view, and %d stand clear of all others", seen, apart)
	}
	page.Screenshot("console-800")
}

// BenchmarkMap reports the time between frames while the map is dragged, without a GPU.
func BenchmarkMap(b *testing.B) {
	for _, file := range []string{"grid800.csv", "grid1951.csv"} {
		b.Run(file, func(b *testing.B) {
			page := openGrid(b, file)
			var frames []float64
			for b.Loop() {
				for _, frame := range page.MustEval(`async () => {
					const map = meshConsole.mesh.map, frames = [];
					for (let last = await new Promise(requestAnimationFrame); frames.length < 120; ) {
						map.left += frames.length % 60 < 30 ? 3 : -3;
						map.draw();
						const now = await new Promise(requestAnimationFrame);
						frames.push(now - last);
						last = now;
					}
					return frames;
				}`).Arr() {
					frames = append(frames, frame.Num())
				}
			}
			slices.Sort(frames)
			b.ReportMetric(frames[len(frames)/2], "ms/frame-p50")
			b.ReportMetric(frames[len(frames)*99/100], "ms/frame-p99")
			b.ReportMetric(page.MustEval(`() => {
				const { hosts, links } = meshConsole.mesh.map.graph, began = performance.now();
				layOutMesh(hosts.length, links);
				return performance.now() - began;
			}`).Num(), "ms/layout")
		})
	}
}
