package api

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestFollowThatBeganUnderAClockALittleAheadGetsTheNextOutcome(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c b-d c-d"), Seed: 1})
	mesh.Run(6 * time.Second)
	host, saved := mesh.Hosts[1], 0
	host.ClockError = 40 * time.Second
	host.Do(func(n *node.Node) {
		newFeed(n).attach(&follower{
			who: caller{role: operatorRole}, interest: &qmeshv1.FollowRequest{Results: true},
			deliver: func(events *qmeshv1.Events) bool {
				saved += len(events.GetResults())
				return true
			},
			end: func(err error) { t.Error(err) },
		})
	})
	host.ClockError = 0
	mesh.Run(2*time.Second + 5*time.Millisecond)
	mesh.Hosts[0].Do(func(n *node.Node) {
		if _, err := n.Rounds.Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}); err != nil {
			t.Error(err)
		}
	})
	mesh.Run(4 * time.Second)
	if saved != 1 {
		t.Errorf("the follower got %d results", saved)
	}
}
