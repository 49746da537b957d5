package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// hostile is a name and a reason that must stay text, in the page and on the terminal.
const hostile = "</script><img src=x onerror=alert(1)>"

// record writes the record of a run on four hosts, in which every round is saved unless change says otherwise.
func record(t *testing.T, change func(*history.Verdict) (evidence []byte), sets ...string) string {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "ring.csv"), []byte("a,b\n1,2\n2,3\n3,1\n3,"+hostile), 0o600); err != nil {
		t.Fatal(err)
	}
	s := tooltest.Must(scenario.Parse(filepath.Join(dir, "ring.toml"), []byte(`
		warmup = "0s"
		duration = "6s"
		mesh.topology = "ring.csv"
		voting = {authorities = 1, agents_per_authority = 4, yes_share = [1, 1]}
		event = [{at = "3s", do = "slander", hosts = ["`+hostile+`"]}]`), sets))
	p := plan.New(s)
	recorder := history.NewRecorder(p, history.Machine{Count: 1, Hosts: []int{0, 1, 2, 3}})
	authority := p.Authorities[0]
	for number := range p.RoundCount(0) {
		round := plan.Round{Number: number}
		verdict := history.Verdict{State: history.Saved, Winner: "yes", Motion: history.Motion{ID: round.MotionID(), Opener: authority.Hosts[0]}}
		evidence := change(&verdict)
		for _, agent := range append(authority.Proposers[:1:1], authority.Voters...) {
			recorder.Learned(history.SlotID{Number: uint64(number)}, verdict, "\x1b[2J"+hostile, evidence, agent, p.Opens(round)+50*time.Millisecond)
		}
	}
	r := recorder.Finish(s.Duration)
	r.Effects = []history.Effect{{Targets: p.NewPicker(nil).Pick(0, nil), From: 3 * time.Second, Until: history.Never}}
	body := manifest.Body{Hosts: []manifest.Host{{Name: "1", Address: "127.0.0.1:1"}, {Name: "2", Address: "127.0.0.1:2"}}, Links: []manifest.Link{{A: 0, B: 1}}}
	r.Manifests = tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body)).Chain.Files()
	if err := history.Save(dir, s, r); err != nil {
		t.Fatal(err)
	}
	return dir
}

func saved(*history.Verdict) []byte { return nil }

func failed(v *history.Verdict) []byte {
	v.State = history.Failed
	return nil
}

func TestStatusSummaryAndResultAgree(t *testing.T) {
	for _, c := range []struct {
		change func(*history.Verdict) []byte
		goal   string
		status int
		says   string
	}{
		{saved, "<= 50", check.StatusOK, "every goal was met"},
		{saved, "<= 49", check.StatusGoalMissed, "MISSED rounds.latency_ms.p99 <= 49: 50"},
		{failed, "<= 49", check.StatusViolation, "It was owed: from opening to deadline, healthy paths joined"},
		{func(*history.Verdict) []byte { return []byte("forged") }, "<= 50", check.StatusViolation, "does not verify"},
	} {
		dir := record(t, c.change, "expect.rounds.latency_ms.p99="+c.goal)
		var summary strings.Builder
		if status := tooltest.Must(Judge(dir, []string{dir}, &summary)); status != c.status || !strings.Contains(summary.String(), c.says) {
			t.Errorf("want status %d and %q, got %d and\n%s", c.status, c.says, status, &summary)
		}
		var result struct {
			OK     bool
			Rounds struct{ Due int }
		}
		if err := json.Unmarshal(tooltest.Must(os.ReadFile(filepath.Join(dir, resultFile))), &result); err != nil {
			t.Fatal(err)
		}
		if result.OK != (c.status != check.StatusViolation) || result.Rounds.Due != 3 {
			t.Errorf("status %d came with %+v", c.status, result)
		}
	}
}

func TestMissedRoundsArePartOfTheOwedAndTheChartsHaveAFigure(t *testing.T) {
	judge := func(dir string) (rounds map[string]any, page string) {
		tooltest.Must(Judge(dir, []string{dir}, &strings.Builder{}))
		var result struct{ Rounds map[string]any }
		if err := json.Unmarshal(tooltest.Must(os.ReadFile(filepath.Join(dir, resultFile))), &result); err != nil {
			t.Fatal(err)
		}
		return result.Rounds, string(tooltest.Must(os.ReadFile(filepath.Join(dir, pageFile))))
	}
	if rounds, _ := judge(record(t, failed, "warmup=4s")); rounds["owed_missed"] != rounds["owed"] || rounds["warmup_missed"] != 2.0 {
		t.Errorf("every round failed, two of them in the warm-up: %v", rounds)
	}
	// On such links no round is owed, so latency_ms covers none of those that the charts show.
	rounds, page := judge(record(t, saved, "mesh.link_delay=400ms"))
	if all, _ := rounds["saved_latency_ms"].(map[string]any); rounds["latency_ms"] != nil || all["max"] != 50.0 {
		t.Errorf("the rounds took 50 ms, and were not owed: %v", rounds)
	}
	if !strings.Contains(page, "rounds.saved_latency_ms.max<small>all rounds") {
		t.Error("the page does not say what the figure covers")
	}
}

func TestAFewVerySlowRoundsDoNotFlattenTheRest(t *testing.T) {
	p, _, err := load([]string{record(t, saved)})
	if err != nil {
		t.Fatal(err)
	}
	r := &check.Result{Rounds: []check.Round{
		{Ending: check.Saved, Took: 100 * time.Millisecond}, {Ending: check.Saved, Took: 1900 * time.Millisecond}, {Ending: check.Late, Took: 30 * time.Second},
	}}
	if dots := roundPlot(p, r).Dots; dots[0].Y-dots[1].Y < plotHeight/2 || dots[2].Y != plotTop {
		t.Errorf("the rounds are drawn at %+v", dots)
	}
}

func TestNamesAndReasonsStayText(t *testing.T) {
	dir := record(t, failed)
	var summary strings.Builder
	tooltest.Must(Judge(dir, []string{dir}, &summary))
	page := string(tooltest.Must(os.ReadFile(filepath.Join(dir, pageFile))))
	if strings.Contains(page, "<img") || !strings.Contains(page, "&lt;img src=x") || strings.Contains(summary.String(), "\x1b") {
		t.Errorf("markup got through:\n%s", &summary)
	}
}

func TestRecordsOfDifferentRunsAreRefused(t *testing.T) {
	one, other := record(t, saved), record(t, saved, "seed=2")
	for want, dirs := range map[string][]string{
		"different scenarios":            {one, other},
		"two records are from machine 0": {one, one},
		history.FileName:                 {t.TempDir()},
	} {
		if _, err := Judge(t.TempDir(), dirs, &strings.Builder{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
