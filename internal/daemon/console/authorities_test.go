package console_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// downloaded clicks the open panel's download, and verifies the file as the command beside it would.
func downloaded(t *testing.T, page *browsertest.Page, mesh *hosttest.Mesh) *qmeshv1.Bundle {
	t.Helper()
	dir := t.TempDir()
	wait := page.Browser().WaitDownload(dir)
	page.Click("#detail .download")
	file := wait()
	command := strings.Fields(page.MustElement("#detail code").MustText())
	if len(command) != 5 || command[2] != file.SuggestedFilename || command[4] != mesh.Chain.Latest().NetworkID().String() {
		t.Fatalf("the command %q does not check the file %q", command, file.SuggestedFilename)
	}
	data, err := os.ReadFile(filepath.Join(dir, file.GUID))
	if err != nil {
		t.Fatal(err)
	}
	bundle, err := verify.ReadBundle(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	network, err := verify.Open(command[4], bundle.GetManifests()...)
	if err != nil {
		t.Fatal(err)
	}
	for _, outcome := range bundle.GetOutcomes() {
		if _, err := network.Outcome(outcome); err != nil {
			t.Error(err)
		}
	}
	for _, proof := range bundle.GetProofs() {
		if _, err := network.Proof(proof); err != nil {
			t.Error(err)
		}
	}
	return bundle
}

// fortyAuthorities returns nine hosts, the first of which votes in no authority.
func fortyAuthorities() manifest.Body {
	body := sim.Layout("office-a office-b a-b b-c c-d d-e e-f f-g g-h h-a a-e b-f c-g d-h")
	body.Hosts[8].Name = "Zürich Nord"
	body.Authorities = nil
	for i := range 40 {
		first := manifest.AgentID(1 + i%5)
		body.Authorities = append(body.Authorities, manifest.Authority{
			Name: fmt.Sprint("feeder ", i+1), Period: time.Second, Deadline: hosttest.LongDeadline,
			Openers: []manifest.HostID{manifest.HostID(first)}, Proposers: []manifest.AgentID{first}, Voters: []manifest.AgentID{first, first + 1, first + 2, first + 3},
		})
	}
	body.Authorities[3].Deadline = 3 * time.Second // The test waits for a round of it to fail.
	return body
}

func TestOneConsoleCoversAllAuthoritiesTheirHistoryAndAPhone(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := fortyAuthorities()
	mesh := hosttest.New(t, body)
	address, credential := startWithConsole(t, mesh)
	for _, host := range body.Hosts[1:] {
		mesh.Start(host.Name)
	}
	for id, host := range body.Hosts[1:] {
		mesh.AwaitReady(host.Name)
		hosttest.KeepVoting(t, mesh.Agent(body.Agents[id+1].Name))
	}
	steps, err := client.Steps(40, 60, 5)
	if err != nil {
		t.Fatal(err)
	}
	var deciding sync.WaitGroup
	for i, authority := range body.Authorities {
		alone := authority.Deadline < hosttest.LongDeadline // Or the others' rounds could use up its time.
		if i%10 == 0 || alone {
			deciding.Wait()
		}
		proposer := mesh.Agent(body.Agents[authority.Proposers[0]].Name)
		deciding.Go(func() {
			ctx := hosttest.Context(t)
			for try := 0; ; try++ { // On a busy machine the agents may be too late, and the round undecided or late.
				result, err := proposer.Decide(ctx, &client.Proposal{Authority: authority.Name, Id: fmt.Sprint("shed ", try), Options: steps, Ordered: true, ValidForMs: 600_000})
				if err != nil {
					t.Error(err)
				}
				if err != nil || (result.GetWinner() != "" && !result.GetLate()) {
					return
				}
				t.Logf("%s: %s", authority.Name, result.GetReason())
			}
		})
		if alone {
			deciding.Wait()
		}
	}
	deciding.Wait()
	page := browsertest.Open(t, console.Address(address, credential))
	for _, authority := range body.Authorities {
		page.Await(fmt.Sprintf(`tr:has([title=%q]):has(.saved) td:last-child`, authority.Name), " s")
	}

	page.Click(`tr:has([title="feeder 7"]) .saved`)
	page.Await("#detail", `asked for at least "40"`)
	if tally := downloaded(t, page, mesh); len(tally.GetOutcomes()) != 1 {
		t.Errorf("the download holds %d outcomes", len(tally.GetOutcomes()))
	}

	mesh.Stop("f")
	mesh.Stop("g")
	failed, err := mesh.Agent("d").Propose(hosttest.Context(t), &client.Proposal{Authority: "feeder 4", Id: "lost", Options: steps})
	if err != nil {
		t.Fatal(err)
	}
	page.Await("#attention", "2 down: f, g")
	page.Await("#authorities", "no quorum")
	page.Click(`[title="feeder 4"] button`)
	page.Await("#history", "1 round not saved")
	page.Click(fmt.Sprintf(`#history :is(.overdue, .failed)[title*="/%d:"]`, failed.GetSlot()))
	page.Await("#detail", "2 of the voting hosts (f, g): no answer")
	page.Screenshot("console-outage")
	mesh.Start("f")
	mesh.Start("g")
	page.Await("#detail", fmt.Sprintf("feeder 4/%d: failed", failed.GetSlot()))

	page.MustEval(`() => Object.assign(document.querySelector("#history input"), { value: "2020-02-03T04:05:06" }).onchange()`)
	page.Await("#history .slots", "2020-02-03")
	page.Await("#history .slots", "04:05:00")
	checkOnPhone(t, page)
}

func checkOnPhone(t *testing.T, page *browsertest.Page) {
	page.MustSetViewport(360, 740, 2, true)
	page.Click("#history .now")
	page.MustElement(".meshmap input").MustInput("zurich").MustType(input.Enter)
	page.Await("#detail", "Host Zürich Nord")
	hidden := page.MustEval(`() => [...document.querySelectorAll("#authorities .bars > :last-child, #authorities td:last-child, .pager > *")]
		.filter((e) => e.getBoundingClientRect().right > Math.min(360, e.parentElement.getBoundingClientRect().right + 1)).length`).Int()
	if width := page.MustEval(`() => document.documentElement.scrollWidth`).Int(); hidden > 0 || width > 360 {
		t.Errorf("%d parts are off the screen, and the page is %d wide", hidden, width)
	}
	page.Screenshot("console-phone")

	scale := func() float64 { return page.MustEval(`() => meshConsole.mesh.map.scale`).Num() }
	page.MustEval(`() => { meshConsole.mesh.map.canvas.scrollIntoView({ block: "center" }); meshConsole.mesh.map.fit() }`)
	before, y := scale(), page.MustEval(`() => meshConsole.mesh.map.canvas.getBoundingClientRect().top + 200`).Num()
	fingers := func(apart float64) []*proto.InputTouchPoint {
		return []*proto.InputTouchPoint{{X: 180 - apart, Y: y, ID: new(1.0)}, {X: 180 + apart, Y: y, ID: new(2.0)}}
	}
	page.Touch.MustStart(fingers(40)...).MustMove(fingers(60)...).MustMove(fingers(80)...).MustEnd()
	hosttest.Eventually(t, "a pinch to zoom the map", func() bool { return scale() > 1.5*before })
}

func TestNamesOnTheMapCoverNoQuarantinedHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	counts := openGrid(t, "grid800.csv").MustEval(`() => {
		const map = meshConsole.mesh.map, removed = [...map.graph.hosts.keys()].filter((host) => host < 100);
		map.paint(map.graph.hosts.map((_, host) => (host < 100 ? "removed" : "ok")));
		map.draw();
		const covered = ([x, y]) => map.labels.some((l) => x > l.x - 2 && x < l.x + l.width + 2 && y > l.y - 2 && y < l.y + l.height + 2);
		return [map.labels.length, removed.filter((host) => covered(map.position(host))).length];
	}`).Arr()
	if names, covered := counts[0].Int(), counts[1].Int(); names < 20 || covered > 0 {
		t.Errorf("%d names cover %d quarantined hosts", names, covered)
	}
}
