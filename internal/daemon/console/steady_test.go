package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestWithAllAgentsStoppedTheConsoleSaysSoNamesThemAndKeepsItsPlace(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b")
	a := &body.Authorities[0]
	a.Period, a.Deadline = 200*time.Millisecond, 3*time.Second
	for i := range 19 {
		a.Voters = append(a.Voters, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("meter", i), Host: manifest.HostID(i % 2)})
	}
	mesh, page := watched(t, body, "b")
	mesh.AwaitReady("a", "b")
	rounds := 0
	propose := func() (bar string) {
		rounds++
		opened := tooltest.Must(mesh.Agent("a").Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: fmt.Sprint("r", rounds), Body: []byte("shed 40 MW " + markup), Options: []string{"shed", "hold"}}))
		return fmt.Sprintf(`.bars [data-round="main/%d"]`, opened.GetSlot())
	}
	var bar string
	hosttest.Eventually(t, "five rounds, of which the last is saved", func() bool {
		bar = propose()
		page.Await(bar+":not(.overdue)", "")
		return rounds >= 5 && page.MustHas(bar+".undecided")
	})
	page.Await("#voting", "voting has stopped")
	if page.MustHas("header .good") {
		t.Error("something in the header is green")
	}
	if title := page.MustEval(`() => roundBar(meshConsole.status.authorities[0], {slot: "1", state: "STATE_SAVED", late: true, undecided: true, opened: "2030-01-01", tookMs: 1}, {}).title`).Str(); !strings.Contains(title, "no winner") {
		t.Errorf("a round with no winner that was learned late is %q", title)
	}

	page.Click(bar)
	page.Await("#detail .motion", "shed 40 MW "+markup)
	page.Click("#detail summary")
	if names := page.MustEval(`() => [...document.querySelectorAll("#detail .agents")].map((p) => p.textContent).join(", ")`).Str(); strings.Count(names, "meter") != 19 {
		t.Errorf("the round lists %s", names)
	}

	page.MustEval(`(bar) => document.querySelector(bar).focus()`, bar) // In one step, since each update replaces the element.
	page.Await(propose(), "")
	if !page.MustHas(bar + ":focus") {
		t.Error("a new round took the focus")
	}

	if !page.MustEval(`() => {
		const panel = document.body.appendChild(make("div", ""));
		const show = (count) => fill(panel, count, () => sheddingPanel({ slot: "0", feeders: Array(count).fill({ name: "f", state: "STATE_OFF", mw: 1 }) }, {}));
		show(300);
		panel.querySelector("summary").click();
		panel.querySelector(".feeders").scrollTop = 500;
		show(301);
		const kept = panel.querySelector(".feeders").scrollTop === 500;
		return panel.remove(), kept;
	}`).Bool() {
		t.Error("an update has folded a long list, or scrolled it back")
	}
	if !page.MustEval(`async () => {
		const { map } = meshConsole.mesh;
		map.zoom(2);
		const before = String(map.position(0));
		element("footer").style.height = "90px";
		await new Promise((resolve) => new ResizeObserver(resolve).observe(map.canvas));
		return String(map.position(0)) === before;
	}`).Bool() {
		t.Error("the map has lost its zoom to a change of its height, as when the header gains a line")
	}

	page.MustSetViewport(360, 740, 2, true)
	const mapPlace = `() => JSON.stringify(document.querySelector("#map").getBoundingClientRect())`
	page.MustEval(`() => scrollTo(0, 200)`)
	before := page.MustEval(mapPlace).Str()
	mesh.Stop("a")
	page.Await("#trouble", "No update")
	inView := page.MustEval(`() => {
		const trouble = document.querySelector("#trouble"), { x, y, width, height } = trouble.getBoundingClientRect();
		return scrollY > 0 && document.elementFromPoint(x + width / 2, y + height / 2) === trouble;
	}`).Bool()
	if after := page.MustEval(mapPlace).Str(); !inView || after != before {
		t.Errorf("the warning is in view: %v. The map was at %s, and is at %s", inView, before, after)
	}
}
