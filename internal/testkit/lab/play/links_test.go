package play

import (
	"io"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestLostPacketsStallRounds(t *testing.T) {
	tooltest.Slow(t)
	const key = "rounds.latency_ms.max"
	if whole, lossy := playText(t, "").Figures[key], playText(t, "", "mesh.link_loss=5%").Figures[key]; lossy < whole+150 {
		t.Errorf("the slowest round took %.0f ms, and %.0f with loss", whole, lossy)
	}
}

func TestEventsChangeALinkAndNotWhatIsDeclaredOfIt(t *testing.T) {
	tooltest.Slow(t)
	p := newPlay(plan.New(tooltest.Must(scenario.Parse("../../../../scenarios/played.toml", []byte(`duration = "2s"
mesh.topology = "../topologies/grid30.csv"
voting.authorities = 0
event = [{at = "1s", do = "slow-links", hosts = ["1"], link_rate = "8Mbit", link_loss = "2%"}]`), nil))), io.Discard, nil)
	tooltest.Must(p.run(t.Context()))
	link, declared := p.mesh.Link(0, 1), p.mesh.Hosts[0].Chain.Latest().Lines[manifest.Between(0, 1)]
	if link.BytesPerSecond != 980_000 || link.Loss != 0.02 || declared.Rate != 100e6 || declared.Delay != 2*time.Millisecond {
		t.Errorf("the link is %+v, and declared as %+v", link, declared)
	}
}
