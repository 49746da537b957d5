package tree

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// regions returns a grid with an authority for each 20 hosts, whose voters are the 60 nearest.
func regions(t testing.TB, grid string) *route.Atlas {
	topo, err := topology.Read("../../../../topologies/" + grid + ".csv")
	if err != nil {
		t.Fatal(err)
	}
	m := &manifest.Manifest{Body: manifest.Body{Hosts: make([]manifest.Host, len(topo.Names))}}
	for _, link := range topo.Links {
		m.Links = append(m.Links, manifest.Between(core.HostID(link.A), core.HostID(link.B)))
	}
	for host := range m.Hosts {
		m.Agents = append(m.Agents, manifest.Agent{Host: core.HostID(host)})
	}
	for root := 0; root < len(m.Hosts); root += 20 {
		a := manifest.Authority{Period: 2 * time.Second, Openers: []core.HostID{core.HostID(root)}}
		for _, host := range m.Mesh().BFS(root).Order[:60] {
			a.Voters = append(a.Voters, manifest.AgentID(host))
		}
		m.Authorities = append(m.Authorities, a)
	}
	return &route.Atlas{Mesh: m.Mesh(), Manifest: m}
}

func TestOpenerPlansOnlyForTheAuthoritiesAroundIt(t *testing.T) {
	atlas := regions(t, "grid1951")
	if around, all := len(demandsAround(atlas, 1000)), len(atlas.Manifest.Authorities); around < 2 || around > all/3 {
		t.Errorf("it plans for %d of %d", around, all)
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, grid := range []string{"grid300", "grid1951", "grid8387"} {
		atlas, opener := regions(b, grid), 0
		b.Run(grid, func(b *testing.B) {
			for b.Loop() {
				opener = (opener + 7) % len(atlas.Manifest.Authorities)
				planTolls(atlas, core.HostID(20*opener))
			}
		})
	}
}
