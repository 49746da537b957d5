package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestHostWhoseClockIsBeforeTheFirstManifestOpensNothing(t *testing.T) {
	body := sim.Layout("a-b a-c a-d b-c b-d c-d")
	body.Issued = sim.Epoch
	mesh := sim.New(sim.Options{Body: body, Seed: 1})
	mesh.Run(10 * time.Second)
	for _, host := range mesh.Hosts {
		host.ClockError = -1024 * 7 * 24 * time.Hour
	}
	question := tally.Question{ID: "shed", Options: []string{"yes", "no"}}
	during := mesh.Hosts[0].Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(mesh.Now() + 50*time.Second))
	for range 600 {
		if opened, err := mesh.Hosts[0].Propose(0, question); err == nil {
			t.Fatalf("a round opened at %v", opened.Motion.Opened)
		}
		mesh.Run(100 * time.Millisecond)
	}
	for _, host := range mesh.Hosts {
		host.ClockError = 0
	}
	mesh.Run(10*time.Second - mesh.Now()%(2*time.Second) + 5*time.Millisecond)
	if _, err := mesh.Hosts[0].Propose(0, question); err != nil {
		t.Errorf("with the clocks put right: %v", err)
	}
	var read round.Result
	mesh.Hosts[1].Do(func(n *node.Node) { _ = n.Rounds.Read(0, during, func(r round.Result) { read = r }) })
	if mesh.Run(7 * time.Second); read.State != history.Empty {
		t.Errorf("a slot that passed meanwhile is %v", read.State)
	}
}
