package enrol

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withLinks returns the triangle with other links, which may name the hosts p, q, r and s.
func withLinks(t *testing.T, links string, archivers ...string) Wanted {
	wanted := triangle(t)
	wanted.Mesh = tooltest.Must(topology.Parse("mesh.csv", strings.NewReader("a,b\n"+strings.ReplaceAll(links, " ", "\n"))))
	wanted.Archivers = archivers
	for i, name := range []string{"p", "q", "r", "s"} {
		wanted.Enrolments[name] = entry(name, byte(10+i))
	}
	return wanted
}

func TestNoNewHostIsGivenAManifestThatRetiresTheLastHolders(t *testing.T) {
	tooltest.Slow(t)
	const voters = "x,y y,z z,x "
	archived, plain := extend(t, nil, withLinks(t, voters+"x,p x,q", "p", "q")), extend(t, nil, triangle(t))
	lost := withLinks(t, voters+"x,r x,s", "r", "s")
	lost.Revoke = []string{"p", "q"}
	for name, wanted := range map[string]Wanted{
		"the old archivers stay": withLinks(t, voters+"x,p x,q x,r x,s", "r", "s"),
		"both are revoked":       lost,
	} {
		if _, err := Draft(archived, wanted, time.Now()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	_, err := Draft(archived, withLinks(t, voters+"x,r x,s", "r", "s"), time.Now())
	wantRefusal(t, err, "last copies")
	moved, agents := withLinks(t, "p,q"), []inventory.Agent{{Name: "ap", Host: "p"}, {Name: "aq", Host: "q"}}
	moved.Inventory = &inventory.Inventory{Agents: agents, Authorities: []*inventory.Authority{{Name: "main", Voters: agents, Proposers: agents}}}
	_, err = Draft(plain, moved, time.Now())
	wantRefusal(t, err, `still has the agent "ax"`)

	steppedDown := extend(t, archived, withLinks(t, voters+"x,p x,q x,r x,s", "r", "s"))
	_, err = Approve(steppedDown, tooltest.Must(Draft(steppedDown, withLinks(t, voters+"x,r x,s", "r", "s"), time.Now())), operator.Public(), SigningWith(operator))
	wantRefusal(t, err, "qmesh manifest clear")
}
