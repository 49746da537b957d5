package survey

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/setup"
	"github.com/quarantine-mesh/qmesh/internal/sim"
)

// Two rings that meet at d. The authority's hosts are a, b and c.
func bowTie() *manifest.Body {
	body := sim.Layout("a-b b-c c-d d-a d-e e-f f-g g-d")
	setup.Complete(&body)
	return &body
}

func TestTheHostBetweenTwoRingsIsTheWeakPoint(t *testing.T) {
	r := New(bowTie(), nil, 3)
	if a := r.Authorities[0]; a.Tolerates != 2 || !slices.Equal(a.SinglePoints, []string{"d"}) || !slices.Equal(r.CutVertices, []CutVertex{{"d", 3}}) {
		t.Fatalf("%+v", r)
	}
	if len(r.NewLinks) != 1 || r.NewLinks[0].Saves != 3 {
		t.Fatalf("one link should mend it: %+v", r.NewLinks)
	}
}

func TestAHostWithAThirdOfTheAgentsLeavesNoFaultToSpare(t *testing.T) {
	body := bowTie()
	for range 2 {
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Host: 5})
	}
	if a := New(body, nil, 0).Authorities[0]; a.Tolerates != 0 || !slices.Equal(a.SinglePoints, []string{"d", "f"}) {
		t.Fatalf("%+v", a)
	}
}

func TestAnOutageNamesTheStandbyOrTheShortfall(t *testing.T) {
	if got := New(bowTie(), []int{0}, 0).Outage.Authorities[0]; got != (Outlook{"main", "b", 6, 6, 1}) {
		t.Errorf("without a: %+v", got)
	}
	o := New(bowTie(), []int{4, 6}, 0).Outage
	if !slices.Equal(o.CutOff, []string{"f"}) || o.Authorities[0] != (Outlook{"main", "", 4, 4, 0}) {
		t.Errorf("without e and g: %+v", o)
	}
}
