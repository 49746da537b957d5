package play

import (
	"io"
	"reflect"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func playText(t *testing.T, text string, sets ...string) *check.Result {
	t.Helper()
	const mesh = `
warmup = "2s"
duration = "24s"
mesh.topology = "../topologies/grid30.csv"
voting = {authorities = 1, agents_per_authority = 30}
`
	s, err := scenario.Parse("../../../../scenarios/played.toml", []byte(mesh+text), sets)
	if err != nil {
		t.Fatal(err)
	}
	_, result, err := Run(t.Context(), s, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestFaultsReachTheSimulatedHostsAndReplayAlike(t *testing.T) {
	tooltest.Slow(t)
	const events = `event = [
		{at = "1s", on = "saved", do = "kill", count = 1, pick = "authorities", disk = "empty", for = "6s"},
		{at = "3s", do = "equivocate-ballot", hosts = ["26"]},
		{at = "5s", do = "clone", hosts = ["29"], for = "4s"},
	]`
	r := playText(t, events)
	for _, key := range []string{"rounds.takeover_ms.max", "rounds.rejoin_ms.max", "quarantine.guilty", "twins.alarms", "rounds.verified"} {
		if r.Figures[key] == 0 {
			t.Errorf("%s is 0", key)
		}
	}
	if again := playText(t, events); len(r.Violations) > 0 || !reflect.DeepEqual(r.Figures, again.Figures) {
		t.Errorf("violations %v\nfirst %v\nagain %v", r.Violations, r.Figures, again.Figures)
	}
}

func TestScenarioStartsUnderALaterManifestAndGoesOnFromIt(t *testing.T) {
	tooltest.Slow(t)
	s := tooltest.Must(scenario.Load("../../../../scenarios/amounts.toml", []string{"mesh.manifest=3"}))
	for _, h := range newPlay(plan.New(s), io.Discard, nil).mesh.Hosts {
		if m := h.Chain.Latest(); m.Number != 3 || m.Authorities[0].Term != 1 {
			t.Fatalf("%s starts under manifest %d, with term %d", h.Name, m.Number, m.Authorities[0].Term)
		}
	}
	if r := playText(t, `event = [{at = "2s", do = "rotate", hosts = ["26"]}]`, "mesh.manifest=3"); len(r.Violations) > 0 || r.Figures["rounds.verified"] < 10 {
		t.Errorf("%v rounds were saved, with the violations %v", r.Figures["rounds.verified"], r.Violations)
	}
}

func TestAmountsAreDecidedAndJudged(t *testing.T) {
	tooltest.Slow(t)
	s, err := scenario.Load("../../../../scenarios/amounts.toml", nil)
	if err != nil {
		t.Fatal(err)
	}
	_, r, err := Run(t.Context(), s, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	if r.Figures["rounds.verified"] < 25 || r.Figures["rounds.owed"] < 10 || len(r.Violations) > 0 {
		t.Errorf("the figures are %v, with the violations %v", r.Figures, r.Violations)
	}
}

func TestWorkHasAPrice(t *testing.T) {
	tooltest.Slow(t)
	if r := playText(t, "hosts.cpu_slowdown = 1000"); r.Figures["rounds.owed_missed"] == 0 {
		t.Errorf("hosts a thousand times slower missed no round: %v", r.Figures)
	}
}

func TestMessagesOutliveTheirHostsAndExpireOnlyWithoutOne(t *testing.T) {
	tooltest.Slow(t)
	r := playText(t, `traffic = {logged_per_host = 10, flows_per_host = 2, local_share = 1.0, expiry = "4s"}
	event = [{at = "3s", do = "kill", count = 4, pick = "random", disk = "empty", for = "8s"}]`)
	if share := r.Figures["messages.delivered_share"]; share < 0.7 || r.Figures["messages.undeliverable"] == 0 || len(r.Violations) > 0 {
		t.Errorf("the figures are %v, with the violations %v", r.Figures, r.Violations)
	}
}

// The hosts have about a sixth of their time to spare, and save every round before the stall.
func TestMeshWithLittleTimeToSpareComesBackAfterAStall(t *testing.T) {
	tooltest.Heavy(t)
	s, err := scenario.Parse("../../../../scenarios/played.toml", []byte(`
warmup = "6s"
duration = "40s"
mesh.topology = "../topologies/grid30.csv"
voting = {authorities = 8, agents_per_authority = 30, hosts_per_authority = 30}
hosts.cpu_slowdown = 20
event = [{at = "8100ms", do = "pause", count = 30, for = "3s"}]`), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, r, err := Run(t.Context(), s, io.Discard, nil)
	if err != nil {
		t.Fatal(err)
	}
	if share := r.Figures["rounds.saved_share"]; share < 0.75 {
		t.Errorf("%.2f of the rounds were saved, with the violations %v", share, r.Violations)
	}
}

func TestAnIntruderWithAllOfAnAuthoritysHostsFailsItsEveryRound(t *testing.T) {
	tooltest.Slow(t)
	r := playText(t, `event = [{at = "11s", do = "stall-round", count = 1, pick = "authorities", standbys = true, only = "motions"}]`)
	if len(r.Effects[0].Hosts) != 3 || r.Figures["rounds.saved"] != 6 || r.Figures["rounds.failed"] != 6 || len(r.Violations) > 0 {
		t.Errorf("hosts %v, figures %v, violations %v", r.Effects[0].Hosts, r.Figures, r.Violations)
	}
}
