package console_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/go-rod/rod/lib/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func startWithFeeders(t *testing.T) (mesh *hosttest.Mesh, address, viewer string) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 200*time.Millisecond, 8*time.Second
	body.Grants = []manifest.Grant{{LimitKW: 50_000, AloneKW: 50_000, Rotation: time.Hour}}
	for _, name := range []string{"Mill", "Ferry", "Quarry"} {
		body.Feeders = append(body.Feeders, manifest.Feeder{Name: name, Substation: "b", Device: "rtu", Gateways: []manifest.AgentID{1}, UsualKW: 14_000, Ordered: true})
	}
	mesh = hosttest.New(t, body)
	address, viewer = startWithConsole(t, mesh)
	mesh.Start("b")
	mesh.AwaitReady("a", "b")
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"))
	return mesh, address, viewer
}

func TestConsoleAndMetricsSayWhatCameOffAndOnlyADispatcherOrders(t *testing.T) {
	mesh, address, viewer := startWithFeeders(t)
	order := func(credential string) int {
		status, _ := hosttest.HTTP(mesh.Socket("a"), "POST", "/qmesh.v1.DispatchService/Order", credential, `{"authority": "main", "mw": 40, "unseen": true}`)
		return status
	}
	if status := order(viewer); status != 403 {
		t.Errorf("the viewer's order gives status %d", status)
	}
	hosttest.Eventually(t, "an order", func() bool { return order(mesh.Credential(0)) == 200 })

	state := report.Report{Steps: map[string]uint64{"main": 1 << 60}, Refused: markup, Differs: []string{"breaker.Quarry: it is missing"}, Breakers: []report.Breaker{
		{Name: "Mill", Position: report.Open, Order: &report.Order{Authority: "main", ID: "step/", Wants: report.Open, MWBefore: new(26.6)}},
		{Name: "Ferry", Position: report.Closed},
	}}
	mail := tooltest.Must(mesh.Agent("b").Mail(client.MailOptions{}))
	defer mail.Close()
	tooltest.Must(mail.Send("a", tooltest.Must(state.Encode()), time.Minute))
	page := browsertest.Open(t, console.Address(address, viewer))
	for _, text := range []string{"ordered 40 MW, off 26.6 MW", "Ferry: failed to open", markup, "Quarry: silent"} {
		page.Await("#shedding", text)
	}
	page.Await("#shedding", "1 failed to open, 14 MW")
	page.Click("#shedding .link")
	page.Await("#detail", "step of an order for 40 MW off")
	page.Await("#detail", ": Mill")
	page.Await("#concerns", "13.4 MW of the order are not off")
	page.MustSetViewport(1280, 720, 1, false)
	if !page.MustEval(`() => document.querySelector("#authorities tr").getBoundingClientRect().bottom <= document.querySelector("main").getBoundingClientRect().bottom`).Bool() {
		t.Error("the order has pushed the rounds out of view")
	}
	page.Screenshot("console-order")
	hosttest.Eventually(t, "the same in the metrics", func() bool {
		_, metrics := hosttest.HTTP(mesh.Socket("a"), "GET", "/metrics", viewer, "")
		return !slices.ContainsFunc([]string{
			`ordered_megawatts{authority="main"} 40`, `off_megawatts{authority="main"} 26.6`, `lapsed{authority="main"} 0`, `gateway_differs{authority="main",gateway="b"} 1`,
			`feeder_trouble{authority="main",feeder="Ferry",trouble="failed_to_open"} 1`, `feeder_trouble{authority="main",feeder="Quarry",trouble="silent"} 1`,
		}, func(line string) bool { return !strings.Contains(string(metrics), "qmesh_dispatch_"+line) })
	})
}

// openWithoutDispatcher opens the console of host a, in a mesh whose dispatcher is on b.
func openWithoutDispatcher(t *testing.T) *browsertest.Page {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b")
	body.Authorities[0].Proposers = []manifest.AgentID{1}
	body.Grants = []manifest.Grant{{Agent: 1, LimitKW: 1000, AloneKW: 1000, Rotation: time.Hour}}
	return browsertest.Open(t, console.Address(startWithConsole(t, hosttest.New(t, body))))
}

func TestConsoleOfAHostWithNoDispatcherSaysThatItSeesNoOrders(t *testing.T) {
	openWithoutDispatcher(t).Await("#shedding", "does not see orders to shed load in main")
}

func TestSheddingPanelClaimsNoMoreThanIsKnown(t *testing.T) {
	page := openWithoutDispatcher(t)
	page.Await("#source", "as host a sees it")
	for view, want := range map[string]string{
		`{"rotateS": 9000}`:                "Rotating every 2 h 30 min.",
		`{"rotateS": 150}`:                 "Rotating every 2 min 30 s.",
		`{"rotateS": 15, "lapsed": true}`:  "has lapsed. The newest",
		`{"rotateS": 15, "stalled": true}`: "carrying the order on. The newest",
		`{"offMw": 35, "unseenMw": 35}`:    "35 MW are NOT KNOWN",

		`{"standDowns": [{"dispatcher": "day", "given": "2027-01-08T15:03:47Z"}]}`:           "STANDS DOWN, as ordered by day",
		`{"feeders": [{"state": "STATE_OUT", "watchOnly": true}]}`:                           "WATCH ONLY, would be out",
		`{"feeders": [{"state": "STATE_SILENT", "mw": 1}, {"state": "STATE_OFF", "mw": 2}]}`: "from chief.1 off, 2 MW",
	} {
		text := page.MustEval(`(view) => make("div", "", ...sheddingPanel({ dispatcher: "chief", feeders: [], ...JSON.parse(view) }, {})).textContent`, view).Str()
		if !strings.Contains(text, want) {
			t.Errorf("%s reads %q, want %q", view, text, want)
		}
	}
}

func TestFoldsOfFeedersAddUpToWhatIsOff(t *testing.T) {
	page := openWithoutDispatcher(t)
	page.Await("#source", "as host a sees it")
	folds := page.MustEval(`() => feederLists([
		{ state: "STATE_OFF", mw: 30, tooLong: true, offSince: "2027-01-08T15:03:47Z" },
		{ state: "STATE_SILENT", mw: 12.8, tooLong: true, offSince: "2027-01-08T15:03:47Z" },
		{ state: "STATE_SILENT", mw: 6, tooLong: true },
	]).map((fold) => fold.querySelector("summary").textContent).join("; ")`).Str()
	if want := "1 off for too long, 30 MW; 1 silent, last seen off, 12.8 MW; 1 silent, 6 MW"; folds != want {
		t.Errorf("they read %q, want %q", folds, want)
	}
}

func TestConsoleKeepsAStuckFeederAfterTheRestore(t *testing.T) {
	mesh, address, viewer := startWithFeeders(t)
	var slot uint64
	order := func(mw float64) {
		conn, credential := mesh.Dial("a")
		request := &qmeshv1.OrderRequest{Authority: "main", Mw: &mw, Give: &qmeshv1.OrderRequest_Unseen{Unseen: true}}
		hosttest.Eventually(t, "an order", func() bool {
			given, err := client.Service(conn, credential, qmeshv1connect.NewDispatchServiceClient).Order(t.Context(), connect.NewRequest(request))
			if err == nil {
				slot = given.Msg.GetSlot()
			}
			return err == nil
		})
	}
	order(40)
	state := report.Report{Steps: map[string]uint64{"main": 1 << 60}, Breakers: []report.Breaker{
		{Name: "Mill", Position: report.Closed, Alarm: "missed", Why: "it has not moved", Order: &report.Order{Authority: "main", Slot: slot, ID: "step/", Wants: report.Open}},
	}}
	mail := tooltest.Must(mesh.Agent("b").Mail(client.MailOptions{}))
	defer mail.Close()
	tooltest.Must(mail.Send("a", tooltest.Must(state.Encode()), time.Minute))
	page := browsertest.Open(t, console.Address(address, viewer))
	page.Await("#shedding", "Mill: failed to open")
	order(0)
	page.Await("#shedding", "ordered 0 MW")
	page.Await("#shedding", "Mill: failed to open, 14 MW (usual), under an earlier order, it has not moved")
	page.Await("#concerns", "has neither worked since")
}

func TestWhatNeedsAttentionAndWhatIsOffAreBothInViewDuringALargeShed(t *testing.T) {
	page := openWithoutDispatcher(t)
	page.MustSetViewport(1280, 800, 1, false)
	page.Await("#shedding", "does not see orders")
	hidden := page.MustEval(`() => {
		const feeders = ["STATE_OFF", "STATE_SILENT", "STATE_FAILED_TO_OPEN"].flatMap((state) => Array(8).fill({ name: "Mill", state, mw: 5 }));
		element("#shedding").replaceChildren(...sheddingPanel({ authority: "main", dispatcher: "chief", orderedMw: 40, offMw: 40, feeders }, {}));
		element("#concerns").replaceChildren(...Array.from({ length: 5 }, () => make("p", "", "these gateways have not confirmed that they stand down: b")));
		const frame = element("#panels").getBoundingClientRect();
		return ["#concerns", "#shedding h2"].filter((part) => element(part).getBoundingClientRect().bottom > frame.bottom);
	}`)
	if len(hidden.Arr()) > 0 {
		t.Errorf("these are out of view: %v", hidden)
	}
}

func TestTimesHaveTheirDatesAndAreInUTCInAnyBrowser(t *testing.T) {
	page := openWithoutDispatcher(t)
	tooltest.Must(0, proto.EmulationSetTimezoneOverride{TimezoneID: "Asia/Tokyo"}.Call(page))
	page.Await("#age", "UTC")
	text := page.MustEval(`(at) => make("div", "",
		...sheddingPanel({ dispatcher: "chief", standDowns: [{ given: at }], feeders: [{ state: "STATE_OFF", offSince: at }] }, {}),
		...suspectsPanel({ suspects: [{ name: "b", suspicion: "", state: "", last: at, alike: [] }], troubled: [] }, {}),
		reportLine({ by: "a", first: at, last: at, alike: [] }, {})).textContent`, "2027-01-08T15:03:47Z").Str()
	if strings.Count(text, "2027-01-08 15:03:47 UTC") != 5 {
		t.Errorf("it reads %q", text)
	}
}
