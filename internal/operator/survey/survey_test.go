package survey

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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

func TestSinglePointsAreTheHostsWhoseOutageLeavesAnAuthorityDown(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		hosts, body := 2+random.IntN(20), &manifest.Body{}
		for id := range hosts {
			body.Hosts = append(body.Hosts, manifest.Host{Name: fmt.Sprint("h", id)})
			for range random.IntN(4) { // Some meshes are in pieces from the start.
				body.Links = append(body.Links, manifest.Link{A: manifest.HostID(id), B: manifest.HostID(random.IntN(id + 1))})
			}
		}
		for range 3 {
			var a manifest.Authority
			for _, opener := range random.Perm(hosts)[:1+random.IntN(2)] {
				a.Openers = append(a.Openers, manifest.HostID(opener))
			}
			for range 1 + random.IntN(hosts) {
				a.Voters = append(a.Voters, manifest.AgentID(len(body.Agents)))
				body.Agents = append(body.Agents, manifest.Agent{Host: manifest.HostID(random.IntN(hosts))})
			}
			body.Authorities = append(body.Authorities, a)
		}
		report := New(body, nil, 0)
		for id, host := range body.Hosts {
			for at, outlook := range New(body, []int{id}, 0).Outage.Authorities {
				if listed := slices.Contains(report.Authorities[at].SinglePoints, host.Name); listed != (outlook.Opener == "") {
					t.Fatalf("seed %d, authority %d: %s listed: %v, but without it: %+v", seed, at, host.Name, listed, outlook)
				}
			}
		}
	}
}
