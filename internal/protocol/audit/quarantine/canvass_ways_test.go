package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Host c has a new disk, and the word of d, which is then convicted. It needs that of a and of b, which both lead to.
func TestBlankHostAsksNobodyThroughAWitnessThatIsConvicted(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(8) {
		mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c b-d c-d"), Seed: seed})
		a, b, c, d := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host("d")
		mesh.Run(5 * time.Second)
		a.Crash()
		b.Crash()
		c.Crash()
		c.Disk = sim.NewDisk()
		c.Start()
		mesh.Run(time.Second)
		c.Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(d)) })
		d.Pause() // It drops all.
		a.Start()
		mesh.Run(10 * time.Second)
		b.Start()
		if mesh.Run(3 * time.Second); !c.Node.Env.CatchUp.Complete() {
			t.Errorf("seed %d: it still waits for %v", seed, c.Node.Env.CatchUp.Pending())
		}
	}
}

func TestQuestionForProofsGoesRoundADeadRelay(t *testing.T) {
	mesh := start("a-b b-c c-d d-e e-f f-g g-a")
	a, d := mesh.Host("a"), mesh.Host("d")
	mesh.Run(5 * time.Second)
	mesh.Hosts[a.Node.Env.Routes.Path(d.ID)[2]].Crash()
	ask, silent := a.Node.Quarantine.AskAfresh(), []core.HostID{d.ID}
	for range 20 {
		a.Do(func(*node.Node) { silent = ask(silent) })
		mesh.Run(time.Second / 4)
	}
	if len(silent) > 0 {
		t.Error("it has no answer from a host that runs")
	}
}
