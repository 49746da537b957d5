package survey

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Two rings that meet at d. The authority's hosts are a, b and c.
func bowTie() *manifest.Body {
	body := sim.Layout("a-b b-c c-d d-a d-e e-f f-g g-d")
	setup.Complete(&body)
	return &body
}

func TestTheHostBetweenTwoRingsIsTheWeakPoint(t *testing.T) {
	r := New(bowTie(), nil, 3)
	if a := r.Authorities[0]; a.SafeWith != 2 || a.Tolerates != 0 || !slices.Equal(a.SinglePoints, []string{"d"}) || !slices.Equal(r.CutVertices, []CutVertex{{"d", 3}}) {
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
	if a := New(body, nil, 0).Authorities[0]; a.SafeWith != 0 || !slices.Equal(a.SinglePoints, []string{"d", "f"}) {
		t.Fatalf("%+v", a)
	}
}

func TestAnOutageNamesTheStandbyOrTheShortfall(t *testing.T) {
	if got := New(bowTie(), []int{0}, 0).Outage.Authorities[0]; got != (Outlook{"main", "b", 6, 6, 0, false}) {
		t.Errorf("without a: %+v", got)
	}
	o := New(bowTie(), []int{4, 6}, 0).Outage
	if !slices.Equal(o.CutOff, []string{"f"}) || o.Authorities[0] != (Outlook{"main", "", 4, 4, 0, false}) {
		t.Errorf("without e and g: %+v", o)
	}
}

func randomMesh(seed uint64, mostHosts, mostLinks, mostOpeners int) *manifest.Body {
	random := rand.New(rand.NewPCG(seed, 0))
	hosts, body := 2+random.IntN(mostHosts), &manifest.Body{}
	for id := range hosts {
		body.Hosts = append(body.Hosts, manifest.Host{Name: fmt.Sprint("h", id)})
		for range random.IntN(mostLinks) { // Some meshes are in pieces from the start.
			body.Links = append(body.Links, manifest.Link{A: manifest.HostID(id), B: manifest.HostID(random.IntN(id + 1))})
		}
	}
	for range 3 {
		var a manifest.Authority
		for _, opener := range random.Perm(hosts)[:1+random.IntN(min(hosts, mostOpeners))] {
			a.Openers = append(a.Openers, manifest.HostID(opener))
		}
		for range 1 + random.IntN(hosts) {
			a.Voters = append(a.Voters, manifest.AgentID(len(body.Agents)))
			body.Agents = append(body.Agents, manifest.Agent{Host: manifest.HostID(random.IntN(hosts))})
		}
		body.Authorities = append(body.Authorities, a)
	}
	return body
}

func TestSinglePointsAreTheHostsWhoseOutageLeavesAnAuthorityDown(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(300) {
		body := randomMesh(seed, 20, 4, 2)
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

func TestTheFewestHostsThatStopAnAuthorityAreThoseThatTryingEverySetFinds(t *testing.T) {
	tooltest.Slow(t)
	sizes := map[int]int{}
	for seed := range uint64(400) {
		body := randomMesh(seed, 10, 9, 8)
		if seed%2 == 0 { // With a vote for each host, it takes more of them.
			body.Authorities[0].Voters = nil
			for host := range body.Hosts {
				body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
				body.Agents = append(body.Agents, manifest.Agent{Host: manifest.HostID(host)})
			}
		}
		n := newNetwork(body)
		fewest := slices.Repeat([]int{len(body.Hosts)}, len(body.Authorities))
		for set := range 1 << len(body.Hosts) {
			var stopped []int
			for host := range body.Hosts {
				if set>>host&1 == 1 {
					stopped = append(stopped, host)
				}
			}
			part := n.parts(stopped...)
			for id := range fewest {
				if n.bestOutlook(id, part).Opener == "" {
					fewest[id] = min(fewest[id], len(stopped))
				}
			}
		}
		for id, want := range fewest {
			hosts, atLeast := n.newStopper(id, nil).fewest()
			if len(hosts) != want || atLeast != want || n.bestOutlook(id, n.parts(hosts...)).Opener != "" {
				t.Fatalf("seed %d, authority %d: %v, and at least %d, but the fewest are %d", seed, id, hosts, atLeast, want)
			}
			sizes[want]++
		}
	}
	if sizes[3] == 0 {
		t.Fatalf("no mesh needed a deep search: %v", sizes)
	}
}

// In a torus that everybody votes in, no search could try all sets below the eight hosts of the authority.
func TestASearchThatIsCutShortClaimsNoMoreThanItHasShown(t *testing.T) {
	tooltest.Slow(t)
	const side = 20
	body := &manifest.Body{Hosts: make([]manifest.Host, side*side), Authorities: make([]manifest.Authority, 1)}
	a := &body.Authorities[0]
	for id := range manifest.HostID(side * side) {
		body.Links = append(body.Links, manifest.Link{A: id, B: (id + side) % (side * side)}, manifest.Link{A: id, B: id/side*side + (id+1)%side})
		body.Agents, a.Voters = append(body.Agents, manifest.Agent{Host: id}), append(a.Voters, manifest.AgentID(id))
		if id%50 == 0 {
			a.Openers = append(a.Openers, id)
		}
	}
	if got := New(body, nil, 0).Authorities[0]; got.Tolerates != 2 || len(got.StoppedBy) != 8 {
		t.Fatalf("%+v", got)
	}
}
