package play

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestSplitsAndFullOrFlappingLinksMakeNoHonestRelayASuspect(t *testing.T) {
	tooltest.Slow(t)
	for name, trouble := range map[string]string{
		"split": `event = [{at = "2s", do = "partition", pick = "adjacent", count = 15, for = "60s"}]`,
		"full":  `traffic = {logged_per_host = 150, flows_per_host = 3, size = [2000, 8000], burst = 4.0}`,
		"flapping": fewMessages +
			`event = [{at = "2s", do = "cut-links", count = 3, flap = "3s"}, {at = "3s", do = "reset-links", count = 3, flap = "7s"}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := drawMesh(t, rand.New(rand.NewPCG(tooltest.Seed(t), uint64(len(name)))), 30)
			d.play("duration = \"120s\"\n"+trouble, func(p *play) {
				p.at(120*time.Second, func() {
					for _, h := range p.mesh.Hosts {
						for _, s := range h.Node.Watch.Suspects().Suspects {
							if s.Level >= suspect.Repeated {
								t.Errorf("%s: %s lists %s", d.summary, h.Name, p.describe(h.Node.Watch.Suspects()))
								return
							}
						}
					}
				})
			})
		})
	}
}
