package draw

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// drawn returns a seed's files as one text, and its plan as a run would load it.
func drawn(t *testing.T, seed int64, size string) (string, *plan.Plan) {
	t.Helper()
	dir := t.TempDir()
	if _, err := Write(dir, seed, size); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	s, err := scenario.Load(filepath.Join(dir, ScenarioFile), nil)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	var text []byte
	for _, name := range []string{ScenarioFile, TopologyFile} {
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		text = append(text, content...)
	}
	return string(text), plan.New(s)
}

func wantBearable(t *testing.T, p *plan.Plan) {
	t.Helper()
	effects := rehearse(p, 0)
	if share := check.OwedShare(p, effects); share < 0.5 {
		t.Errorf("seed %d owes %.2f of its rounds", p.Scenario.Seed, share)
	}
	if len(p.Flows) > 0 && busiestLink(p) > 1 {
		t.Errorf("seed %d overloads a link", p.Scenario.Seed)
	}
	struck := map[int]bool{}
	for _, e := range effects {
		for _, host := range e.Hosts {
			struck[host] = true
		}
	}
	for _, a := range p.Authorities {
		faulty := 0
		for _, agent := range a.Voters {
			if struck[p.Agents[agent].Host] {
				faulty++
			}
		}
		if 3*faulty >= len(a.Voters) {
			t.Errorf("seed %d strikes %d of the %d voters of %s", p.Scenario.Seed, faulty, len(a.Voters), a.Name)
		}
	}
}

func TestEveryKindComesUpAndEveryDrawingIsBearable(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	var all strings.Builder
	for seed := range int64(100) {
		text, p := drawn(t, seed, "small")
		wantBearable(t, p)
		all.WriteString(text)
	}
	wanted := []string{"[hosts]", "[traffic]", `on = "proof"`, `on = "saved"`, `on = "opened"`}
	for _, do := range scenario.Actions() {
		wanted = append(wanted, `do = "`+string(do)+`"`)
	}
	for _, pick := range scenario.Picks {
		wanted = append(wanted, `pick = "`+string(pick)+`"`)
	}
	for _, shape := range shapes {
		wanted = append(wanted, "has "+shape.name)
	}
	for _, text := range wanted {
		if !strings.Contains(all.String(), text) {
			t.Errorf("no drawing has %s", text)
		}
	}
}

func TestSeedFixesAFullDrawing(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	first, p := drawn(t, 1, "full")
	wantBearable(t, p)
	if again, _ := drawn(t, 1, "full"); again != first || len(p.Hosts) < 700 || len(p.Hosts) > 1000 {
		t.Errorf("%d hosts; the same both times: %v", len(p.Hosts), again == first)
	}
}

func TestHubsHaveNoMoreLinksThanAManifestAllows(t *testing.T) {
	most := 0
	for seed := range uint64(10) {
		m := hubs(&drawing{Rand: rand.New(rand.NewPCG(seed, 0))}, 1000)
		for host := range m.hosts {
			most = max(most, m.degree(host))
		}
	}
	if most != manifest.MaxDegree {
		t.Errorf("the largest hub has %d links", most)
	}
}
