package incident

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// loop has e and f between d and g.
const loop = "a-b b-c c-a c-d d-e e-f f-g g-a"

func TestHostsBehindAnEarlierCulpritAreDependants(t *testing.T) {
	chain := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout(loop))).Chain
	until := sim.Epoch.Add(time.Hour)
	for want, convicted := range map[string]time.Time{"[e f]": sim.Epoch, "[]": until.Add(time.Hour)} {
		r := &Report{Since: sim.Epoch}
		if r.readManifests(chain, 3, until, map[string]time.Time{chain.Latest().Hosts[6].Key.String(): convicted}); fmt.Sprint(r.Dependants) != want {
			t.Errorf("got %v, want %s", r.Dependants, want)
		}
	}
}

func reportAfterADraftHasWaited(t *testing.T, wait time.Duration) *Report {
	t.Helper()
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout(strings.TrimSuffix(loop, " g-a"))))
	draft := network.Chain.Latest().Next(sim.Epoch.Add(time.Hour), "")
	draft.Links = append([]manifest.Link{}, tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout(loop))).Chain.Latest().Links...)
	draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
	r := &Report{Since: draft.Issued.Add(wait)}
	r.readManifests(tooltest.Must(network.Chain.Extend(draft.Encode())), 3, r.Since.Add(time.Hour), nil)
	return r
}

func TestDraftThatMayNotBeInForceHidesNoDependants(t *testing.T) {
	r := reportAfterADraftHasWaited(t, 72*time.Hour)
	if said := fmt.Sprint(r.Lacks); !strings.Contains(said, `["e" "f" "g"]`) {
		t.Errorf("the report lacks only %s", said)
	}
}

func TestDraftThatWaitsForMonthsHidesNoDependants(t *testing.T) {
	r := reportAfterADraftHasWaited(t, 60*24*time.Hour)
	if said := fmt.Sprint(r.Lacks); !strings.Contains(said, `["e" "f" "g"]`) {
		t.Errorf("the report names only %s", said)
	}
}
