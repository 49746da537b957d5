package plan

import (
	"slices"
	"testing"
)

func TestUnevenWeightsGiveSomeHostsSeveralAgents(t *testing.T) {
	p := planOf(t, "", "mesh.topology=../topologies/grid800.csv", "voting.weights=uneven", "voting.agents_per_authority=300", "voting.hosts_per_authority=800")
	for _, a := range p.Authorities {
		// 300 draws among 800 hit about 250.
		if n := len(a.Electorate); len(a.Voters) != 300 || n < 225 || n > 275 || !slices.Equal(a.Electorate[:3], a.Hosts) {
			t.Errorf("%s has %d voters on %d hosts", a.Name, len(a.Voters), n)
		}
	}
}

func TestLossAndLoadGoByTheLinks(t *testing.T) {
	const mixed = "mesh.topology=../topologies/mixed118.csv"
	plain, p := planOf(t, "", mixed), planOf(t, "", mixed, "mesh.link_loss=1%", "mesh.lossy_up_to=1Mbit", "traffic.full_load_at=10Mbit")
	thickest := make([]float64, len(p.Hosts))
	for _, l := range p.Links {
		if (l.Loss == 0.01) != (l.Rate <= 1e6) {
			t.Errorf("a link of %d bit/s loses %g", l.Rate, l.Loss)
		}
		thickest[l.A], thickest[l.B] = max(thickest[l.A], float64(l.Rate)), max(thickest[l.B], float64(l.Rate))
	}
	whole := 0
	for i, f := range p.Flows {
		if share := f.Rate / plain.Flows[i].Rate; share > 1.001*min(1e7, thickest[f.From], thickest[f.To])/1e7 || share < 0.025 {
			t.Errorf("the flow from %d to %d keeps %g of its rate", f.From, f.To, share)
		} else if share == 1 {
			whole++
		}
	}
	if whole < len(p.Flows)*3/4 {
		t.Errorf("only %d of %d flows keep their rate", whole, len(p.Flows))
	}
}
